// One call of Store::scan. Its time goes to waiting for memory, so it works in stages whose cache misses
// overlap: the trees queue leaves, each leaf's boxes and lifetimes are tested at once, and what passes is
// visited in batches.
#pragma once

#include "base/prefetch.h"
#include "store/cache/block_cache.h"
#include "store/cache/cached_nodes.h"

namespace varde::storage {

// Calls that return false say that the visitor has stopped it.
class Search {
 public:
  Search(const GridBox& area, const Lifetimes& lifetimes, const KeyRange& keys, Form form,
         const Ranking* ranking, size_t batch, FunctionRef<bool(const VersionBatch&)> visit);

  GridBox area;                // With a ranking, it follows the caller's, which a visit may change.
  const Lifetimes& lifetimes;  // May narrow during any visit.
  const KeyRange& keys;        // Its end may fall during any visit.
  const Form form;
  mutable uint64_t visits = 0;  // Of nodes.

  struct QueuedLeaf {
    const Run* run;
    Block* block;  // A CachedLeaf.
    const Dictionary* dictionary;
    const Bounds* around;  // Its own bounds, or an ancestor's.
    const Bitmap* dead;
    RowNumber first_row;
    uint32_t rows;
  };
  bool add(const QueuedLeaf& leaf) {
    leaves_[queued_++] = leaf;
    queued_rows_ += leaf.rows;
    return (queued_ < leaves_.size() && queued_rows_ < kTestedPerFound * batch_) || test_leaves();
  }
  bool add(const Version& version);  // One that has passed the tests.
  bool finish() { return test_leaves() && visit_found(); }

  [[nodiscard]] size_t batch() const { return batch_; }  // Versions that are worth gathering for a visit.
  [[nodiscard]] bool reaches(const Bounds& bounds) const {
    return bounds.box.touches(area) && bounds.may_hold(lifetimes);
  }

  // The first key of the part of `box` in the area, unless that part is wholly outside the keys.
  [[nodiscard]] std::optional<Key> first_key_of(const GridBox& box) const {
    if (ranking_ != nullptr) [[unlikely]] {
      const Key rank = (*ranking_)(box);
      return rank < keys.end ? std::optional(rank) : std::nullopt;
    }
    const GridBox part = box.clipped(area);
    const Key first = first_key(part);
    if (first >= keys.end || (first < keys.begin && last_key(part) < keys.begin)) return std::nullopt;
    return first;
  }

  // Calls enter(index) for the children that may hold an answer, until it returns false. Before the first, it
  // calls expect(index) for them all. The lowest keys go first, unless they are leaves that would share a
  // batch.
  template <class MayHold, class Expect, class Enter>
  bool descend(BoxColumns boxes, bool leaves, MayHold may_hold, Expect expect, Enter enter) const {
    struct Candidate {
      Key first;
      size_t index;
    };
    std::array<Candidate, kMaxFanout> candidates;  // NOLINT(*-member-init): filled as far as it is read.
    size_t count = 0;
    uint32_t touching = boxes.touching(area);
    const bool any_order =
        leaves && keys.end > last_key_ && std::popcount(touching) * kFoundInALeaf <= batch_;
    for (; touching != 0; touching &= touching - 1) {
      const size_t index = std::countr_zero(touching);
      if (!may_hold(index)) continue;
      const std::optional<Key> first = any_order ? 0 : first_key_of(boxes[index]);
      if (!first) continue;
      if (ranking_ == nullptr) expect(index);
      size_t place = count++;
      for (; place > 0 && candidates[place - 1].first > *first; --place)
        candidates[place] = candidates[place - 1];
      candidates[place] = {*first, index};
    }
    for (size_t i = 0; i < count && candidates[i].first < keys.end; ++i) {
      if (!enter(candidates[i].index)) return false;
    }
    return true;
  }

 private:
  static constexpr size_t kTestedPerFound = 3, kFoundInALeaf = 8;  // As a rule.

  bool test_leaves();
  void test(const QueuedLeaf& queued);
  bool visit_found();

  const GridBox& narrowing_;
  const Ranking* ranking_;
  Key last_key_;  // While keys.end is above this, the keys leave nothing out.
  size_t batch_;
  FunctionRef<bool(const VersionBatch&)> visit_;

  size_t queued_ = 0, queued_rows_ = 0, found_ = 0, found_on_edge_ = 0;
  std::array<QueuedLeaf, kMaxFanout> leaves_;
  std::array<uint8_t, VersionBatch::kMost> on_edge_;
  union {
    std::array<Version, VersionBatch::kMost> versions_;  // NOLINT(*-identifier-naming): it is private.
  };
};

}  // namespace varde::storage
