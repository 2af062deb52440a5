#include "map/geo/edges.h"

#include "base/allowance.h"
#include "map/geo/exact.h"

namespace varde {
namespace {

constexpr size_t kEdgesInALeaf = 4;

Box box_of_edge(const Vertex* start) { return envelope(start[0], start[1]); }

int sides_of(const Vertex* line, const Vertex* edge) {
  return orientation(line[0], line[1], edge[0]) * orientation(line[0], line[1], edge[1]);
}

std::pair<bool, bool> heading_of(const Vertex* edge) {
  return {edge[1].x >= edge[0].x, edge[1].y >= edge[0].y};
}

}  // namespace

class Edges::Walk {
 public:
  Walk(const Edges& one, const Edges& other, size_t most) : one_(one), other_(other), most_(most) {}

  Contacts run() {
    if (one_.size() > 0 && other_.size() > 0) descend({one_.levels_.size() - 1}, {other_.levels_.size() - 1});
    return found_;
  }

 private:
  void descend(Branch a, Branch b) {
    const std::vector<Box>&ours = one_.levels_[a.level], &theirs = other_.levels_[b.level];
    if (a.place >= ours.size() || b.place >= theirs.size() || found_.crossings >= most_) return;
    if (is_alone() && (a.place << a.level) >= ((b.place + 1) << b.level)) return;
    if (!ours[a.place].touches(theirs[b.place])) return;
    spend(kGeometryStep);
    if (a.level == 0 && b.level == 0) return compare(a.place * kEdgesInALeaf, b.place * kEdgesInALeaf);
    for (const size_t half : {0, 1}) {
      if (a.level >= b.level) {
        descend({a.level - 1, 2 * a.place + half}, b);
      } else {
        descend(a, {b.level - 1, 2 * b.place + half});
      }
    }
  }

  void compare(size_t our_first, size_t their_first) {
    for (size_t i = our_first; i < std::min(our_first + kEdgesInALeaf, one_.size()); ++i) {
      for (size_t j = their_first; j < std::min(their_first + kEdgesInALeaf, other_.size()); ++j) {
        const Vertex *a = one_.starts_[i], *b = other_.starts_[j];
        if ((is_alone() && j <= i + 1) || !box_of_edge(a).touches(box_of_edge(b))) continue;
        spend(kGeometryStep);
        const int sides = std::max(sides_of(a, b), sides_of(b, a));
        found_.touches += sides <= 0 ? 1 : 0;
        found_.crossings += sides < 0 ? 1 : 0;
      }
    }
  }

  [[nodiscard]] bool is_alone() const { return &one_ == &other_; }

  const Edges &one_, &other_;
  size_t most_;
  Contacts found_;
};

Edges::Edges(const Geometry& geometry) {
  // Edges that follow each other are near each other, and the curve makes paths so too.
  std::vector<std::pair<Key, const Path*>> paths;
  for_each_primitive(geometry, [&](const Geometry& primitive) {
    for (const Path& path : primitive.paths)
      paths.emplace_back(key_of({to_grid(path.front().x), to_grid(path.front().y)}), &path);
  });
  std::ranges::stable_sort(paths, {}, [](const auto& path) { return path.first; });
  std::vector<Box> leaves;
  for (const auto& [key, path] : paths) {
    for (const Vertex* start = path->data(); start != &path->back(); ++start) {
      if (start[0].x == start[1].x && start[0].y == start[1].y) continue;
      if (starts_.size() % kEdgesInALeaf == 0) leaves.push_back(box_of_edge(start));
      leaves.back() = leaves.back().merged(box_of_edge(start));
      starts_.push_back(start);
    }
  }
  for (levels_.push_back(std::move(leaves)); levels_.back().size() > 1;) {
    const std::vector<Box>& below = levels_.back();
    std::vector<Box> above;
    for (size_t i = 0; i < below.size(); i += 2)
      above.push_back(below[i].merged(below[std::min(i + 1, below.size() - 1)]));
    levels_.push_back(std::move(above));
  }
}

Edges::Contacts Edges::contacts(size_t most) const { return Walk(*this, *this, most).run(); }

Edges::Contacts Edges::contacts_with(const Edges& other, size_t most) const {
  return Walk(*this, other, most).run();
}

size_t Edges::pairs_in_a_sweep() const {
  std::vector<double> wests, easts;
  for (size_t i = 0; i < size(); ++i) {
    const Box box = box_of_edge(starts_[i]);
    const bool goes_on =
        i > 0 && starts_[i - 1][1] == starts_[i][0] && heading_of(starts_[i - 1]) == heading_of(starts_[i]);
    if (!goes_on) {
      wests.push_back(box.min_x);
      easts.push_back(box.max_x);
    }
    wests.back() = std::min(wests.back(), box.min_x);
    easts.back() = std::max(easts.back(), box.max_x);
  }
  std::ranges::sort(wests);
  std::ranges::sort(easts);
  size_t pairs = 0;
  for (size_t begun = 0, ended = 0; begun < wests.size(); ++begun) {
    while (easts[ended] < wests[begun]) ++ended;
    pairs += begun - ended;
  }
  return pairs;
}

}  // namespace varde
