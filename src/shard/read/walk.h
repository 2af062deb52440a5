// The way to go through any number of a store's rows: by position, a slice at a time.
#pragma once

#include "shard/read/stride.h"

namespace varde {

// It visits once each version that is selected throughout, however many lie on one key and whatever happens
// to the store's trees between two steps.
class Walk {
 public:
  using Offer = Stride::Offer;
  struct Rows {
    // Offers the rows that may be within the keys, as Store::scan does. No two have the same id and
    // beginning.
    Stride::Scan scan;
    std::optional<Layer> layer;  // If they all lie in one, and stay there.
    Duration cost_each{};        // Of a visit, for a feature of ordinary size.
    // If there is one, Stride::sifts() it, and rows that its filter rejects need not be visited.
    const Predicate* sifted = nullptr;
    // For rows in several layers, between which they may move: the version of an id that shows. With it, a
    // row that an earlier step found is visited only if it shows, and with the tag kShows.
    std::optional<FunctionRef<std::optional<Version>(FeatureId)>> find_shown;
  };
  static constexpr size_t kShows = SIZE_MAX;
  // Returns whether to go on. After a miss of the evaluator's it must have had no effect, and comes again.
  using Visit = FunctionRef<bool(const Version&, size_t tag)>;

  explicit Walk(const GridBox& area, Position from = {}, Key end = kEndKey, Timestamp from_version = kNever)
      : area_(area), from_{from, from_version}, end_(end) {}

  // True once it has ended.
  bool step(const Store& store, Evaluator& evaluator, const Rows& rows, Visit visit);
  // For the versions of one layer that either selection has. None may be in both.
  bool step(const Store& store, Evaluator& evaluator, Layer layer,
            std::initializer_list<Lifetimes> selections, Duration cost_each,
            FunctionRef<bool(const Version&)> visit);

  using Place = std::pair<Position, Timestamp>;
  [[nodiscard]] bool begun() const { return begun_; }
  [[nodiscard]] const GridBox& area() const { return area_; }
  [[nodiscard]] const Place& next() const { return from_; }  // Between steps: all before it are visited.
  [[nodiscard]] KeyRange keys_at_hand() const;               // During a visit: those of the rest of the step.
  [[nodiscard]] Position position() const {
    return batch_.back().place.first;
  }  // During a visit: that of its row.

 private:
  struct Row {
    Place place;
    Version version;  // Good only during the step that found it.
    size_t tag;
  };
  static std::optional<Version> find_again(const Store& store, const Rows& rows, const Place& place);
  void select(Evaluator& evaluator, const Rows& rows, size_t count);

  GridBox area_;
  Place from_;
  Key end_;
  std::vector<Row> batch_;  // The next is last.
  Stride stride_;
  std::optional<Key> batch_end_;  // If it is known that the batch has all the rows below some key.
  size_t least_batch_ = 4;
  bool begun_ = false, last_batch_ = false;
};

}  // namespace varde
