#include "check/tracks.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "check/model.h"

namespace varde::check {
namespace {

using Kind = Stroke::Kind;

// Any one, if the cell is doubled.
const Stretches::value_type* covering(const Stretches& map, int track, int cell) {
  const auto found = std::ranges::find_if(map, [&](const auto& entry) {
    return entry.second.course.track == track && entry.second.course.covers(cell);
  });
  return found == map.end() ? nullptr : &*found;
}

Change unchanged(const Stretches& map, int track, int cell) {
  const auto& [id, one] = *covering(map, track, cell);
  return {id, one, one};
}

std::vector<Change> split(const Stroke& stroke, const Stretches& map, const std::array<std::string, 2>& ids) {
  Change whole = unchanged(map, stroke.track, stroke.place);
  std::array halves{*whole.before, *whole.before};
  halves[0].course.to = halves[1].course.from = stroke.place;
  if (stroke.keeps_east) std::swap(halves[0], halves[1]);
  whole.after = stroke.renames ? std::nullopt : std::optional(halves[0]);
  std::vector<Change> changes{whole, {ids[0], {}, halves[1], whole.id}};
  if (stroke.renames) changes.push_back({ids[1], {}, halves[0], whole.id});
  return changes;
}

// The one that gains ground comes first.
std::vector<Change> at_junction(const Stroke& stroke, const Stretches& map) {
  Change west = unchanged(map, stroke.track, stroke.place - 1),
         east = unchanged(map, stroke.track, stroke.place);
  Course &left = west.after->course, &right = east.after->course;
  left.aside = right.aside |= left.aside;
  if (stroke.kind == Kind::move) return {west, east};
  const int border = stroke.kind == Kind::border ? stroke.to : stroke.keeps_east ? left.from : right.to;
  left.to = right.from = border;
  if (border < stroke.place) std::swap(west, east);
  west.source = east.id;
  if (stroke.kind == Kind::join) east.after.reset();
  return {west, east};
}

std::vector<Change> reshapings_of(const Stroke& stroke, const Stretches& map,
                                  const std::array<std::string, 2>& ids) {
  if (stroke.kind == Kind::fix) return {unchanged(map, stroke.track, stroke.fix->cell)};
  if (stroke.kind == Kind::split) return split(stroke, map, ids);
  if (stroke.kind != Kind::replacement) return at_junction(stroke, map);
  const Change old = unchanged(map, stroke.track, stroke.place);
  return {{old.id, old.before}, {ids[0], {}, old.after}};
}

// Some take a neighbour's value, so that a join hides what a fix has done.
Stroke::Fix draw_fix(Random& random, const Stretches& map, int track, int cell, bool may_copy) {
  Stroke::Fix fix{cell, random.below(2), 1 + random.below(kValueLimit - 1)};
  const auto* model = covering(map, track, static_cast<int>(random.below(kCells)));
  if (may_copy && random.chance(0.15) && model != nullptr &&
      model->second.values[fix.field] != covering(map, track, cell)->second.values[fix.field])
    fix.value = model->second.values[fix.field];
  return fix;
}

}  // namespace

std::optional<Stretch> find_in(const Stretches& map, const std::string& id) {
  const auto found = map.find(id);
  return found == map.end() ? std::nullopt : std::optional(found->second);
}

void set_in(Stretches& map, const std::string& id, const std::optional<Stretch>& stretch) {
  map.erase(id);
  if (stretch) map[id] = *stretch;
}

std::string describe(const Stretches& map, int track) {
  std::map<int, std::string> row;
  for (const auto& [id, one] : map) {
    const Course& course = one.course;
    if (course.track != track) continue;
    row[course.from] +=
        fmt::format(" {}[{},{}){}:{:03}/{:03}", id.substr(id.size() - std::min<size_t>(id.size(), 3)),
                    course.from, course.to, course.aside == 0 ? "" : fmt::format("^{:x}", course.aside),
                    one.values[0] % 1000, one.values[1] % 1000);
  }
  return fmt::to_string(fmt::join(std::views::values(row), ""));
}

std::string describe(const Stroke& stroke) {
  constexpr std::array kNames{"fix", "split", "join", "border's move", "junction's move", "replacement"};
  return fmt::format("{}{}{}", stroke.is_stated ? "stated " : "", stroke.is_adjusted ? "adjusted " : "",
                     kNames[static_cast<size_t>(stroke.kind)]);
}

std::vector<Change> changes_of(const Stroke& stroke, const Stretches& map,
                               const std::array<std::string, 2>& new_ids) {
  std::vector<Change> changes = reshapings_of(stroke, map, new_ids);
  for (Change& one : changes) {
    one.is_stated = stroke.is_stated && !one.source.empty();
    if (!one.after) continue;
    Course& course = one.after->course;
    if (stroke.kind == Kind::move || stroke.is_adjusted) course.aside ^= 1U << stroke.place;
    course.aside &= (2U << course.to) - (1U << course.from);
    if (stroke.fix && course.covers(stroke.fix->cell))
      one.after->values[stroke.fix->field] = stroke.fix->value;
  }
  return changes;
}

bool is_junction(const Stretches& map, int track, int place) {
  const auto *west = covering(map, track, place - 1), *east = covering(map, track, place);
  return west != nullptr && east != nullptr && west->second.course.to == place &&
         east->second.course.from == place &&
         west->second.course.is_aside(place) == east->second.course.is_aside(place);
}

Stroke draw_stroke(Random& random, const Stretches& map, int track, Repertoire repertoire) {
  std::vector<Course> row;
  for (const Stretch& one : std::views::values(map)) {
    if (one.course.track == track) row.push_back(one.course);
  }
  std::ranges::sort(row);
  const Course whole = row.at(random.below(row.size()));
  const auto within = [&](int from, int to) {
    return from + 1 + static_cast<int>(random.below(to - from - 1));
  };
  const bool winds = track == kWindingTrack, meets_next = is_junction(map, track, whole.to);
  const bool may_copy = !winds || repertoire.adjusts;
  // A cell that changes hands and is then moved has left all its ground.
  const bool hands_over_a_cell = winds && random.chance(0.3);
  const uint64_t kind = hands_over_a_cell ? 9 : random.below(10);
  Stroke stroke{.track = track, .place = whole.to, .keeps_east = random.chance(0.5)};
  if (winds && meets_next && random.chance(0.15)) {
    stroke.kind = Kind::move;
  } else if (kind < 2 && meets_next && repertoire.deletes) {
    stroke.kind = Kind::join;
  } else if (kind == 9 && meets_next) {
    stroke.to = within(whole.from, covering(map, track, whole.to)->second.course.to);
    if (hands_over_a_cell) stroke.to = std::clamp(stroke.to, whole.to - 1, whole.to + 1);
    if (stroke.to != whole.to) stroke.kind = Kind::border;
  } else if (kind < 6 && whole.to - whole.from > 1) {
    stroke.kind = Kind::split;
    stroke.place = within(whole.from, whole.to);
    stroke.renames = repertoire.deletes && random.chance(0.2);
    if (random.chance(0.3))
      stroke.fix = draw_fix(random, map, track, stroke.place - random.chance(0.5), may_copy);
  } else if (kind == 6 && repertoire.deletes && repertoire.replaces) {
    stroke.kind = Kind::replacement;
    stroke.place = whole.from;
  }
  const bool cuts_or_joins = stroke.kind == Kind::split || stroke.kind == Kind::join;
  stroke.is_adjusted = winds && cuts_or_joins && repertoire.adjusts && random.chance(0.5);
  stroke.is_stated = (cuts_or_joins || stroke.kind == Kind::border) && random.chance(0.3);
  // A replacement has its other value in common with what it replaces, as most houses do.
  if (stroke.kind == Kind::fix || stroke.kind == Kind::replacement)
    stroke.fix = draw_fix(random, map, track, whole.from, may_copy);
  return stroke;
}

}  // namespace varde::check
