#include "store/memory/rtree.h"

#include "store/search.h"

namespace varde::storage {
namespace {

GridPoint centre(const GridBox& box) {
  return {box.min_x / 2 + box.max_x / 2, box.min_y / 2 + box.max_y / 2};
}

}  // namespace

Bounds RTree::Node::around() const {
  Bounds all;
  for (const Bounds& own : std::span(bounds).first(count)) all.add(own);
  return all;
}

void RTree::Node::set(size_t index, const Bounds& own, Target target) {
  BoxColumns::set(columns.data(), index, own.box);
  targets[index] = target;
  bounds[index] = own;
}

// The newest row stays, so that the leaf is never empty.
void RTree::Node::shed(const Bitmap& dead) {
  const size_t before = std::exchange(count, 0);
  for (size_t index = 0; index < before; ++index) {
    if (index + 1 == before || !dead.contains(targets[index].row)) add(bounds[index], targets[index]);
  }
}

void RTree::insert(const Bounds& bounds, RowNumber row, const Bitmap& dead) {
  if (root_ == nullptr) root_ = &new_node();
  Node* sibling = insert(*root_, height_, bounds, row, dead);
  if (sibling == nullptr) return;
  for (Node* half : {std::exchange(root_, &new_node()), sibling}) root_->add(half->around(), {.child = half});
  ++height_;
}

RTree::Node* RTree::insert(Node& node, uint32_t height, const Bounds& bounds, RowNumber row,
                           const Bitmap& dead) {
  if (height == 0) {
    node.add(bounds, {.row = row});
    if (node.count == kFanout) node.shed(dead);
  } else {
    const size_t index = node.boxes().best_for(bounds.box);
    Node& child = *node.targets[index].child;
    Bounds grown = node.bounds[index];
    grown.add(bounds);
    if (Node* sibling = insert(child, height - 1, bounds, row, dead)) {
      grown = child.around();
      node.add(sibling->around(), {.child = sibling});
    }
    node.set(index, grown, {.child = &child});
  }
  return node.count == kFanout ? split(node) : nullptr;
}

// Cuts in half across the axis along which the centres spread most. Of a pile, the sibling gets the newest
// rows.
RTree::Node* RTree::split(Node& node) {
  const Node full = node;
  GridBox spread = Bounds{}.box;
  for (const Bounds& bounds : full.bounds) {
    const auto [x, y] = centre(bounds.box);
    spread = spread.merged({x, y, x, y});
  }
  const auto axis = spread.max_x - spread.min_x > spread.max_y - spread.min_y ? &GridPoint::x : &GridPoint::y;
  std::array<std::tuple<uint32_t, Timestamp, size_t>, kFanout> order;
  for (size_t index = 0; index < kFanout; ++index)
    order[index] = {centre(full.bounds[index].box).*axis, full.bounds[index].last_begin, index};
  std::ranges::sort(order);
  Node& sibling = new_node();
  node.count = 0;
  for (const auto& [place, begin, index] : order)
    (node.count < kFanout / 2 ? node : sibling).add(full.bounds[index], full.targets[index]);
  return &sibling;
}

bool RTree::scan(const Search& search, const Bounds& all, FunctionRef<bool(RowNumber)> visit) const {
  return root_ == nullptr || scan(*root_, height_, search, all, visit);
}

bool RTree::scan(const Node& node, uint32_t height, const Search& search, const Bounds& around,
                 FunctionRef<bool(RowNumber)> visit) {
  ++search.visits;
  const bool all_in_time = around.holds_only(search.lifetimes);
  const auto may_hold = [&](size_t index) {
    return all_in_time || node.bounds[index].may_hold(search.lifetimes);
  };
  if (height > 0) {
    return search.descend(
        node.boxes(), height == 1, may_hold,
        [&](size_t index) { prefetch(node.targets[index].child, offsetof(Node, bounds)); },
        [&](size_t index) {
          return scan(*node.targets[index].child, height - 1, search,
                      all_in_time ? around : node.bounds[index], visit);
        });
  }
  for (uint32_t touching = node.boxes().touching(search.area); touching != 0; touching &= touching - 1) {
    const size_t index = std::countr_zero(touching);
    if (may_hold(index) && !visit(node.targets[index].row)) return false;
  }
  return true;
}

}  // namespace varde::storage
