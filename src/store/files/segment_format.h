// The layout of a segment file: blocks back to back, each followed by its checksum. For each layer come
// its leaves, its branches from the bottom up, its id index likewise, and perhaps its examples or its
// filter; last come the directory and the footer. Rows are numbered in file order. Integers are
// little-endian.
#pragma once

#include "base/hash.h"
#include "store/run.h"

namespace varde::storage {

// In format 2, the leaves of Kind::features are coded (coded_leaf.h). A file without any has format 1.
inline constexpr uint32_t kPlainFormat = 1, kCodedFormat = 2;

inline constexpr Format kExamplesFormat = 4, kFiltersFormat = 6;  // Of the cluster.

inline constexpr size_t kLeafBytes = 4096;  // Of features. One that is larger has a leaf to itself.
inline constexpr size_t kLeafRows = 32;
inline constexpr size_t kBranchFanout = kMaxFanout;
inline constexpr size_t kIdsPerLeaf = 128;
inline constexpr size_t kIdFanout = 128;

inline constexpr uint32_t kChecksumBytes = sizeof(uint32_t);

// Covers the offset too, so that a sound block in the wrong place fails.
inline uint32_t block_checksum(BytesView block, uint64_t offset) {
  return crc32c(block) ^ static_cast<uint32_t>(offset);
}

struct Extent {
  uint64_t offset = 0;
  uint32_t size = 0;  // Without the checksum.

  [[nodiscard]] uint64_t end() const { return offset + size + kChecksumBytes; }
};

// A branch is an array of these. A child's rows begin where its elder sibling's end.
struct Child {
  Bounds bounds;
  uint64_t offset = 0;
  uint32_t size = 0;
  RowNumber end_row = 0;

  [[nodiscard]] Extent extent() const { return {offset, size}; }
};
static_assert(sizeof(Child) == 64);

// A plain leaf is three arrays, then the features: where each feature ends (4 bytes, from the first feature),
// each row's begin (8 bytes) and, in history only, each row's end (8 bytes).
class Leaf {
 public:
  Leaf(const char* block, uint32_t rows, bool history)
      : limits_(block),
        begins_(limits_ + rows * sizeof(uint32_t)),
        ends_(history ? begins_ + rows * sizeof(Timestamp) : nullptr),
        features_((history ? ends_ : begins_) + rows * sizeof(Timestamp)) {}

  [[nodiscard]] Feature feature(size_t index) const {
    const uint32_t start = index == 0 ? 0 : at<uint32_t>(limits_, index - 1);
    return Feature({features_ + start, at<uint32_t>(limits_, index) - start});
  }
  [[nodiscard]] Version version(size_t index) const {
    return {feature(index), at<Timestamp>(begins_, index),
            ends_ != nullptr ? at<Timestamp>(ends_, index) : kForever};
  }

 private:
  template <class T>
  static T at(const char* array, size_t index) {
    return load_fixed<T>(array + index * sizeof(T));
  }

  const char *limits_, *begins_, *ends_, *features_;
};

// On disk a plain leaf is packed: its bytes, as they are or as one LZ4 block, and then their plain size (4
// bytes). The packed bytes are shorter than that size exactly if they are compressed.
void pack_leaf(BytesView leaf, uint32_t rows, Bytes& packed);
uint32_t unpacked_size(BytesView packed);
void unpack_leaf(BytesView packed, char* into);  // Requires that it has passed its checksum.

// An id with its tag hashed short. The row itself settles whether it is the id that was meant.
struct IdKey {
  Key home = 0;
  uint32_t tag_hash = 0;

  static IdKey of(FeatureId id) {
    return {id.home, static_cast<uint32_t>(id.tag * 0x9e3779b97f4a7c15 >> 32)};
  }
  auto operator<=>(const IdKey&) const = default;
};

// A leaf of the id index is a sorted array of these.
struct IdEntry {
  Key home = 0;
  uint32_t tag_hash = 0;
  RowNumber row = 0;

  [[nodiscard]] IdKey key() const { return {home, tag_hash}; }
  auto operator<=>(const IdEntry&) const = default;
};
static_assert(sizeof(IdEntry) == 16);

// A branch of the id index is an array of these, each with the last key beneath it.
struct IdChild {
  Key home = 0;
  uint32_t tag_hash = 0;
  uint32_t size = 0;
  uint64_t offset = 0;

  [[nodiscard]] IdKey key() const { return {home, tag_hash}; }
  [[nodiscard]] Extent extent() const { return {offset, size}; }
};
static_assert(sizeof(IdChild) == 24);

// One layer. A height counts the levels of branches.
struct Tree {
  Layer layer;
  RowNumber first_row = 0;
  Child root;
  uint32_t height = 0;
  IdChild id_root;
  uint32_t id_height = 0;

  [[nodiscard]] RowRange rows() const { return {first_row, root.end_row}; }
};

// In the encoding of base/codec.h.
struct Directory {
  std::vector<Tree> trees;  // By layer.
  std::vector<Outline> outlines;
  std::map<RowNumber, Dictionary::Entries> dictionaries;  // Each serves the leaves from that row on.
  std::map<Layer, Extent> examples;                       // See summary/examples.h.
  std::map<Layer, std::vector<Extent>> filters;           // Pages. See id_filter.h.
  static constexpr std::tuple kAdded{Added{2, &Directory::dictionaries},
                                     Added{kExamplesFormat, &Directory::examples},
                                     Added{kFiltersFormat, &Directory::filters}};
};

// The last block, at a fixed distance from the end.
struct Footer {
  uint64_t directory_offset = 0;
  uint32_t directory_size = 0;
  uint32_t format = kPlainFormat;
};
static_assert(sizeof(Footer) == 16);

// The rest throws Damaged, and any thread may call it.

// The blocks from `first` to `last`, fetched by one read into the caller's buffer.
class Stretch {
 public:
  Stretch(const File& file, Extent first, Extent last, Bytes& buffer);
  static std::optional<Stretch> if_cached(const File& file, Extent first, Extent last, Bytes& buffer);
  // Of bytes that have been read already.
  Stretch(const File& file, uint64_t offset, const char* bytes)
      : file_(file), offset_(offset), bytes_(bytes) {}
  [[nodiscard]] BytesView block(Extent extent) const;  // Verifies it.

 private:
  const File& file_;
  uint64_t offset_;
  const char* bytes_;
};

inline BytesView read_block(const File& file, Extent extent, Bytes& buffer) {
  return Stretch(file, extent, extent, buffer).block(extent);
}
Directory read_directory(const File& file);

}  // namespace varde::storage
