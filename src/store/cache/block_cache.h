// What a host's stores share: memory for blocks, files, and the turn to merge.
#pragma once

#include <deque>
#include <span>

#include "base/env/env.h"
#include "store/files/file_usage.h"
#include "store/memory/arena.h"

namespace varde {

class PatientRead;

namespace storage {

// A verified block of a segment. A cached branch points straight at its cached children, so a hit costs
// no lookup, and memory that is not in the budget does not grow with the data.
struct alignas(16) Block {
  Block** slot;    // The one pointer to it: in its parent, or in the segment for a root.
  uint32_t place;  // In the clock.
  uint32_t size;
  uint32_t child_count;
  bool used;

  // The allocation goes on with the children and then the bytes.
  std::span<Block*> children() { return {reinterpret_cast<Block**>(this + 1), child_count}; }
  char* data() { return reinterpret_cast<char*>(children().data() + child_count); }
  char* leaf_data() { return reinterpret_cast<char*>(this + 1); }  // Without waiting for `child_count`.
};

// Lets merges run one at a time and in order, so that a flush waits behind one at most.
class MergeQueue {
 public:
  // `start` returns whether it began a merge, which must then call finished(). A store queues once at most.
  void push(std::function<bool()> start);
  void finished();

 private:
  void advance();

  std::deque<std::function<bool()>> waiting_;
  bool busy_ = false;
};

}  // namespace storage

// Evicts by CLOCK, and only from the event loop: a block stays until control has returned there.
class BlockCache : public std::enable_shared_from_this<BlockCache> {
 public:
  BlockCache(Env& env, uint64_t budget_bytes) : env_(env), budget_bytes_(budget_bytes) {}

  // Puts a block of `size` bytes, yet to be filled, in the empty `slot`.
  storage::Block& add(storage::Block*& slot, uint32_t size, uint32_t child_count);
  // Frees the block, if any, and all beneath it.
  void remove(storage::Block* block);
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t budget_bytes() const { return budget_bytes_; }
  // Attribute indexes take their memory from the budget, and begin no more once they have half.
  void lend(int64_t bytes);
  [[nodiscard]] bool can_lend() const { return lent_bytes_ < budget_bytes_ / 2; }
  // For a block on its way in.
  Bytes& scratch() { return scratch_; }
  Bytes& leaf_scratch() { return leaf_scratch_; }
  Expander& expander() { return expander_; }
  // Of a coded version. It stays as long as a block would.
  Version expanded(Version coded);

  storage::MergeQueue& merges() { return merges_; }
  storage::FileUsage& usage() { return usage_; }

  PatientRead* patient = nullptr;  // Whose attempt is under way.

 private:
  void trim_soon();
  void trim();
  [[nodiscard]] bool is_over_budget() const {
    return bytes_ + std::min(lent_bytes_, budget_bytes_ / 4 * 3) > budget_bytes_;
  }

  Env& env_;
  uint64_t budget_bytes_;
  uint64_t bytes_ = 0, lent_bytes_ = 0;
  std::vector<storage::Block*> clock_;
  size_t hand_ = 0;
  bool trim_posted_ = false;
  Bytes scratch_, leaf_scratch_;
  Expander expander_;
  storage::Arena kept_;
  storage::MergeQueue merges_;
  storage::FileUsage usage_;
};

}  // namespace varde
