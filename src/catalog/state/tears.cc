#include "catalog/state/tears.h"

#include <algorithm>

#include "base/effort.h"

namespace varde {
namespace {

constexpr size_t kMostTears = 512;

bool share_a_layer(const Tear& a, const Tear& b) {
  return a.space == b.space && a.collection == b.collection;
}

void join(Tear& tear, const Tear& other) {
  tear.area = tear.area.merged(other.area);
  tear.homes = {std::min(tear.homes.begin, other.homes.begin), std::max(tear.homes.end, other.homes.end)};
  tear.from = std::min(tear.from, other.from);
  tear.until = std::max(tear.until, other.until);
}

template <class Near>
Status check(std::span<const Tear> tears, const PastRead& read, Near is_near) {
  charge(2ns * tears.size());
  const auto met = std::ranges::find_if(tears, [&](const Tear& tear) {
    return tear.lasts_into(read.first, read.last) && tear.space == read.space &&
           tear.collection == read.collection && is_near(tear);
  });
  if (met == tears.end()) return Done{};
  return fail(Errc::history_gone,
              "an override lost a part of what was here from {:016x} until {:016x}: read a later time, or "
              "rebase",
              raw(met->from), raw(met->until));
}

}  // namespace

Tear tear_of_lost_keys(CollectionId collection, KeyRange keys, Timestamp until) {
  return {kLiveMap, collection, bounds_of(keys), keys, kNever, until};
}

bool has_lost_keys(std::span<const Tear> tears, std::span<const GridBox> extent, Timestamp since) {
  return std::ranges::any_of(tears, [&](const Tear& tear) {
    return tear.from == kNever && tear.until > since &&
           std::ranges::any_of(extent, [&](const GridBox& box) { return tear.area.touches(box); });
  });
}

void coarsen(std::vector<Tear>& tears) {
  for (size_t before = SIZE_MAX; tears.size() > kMostTears && tears.size() < before;) {
    before = tears.size();
    charge(300ns * before);
    std::ranges::stable_sort(tears, {}, [](const Tear& tear) {
      return std::tuple(tear.space, tear.collection, first_key(tear.area));
    });
    std::vector<Tear> pairs;
    for (size_t i = 0; i < before; ++i) {
      pairs.push_back(tears[i]);
      if (i + 1 < before && share_a_layer(tears[i], tears[i + 1])) join(pairs.back(), tears[++i]);
    }
    tears = std::move(pairs);
  }
}

bool any_outlasts(std::span<const Tear> tears, Timestamp at) {
  return std::ranges::any_of(tears, [&](const Tear& tear) { return tear.until > at; });
}

Status check_untorn(std::span<const Tear> tears, const PastRead& read, const GridBox& area) {
  return check(tears, read, [&](const Tear& tear) { return tear.area.touches(area); });
}

Status check_untorn(std::span<const Tear> tears, const PastRead& read, Key home) {
  return check(tears, read, [&](const Tear& tear) { return tear.homes.contains(home); });
}

}  // namespace varde
