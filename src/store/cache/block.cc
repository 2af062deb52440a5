#include "store/cache/block.h"

#include <algorithm>

#include "base/prefetch.h"

namespace varde::storage {

BlockRef Block::make(size_t size, uint32_t child_count) {
  constexpr size_t kMostPrefetched = 8 << 10;
  const size_t bytes = sizeof(Block) + child_count * sizeof(Block*) + size;
  auto* block = new (operator new(bytes)) Block;
  prefetch(block, std::min(bytes, kMostPrefetched));  // Or each store would wait in turn.
  block->size = size;
  block->child_count = child_count;
  std::ranges::fill(block->children(), nullptr);
  return block;
}

void intrusive_ptr_release(Block* block) {
  if (block->holders.fetch_sub(1, std::memory_order_acq_rel) == 1) operator delete(block);
}

}  // namespace varde::storage
