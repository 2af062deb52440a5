#include "store/memory/rtree.h"

namespace varde::storage {
namespace {

double area(const GridBox& box) { return (box.max_x - box.min_x + 1.0) * (box.max_y - box.min_y + 1.0); }

GridPoint centre(const GridBox& box) {
  return {box.min_x / 2 + box.max_x / 2, box.min_y / 2 + box.max_y / 2};
}

}  // namespace

void RTree::Node::outline(size_t first, size_t end) {
  count = std::min(entries.size(), kFanout);
  leaf = entries.empty() || !entries.front().child;
  for (size_t index = first; index < std::min<size_t>(end, count); ++index) {
    const Entry& entry = entries[index];
    BoxColumns::set(boxes.data(), index, entry.bounds.box);
    targets[index] = leaf ? Target{.row = entry.row} : Target{.child = entry.child.get()};
  }
}

void RTree::insert(const Bounds& bounds, RowNumber row, const Bitmap& dead) {
  if (!root_) root_ = std::make_unique<Node>();
  std::unique_ptr<Node> sibling = insert(*root_, {bounds, nullptr, row}, dead);
  if (!sibling) return;
  std::unique_ptr<Node> old_root = std::exchange(root_, std::make_unique<Node>());
  root_->entries.push_back(entry_for(std::move(old_root)));
  root_->entries.push_back(entry_for(std::move(sibling)));
  root_->outline();
}

std::unique_ptr<RTree::Node> RTree::insert(Node& node, Entry entry, const Bitmap& dead) {
  auto& entries = node.entries;
  if (node.leaf) {
    if (entries.size() == kFanout) {
      const auto gone =
          std::ranges::remove_if(entries, [&](const Entry& old) { return dead.contains(old.row); });
      entries.erase(gone.begin(), gone.end());
      node.outline();
    }
    entries.push_back(std::move(entry));
    node.outline(entries.size() - 1);
  } else {
    Entry& subtree = choose_subtree(node, entry.bounds.box);
    subtree.bounds.add(entry.bounds);
    if (std::unique_ptr<Node> sibling = insert(*subtree.child, std::move(entry), dead)) {
      subtree = entry_for(std::move(subtree.child));
      entries.push_back(entry_for(std::move(sibling)));
      node.outline(entries.size() - 1);
    }
    const size_t index = &subtree - entries.data();
    node.outline(index, index + 1);
  }
  return entries.size() > kFanout ? split(node) : nullptr;
}

// The child that grows least, and then the smallest. Ties go to the last, which holds the newest rows.
RTree::Entry& RTree::choose_subtree(Node& branch, const GridBox& box) {
  Entry* best = &branch.entries.front();
  std::pair<double, double> least{std::numeric_limits<double>::infinity(), 0};
  for (Entry& entry : branch.entries) {
    const double before = area(entry.bounds.box);
    const std::pair cost{area(entry.bounds.box.merged(box)) - before, before};
    if (cost.first < least.first || (cost.first == least.first && cost.second <= least.second)) {
      least = cost;
      best = &entry;
    }
  }
  return *best;
}

// Cuts in half across the axis along which the centres spread most.
std::unique_ptr<RTree::Node> RTree::split(Node& node) {
  auto& entries = node.entries;
  GridBox spread = Bounds{}.box;
  for (const Entry& entry : entries) {
    const auto [x, y] = centre(entry.bounds.box);
    spread = spread.merged({x, y, x, y});
  }
  const auto axis = spread.max_x - spread.min_x > spread.max_y - spread.min_y ? &GridPoint::x : &GridPoint::y;
  std::ranges::sort(entries, {}, [&](const Entry& entry) {
    return std::pair(centre(entry.bounds.box).*axis, entry.bounds.last_begin);
  });
  auto sibling = std::make_unique<Node>();
  const auto middle = entries.begin() + kFanout / 2;
  std::move(middle, entries.end(), std::back_inserter(sibling->entries));
  entries.erase(middle, entries.end());
  node.outline();
  sibling->outline();
  return sibling;
}

RTree::Entry RTree::entry_for(std::unique_ptr<Node> node) {
  Bounds bounds;
  for (const Entry& entry : node->entries) bounds.add(entry.bounds);
  return {bounds, std::move(node)};
}

bool RTree::scan(const Search& search, const Bounds& all, FunctionRef<bool(RowNumber)> visit) const {
  return !root_ || scan(*root_, search, all, visit);
}

bool RTree::scan(const Node& node, const Search& search, const Bounds& all,
                 FunctionRef<bool(RowNumber)> visit) {
  ++search.visits;
  const BoxColumns boxes(node.boxes.data(), node.count);
  const auto may_hold = [&, only = all.holds_only(search.lifetimes)](size_t index) {
    return only || node.entries[index].bounds.may_hold(search.lifetimes);
  };
  if (!node.leaf) {
    return search.descend(
        boxes, may_hold,
        [&](size_t index) { prefetch(node.targets[index].child, sizeof(Node) - sizeof node.entries); },
        [&](size_t index) { return scan(*node.targets[index].child, search, all, visit); });
  }
  for (uint32_t touching = boxes.touching(search.area); touching != 0; touching &= touching - 1) {
    const size_t index = std::countr_zero(touching);
    if (may_hold(index) && !visit(node.targets[index].row)) return false;
  }
  return true;
}

}  // namespace varde::storage
