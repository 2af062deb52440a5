#include "store/rtree.h"

namespace varde::storage {
namespace {

double area(const GridBox& box) { return (box.max_x - box.min_x + 1.0) * (box.max_y - box.min_y + 1.0); }

GridPoint centre(const GridBox& box) {
  return {box.min_x / 2 + box.max_x / 2, box.min_y / 2 + box.max_y / 2};
}

}  // namespace

void RTree::insert(const Bounds& bounds, RowNumber row, const Bitmap& dead) {
  if (!root_) root_ = std::make_unique<Node>();
  std::unique_ptr<Node> sibling = insert(*root_, {bounds, nullptr, row}, dead);
  if (!sibling) return;
  std::unique_ptr<Node> old_root = std::exchange(root_, std::make_unique<Node>());
  root_->entries.push_back(entry_for(std::move(old_root)));
  root_->entries.push_back(entry_for(std::move(sibling)));
}

std::unique_ptr<RTree::Node> RTree::insert(Node& node, Entry entry, const Bitmap& dead) {
  auto& entries = node.entries;
  if (node.is_leaf()) {
    if (entries.size() == kFanout) {
      const auto gone =
          std::ranges::remove_if(entries, [&](const Entry& old) { return dead.contains(old.row); });
      entries.erase(gone.begin(), gone.end());
    }
    entries.push_back(std::move(entry));
  } else {
    Entry& subtree = choose_subtree(node, entry.bounds.box);
    subtree.bounds.add(entry.bounds);
    if (std::unique_ptr<Node> sibling = insert(*subtree.child, std::move(entry), dead)) {
      subtree = entry_for(std::move(subtree.child));
      entries.push_back(entry_for(std::move(sibling)));
    }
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
  return sibling;
}

RTree::Entry RTree::entry_for(std::unique_ptr<Node> node) {
  Bounds bounds;
  for (const Entry& entry : node->entries) bounds.add(entry.bounds);
  return {bounds, std::move(node)};
}

bool RTree::scan(const Search& search, FunctionRef<bool(RowNumber)> visit) const {
  return !root_ || scan(*root_, search, visit);
}

bool RTree::scan(const Node& node, const Search& search, FunctionRef<bool(RowNumber)> visit) {
  if (node.is_leaf()) {
    return std::ranges::all_of(
        node.entries, [&](const Entry& entry) { return !search.reaches(entry.bounds) || visit(entry.row); });
  }
  return search.descend(
      node.entries.size(), [&](size_t index) -> const Bounds& { return node.entries[index].bounds; },
      [&](size_t index) { prefetch(node.entries[index].child.get(), sizeof(Node)); },
      [&](size_t index) { return scan(*node.entries[index].child, search, visit); });
}

}  // namespace varde::storage
