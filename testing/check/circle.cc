// Distances for the model. They are chords through the earth, found by plain search along each edge. On a map
// of the lattice's size chords and geodesics put things in the same order, apart from ties.
#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "check/model.h"

namespace varde::check {
namespace {

constexpr double kStepInRadians = kLatticeStep * std::numbers::pi / 180;
constexpr double kShortestStepNorth = 6'335'000 * kStepInRadians * 0.99;

std::array<double, 3> in_space(double longitude, double latitude) {
  constexpr double kRadius = 6'378'137, kEccentricity2 = 0.00669437999014;
  const double sin = std::sin(latitude), normal = kRadius / std::sqrt(1 - kEccentricity2 * sin * sin);
  const double from_axis = normal * std::cos(latitude);
  return {from_axis * std::cos(longitude), from_axis * std::sin(longitude),
          normal * (1 - kEccentricity2) * sin};
}

}  // namespace

double Circle::distance_to(const Shape& shape) const {
  const double radians = latitude * std::numbers::pi / 180;
  const std::array centre = in_space(0, radians);
  const auto to_point = [&](double east, double north) {
    const std::array point = in_space((east - x) * kStepInRadians, radians + (north - y) * kStepInRadians);
    return std::hypot(point[0] - centre[0], point[1] - centre[1], point[2] - centre[2]);
  };
  const auto to_edge = [&](double from_x, double from_y, double to_x, double to_y) {
    constexpr double kGolden = std::numbers::phi - 1;
    const auto at = [&](double t) {
      return to_point(std::lerp(from_x, to_x, t), std::lerp(from_y, to_y, t));
    };
    double outer = 0, other = 1, inner = kGolden, least = at(inner);
    for (int round = 0; round < 44; ++round) {
      const double next = std::lerp(outer, inner, kGolden), there = at(next);
      if (there < least) {
        other = std::exchange(inner, next);
        least = there;
      } else {
        outer = std::exchange(other, next);
      }
    }
    return least;
  };
  const auto [west, south, east, north] = shape.bounds;
  if (shape.kind == Shape::Kind::rising_line) return to_edge(west, south, east, north);
  if (shape.kind == Shape::Kind::falling_line) return to_edge(west, north, east, south);
  const double nearest_x = std::clamp<double>(x, west, east);
  if (nearest_x == x || south == north) return to_point(nearest_x, std::clamp<double>(y, south, north));
  return to_edge(nearest_x, south, nearest_x, north);
}

bool Circle::holds(const Shape& shape) const {
  if (!radius) return true;
  if (std::max(shape.bounds.south - y, y - shape.bounds.north) * kShortestStepNorth > *radius + 1)
    return false;
  const double beyond = distance_to(shape) - *radius;
  if (std::abs(beyond) > doubt_at(*radius)) return beyond < 0;
  return all_ties || std::ranges::count(heights, shape.height) > 0;
}

}  // namespace varde::check
