// The sketches of the areas that have been synced. They are brought up to date from the history, so the next
// sync costs what has changed. journal/morning-sync.md has the reasons.
#pragma once

#include <set>

#include "base/env/async.h"
#include "shard/protocol/sums.h"
#include "shard/read/walk.h"

namespace varde {

// What a query matches among some keys at one time.
struct AreaSum {
  Timestamp at{};
  KeyRange keys;
  Sketch sketch;
  std::set<std::pair<FeatureId, Timestamp>> unsure;  // As in SumsRequest, with their versions.
};

// Each of these does a slice of its work, and returns true once it is done.

// Makes a sum that was true at `from` true at its own time. Needs the history of both.
bool resum_slice(const Store& store, const Predicate& read, Timestamp from, Walk& walk, Evaluator& evaluator,
                 AreaSum& sum);
// Adds the news.
bool news_slice(const Store& store, const SumsRequest& request, const Predicate& read, Walk& walk,
                Evaluator& evaluator, SumsRequest::Reply& reply);

// A leader's. The sums hold only while commits alone change its rows.
class KeptSums {
 public:
  [[nodiscard]] uint64_t edition() const { return edition_; }  // It changes when they are dropped.
  void drop_all();

  [[nodiscard]] std::optional<AreaSum> find(const SumsRequest& request) const;
  // Upkeep has no time at which it was `asked`.
  void keep(const SumsRequest& request, const AreaSum& sum, std::optional<Instant> asked);
  // The requests whose sums are older than `before`. Those that nobody has asked for in days are dropped.
  std::vector<SumsRequest> due(Timestamp before, Instant now);

  // Passes that make a sum afresh take turns, and may then find it made. Side by side they would all finish
  // late, and their host would look so busy that it lost the shard, whose next leader lacks every sum. One
  // with a filter may take long, and stays out of this.
  struct Pass;
  [[nodiscard]] std::shared_ptr<Pass> begin_pass(const SumsRequest& request);  // It lasts until it is let go.
  [[nodiscard]] std::optional<Future<Done>> end_of_pass_before(const SumsRequest& request, Env& env);
  [[nodiscard]] bool holds_up_a_crowd(const SumsRequest& request) const;  // By its own pass.

 private:
  using Name = std::tuple<Key, Key, Bytes>;  // The request's keys, and its query.
  struct Kept {
    AreaSum sum;
    Instant asked;
  };
  static Name name_of(const SumsRequest& request);

  std::map<Name, Kept> kept_;
  std::weak_ptr<Pass> pass_;
  uint64_t edition_ = 0;
};

}  // namespace varde
