// Where a node's hosts post views of their replicas, for the others to search. It is the only state that they
// share for that, and any thread may call it.
#pragma once

#include <mutex>

#include "shard/protocol/messages.h"
#include "store/cells/hot_cells.h"

namespace varde {

// Invariant: for the keys of the grant, outside the gaps and what is unfolded, the cells have all that a
// follower would have beneath it, from `oldest` on. A view never changes, so that stays true for ever.
struct ReplicaView {
  Grant grant;
  Timestamp oldest{};
  SharedCells cells;
  std::vector<std::pair<CollectionId, GridBox>>
      unfolded;                                // Around the writes of workspaces that have landed.
  mutable std::atomic<uint32_t> searches = 0;  // That guests have answered from it.
};

class ViewBoard {
 public:
  using View = std::shared_ptr<const ReplicaView>;

  [[nodiscard]] View find(GroupId shard) const {
    const std::lock_guard lock(mutex_);
    const auto found = views_.find(shard);
    return found == views_.end() ? nullptr : found->second;
  }
  // Null withdraws the last.
  void post(GroupId shard, View view) {
    const std::lock_guard lock(mutex_);
    std::swap(views_[shard], view);  // The last one is freed outside the lock.
    if (!views_[shard]) views_.erase(shard);
  }

 private:
  mutable std::mutex mutex_;
  boost::unordered_flat_map<GroupId, View> views_;
};

}  // namespace varde
