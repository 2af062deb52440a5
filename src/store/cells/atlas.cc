#include "store/cells/atlas.h"

#include "base/prefetch.h"

namespace varde::storage {
namespace {

using Link = QuadTree::Link;

// A bit for each quarter that a box touches, if it touches the square.
uint32_t quarters_touching(Square square, const GridBox& box) {
  const uint32_t x = square.x + square.side / 2, y = square.y + square.side / 2;
  return ((box.min_x < x ? 0b0101 : 0) | (box.max_x >= x ? 0b1010 : 0)) &
         ((box.min_y < y ? 0b0011 : 0) | (box.max_y >= y ? 0b1100 : 0));
}

// Appends what is beneath the link, unless that is only gaps.
Link copy_pruned(Link link, const QuadTree& from, QuadTree& to) {
  if (!link.is_divided()) return link;
  const size_t first = to.links.size();
  to.links.resize(first + 4);
  for (size_t which = 0; which < 4; ++which) {
    const Link quarter = copy_pruned(from.links[link.first_quarter() + which], from, to);
    to.links[first + which] = quarter;
  }
  if (!std::ranges::all_of(std::span(to.links).subspan(first, 4), &Link::is_gap)) return Link(first);
  to.links.resize(first);
  return {};
}

}  // namespace

bool QuadTree::for_each_touching(const GridBox& box, FunctionRef<bool(size_t, Square)> visit, size_t place,
                                 Square square) const {
  while (links[place].is_divided()) {
    const size_t first = links[place].first_quarter();
    uint32_t left = quarters_touching(square, box);
    for (; !std::has_single_bit(left); left &= left - 1) {
      const int which = std::countr_zero(left);
      if (!for_each_touching(box, visit, first + which, square.quarter(which))) return false;
    }
    place = first + std::countr_zero(left);
    square = square.quarter(std::countr_zero(left));
  }
  return visit(place, square);
}

CellSearch::CellSearch(const QuadTree& tree, const GridBox& area, Timestamp at, Key end)
    : area_(area), at_(at) {
  if (!kWholeMap.contains(area)) return;
  is_possible_ = true;
  tree.for_each_touching(area, [&](size_t place, Square square) {
    const Key first = first_key(square.box().clipped(area));
    if (first >= end) return false;
    if (stops_.size() + gaps_.size() == kMostSquares) return is_possible_ = false;
    if (const Cell* cell = tree.links[place].cell()) {
      prefetch(cell, sizeof(Cell));
      stops_.push_back({cell, first});
    } else {
      gaps_.push_back(square);
    }
    return true;
  });
  is_possible_ &= std::ranges::all_of(stops_, [&](const Stop& stop) { return at >= stop.cell->since(); });
}

void CellSearch::scan(const KeyRange& keys, size_t batch,
                      FunctionRef<bool(const VersionBatch&)> visit) const {
  VARDE_CHECK(is_whole());
  constexpr size_t kAhead = 4;
  charge(kLookUp);
  Findings findings(batch, visit);
  for (size_t next = 0, expected = 0; next < stops_.size() && stops_[next].first < keys.end; ++next) {
    for (; expected < std::min(stops_.size(), next + kAhead); ++expected)
      stops_[expected].cell->expect_scan(area_);
    if (!stops_[next].cell->scan(area_, at_, keys.begin, findings)) return;
  }
  findings.hand_over();
}

Atlas::~Atlas() {
  for (Link& link : tree_.links) replace(link, {});
}

std::shared_ptr<const QuadTree> Atlas::share() {
  if (shared_) return shared_;
  struct Shared {
    QuadTree tree;
    std::shared_ptr<const Retired> retired;
  };
  charge(1ns * tree_.links.size());
  ++edition_;
  if (!retired_) retired_ = std::make_shared<Retired>();
  let_go();
  const auto shared = std::make_shared<const Shared>(Shared{tree_, retired_});
  return shared_ = {shared, &shared->tree};
}

void Atlas::let_go() {
  if (!retired_ || retired_->cells.empty()) return;
  const auto later = std::make_shared<Retired>();
  std::exchange(retired_, later)->later = later;
}

void Atlas::replace(Link& link, Link by) {
  shared_.reset();
  std::unique_ptr<Cell> cell(std::exchange(link, by).cell());
  if (cell && cell->edition != edition_) retired_->cells.push_back(std::move(cell));
}

Link& Atlas::link_to(Square gap) {
  Link* link = tree_.links.data();
  for (Square square; square != gap;) {
    VARDE_CHECK(link->is_divided());
    const size_t which = square.quarter_at(gap.x, gap.y);
    link = &tree_.links[link->first_quarter() + which];
    square = square.quarter(which);
  }
  VARDE_CHECK(link->is_gap());
  return *link;
}

void Atlas::count_tree() { counted_.emplace(total_, tree_.links.capacity() * sizeof(Link)); }

void Atlas::divide(Square gap) {
  VARDE_CHECK(gap.side > 1);
  replace(link_to(gap), Link(tree_.links.size()));
  tree_.links.resize(tree_.links.size() + 4);
  count_tree();
}

void Atlas::fill(Square gap, std::unique_ptr<Cell> cell) {
  cell->edition = edition_;
  replace(link_to(gap), Link(cell.release()));
}

void Atlas::change(const GridBox& box, FunctionRef<bool(Cell&)> change) {
  if (!box.touches(kWholeMap)) return;
  tree_.for_each_touching(box, [&](size_t place, Square /*square*/) {
    Link& link = tree_.links[place];
    charge(link.is_gap() ? 10ns : 200ns);
    if (link.is_gap()) return true;
    prefetch(link.cell(), sizeof(Cell));
    if (link.cell()->edition != edition_) {
      auto copy = std::make_unique<Cell>(*link.cell(), total_);
      copy->edition = edition_;
      replace(link, Link(copy.release()));
    }
    if (!change(*link.cell())) replace(link, {});
    return true;
  });
}

void Atlas::drop_unused() {
  charge(50ns * tree_.links.size());
  for (Link& link : tree_.links) {
    if (link.cell() != nullptr && !link.cell()->take_use()) replace(link, {});
  }
}

void Atlas::prune() {
  QuadTree pruned;
  const Link root = copy_pruned(tree_.links.front(), tree_, pruned);
  pruned.links.front() = root;
  tree_ = std::move(pruned);
  count_tree();
}

}  // namespace varde::storage
