// The rows of a page in version 2 of the binary encoding (docs/reference/encoding.md): coded features without
// what a client can work out, each after the dictionary entries that it is the first to need. Two series of
// such rows, one after the other, are a series too.
#pragma once

#include <memory>

#include "map/feature/version.h"

namespace varde {

// Appends to `out`, which is whole again once the writer is gone.
class CompactWriter {
 public:
  CompactWriter(Bytes& out, size_t expected_bytes);
  CompactWriter(const CompactWriter&) = delete;
  CompactWriter& operator=(const CompactWriter&) = delete;
  ~CompactWriter() { out_.resize(size_); }

  // A coded feature is copied, and its dictionary must outlive the writer. Without one, it is coded first.
  // Many at once are quicker, and their entries may come some rows before they are needed. It stops once
  // size() is `full_at`, and says how many it has added.
  size_t add(std::span<const Version> rows, size_t full_at = SIZE_MAX);
  void add(Feature feature, Timestamp version, const Dictionary* dictionary = nullptr) {
    add(std::array{Version{feature, version, kForever, 0, dictionary}});
  }
  [[nodiscard]] size_t size() const { return size_; }  // Of all of `out`.

 private:
  char* room_for(size_t bytes);
  size_t add_coded(std::span<const Version> rows, size_t full_at);  // The first few that share a dictionary.
  void define(BytesView codes, const Dictionary& dictionary);
  void define(Dictionary::Code code, const Dictionary& dictionary);

  Bytes& out_;
  size_t size_;
  std::optional<Timestamp> version_;
  std::array<const Dictionary*, Dictionary::kCodes> defined_{};  // As the reader has each code by now.
  std::unique_ptr<Coder> coder_;
  Bytes coded_;
};

// Of rows as for_each_row() takes them.
Bytes compact_rows(BytesView rows);

struct CompactRow {
  FeatureId id;
  Timestamp version{};
  BytesView client_id;
  BytesView properties;  // JSON.
  BytesView geometry;

  // As it is stored. This checks the JSON and the geometry.
  [[nodiscard]] Result<Bytes> feature() const;
};

// Takes any bytes, which must outlive it.
class CompactReader {
 public:
  explicit CompactReader(BytesView rows);
  ~CompactReader();

  Result<std::optional<CompactRow>> next();  // Its views are valid until the next call.

 private:
  class Told;

  Decoder decoder_;
  std::unique_ptr<Told> entries_;
  std::optional<Timestamp> version_;
  Bytes buffer_;
};

// Takes any bytes. A row's views are valid during its visit.
Status for_each_compact_row(BytesView rows, FunctionRef<Status(const CompactRow&)> visit);
// Likewise for valid rows as for_each_row() takes them.
Status for_each_plain_row(BytesView rows, FunctionRef<Status(const CompactRow&)> visit);
Result<Bytes> expand_rows(BytesView rows);  // Undoes compact_rows().

}  // namespace varde
