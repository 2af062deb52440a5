// Finds a shard's features that are nearest to a point. journal/nearest.md has the reasons.
#pragma once

#include "map/geo/ruler.h"
#include "shard/read/stack.h"
#include "shard/read/walk.h"

namespace varde {

// It descends the trees, nearest box first, and usually ends within one step. If a filter or a crowd of ties
// makes that too long, it walks through ever wider circles instead, since a descent cannot be resumed.
class Nearest {
 public:
  Nearest(const SearchRequest& request, const Predicate& read, const SearchReply& reply, const Sought& sought,
          const Chart& chart);

  // Does a slice of the work, and returns true once the reply is filled.
  bool step(const ShardState& state, Evaluator& evaluator, SearchReply& reply);

 private:
  struct Candidate {
    Position rank;       // If it is unsure, no more than that.
    uint32_t index = 0;  // In `rows_`.
    bool unsure = false;
  };

  bool descend(const Stack& stack, const Store& store, Evaluator& evaluator);
  bool in_time();  // If not, the descent has given up.
  bool sift_by_boxes(const Stack& stack, Evaluator& evaluator);
  bool walk_circles(const ShardState& state, const Stack& stack, Evaluator& evaluator,
                    const SearchReply& reply);
  // The fewest steps that it may be away, if it is wanted apart from its exact distance.
  std::optional<Key> sift(const Stack& stack, Evaluator& evaluator, const Version& row, size_t level);
  void measure(const Env& env, Feature feature, Key at_least, uint32_t index);
  void narrow_to(Position before);
  // Of a box: the fewest steps that a wanted row in it can have, or kEndKey if none can be wanted.
  [[nodiscard]] Key rank_of(const GridBox& box) const;
  [[nodiscard]] bool is_passed(const GridBox& box) const;  // By earlier pages.
  void start_over();
  void end_search(SearchReply& reply);
  void add(const Candidate& candidate, const Version& version, SearchReply& reply);

  const SearchRequest& request_;
  const Predicate& read_;
  const Sought& sought_;
  const Position from_;
  Position bound_;        // The request's, or one below which enough rows have been seen.
  bool bounded_ = false;  // The latter.
  const Ruler ruler_;
  KeyRange keys_;  // Only what resides here is known to be up to date.
  Expander expander_;
  std::vector<Version> rows_;  // That the descent has met. They are good only during its step.
  std::vector<std::pair<Key, uint32_t>> sifted_;  // How far each is at least, and its index.
  Duration give_up_at_{};

  std::vector<Candidate> best_;  // Once it is full, a heap with the farthest first. In the end it is sorted.
  std::vector<Position> straddlers_;  // Unsure rows that may be on either side of `from_`.
  // Nothing from here on is wanted. The other two say the same in metres, and as a scan ranks boxes.
  Position before_;
  double metres_ = 0;
  KeyRange steps_;

  enum class Stage : uint8_t { descent, circles, rows } stage_ = Stage::descent;
  double radius_ = 1;
  GridBox circle_;
  bool last_circle_ = false;
  std::optional<Walk> walk_;
  size_t added_ = 0;

  // A walk cannot stop within a pile of features on one spot, and a box is costly to rank from far away.
  struct Ranked {
    GridBox box;
    double metres = 0;
    Key rank = 0;
  };
  mutable std::optional<Ranked> last_ranked_;
};

}  // namespace varde
