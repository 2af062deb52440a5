#include "check/merge_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "check/model.h"

namespace varde::check {
namespace {

using Breach = std::optional<std::string>;

constexpr size_t kFields = std::tuple_size_v<Values>;

bool covers(const Stretch& one, Spot spot) {
  return one.course.track == spot.first && one.course.covers(spot.second);
}

// One trait of all that covers a spot.
template <class Trait>
auto traits_at(const Stretches& map, Spot spot, Trait trait) {
  std::multiset<std::remove_cvref_t<std::invoke_result_t<Trait, const Stretch&>>> all;
  for (const Stretch& one : std::views::values(map)) {
    if (covers(one, spot)) all.insert(std::invoke(trait, one));
  }
  return all;
}

auto value_of(size_t field) {
  return [field](const Stretch& one) { return one.values[field]; };
}

Stretches except(const Stretches& map, const Stretches& other) {
  Stretches rest;
  std::ranges::set_difference(map, other, std::inserter(rest, rest.end()));
  return rest;
}

// Nothing if both sides have changed it, and differently. Only what I have edited counts on my side, since a
// file that has taken an answer is older in some features than in others.
template <class Trait>
auto three_way(const Merge& merge, Spot spot, Trait trait) {
  const auto base = traits_at(except(merge.base, merge.mine), spot, trait),
             mine = traits_at(except(merge.mine, merge.base), spot, trait),
             theirs = traits_at(merge.theirs, spot, trait);
  return mine == base ? theirs : theirs == base || theirs == mine ? std::optional(mine) : std::nullopt;
}

std::string pointer_to(size_t field) { return fmt::format("/properties/{}", kFieldNames[field]); }

bool contests_shapes(const ListedClash& clash) {
  return clash.contested.contains("") || clash.contested.contains("/geometry");
}

// A join has carried a value to the spot, and the other side has given both sources one new value. The joiner
// chose none for that spot, so the new one holds.
bool follows_a_join(const Merge& merge, Spot spot, size_t field) {
  const auto value = value_of(field);
  const auto landed = traits_at(merge.result, spot, value);
  for (const auto& [joiner, fixer] : {std::pair(&merge.mine, &merge.theirs), {&merge.theirs, &merge.mine}}) {
    if (landed != traits_at(*fixer, spot, value)) continue;
    for (const Stretch& joined : std::views::values(*joiner)) {
      for (int cell = joined.course.from; covers(joined, spot) && cell < joined.course.to; ++cell) {
        const Spot source{spot.first, cell};
        if (traits_at(merge.base, source, value) == std::multiset{value(joined)} &&
            traits_at(*fixer, source, value) == landed)
          return true;
      }
    }
  }
  return false;
}

bool is_new_thing(const Stretches& base, const std::string& id, const Lineage& lineage) {
  return std::ranges::none_of(std::views::keys(base), [&](const std::string& old) {
    return thing_of(old, lineage) == thing_of(id, lineage);
  });
}

// One side has put another thing there, and the other has changed what was, unless only to that very shape.
bool races_a_replacement(const Merge& merge, Spot spot, const Lineage& lineage) {
  const auto replaces = [&](const Stretches& side) {
    return std::ranges::any_of(side, [&](const auto& one) {
      return covers(one.second, spot) && is_new_thing(merge.base, one.first, lineage);
    });
  };
  const auto course_in = [&](const Stretches& side) { return traits_at(side, spot, &Stretch::course); };
  const auto changes = [&](const Stretches& side) {
    return traits_at(side, spot, &Stretch::values) != traits_at(merge.base, spot, &Stretch::values) ||
           (course_in(side) != course_in(merge.base) && course_in(merge.mine) != course_in(merge.theirs));
  };
  return (replaces(merge.mine) && (replaces(merge.theirs) || changes(merge.theirs))) ||
         (replaces(merge.theirs) && changes(merge.mine));
}

// A file may still have old versions of features that nobody has touched in this step.
Merge without_bystanders(Merge merge) {
  for (const auto& [id, one] : Stretches(merge.base)) {
    const std::array sides{&merge.base, &merge.mine, &merge.theirs, &merge.result};
    if (std::ranges::any_of(sides, [&](const Stretches* side) { return find_in(*side, id) != one; }))
      continue;
    for (Stretches* side : sides) side->erase(id);
  }
  return merge;
}

// `asked` has what the editor was asked about there.
Breach check_spot(const Merge& merge, Spot spot, const std::set<std::string>& asked) {
  const auto breach = [&](std::string_view what) {
    return fmt::format("invariant 1: unasked, cell {} of track {} {}", spot.second, spot.first, what);
  };
  if (three_way(merge, spot, &Stretch::course) != traits_at(merge.result, spot, &Stretch::course))
    return breach("got a shape that is not the merge of its three");
  for (size_t field = 0; field < kFields; ++field) {
    if (asked.contains(pointer_to(field))) continue;
    const auto expected = three_way(merge, spot, value_of(field));
    if (expected ? *expected != traits_at(merge.result, spot, value_of(field))
                 : !follows_a_join(merge, spot, field))
      return breach(fmt::format("got a value of {} that is not the merge of its three", kFieldNames[field]));
  }
  return {};
}

Stretches members_in(const Stretches& map, const ListedClash& clash) {
  Stretches members;
  for (const std::string& id : std::views::keys(clash.members)) set_in(members, id, find_in(map, id));
  return members;
}

template <class Trait>
auto traits_of(const Stretches& map, Trait trait) {
  const auto all = std::views::values(map) | std::views::transform(trait);
  return std::multiset(all.begin(), all.end());
}

Breach check_listing(const Merge& merge, const ListedClash& clash) {
  for (const auto& [id, member] : clash.members) {
    if (member.theirs != find_in(merge.theirs, id))
      return fmt::format("invariant 3: the listing misquotes their version of {}", id);
    if (find_in(merge.result, id) != (clash.answer == Choice::theirs ? member.theirs : member.merged))
      return fmt::format("invariant 3: {} did not become what was listed", id);
  }
  return {};
}

// `own` has only the clash's members.
Breach check_shapes(const Merge& own, const ListedClash& clash) {
  const auto landed = traits_of(own.result, &Stretch::course);
  const bool are_mine = landed == traits_of(own.mine, &Stretch::course);
  const bool wins = contests_shapes(clash) && clash.answer == Choice::mine &&
                    traits_of(own.mine, &Stretch::course) != traits_of(own.base, &Stretch::course);
  if (are_mine || (!wins && landed == traits_of(own.theirs, &Stretch::course))) return {};
  return fmt::format("invariant 2: the shapes of the clash of {} are not {}", clash.id,
                     wins ? "all mine" : "those of one side");
}

// What "mine" does to a field that the clash does not name. Its ground may be divided anew, so it goes by
// ids.
Breach check_unnamed_field(const Merge& own, size_t field, const Lineage& lineage) {
  for (const auto& [id, landed] : own.result) {
    const std::optional<Stretch> base = find_in(own.base, id), theirs = find_in(own.theirs, id);
    if (base && theirs && theirs->values[field] != base->values[field] &&
        landed.values[field] != theirs->values[field] && theirs->course.from < landed.course.to &&
        landed.course.from < theirs->course.to)
      return fmt::format("invariant 3: their {} of {} was undone, and not contested", kFieldNames[field], id);
    const auto has_it = [&](const auto& one) {
      const bool is_another =
          thing_of(one.first, lineage) != thing_of(id, lineage) &&
          (is_new_thing(own.base, one.first, lineage) || is_new_thing(own.base, id, lineage));
      return !is_another && one.second.values[field] == landed.values[field];
    };
    if (std::ranges::none_of(own.mine, has_it) && std::ranges::none_of(own.theirs, has_it))
      return fmt::format("invariant 3: {} got a value of {} that it has on neither side, and not contested",
                         id, kFieldNames[field]);
  }
  return {};
}

// Of several values, a joined feature can keep only one.
Breach check_my_values(const Merge& own, size_t field) {
  const auto old = traits_of(own.base, value_of(field)), landed = traits_of(own.result, value_of(field));
  auto written = traits_of(own.mine, value_of(field));
  std::erase_if(written, [&](uint64_t value) { return old.contains(value); });
  if (written.empty() || std::ranges::any_of(written, [&](uint64_t one) { return landed.contains(one); }))
    return {};
  return fmt::format(R"(invariant 3: "mine" kept none of my values of {})", kFieldNames[field]);
}

Breach check_clash(const Merge& merge, const ListedClash& clash, const Lineage& lineage) {
  if (Breach breach = check_listing(merge, clash)) return breach;
  if (clash.answer != Choice::mine) return {};
  const Merge own{members_in(merge.base, clash), members_in(merge.mine, clash),
                  members_in(merge.theirs, clash), members_in(merge.result, clash)};
  Breach breach = check_shapes(own, clash);
  for (size_t field = 0; field < kFields && !breach; ++field) {
    breach = check_my_values(own, field);
    if (!breach && !clash.contested.contains(pointer_to(field)))
      breach = check_unnamed_field(own, field, lineage);
  }
  return breach;
}

}  // namespace

std::string thing_of(std::string id, const Lineage& lineage) {
  while (lineage.contains(id)) id = lineage.at(id);
  return id;
}

bool differ_at(const Stretches& one, const Stretches& other, Spot spot) {
  return traits_at(one, spot, std::identity()) != traits_at(other, spot, std::identity());
}

std::set<Spot> ground_of(const Merge& merge, const ListedClash& clash) {
  std::set<Spot> ground;
  for (const Stretches* side : {&merge.base, &merge.mine, &merge.theirs}) {
    for (const auto& [id, one] : members_in(*side, clash)) {
      for (int cell = one.course.from; cell < one.course.to; ++cell) ground.emplace(one.course.track, cell);
    }
  }
  return ground;
}

bool has_rival_changes(const Merge& merge, const ListedClash& clash) {
  for (const auto& [id, base] : members_in(merge.base, clash)) {
    const auto course_in = [&](const Stretches& side) {
      return find_in(side, id).value_or(Stretch()).course;
    };
    if (std::set{base.course, course_in(merge.mine), course_in(merge.theirs)}.size() == 3) return true;
  }
  return std::ranges::any_of(ground_of(merge, clash), [&](Spot spot) {
    return !three_way(merge, spot, &Stretch::course) || !three_way(merge, spot, value_of(0)) ||
           !three_way(merge, spot, value_of(1));
  });
}

Breach find_breach(const Merge& merge, const Lineage& lineage) {
  std::map<Spot, std::set<std::string>> asked;
  std::set<Spot> decided;  // The answer has chosen a side's shapes there.
  for (const ListedClash& clash : merge.clashes) {
    if (Breach breach = check_clash(merge, clash, lineage)) return breach;
    for (const Spot& spot : ground_of(merge, clash)) {
      asked[spot].insert(clash.contested.begin(), clash.contested.end());
      if (clash.answer == Choice::theirs || contests_shapes(clash)) decided.insert(spot);
    }
  }
  const Merge touched = without_bystanders(merge);
  for (int track = 0; track < kTracks; ++track) {
    for (int cell = 0; cell < kCells; ++cell) {
      if (decided.contains({track, cell})) continue;
      if (asked[{track, cell}].empty() && races_a_replacement(merge, {track, cell}, lineage))
        return fmt::format("invariant 1: unasked, cell {} of track {} merged two different things", cell,
                           track);
      if (Breach breach = check_spot(touched, {track, cell}, asked[{track, cell}])) return breach;
    }
  }
  return {};
}

}  // namespace varde::check
