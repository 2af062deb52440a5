// Which shards are searched so often that their followers should help. For any other, nearly each search at a
// follower would need a grant of its own, which costs the leader as much as answering (journal/scatter.md).
#pragma once

#include <map>

#include "base/types.h"

namespace varde {

class Popularity {
 public:
  // A replica's searches since it last looked at their rate.
  struct Tally {
    uint32_t searches = 0;
    Instant since;
  };

  // Counts a search at one of this host's replicas, and returns whether its shard is popular.
  bool count(GroupId shard, Tally& tally, bool follows, Instant now) {
    if (++tally.searches == kSample) {
      // Once the searches are shared out, each replica sees only some.
      const int share = follows || has(shard, now) ? 4 : 1;
      if (now - tally.since < share * kSample * kLongestGap) note(shard, now);
      tally = {.since = now};
    }
    return has(shard, now);
  }

  // On the word of one of its replicas.
  void note(GroupId shard, Instant now) {
    if (until_.insert_or_assign(shard, now + kLifetime).second)
      std::erase_if(until_, [&](const auto& each) { return each.second <= now; });
  }

  [[nodiscard]] bool has(GroupId shard, Instant now) const {
    const auto found = until_.find(shard);
    return found != until_.end() && now < found->second;
  }

 private:
  static constexpr uint32_t kSample = 16;
  static constexpr Duration kLongestGap = 10ms, kLifetime = 2s;

  std::map<GroupId, Instant> until_;
};

}  // namespace varde
