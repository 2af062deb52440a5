#include "map/tile/dots.h"

namespace varde::tile {
namespace {

constexpr int kUnseen = 5;

template <class Range, class Convert>
void append_path(std::vector<Dot>& dots, Dot start, const Range& path, Convert convert) {
  const size_t earlier = dots.size();
  dots.resize(earlier + 1 + path.size());
  Dot* out = &dots[earlier];
  *out++ = start;
  Dot kept = *out++ = convert(path.front());
  for (size_t i = 1; i < path.size(); ++i) {  // Without a branch, which could not be guessed.
    const Dot next = *out = convert(path[i]);
    const int least = i + 1 == path.size() ? 1 : kUnseen;
    const bool is_seen = std::max(std::abs(next.x - kept.x), std::abs(next.y - kept.y)) >= least;
    out += int{is_seen};
    kept = out[-1];
  }
  dots.resize(out - dots.data());
}

}  // namespace

Measures Measures::of(Dots path) {
  constexpr uint32_t kStart = 7;
  constexpr int kShortStep = 64;
  Dot last = path.front();
  Measures measures{.box = {last.x, last.y, last.x, last.y}, .bytes = kStart};
  for (const Dot dot : path.subspan(1)) {
    const int east = std::abs(dot.x - last.x), south = std::abs(dot.y - last.y);
    measures.box = measures.box.merged({dot.x, dot.y, dot.x, dot.y});
    measures.twice_the_area += last.x * dot.y - dot.x * last.y;
    measures.length += east + south;
    measures.bytes += 2 + int{east >= kShortStep} + int{south >= kShortStep};
    last = dot;
  }
  measures.twice_the_area = std::abs(measures.twice_the_area);
  return measures;
}

void append_dots(std::vector<Dot>& dots, const Figure& figure) {
  static constexpr double kReach = 16'000;
  const auto whole = [](double units) {
    return static_cast<int16_t>(whole_units(std::clamp(units, -kReach, kReach)));
  };
  for (const Geometry& part : figure.parts) {
    for (const Path& path : part.paths) {
      append_path(dots, &path == part.paths.data() ? kPart : kHole, path,
                  [&](const Vertex& vertex) { return Dot{whole(vertex.x), whole(vertex.y)}; });
    }
  }
}

void append_moved(std::vector<Dot>& dots, Dots from, int halvings, int east, int south) {
  const auto moved = [&](Dot dot) {
    return Dot{int16_t((dot.x >> halvings) + east), int16_t((dot.y >> halvings) + south)};
  };
  for_each_path(from, [&](Dots path, Dot start) { append_path(dots, start, path, moved); });
}

Figure figure_of(Kind kind, Dots dots) {
  Figure figure;
  for_each_path(dots, [&](Dots path, Dot start) {
    if (start == kPart) figure.parts.push_back({static_cast<GeometryType>(kind), {}, {}});
    Path& vertices = figure.parts.back().paths.emplace_back();
    vertices.reserve(path.size());
    for (const Dot dot : path) vertices.push_back({double(dot.x), double(dot.y)});
  });
  fit_to_units(figure);
  return figure;
}

}  // namespace varde::tile
