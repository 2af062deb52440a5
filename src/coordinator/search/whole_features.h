#pragma once

#include <deque>

#include "shard/protocol/messages.h"

namespace varde {

// Large features that this host has lately fetched from their homes, so that searches along a great river
// do not all descend on one shard. A version never changes, so nothing here goes stale.
class WholeFeatures {
 public:
  [[nodiscard]] const Bytes* find(Feature stub, Timestamp version) const {
    const auto found = features_.find({version, Bytes(stub.bytes())});
    return found == features_.end() ? nullptr : &found->second;
  }

  const Bytes& keep(Feature stub, Timestamp version, Bytes whole) {
    while (bytes_ > kBudget) {
      bytes_ -= oldest_first_.front()->second.size();
      features_.erase(oldest_first_.front());
      oldest_first_.pop_front();
    }
    const auto [kept, added] = features_.try_emplace({version, Bytes(stub.bytes())}, std::move(whole));
    if (added) {
      bytes_ += kept->second.size();
      oldest_first_.push_back(kept);
    }
    return kept->second;
  }

 private:
  static constexpr size_t kBudget = 32 << 20;
  using Features = std::map<std::pair<Timestamp, Bytes>, Bytes>;

  Features features_;
  std::deque<Features::iterator> oldest_first_;
  size_t bytes_ = 0;
};

}  // namespace varde
