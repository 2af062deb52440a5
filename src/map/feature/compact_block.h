// Up to 32 coded versions, laid out as compact rows are sent, so that a reply copies a run of neighbours at
// once. It is only ever in memory. Sets of its rows have a bit for each.
#pragma once

#include "map/feature/version.h"

namespace varde {

using CodeSet = std::array<uint64_t, Dictionary::kCodes / 64>;

// A view of: the summary; where each record and each header starts; the hashes, the begins and, in history,
// the ends; the records; and each feature's header and cover, which are not sent.
class CompactBlock {
 public:
  static constexpr size_t kMostFeatureBytes = 32 << 10;

  // The versions share a dictionary, and are all live or all ended.
  static size_t bytes_for(std::span<const Version> versions);
  static void write(std::span<const Version> versions, char* into);
  // What a reply reads of it, whichever rows it takes.
  static size_t head_bytes(size_t rows) { return hashes_at(rows) + rows * sizeof(uint64_t); }

  CompactBlock(const char* bytes, uint32_t rows, bool history, const Dictionary* dictionary)
      : bytes_(bytes), dictionary_(dictionary), rows_(rows), history_(history) {}

  [[nodiscard]] uint32_t with_geometry() const { return summary().with_geometry; }  // And not a stub.
  [[nodiscard]] uint32_t with_one_path() const { return summary().with_one_path; }
  [[nodiscard]] const char* begins() const { return bytes_ + head_bytes(rows_); }  // The ends follow.

  [[nodiscard]] size_t feature_bytes(size_t row) const { return header(row).size() + fields(row).size(); }
  Version version(size_t row, char* into) const;  // Puts the feature together there.

  // These start loading the memory that a reply, and version(), will read.
  void expect_records(uint32_t rows) const;
  void expect_headers(uint32_t rows) const;

  struct Totals {
    uint64_t hashes = 0;
    size_t record_bytes = 0, header_bytes = 0;
  };
  [[nodiscard]] Totals totals(uint32_t rows) const;

 private:
  friend class CompactWriter;
  using Offset = uint16_t;
  struct Summary {
    CodeSet codes;
    Timestamp first_begin;
    uint32_t versioned;  // Their records carry their begins, which differ from those of the rows before.
    uint32_t with_geometry, with_one_path;

    void add(Feature feature, uint32_t row_bit);
  };

  static size_t hashes_at(size_t rows) { return sizeof(Summary) + (2 * rows + 1) * sizeof(Offset); }
  static size_t records_at(std::span<const Version> versions);
  template <class T>
  static T at(const char* column, size_t index) {
    T value;
    std::memcpy(&value, column + index * sizeof value, sizeof value);
    return value;
  }
  [[nodiscard]] Summary summary() const { return at<Summary>(bytes_, 0); }
  // Of the records, and then the headers.
  [[nodiscard]] BytesView pieces(size_t first, size_t end) const {
    const char* starts = bytes_ + sizeof(Summary);
    return {bytes_ + at<Offset>(starts, first), bytes_ + at<Offset>(starts, end)};
  }
  [[nodiscard]] BytesView header(size_t row) const { return pieces(rows_ + row, rows_ + row + 1); }
  [[nodiscard]] BytesView fields(size_t row) const;
  [[nodiscard]] Timestamp begin(size_t row) const {
    return summary().versioned == 0 ? summary().first_begin : at<Timestamp>(begins(), row);
  }

  const char* bytes_;
  const Dictionary* dictionary_;
  uint32_t rows_;
  bool history_;
};

struct BlockRows {
  CompactBlock block;
  uint32_t rows;  // At least one.
};

}  // namespace varde
