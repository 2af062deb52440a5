#include "map/pieces/ground.h"

#include <cmath>
#include <numbers>
#include <numeric>
#include <ranges>

#include "base/allowance.h"
#include "map/feature/geometry_traits.h"
#include "map/feature/json.h"
#include "map/feature/merge.h"
#include "map/feature/patch.h"
#include "map/geo/box_index.h"
#include "map/pieces/edges.h"

namespace varde {
namespace {

constexpr double kNear = 5;            // In metres.
constexpr double kLevel = 10;          // Features whose heights are further apart lie above one another.
constexpr double kLeastShare = 0.1;    // Of a box, for a polygon that lies deep within another to be near it.
constexpr int64_t kRoundingSteps = 2;  // Of the grid.

// The budget. A feature looks for no more doubts than it takes to be asked about.
constexpr size_t kMostDoubts = 8, kMostNeighbours = 64, kMostEdges = 3'000'000;
constexpr size_t kEdgesToCut = 100'000, kEdgesToCutOfEach = 16;
constexpr int64_t kSteps = 2'000'000, kStepsForEach = 200;

std::optional<Box> box_of(const std::optional<Bytes>& side) {
  return side && Feature(*side).has_geometry() ? std::optional(from_grid(Feature(*side).box()))
                                               : std::nullopt;
}

Box box_of(const Reshaping& one) {
  const std::optional<Box> before = box_of(one.before), after = box_of(one.after);
  return before && after ? before->merged(*after) : before.value_or(after.value_or(Box{}));
}

// In degrees, it is that far from east to west, and so further from north to south.
double near_in(const Box& box) {
  const double metre = metre_in(box), latitude = std::max(std::abs(box.min_y), std::abs(box.max_y));
  return kNear * (metre == 1 ? 1 : metre / std::max(std::cos(latitude * std::numbers::pi / 180), 0.1));
}

size_t bytes_of(const Reshaping& one) {
  return (one.before ? one.before->size() : 0) + (one.after ? one.after->size() : 0);
}

bool has_polygons(const Reshaping& one) {
  return may_contain(Feature(box_of(one.before) ? *one.before : *one.after), GeometryType::polygon);
}

// Whether the piece has no value that the source lacks, and if need be all that it has.
bool has_values_of(Feature source, Feature piece, bool needs_all) {
  static const Bytes blank = *make_feature({}, "null");
  spend(1us + per_kilobyte(10us, source.properties().size() + piece.properties().size()));
  return source.properties() == piece.properties() ||
         std::ranges::all_of(changed_fields(source, piece).properties, [&](const std::string& name) {
           spend(1us);
           return same_field(source, piece, name) || (!needs_all && same_field(Feature(blank), piece, name));
         });
}

// As a path has that is drawn where a road was. False if either has none.
bool have_only_other_values(Feature a, Feature b) {
  const auto names_in = [](Feature one) {
    spend(1us + per_kilobyte(10us, one.properties().size()));
    std::vector<std::string> names;
    for (const json::Member& member : json::members(one.properties())) {
      if (member.value != "null") names.push_back(json::unquote(member.key));
    }
    return names;
  };
  const std::vector<std::string> names = names_in(a);
  return !names.empty() && !names_in(b).empty() && std::ranges::none_of(names, [&](const std::string& name) {
    spend(1us);
    return same_field(a, b, name);
  });
}

struct Heights {
  double lowest = kFar, highest = -kFar;

  void add(const Vertex& vertex) {
    if (!vertex.has_z() || vertex.z == 0) return;  // A GIS writes zero for none.
    lowest = std::min(lowest, vertex.z);
    highest = std::max(highest, vertex.z);
  }
  [[nodiscard]] bool is_apart_from(const Heights& other) const {
    return lowest <= highest && other.lowest <= other.highest &&
           std::max(lowest, other.lowest) > std::min(highest, other.highest) + kLevel;
  }
};

// For the lines of a change, or for its polygons.
class Recogniser {
 public:
  Recogniser(std::span<const SharedReshaping> change, bool of_polygons) : of_polygons_(of_polygons) {
    for (const SharedReshaping& one : change) {
      spend(4 * kGeometryStep);
      if (has_polygons(*one) != of_polygons) continue;
      const Box box = box_of(*one);
      members_.push_back({one.get(), one->kind(), box, near_in(box), first_key(to_grid(box))});
    }
    std::ranges::sort(members_, {}, [](const Member& one) { return std::pair(one.place, one.change->id); });
    groups_.resize(members_.size());
    std::iota(groups_.begin(), groups_.end(), 0);
    steps_ = kSteps + kStepsForEach * std::ssize(members_);
  }

  void run(Transfers& found) {
    pair_equal_shapes();
    settle_the_lonely();
    find_exact_ties();
    find_doubts();
    for (const auto& [link, tie] : links_) {
      const Member &source = members_[link.first], &heir = members_[link.second];
      const bool is_stranger =
          tie == Tie::doubtful && source.stays() && !heir.stays() &&
          have_only_other_values(Feature(*source.change->before), Feature(*heir.change->after));
      if (!is_stranger && !source.heights[0].is_apart_from(heir.heights[1]))
        found[{source.change->id, heir.change->id}] = tie;
    }
  }

 private:
  using Link = std::pair<uint32_t, uint32_t>;  // A source and an heir.

  struct Member {
    const Reshaping* change;
    Reshaping::Kind kind;
    Box box;
    double near;
    Key place;
    bool is_settled = false;                  // All that it has lost or gained is accounted for.
    bool is_unclear = false;                  // Another has lost or gained the same edge.
    bool has_twin = false;                    // It replaces one with nearly its box, or is replaced by one.
    double growth = 0, passed = 0;            // Of its size, and the length that has gone to others.
    std::array<Heights, 2> heights{};         // Before and after.
    std::array<std::vector<Edge>, 2> rest{};  // The edges that are left over, by whether they are gained.

    [[nodiscard]] bool stays() const { return change->before && change->after; }
  };

  // The members of some kinds that are not settled, by their boxes.
  class Index {
   public:
    Index(std::span<const Member> all, uint8_t kinds) {
      for (uint32_t i = 0; i < all.size(); ++i) {
        if (all[i].is_settled || (all[i].kind & kinds) == 0) continue;
        boxes_.add(to_grid(all[i].box));
        members_.push_back(i);
      }
    }
    bool any_near(const Member& one, FunctionRef<bool(uint32_t)> holds) const {
      spend(4 * kGeometryStep);
      return boxes_.any_of(to_grid(one.box.grown(one.near)),
                           [&](size_t place) { return holds(members_[place]); });
    }

   private:
    BoxIndex boxes_;
    std::vector<uint32_t> members_;
  };

  uint32_t group_of(uint32_t member) {
    while (groups_[member] != member) member = groups_[member] = groups_[groups_[member]];
    return member;
  }
  void unite(uint32_t one, uint32_t other) { groups_[group_of(one)] = group_of(other); }

  [[nodiscard]] bool is_copy(Link link, bool needs_all) const {
    return has_values_of(Feature(*members_[link.first].change->before),
                         Feature(*members_[link.second].change->after), needs_all);
  }

  // As when a layer is loaded anew.
  void pair_equal_shapes() {
    std::map<BytesView, std::array<std::vector<std::pair<BytesView, uint32_t>>, 2>> by_shape;
    for (uint32_t i = 0; i < members_.size(); ++i) {
      if (members_[i].stays()) continue;
      const Reshaping& one = *members_[i].change;
      const Feature feature(one.after ? *one.after : *one.before);
      spend(8 * kGeometryStep);
      by_shape[packed_geometry_of(feature)][one.after ? 1 : 0].emplace_back(feature.properties(), i);
    }
    for (auto& [gone, come] : std::views::values(by_shape)) {
      if (gone.empty() || come.empty()) continue;
      std::ranges::sort(gone);
      std::ranges::sort(come);
      for (size_t i = 0; i < std::max(gone.size(), come.size()); ++i) {
        const Link link{gone[i % gone.size()].second, come[i % come.size()].second};
        links_[link] = is_copy(link, true) ? Tie::whole : Tie::doubtful;
        members_[link.first].is_settled = members_[link.second].is_settled = true;
      }
    }
  }

  void settle_the_lonely() {
    const Index all(members_, 0xff);
    for (Member& one : members_) {
      size_t seen = 0;
      one.is_settled = one.is_settled || !all.any_near(one, [&](uint32_t other) {
        return ++seen > kMostNeighbours ||
               (&members_[other] != &one && (Reshaping::partners_of(one.kind) & members_[other].kind) != 0);
      });
    }
  }

  void find_exact_ties() {
    std::vector<Edge> edges;
    for (uint32_t i = 0; i < members_.size(); ++i) {
      Member& one = members_[i];
      if (one.is_settled) continue;
      for (const bool is_gained : {false, true}) {
        const std::optional<Bytes>& side = is_gained ? one.change->after : one.change->before;
        const Geometry shape = side ? Feature(*side).geometry() : Geometry();
        one.growth += (is_gained ? 1 : -1) * add_edges(shape, of_polygons_, i, is_gained, edges);
        for_each_vertex(shape, [&](const Vertex& vertex) { one.heights[is_gained ? 1 : 0].add(vertex); });
      }
      if (edges.size() > kMostEdges) {
        steps_ = 0;
        return;
      }
    }
    const auto passes = [this](const Edge& edge, auto losers, auto gainers) {
      return pass(edge, losers, gainers);
    };
    cancel(edges, passes);
    // A plain split or join leaves few, so it is still found among features that are all redrawn.
    std::vector<size_t> counts(members_.size());
    for (const Edge& edge : edges) ++counts[edge.owner];
    const bool are_few = edges.size() <= kEdgesToCut;
    const auto others = std::ranges::partition(
        edges, [&](const Edge& edge) { return are_few || counts[edge.owner] <= kEdgesToCutOfEach; });
    if (auto cut = spending_at_most(kGeometryStep * (steps_ + kSteps),
                                    [&] { return cut_at_ends({edges.begin(), others.begin()}); })) {
      edges.erase(edges.begin(), others.begin());
      edges.insert(edges.end(), cut->begin(), cut->end());
    }
    cancel(edges, passes);
    for (const Edge& edge : edges) members_[edge.owner].rest[edge.is_gained ? 1 : 0].push_back(edge);
    if (of_polygons_) {
      judge_polygons(edges);
    } else {
      judge_lines();
      doubt_extensions(edges);
    }
    doubt_replacements();
  }

  bool pass(const Edge& edge, std::span<const uint32_t> losers, std::span<const uint32_t> gainers) {
    bool has_passed = false;
    const size_t fewer = std::min(losers.size(), gainers.size()),
                 more = std::max(losers.size(), gainers.size());
    for (size_t i = 0; i < more * std::min(fewer, kMostDoubts); ++i) {
      const size_t one = i % more, other = (one + i / more) % fewer;
      const Link link =
          losers.size() == more ? Link{losers[one], gainers[other]} : Link{losers[other], gainers[one]};
      Member &source = members_[link.first], &heir = members_[link.second];
      if ((Reshaping::partners_of(source.kind) & heir.kind) == 0) continue;
      spend(kGeometryStep);
      has_passed = true;
      heir.is_unclear |= losers.front() != losers.back() || gainers.front() != gainers.back() ||
                         gainers.size() > losers.size();
      source.passed += edge.length();
      exact_.insert(link);
      unite(link.first, link.second);
    }
    return has_passed;
  }

  // A line that is only trimmed is still that line.
  void judge_lines() {
    for (const Link& link : exact_) {
      const Member &source = members_[link.first], &heir = members_[link.second];
      const bool is_whole = source.rest[0].empty() || (!heir.stays() && source.passed > -source.growth / 2);
      links_[link] = !heir.rest[1].empty() || heir.is_unclear ? Tie::doubtful
                     : is_whole                               ? Tie::whole
                                                              : Tie::sure;
    }
  }

  // Of two lines that stay, one has drawn back from a place from which the other is extended.
  void doubt_extensions(std::span<const Edge> edges) {
    std::map<std::pair<Edge::End, uint32_t>, int> gains;
    for (const Edge& edge : edges) {
      if (!members_[edge.owner].stays() || !step(8)) continue;
      for (const Edge::End end : {edge.from, edge.to}) gains[{end, edge.owner}] += edge.is_gained ? 1 : -1;
    }
    std::map<Edge::End, uint32_t> leavers;
    for (const auto& [place, gain] : gains) {
      if (gain == -1 && members_[place.second].growth < 0) leavers.emplace(place.first, place.second);
    }
    for (const auto& [place, gain] : gains) {
      const auto leaver = leavers.find(place.first);
      if (gain == 1 && leaver != leavers.end() && members_[place.second].growth > 0)
        links_.try_emplace({leaver->second, place.second}, Tie::doubtful);
    }
  }

  // A new border is gained, and a dissolved one lost, by the polygons on both its sides. Where all cancels,
  // it is still plain whose ground is whose only if one is split, or some are joined, or there are just two.
  void judge_polygons(std::span<const Edge> edges) {
    std::vector<uint32_t> open;
    for (size_t i = 0; i < edges.size(); ++i) {
      const Edge &one = edges[i], &other = edges[std::min(i + 1, edges.size() - 1)];
      if (one.from == other.from && one.to == other.to && one.inside != other.inside &&
          one.is_gained == other.is_gained) {
        unite(one.owner, edges[++i].owner);
      } else {
        open.push_back(one.owner);
      }
    }
    std::map<uint32_t, std::vector<uint32_t>> groups;
    for (uint32_t i = 0; i < members_.size(); ++i) {
      if (members_[i].is_unclear) open.push_back(i);
      if (!members_[i].is_settled) groups[group_of(i)].push_back(i);
    }
    for (const uint32_t member : open) groups.erase(group_of(member));
    for (const Link& link : exact_) {
      const auto group = groups.find(group_of(link.first));
      links_[link] = group != groups.end() && group->second.size() == 2 ? Tie::whole : Tie::doubtful;
    }
    for (const std::vector<uint32_t>& group : std::views::values(groups)) {
      for (const Reshaping::Kind parts : {Reshaping::added, Reshaping::deleted}) {
        const auto is_no_part = [&](uint32_t member) { return members_[member].kind != parts; };
        if (std::ranges::count_if(group, is_no_part) != 1) continue;
        const uint32_t whole = *std::ranges::find_if(group, is_no_part);
        for (const uint32_t part : group) {
          members_[part].is_settled = true;
          if (part != whole)
            links_[parts == Reshaping::added ? Link{whole, part} : Link{part, whole}] = Tie::whole;
        }
      }
    }
  }

  // Where no feature stays, only values tell pieces from something else that takes the old one's place.
  void doubt_replacements() {
    std::vector<bool> goes_on(members_.size());
    std::vector<size_t> sizes(members_.size());
    for (uint32_t i = 0; i < members_.size(); ++i) ++sizes[group_of(i)];
    for (const auto& [link, tie] : links_) {
      if (goes_on[group_of(link.first)] || group_of(link.first) != group_of(link.second)) continue;
      goes_on[group_of(link.first)] = members_[link.first].stays() || members_[link.second].stays() ||
                                      is_copy(link, sizes[group_of(link.first)] == 2);
    }
    for (auto& [link, tie] : links_) {
      if (group_of(link.first) == group_of(link.second) && !goes_on[group_of(link.first)])
        tie = Tie::doubtful;
    }
  }

  void find_doubts() {
    using enum Reshaping::Kind;
    const Index gone(members_, deleted), come(members_, added), staying(members_, reshaped | shifted);
    for (uint32_t i = 0; i < members_.size(); ++i) {
      if (!members_[i].is_settled && members_[i].kind == added && has_changed(members_[i], true))
        find_twin(i, gone);
    }
    for (uint32_t i = 0; i < members_.size(); ++i) {
      const Member& one = members_[i];
      if (one.is_settled || one.has_twin) continue;
      if (one.kind != deleted) doubt_those_near(i, gone, true);
      if (one.kind != added) doubt_those_near(i, come, false);
      if (!one.stays()) doubt_those_near(i, staying, one.kind == added);
    }
  }

  // Or a town that is drawn anew would be one clash.
  void find_twin(uint32_t heir, const Index& gone) {
    Member& one = members_[heir];
    size_t seen = 0;
    gone.any_near(one, [&](uint32_t source) {
      Member& other = members_[source];
      if (other.has_twin || !one.box.grown(one.near).contains(other.box) ||
          !other.box.grown(one.near).contains(one.box))
        return ++seen > kMostNeighbours;
      links_.try_emplace({source, heir}, Tie::doubtful);
      return one.has_twin = other.has_twin = true;
    });
  }

  void doubt_those_near(uint32_t member, const Index& others, bool is_heir) {
    if (!has_changed(members_[member], is_heir)) return;
    size_t found = 0;
    others.any_near(members_[member], [&](uint32_t other) {
      const Link link = is_heir ? Link{other, member} : Link{member, other};
      if (!links_.contains(link) && !may_have_passed(link)) return false;
      links_.try_emplace(link, Tie::doubtful);
      return ++found == kMostDoubts;
    });
  }

  [[nodiscard]] bool has_changed(const Member& one, bool by_gaining) const {
    return of_polygons_ || steps_ <= 0 || !one.rest[by_gaining ? 1 : 0].empty();
  }

  // False once the budget is used up. All that could be near then counts as near.
  bool step(size_t count = 1) {
    spend(kGeometryStep * count / 4);
    return (steps_ -= static_cast<int64_t>(count)) > 0;
  }

  bool may_have_passed(Link link) {
    const Member &source = members_[link.first], &heir = members_[link.second];
    if (!step(4)) return true;
    if (!has_changed(source, false) || !has_changed(heir, true)) return false;
    return (is_within(link) || is_near(source, heir)) &&
           (!source.stays() || has_moved(source, false, heir)) &&
           (!heir.stays() || has_moved(heir, true, source));
  }

  // A house that is drawn in a deleted field is not.
  bool is_within(Link link) {
    const auto area_of = [](const Box& box) { return (box.max_x - box.min_x) * (box.max_y - box.min_y); };
    const Box &a = members_[link.first].box, &b = members_[link.second].box;
    return of_polygons_ && (a.contains(b) || b.contains(a)) &&
           (group_of(link.first) == group_of(link.second) ||
            std::min(area_of(a), area_of(b)) > kLeastShare * std::max(area_of(a), area_of(b)));
  }

  // Any edge of a polygon that has changed may bound what it lost or gained.
  bool is_near(const Member& source, const Member& heir) {
    const auto edges_of = [&](const Member& one, size_t side, const Member& other) {
      std::vector<const Edge*> edges;
      for (const std::vector<Edge>& some :
           of_polygons_ ? std::span(one.rest) : std::span(one.rest).subspan(side, 1)) {
        step(some.size() / 4);
        for (const Edge& edge : some) {
          if (edge.box().touches(other.box.grown(one.near))) edges.push_back(&edge);
        }
      }
      return edges;
    };
    const std::vector<const Edge*> gained = edges_of(heir, 1, source);
    return !gained.empty() && std::ranges::any_of(edges_of(source, 0, heir), [&](const Edge* lost) {
      const Box around = lost->box().grown(heir.near);
      return !step(1 + gained.size() / 4) || std::ranges::any_of(gained, [&](const Edge* edge) {
        return edge->box().touches(around) && edge->distance_to(*lost) <= heir.near;
      });
    });
  }

  // Of one that stays: whether it has done more than to mend its course.
  bool has_moved(const Member& one, bool by_gaining, const Member& other) {
    if ((by_gaining ? one.growth : -one.growth) > std::abs(other.growth) / 2) return true;
    const std::vector<Edge>& opposite = one.rest[by_gaining ? 0 : 1];
    const auto is_far = [&](Edge::End point) {
      return std::ranges::none_of(
          opposite, [&](const Edge& edge) { return step() && edge.distance_to(point) <= one.near; });
    };
    return std::ranges::any_of(one.rest[by_gaining ? 1 : 0], [&](const Edge& edge) {
      return is_far(edge.from) || is_far(edge.to) ||
             is_far({std::midpoint(edge.from.x, edge.to.x), std::midpoint(edge.from.y, edge.to.y)});
    });
  }

  bool of_polygons_;
  std::vector<Member> members_;   // In the order of their places.
  std::vector<uint32_t> groups_;  // Of those that have an edge in common.
  std::set<Link> exact_;          // Those between which an edge has passed.
  std::map<Link, Tie> links_;
  int64_t steps_ = 0;
};

}  // namespace

Reshaping::Kind Reshaping::kind_of(std::optional<Feature> before, std::optional<Feature> after) {
  if (!before || !after) return before ? deleted : added;
  const GridBox old = before->box(), box = after->box();
  const auto keeps = [](int64_t size, int64_t old_size) {
    return std::abs(size - old_size) <= kRoundingSteps;
  };
  return old != box && keeps(box.max_x - box.min_x, old.max_x - old.min_x) &&
                 keeps(box.max_y - box.min_y, old.max_y - old.min_y) && !old.contains(box) &&
                 !box.contains(old)
             ? shifted
             : reshaped;
}

GridBox Reshaping::box() const {
  const Box own = box_of(*this);
  return to_grid(own.grown(near_in(own)));
}

uint8_t Reshaping::partners_of(uint8_t kinds) {
  uint8_t partners = kinds & reshaped;
  for (const uint8_t kind : {added, deleted, reshaped, shifted}) {
    if ((kinds & ~kind) != 0) partners |= kind;
  }
  return partners;
}

bool has_ground(Feature feature) {
  return feature.has_geometry() &&
         (may_contain(feature, GeometryType::line_string) || may_contain(feature, GeometryType::polygon));
}

bool moves_ground(std::optional<Feature> before, std::optional<Feature> after) {
  if (before && after && packed_geometry_of(*before) == packed_geometry_of(*after)) return false;
  return (before && has_ground(*before)) || (after && has_ground(*after));
}

Transfers find_ties(std::span<const SharedReshaping> change) {
  Transfers found;
  for (const bool of_polygons : {false, true}) Recogniser(change, of_polygons).run(found);
  return found;
}

Duration cost_to_find_ties(const Reshaping& one) { return 2us + per_kilobyte(20us, bytes_of(one)); }

}  // namespace varde
