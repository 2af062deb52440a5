#include "shard/vote/region_locks.h"

namespace varde {
namespace {

constexpr size_t kMaxLocks = 1024;

}  // namespace

void RegionLocks::record(const Region& region, Timestamp at) {
  if (at <= floor_) return;
  if (locks_.size() == kMaxLocks) evict();
  locks_.push_back({region, at, locks_.empty() ? at : std::max(at, locks_.back().newest_so_far)});
}

Timestamp RegionLocks::latest(std::span<const Touch> touches, Timestamp at_least) const {
  Timestamp latest = std::max(floor_, at_least);
  for (auto next = locks_.rbegin(); next != locks_.rend(); ++next) {
    const Lock& lock = *next;
    if (lock.newest_so_far <= latest) break;
    if (lock.at > latest &&
        std::ranges::any_of(touches, [&](const Touch& t) { return t.hits(lock.region); })) {
      latest = lock.at;
    }
  }
  return latest;
}

void RegionLocks::expire(Timestamp up_to) {
  while (!locks_.empty() && locks_.front().at <= up_to) evict();
}

void RegionLocks::evict() {
  raise_floor(locks_.front().at);
  locks_.pop_front();
}

}  // namespace varde
