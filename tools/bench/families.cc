#include "bench/families.h"

#include <cmath>

#include "map/feature/json.h"

namespace varde::bench {
namespace {

struct Member {
  FeatureId id;
  uint64_t number = 0;
  Revision base, theirs, merged;
  bool has_contested_shape = false;
};

Member member_in(BytesView clash) {
  const auto found_in = [&](BytesView side) {
    return found_in_properties(json::find(json::find(clash, side), R"("properties")")).value_or(Found{});
  };
  const Found merged = found_in(R"("merged")");
  return {parse_id(name_of_client_id(json::find(clash, R"("id")"))).value_or(FeatureId{}),
          merged.number,
          found_in(R"("base")").revision,
          found_in(R"("theirs")").revision,
          merged.revision,
          json::find(clash, R"("contested")").find(R"("/geometry")") != BytesView::npos};
}

// Well above the manual's 2 mm, and the least that counts as a stretch.
constexpr double kReach = 5.1e-7, kStretch = 2e-6;

Vertex toward(const Vertex& from, const Vertex& to, double distance) {
  const double length = std::hypot(to.x - from.x, to.y - from.y);
  const double share = length == 0 ? 0 : std::clamp(distance / length, 0.0, 1.0);
  return {from.x + share * (to.x - from.x), from.y + share * (to.y - from.y)};
}

bool lies_on(const Vertex& point, const Path& line) {
  for (size_t i = 1; i < line.size(); ++i) {
    const Vertex &a = line[i - 1], &b = line[i];
    const double dot = (point.x - a.x) * (b.x - a.x) + (point.y - a.y) * (b.y - a.y);
    const Vertex nearest = toward(a, b, dot == 0 ? 0 : dot / std::hypot(b.x - a.x, b.y - a.y));
    if (std::hypot(point.x - nearest.x, point.y - nearest.y) <= kReach) return true;
  }
  return false;
}

bool sets_off_along(const Path& line, const Path& other) {
  for (size_t i = 1; i < line.size(); ++i) {
    for (const auto& [from, to] : {std::pair(line[i - 1], line[i]), std::pair(line[i], line[i - 1])}) {
      const double half = std::hypot(to.x - from.x, to.y - from.y) / 2;
      if (lies_on(from, other) && lies_on(toward(from, to, std::min(kStretch, half)), other)) return true;
    }
  }
  return false;
}

// Whether what "mine" makes of one road has a stretch in common with a version of another.
bool lands_on(const Map& map, const Member& one, const Member& other, Revision version) {
  if (one.number == other.number) return false;
  const Path own = map.geometry(one.number, one.merged.shape).paths.front();
  const Path under = map.geometry(other.number, version.shape).paths.front();
  return sets_off_along(own, under) || sets_off_along(under, own);
}

bool is_fixed(const Member& one) { return one.base.survey != one.theirs.survey; }

}  // namespace

void Families::read(BytesView conflicts) {
  if (conflicts.find(R"("pieces":)") == BytesView::npos) return;
  json::for_each_element(json::find(conflicts, R"("conflicts")"), [&](BytesView clash) {
    std::vector<Member> family{member_in(clash)};
    if (const BytesView pieces = json::find(clash, R"("pieces")"); !pieces.empty())
      json::for_each_element(pieces, [&](BytesView piece) { family.push_back(member_in(piece)); });
    for (const Member& one : family) {
      const auto exchanges_ground = [&](const Member& other) {
        return lands_on(map_, one, other, other.base) || lands_on(map_, other, one, one.base);
      };
      if (family.size() == 1) continue;
      has_met_a_fix_ |= is_fixed(one) && std::ranges::any_of(family, exchanges_ground);
      if (one.has_contested_shape) contested_[one.number] = one.id;
    }
  });
}

}  // namespace varde::bench
