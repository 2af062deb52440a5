#include "store/cache/recipe.h"

#include "store/files/coded_leaf.h"

namespace varde::storage {

BlockRef Recipe::follow(BytesView verified) const {
  BlockRef block;
  const auto room_for = [&](size_t size) { return (block = Block::make(size, child_count))->data(); };
  switch (kind) {
    case Kind::ids:
      write_bytes(room_for(verified.size()), verified);
      break;
    case Kind::branch:
      CachedBranch::unpack(
          verified, room_for(CachedBranch::head_bytes(verified.size() / sizeof(Child)) + verified.size()));
      break;
    case Kind::plain_leaf:
      CachedLeaf::unpack(verified, shape, room_for(shape.added_bytes() + unpacked_size(verified)));
      break;
    case Kind::coded_leaf:
    case Kind::expanded_leaf:
      unpack_coded_leaf(verified, shape, room_for(coded_leaf_bytes(verified, shape)));
      break;
  }
  return kind == Kind::expanded_leaf ? expand_block({block->data(), block->size}, shape, *dictionary) : block;
}

BlockRef expand_block(BytesView coded, LeafShape shape, const Dictionary& dictionary) {
  thread_local Expander expander;
  BlockRef block = Block::make(expanded_leaf_bytes(coded, shape), 0);
  expand_leaf(coded, shape, dictionary, expander, block->data());
  return block;
}

}  // namespace varde::storage
