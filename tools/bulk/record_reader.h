// Cuts a stream of GeoJSON into the texts of its features, without parsing them, in bounded memory.
#pragma once

#include <cstdio>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace varde {

struct RecordChunk {
  struct Record {
    uint64_t number = 0;  // From 1: its line, or its place among the document's features.
    size_t offset = 0, size = 0;
  };
  Bytes text;
  std::vector<Record> records;

  [[nodiscard]] BytesView text_of(const Record& record) const {
    return BytesView(text).substr(record.offset, record.size);
  }
};

// The names in the old `crs` members of a Feature and of its geometry, where PostGIS puts one.
std::vector<std::string> crs_names_in(BytesView feature);

// Reads one Feature a line (also as RFC 8142 sequences), or whole documents, each a FeatureCollection, a
// Feature, an array of them or a geometry. The same input always gives the same chunks.
class RecordReader {
 public:
  // Input that is `piped` may break off, so there a last line that is cut short is an error.
  explicit RecordReader(std::FILE* input, bool piped = false) : input_(input), piped_(piped) {}

  // Records of about that many bytes in all, and none at the end of the input.
  Result<RecordChunk> next(size_t chunk_bytes);
  // `rest` has what is left of the input. A copy of the reader can read ahead in it.
  void go_on_in(std::FILE* rest) { input_ = rest; }

  // These hold once next() has been called. A `crs` that follows the features may come with a later chunk.
  [[nodiscard]] bool by_line() const { return by_line_; }
  [[nodiscard]] const std::string& crs_name() const { return crs_name_; }  // From an old `crs` member.
  [[nodiscard]] bool met_crs_member() const { return met_crs_member_; }    // Even one that is null.
  [[nodiscard]] uint64_t bytes_read() const { return bytes_read_ - unread().size(); }

 private:
  enum class Place : uint8_t { between_documents, in_members, in_features };

  [[nodiscard]] BytesView unread() const { return BytesView(buffer_).substr(position_); }
  bool fill();
  Status start();
  // Each gives a view that lasts until the next call, and an empty one at the end of the input.
  Result<BytesView> next_line();
  Result<BytesView> next_in_document();
  Result<BytesView> take_value();
  Status read_member();
  Status take_crs(std::string name);
  int peek_after(std::string_view skipped);  // The next other byte, or EOF.
  [[nodiscard]] Error malformed(std::string_view what) const;

  std::FILE* input_;
  bool piped_;
  Bytes buffer_;
  size_t position_ = 0;
  uint64_t bytes_read_ = 0, number_ = 0;
  bool met_crs_member_ = false, started_ = false, by_line_ = false;
  Place place_ = Place::between_documents;
  Bytes members_;  // Of the document being read, apart from its features.
  bool has_features_ = false, has_crs_ = false, bare_array_ = false;
  std::string crs_name_;
  uint64_t documents_ = 0;
};

}  // namespace varde
