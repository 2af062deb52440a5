// What a host's stores share: memory for blocks, files, and the turn to merge.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/env/env.h"
#include "store/cache/block.h"
#include "store/cache/holds.h"
#include "store/files/file_usage.h"
#include "store/memory/arena.h"
#include "store/merge/merge_queue.h"

namespace varde {

// A block is kept for long only if it is used again after the request that brought it, so one pass over
// the map displaces little. It evicts only from the event loop: a block stays until control has returned
// there.
class BlockCache : public std::enable_shared_from_this<BlockCache> {
 public:
  BlockCache(Env& env, uint64_t budget_bytes) : env_(env), budget_bytes_(budget_bytes) {}

  // Puts a block that no cache has in the empty `slot`. One that is `upper` is a branch that most searches
  // beneath it need, and it goes only when those take a quarter of the budget.
  storage::Block& adopt(storage::Block*& slot, storage::BlockRef block, bool upper = false);
  // Lets go of the block, if any, and all beneath it.
  void remove(storage::Block* block);
  // Evicts what is over the budget, at the end of this turn.
  void trim_if_over_budget();
  storage::Holds& holds() { return holds_; }
  void note_held(uint64_t bytes);
  void note_let_go(uint64_t bytes);
  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_; }
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t budget_bytes() const { return budget_bytes_; }
  // Attribute indexes take their memory from the budget, and begin no more once they have half.
  void lend(int64_t bytes);
  [[nodiscard]] bool can_lend() const { return lent_bytes_ < budget_bytes_ / 2; }
  // So do cells (store/cells/hot_cells.h), which give way to them.
  [[nodiscard]] const std::shared_ptr<std::atomic<int64_t>>& cell_bytes() const { return cell_bytes_; }
  [[nodiscard]] bool has_room_for_cells() const { return borrowed() < budget_bytes_ / 2; }
  [[nodiscard]] bool can_keep_cells() const { return borrowed() < most_borrowed(); }
  [[nodiscard]] bool is_crowded() const {
    return !has_room_for_cells() || bytes_ + borrowed() > budget_bytes_ / 8 * 7;
  }
  Bytes& scratch() { return scratch_; }  // For a block on its way in.
  // Of a coded version. It stays as long as a block would.
  Version expanded(Version coded);

  storage::MergeQueue& merges() { return merges_; }
  storage::FileUsage& usage() { return usage_; }

  PatientRead* patient = nullptr;  // Whose attempt is under way.
  // By the slot that each is to fill.
  boost::unordered_flat_map<const void*, storage::Fetch*> on_their_way;

 private:
  // Blocks pass through the first two in order. Only a use in the second earns a place in the third.
  enum Place : uint8_t { kFresh, kOnTrial, kProven, kUpper, kPlaces };
  struct Queue {
    boost::intrusive::list<storage::Block> blocks;
    uint64_t bytes = 0;
  };

  void enqueue(storage::Block& block, Place place);
  void dequeue(storage::Block& block);
  void age_fresh_blocks();
  void put_aside(storage::Block& block);
  void put_back();
  void trim_soon();
  void trim();
  [[nodiscard]] std::array<Place, kPlaces> order_of_eviction() const;
  [[nodiscard]] uint64_t borrowed() const {
    return lent_bytes_ + cell_bytes_->load(std::memory_order_relaxed);
  }
  [[nodiscard]] uint64_t most_borrowed() const { return budget_bytes_ / 4 * 3; }
  [[nodiscard]] uint64_t room() const { return budget_bytes_ - std::min(borrowed(), most_borrowed()); }

  Env& env_;
  uint64_t budget_bytes_;
  uint64_t bytes_ = 0, lent_bytes_ = 0;
  std::shared_ptr<std::atomic<int64_t>> cell_bytes_ = std::make_shared<std::atomic<int64_t>>(0);
  std::array<Queue, kPlaces> queues_;
  // Held blocks that eviction has come to, so that it passes each only once.
  Queue aside_;
  storage::Holds holds_;
  uint64_t held_bytes_ = 0, let_go_since_put_back_ = 0;
  bool trim_posted_ = false;
  Bytes scratch_;
  Expander expander_;
  storage::Arena kept_;
  storage::MergeQueue merges_;
  storage::FileUsage usage_;
};

}  // namespace varde
