// What every node of every tree knows about the versions beneath it, and how searches prune by it.
#pragma once

#include <array>
#include <bit>

#include "base/prefetch.h"
#include "store/cache/box_columns.h"
#include "store/store.h"

namespace varde::storage {

// The default holds nothing.
struct Bounds {
  GridBox box{UINT32_MAX, UINT32_MAX, 0, 0};
  Timestamp first_begin = kForever, last_begin = kNever, first_end = kForever, last_end = kNever;

  static Bounds of(const Version& version) {
    return {version.feature.box(), version.begin, version.begin, version.end, version.end};
  }
  void add(const Bounds& other) {
    box = box.merged(other.box);
    first_begin = std::min(first_begin, other.first_begin);
    last_begin = std::max(last_begin, other.last_begin);
    first_end = std::min(first_end, other.first_end);
    last_end = std::max(last_end, other.last_end);
  }
  [[nodiscard]] bool may_hold(const Lifetimes& lifetimes) const {
    return lifetimes.begun_after < last_begin && first_begin <= lifetimes.begun_by &&
           lifetimes.ended_after < last_end && first_end <= lifetimes.ended_by;
  }
  [[nodiscard]] bool holds_only(const Lifetimes& lifetimes) const {
    return lifetimes.admits(first_begin, first_end) && lifetimes.admits(last_begin, last_end);
  }
  [[nodiscard]] Timestamp newest() const { return last_end == kForever ? last_begin : last_end; }
};

// The most children that a branch of any R-tree has.
inline constexpr size_t kMaxFanout = 32;

// One call of Store::scan.
class Search {
 public:
  Search(const GridBox& area, const Lifetimes& lifetimes, const KeyRange& keys, Form form,
         FunctionRef<bool(const Version&)> visit)
      : area(area), lifetimes(lifetimes), keys(keys), form(form), narrowing_(area), visit_(visit) {}

  GridBox area;                // With a ranking, it follows the caller's, which a visit may change.
  const Lifetimes& lifetimes;  // May narrow during any visit.
  const KeyRange& keys;        // Its end may fall during any visit.
  const Form form;
  const Ranking* ranking = nullptr;
  mutable uint64_t visits = 0;  // Of nodes.

  // Has a version visited, but only after a few more, by when its bytes have come from memory. False if the
  // visitor has stopped the search.
  bool offer(const Version& version) {
    charge(kVisit);
    if (ranking != nullptr) [[unlikely]]
      return visit_at_once(version);
    const BytesView bytes = version.feature.bytes();
    prefetch(bytes.data(), std::min(bytes.size(), kFeatureHeadBytes));
    const bool going = offered_ < kLag || visit_(waiting_[offered_ % kLag].version);
    waiting_[offered_++ % kLag].version = version;
    return going;
  }
  void finish() {
    for (size_t next = offered_ - std::min(offered_, kLag); next < offered_; ++next) {
      if (!visit_(waiting_[next % kLag].version)) return;
    }
  }

  [[nodiscard]] bool reaches(const Bounds& bounds) const {
    return bounds.box.touches(area) && bounds.may_hold(lifetimes);
  }

  // The first key of the part of `box` in the area, unless that part is wholly outside the keys.
  [[nodiscard]] std::optional<Key> first_key_of(const GridBox& box) const {
    if (ranking != nullptr) [[unlikely]] {
      const Key rank = (*ranking)(box);
      return rank < keys.end ? std::optional(rank) : std::nullopt;
    }
    const GridBox part = box.clipped(area);
    const Key first = first_key(part);
    if (first >= keys.end || (first < keys.begin && last_key(part) < keys.begin)) return std::nullopt;
    return first;
  }

  // Calls enter(index) for the children that may hold an answer, lowest keys first, until it returns false.
  // Before the first, it calls expect(index) for them all.
  template <class MayHold, class Expect, class Enter>
  bool descend(BoxColumns boxes, MayHold may_hold, Expect expect, Enter enter) const {
    struct Candidate {
      Key first;
      size_t index;
    };
    std::array<Candidate, kMaxFanout> candidates;  // NOLINT(*-member-init): filled as far as it is read.
    size_t count = 0;
    for (uint32_t touching = boxes.touching(area); touching != 0; touching &= touching - 1) {
      const size_t index = std::countr_zero(touching);
      if (!may_hold(index)) continue;
      const std::optional<Key> first = first_key_of(boxes[index]);
      if (!first) continue;
      if (ranking == nullptr) expect(index);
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
  static constexpr size_t kLag = 16, kFeatureHeadBytes = 512;
  union Place {
    Place() {}
    Version version;
  };

  bool visit_at_once(const Version& version) {
    const bool going = visit_(version);
    area = narrowing_;
    return going;
  }

  const GridBox& narrowing_;
  FunctionRef<bool(const Version&)> visit_;
  std::array<Place, kLag> waiting_;
  size_t offered_ = 0;
};

}  // namespace varde::storage
