#pragma once

#include <atomic>
#include <boost/intrusive/list_hook.hpp>
#include <boost/intrusive_ptr.hpp>
#include <span>

namespace varde::storage {

struct Block;
// Any thread may hold one. It keeps the block's bytes, and keeps the block and its ancestors from eviction.
using BlockRef = boost::intrusive_ptr<Block>;

// A verified block of a segment. A cached branch points straight at its cached children, so a hit costs
// no lookup, and memory that is not in the budget does not grow with the data.
//
// Any thread may make one, and read its bytes. The rest belongs to the thread of the cache that has it.
struct alignas(16) Block
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
  // With `size` bytes that are yet to be filled.
  static BlockRef make(size_t size, uint32_t child_count);

  Block** slot = nullptr;  // The cache's one pointer to it: in its parent, or in the segment for a root.
  uint32_t size = 0;
  uint32_t child_count = 0;
  std::atomic<uint32_t> holders = 0;
  bool used = true;
  uint8_t queue = 0;      // Of the cache.
  bool is_aside = false;  // It is out of that for now, since it was found to be held.

  // The allocation goes on with the children and then the bytes.
  std::span<Block*> children() { return {reinterpret_cast<Block**>(this + 1), child_count}; }
  char* data() { return reinterpret_cast<char*>(children().data() + child_count); }
  char* leaf_data() { return reinterpret_cast<char*>(this + 1); }  // Without waiting for `child_count`.

  // Allocators round up, by a tenth on average.
  [[nodiscard]] size_t cost() const {
    return (sizeof(Block) + child_count * sizeof(Block*) + size) * 11 / 10;
  }
};

inline void intrusive_ptr_add_ref(Block* block) { block->holders.fetch_add(1, std::memory_order_relaxed); }
void intrusive_ptr_release(Block* block);

}  // namespace varde::storage
