#include "map/pieces/edges.h"

#include <cmath>

#include "base/allowance.h"
#include "map/geo/box_index.h"

namespace varde {
namespace {

constexpr double kRounding =
    0.002;  // In metres. A cut, and a cut of its piece, may each be a millimetre off.

Box box_of(Edge::End point) { return {point.x, point.y, point.x, point.y}; }

// Twice the area of the triangle, which is negative if the point lies to the right.
double turn(Edge::End from, Edge::End to, Edge::End point) {
  return (to.x - from.x) * (point.y - from.y) - (to.y - from.y) * (point.x - from.x);
}

double along(const Edge& edge, Edge::End point) {
  const double dx = edge.to.x - edge.from.x, dy = edge.to.y - edge.from.y;
  return ((point.x - edge.from.x) * dx + (point.y - edge.from.y) * dy) / (dx * dx + dy * dy);
}

void add(Edge edge, std::vector<Edge>& edges) {
  using enum Edge::Inside;
  if (edge.to < edge.from) {
    std::swap(edge.from, edge.to);
    if (edge.inside != none) edge.inside = edge.inside == left ? right : left;
  }
  if (edge.from != edge.to) edges.push_back(edge);
}

// A sliver that is no wider than rounding has become one edge with its polygon on both sides.
std::vector<Edge> without_spikes(std::vector<Edge> edges) {
  const auto all_but_side = [](const Edge& edge) {
    return std::tie(edge.owner, edge.is_gained, edge.from, edge.to);
  };
  spend(2 * kGeometryStep * edges.size());
  std::ranges::sort(edges, {}, all_but_side);
  std::vector<Edge> kept;
  for (const Edge& edge : edges) {
    if (!kept.empty() && all_but_side(kept.back()) == all_but_side(edge) &&
        kept.back().inside != edge.inside) {
      kept.pop_back();
    } else {
      kept.push_back(edge);
    }
  }
  return kept;
}

// The ends of edges. Of those that differ only by rounding, one stands for all.
class Ends {
 public:
  explicit Ends(std::span<const Edge> edges) {
    std::vector<std::pair<Key, Edge::End>> all;
    for (const Edge& edge : edges) {
      spend(4 * kGeometryStep);
      for (const Edge::End end : {edge.from, edge.to}) all.emplace_back(first_key(to_grid(box_of(end))), end);
    }
    std::ranges::sort(all);
    all.erase(std::ranges::unique(all).begin(), all.end());
    for (const auto& [key, end] : all) {
      bool is_known = false;
      for_each_on({end, end}, [&](Edge::End) { is_known = true; });
      if (is_known) continue;
      index_.add(to_grid(box_of(end)));
      ends_.push_back(end);
    }
  }

  void for_each_on(const Edge& edge, FunctionRef<void(Edge::End)> visit) const {
    const double rounding = kRounding * metre_in(box_of(edge.from));
    spend(4 * kGeometryStep);
    index_.search(to_grid(edge.box().grown(rounding)), [&](size_t place) {
      spend(kGeometryStep / 4);
      if (edge.distance_to(ends_[place]) <= rounding) visit(ends_[place]);
    });
  }

 private:
  std::vector<Edge::End> ends_;
  BoxIndex index_;
};

}  // namespace

double Edge::length() const { return std::hypot(to.x - from.x, to.y - from.y); }

double Edge::distance_to(End point) const {
  const double place = along(*this, point), share = place > 0 ? std::min(place, 1.0) : 0;
  const double dx = point.x - from.x - share * (to.x - from.x),
               dy = point.y - from.y - share * (to.y - from.y);
  return std::sqrt(dx * dx + dy * dy);
}

double Edge::distance_to(const Edge& other) const {
  const auto parts = [](const Edge& a, const Edge& b) {
    return turn(a.from, a.to, b.from) * turn(a.from, a.to, b.to) < 0;
  };
  if (parts(*this, other) && parts(other, *this)) return 0;
  return std::min(
      {distance_to(other.from), distance_to(other.to), other.distance_to(from), other.distance_to(to)});
}

double metre_in(const Box& box) { return Box{-360, -90, 360, 90}.contains(box) ? 1e-5 : 1; }

double add_edges(const Geometry& shape, bool of_polygons, uint32_t owner, bool is_gained,
                 std::vector<Edge>& edges) {
  using enum Edge::Inside;
  double size = 0;
  for_each_primitive(shape, [&](const Geometry& part) {
    if (part.type != (of_polygons ? GeometryType::polygon : GeometryType::line_string)) return;
    for (const Path& path : part.paths) {
      spend(kGeometryStep * path.size());
      const auto at = [&](size_t i) { return Edge::End{path[i].x, path[i].y}; };
      double own = 0;
      for (size_t i = 1; i < path.size(); ++i)
        own += of_polygons ? turn(at(0), at(i - 1), at(i)) / 2 : Edge{at(i - 1), at(i)}.length();
      const bool is_hole = &path != &part.paths.front();
      const Edge::Inside inside = !of_polygons ? none : (own > 0) != is_hole ? left : right;
      for (size_t i = 1; i < path.size(); ++i) add({at(i - 1), at(i), inside, owner, is_gained}, edges);
      size += is_hole ? -std::abs(own) : std::abs(own);
    }
  });
  return size;
}

std::vector<Edge> cut_at_ends(std::span<const Edge> edges) {
  const Ends ends(edges);
  std::vector<Edge> cut;
  std::vector<Edge::End> chain;
  for (const Edge& edge : edges) {
    chain.clear();
    ends.for_each_on(edge, [&](Edge::End end) { chain.push_back(end); });
    spend(4 * kGeometryStep * chain.size());
    std::ranges::sort(chain, std::less(), [&](Edge::End end) {
      const double place = along(edge, end);
      return std::pair(std::isnan(place) ? 0 : place, end);
    });
    for (size_t i = 1; i < chain.size(); ++i)
      add({chain[i - 1], chain[i], edge.inside, edge.owner, edge.is_gained}, cut);
  }
  return without_spikes(std::move(cut));
}

void cancel(std::vector<Edge>& edges, Passes passes) {
  spend(2 * kGeometryStep * edges.size());
  std::ranges::sort(edges);
  std::vector<uint32_t> losers, gainers;
  auto kept = edges.begin();
  for (auto next = edges.begin(); next != edges.end();) {
    const Edge edge = *next;
    losers.clear();
    gainers.clear();
    for (;
         next != edges.end() && next->from == edge.from && next->to == edge.to && next->inside == edge.inside;
         ++next) {
      if (next->is_gained && !losers.empty() && losers.back() == next->owner) {
        losers.pop_back();
      } else {
        (next->is_gained ? gainers : losers).push_back(next->owner);
      }
    }
    if (!losers.empty() && !gainers.empty() && passes(edge, losers, gainers)) continue;
    for (const uint32_t owner : losers) *kept++ = {edge.from, edge.to, edge.inside, owner, false};
    for (const uint32_t owner : gainers) *kept++ = {edge.from, edge.to, edge.inside, owner, true};
  }
  edges.erase(kept, edges.end());
}

}  // namespace varde
