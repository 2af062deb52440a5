// How the bytes of a block in a file become one of the cache. Any thread may do it.
#pragma once

#include "store/cache/block.h"
#include "store/cache/cached_nodes.h"

namespace varde::storage {

struct Recipe {
  enum class Kind : uint8_t {
    ids,
    branch,
    plain_leaf,
    coded_leaf,
    expanded_leaf,  // Coded in the file, and plain in the cache.
  };
  Kind kind{};
  bool upper = false;  // See BlockCache::adopt().
  uint32_t child_count = 0;
  Extent extent;
  LeafShape shape;
  const Dictionary* dictionary = nullptr;  // For an expanded leaf.

  [[nodiscard]] BlockRef follow(BytesView verified) const;
};

// From all the bytes of a CachedLeaf of coded features.
BlockRef expand_block(BytesView coded, LeafShape shape, const Dictionary& dictionary);

}  // namespace varde::storage
