// Finds what the commits with one timestamp, or those of one batch, changed, a slice at a time.
#pragma once

#include <boost/container/small_vector.hpp>

#include "shard/protocol/past.h"
#include "shard/read/walk.h"

namespace varde {

class CommitScan {
 public:
  // Whatever has landed at that time must have been folded. Only the commits after `arrival` wrote to a
  // collection.
  CommitScan(const Store& store, const CommitRequest& request, KeyRange keys,
             FunctionRef<Timestamp(CollectionId)> arrival);
  bool step(const Store& store, Evaluator& evaluator);  // True once the reply is complete.

  CommitRequest::Reply reply;
  bool stubs = false;  // A version is no longer whole, so the reply is void.

 private:
  // Changes to a feature, with nobody else's between them. A batch may have several such runs.
  struct Run {
    Timestamp first{}, last{};
  };
  using Runs = boost::container::small_vector<Run, 1>;
  [[nodiscard]] bool is_the_batchs(const Store& store, CollectionId collection, FeatureId id,
                                   Timestamp at) const;
  // Whether the batch wrote an earlier version, with no deletion since. It spares listing them all for each.
  [[nodiscard]] bool follows_the_batch(const Store& store, CollectionId collection,
                                       const Version& version) const;
  [[nodiscard]] Runs runs_of_the_batch(const Store& store, CollectionId collection, FeatureId id) const;
  std::optional<Bytes> copy_of(const std::optional<Version>& version);
  void add_later_runs(const Store& store, const Runs& runs, PastChange& change);
  bool find_times(const Store& store, Evaluator& evaluator);
  bool visit(const Store& store, const Evaluator& evaluator, CollectionId collection, const Version& version);
  bool trace_landings(const Store& store, Evaluator& evaluator);

  Timestamp at_;
  uint64_t batch_;
  bool in_detail_;
  std::optional<std::set<Timestamp>> times_;  // Of the commits.
  std::optional<uint64_t> only_;
  KeyRange homes_;
  std::vector<std::pair<CollectionId, Walk>> walks_;  // The next is last.
  std::map<CollectionId, Timestamp> arrivals_;
  size_t bytes_ = 0;
};

}  // namespace varde
