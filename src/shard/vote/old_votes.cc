#include "shard/vote/old_votes.h"

namespace varde {
namespace {

constexpr Duration kShortestGap = 2s;
// A cluster that keeps little of its past keeps few votes too. By default they take 4 to 20 KB a shard.
constexpr Duration kWindowPerVote = 5s;
constexpr int64_t kMostVotes = 64;
constexpr size_t kNamesPerVote = 2;

}  // namespace

bool OldVotes::are_many(const Votes& votes, Timestamp long_ago, Duration recent_window) {
  many_ = std::clamp<int64_t>(recent_window / kWindowPerVote, 1, kMostVotes);
  for (auto vote = votes.lower_bound({{counted_below_}});
       vote != votes.end() && vote->first.txn.started < long_ago; ++vote) {
    ++votes_;
    names_ += vote->second.others.size();
  }
  counted_below_ = std::max(counted_below_, long_ago);
  return (votes_ >= many_ || names_ >= kNamesPerVote * many_) && long_ago >= last_round_ + kShortestGap;
}

bool OldVotes::start_round() {
  last_round_ = counted_below_;
  votes_ = 0;
  if (names_ <= kNamesPerVote * (many_ - 1)) return false;
  names_ = 0;
  return true;
}

}  // namespace varde
