// A leaf of coded features on the disk. It ends with the bytes that its features take when coded and when
// plain (4 each). Before that, each row is:
//
//   varints  begin, end (in history only), home, west and south, each as its difference from the row before;
//            width, height, and the size of the rest
//   8 + 8    the id's tag, and the hash of the plain feature
//   the rest the coded feature, from its flags on
#pragma once

#include "store/cache/cached_nodes.h"

namespace varde::storage {

// What each row's first varints are relative to.
struct RowStart {
  uint64_t begin = 0, end = 0, home = 0, west = 0, south = 0;
};

class CodedLeafPacker {
 public:
  // It may be coded already. Returns it as `coder` has coded it, which is valid until the next call.
  Feature add(const Version& version, size_t plain_bytes, Coder& coder);
  [[nodiscard]] size_t feature_bytes() const { return coded_bytes_; }
  void finish(Bytes& packed);  // And it is empty again.

 private:
  Bytes rows_, coded_;
  RowStart last_;
  uint32_t coded_bytes_ = 0, plain_bytes_ = 0;
};

// These require that the leaf has passed its checksum. The first two make a CachedLeaf of coded features.
size_t coded_leaf_bytes(BytesView packed, LeafShape shape);
void unpack_coded_leaf(BytesView packed, LeafShape shape, char* into);
// And these make a CachedLeaf of plain features from all the bytes of that one.
size_t expanded_leaf_bytes(BytesView coded, LeafShape shape);
void expand_leaf(BytesView coded, LeafShape shape, const Dictionary& dictionary, Expander& expander,
                 char* into);

}  // namespace varde::storage
