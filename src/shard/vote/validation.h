#pragma once

#include <deque>
#include <list>

#include "shard/vote/pending.h"
#include "shard/workspace/review.h"

namespace varde {

// Finds when the first of a part's premises stopped holding, and whether a landing's last review still
// stands.
//
// Invariant: when step() returns true, the findings cover every commit that the store has applied. One that
// takes several steps joins `listeners`, whose owner calls note() for each commit. Any other starts afresh,
// so that thousands of votes can wait without each paying for every commit.
class Validation {
 public:
  Validation(Tools tools, std::shared_ptr<const Part> part, std::vector<Validation*>& listeners)
      : tools_(tools), part_(std::move(part)), listeners_(listeners) {}
  Validation(const Validation&) = delete;
  ~Validation();

  // What the premises read must have been folded.
  bool step();
  void note(const Pending& committed, Timestamp at);
  void scan_again();  // For changes that name no rows.

  // Between two steps.
  Task<Status> wait();
  // The vote to give instead, if it has taken too long.
  [[nodiscard]] std::optional<Vote> refusal(Timestamp now) const;

  [[nodiscard]] Timestamp first_change() const { return first_; }  // kForever if they all hold.
  [[nodiscard]] bool reviewed() const { return std::ranges::all_of(reviews_, &Review::clean); }
  [[nodiscard]] const std::vector<Region>& regions() const { return regions_; }

 private:
  struct Change {
    Timestamp at;
    CollectionId collection;
    FeatureId id;
    auto operator<=>(const Change&) const = default;
  };
  // Premises with so many changes in their regions that they share a walk.
  struct Crowd {
    CollectionId collection;
    GridBox area;
    Timestamp since;
    std::optional<Walk> walk;
  };

  bool advance();
  bool list_changes();
  bool list_few_changes(const Premise& premise, const Region& region);
  void add_crowd(Crowd crowd);
  bool walk_crowds();
  bool catch_up();
  bool compare_changes();
  void compare(const Change& change);
  std::shared_ptr<const QuerySet> reads();

  Tools tools_;
  std::shared_ptr<const Part> part_;
  std::vector<Validation*>& listeners_;
  Duration waited_{};

  std::vector<Region> regions_;  // Of the first few premises, and then of all.
  size_t listed_ = 0;            // Premises.
  std::set<Change> changes_;     // Yet to be compared.
  std::vector<Crowd> crowds_;
  std::optional<Deferred<QuerySet>> reads_;                       // Made at the first change.
  std::list<Review> reviews_;                                     // One for each overlay that lands.
  std::optional<std::deque<std::pair<Touch, Timestamp>>> noted_;  // Present while it listens.
  Timestamp first_ = kForever;
};

}  // namespace varde
