#include "store/segment.h"

#include <boost/container/static_vector.hpp>

#include "store/patient_read.h"

namespace varde::storage {
namespace {

template <class Entry>
std::span<const Entry> entries_of(Block& block) {
  return {reinterpret_cast<const Entry*>(block.data()), block.size / sizeof(Entry)};
}

// Each probe of a binary search would wait for memory in turn. Here those of each pass wait together.
template <class Entry>
size_t count_below(std::span<const Entry> sorted, IdKey key) {
  constexpr size_t kStride = 16;
  size_t count = 0;
  for (size_t last = kStride - 1; last < sorted.size(); last += kStride)
    count += sorted[last].home < key.home ? kStride : 0;
  const size_t end = std::min(count + kStride, sorted.size());
  for (size_t index = count; index < end; ++index) count += sorted[index].home < key.home ? 1 : 0;
  while (count < sorted.size() && sorted[count].key() < key) ++count;
  return count;
}

}  // namespace

// Reads past the cache, which belongs to the host's thread.
class Segment::LeafCursor final : public Cursor {
 public:
  LeafCursor(const Segment& segment, const Tree& tree, const Bitmap& dead)
      : segment_(segment), dead_(dead), ahead_{{tree.root.extent(), tree.rows(), tree.height}} {}

  std::optional<Row> next() override {
    while (next_ < rows_.end || open_next_leaf()) {
      const RowNumber row = next_++;
      if (dead_.contains(row)) continue;
      return Row{row, Leaf(leaf_.data(), rows_.size(), segment_.summary_.history).version(row - rows_.begin)};
    }
    return std::nullopt;
  }

 private:
  struct Subtree {
    Extent extent;
    RowRange rows;
    uint32_t height;
  };

  bool open_next_leaf() {
    while (!ahead_.empty()) {
      const auto [extent, rows, height] = ahead_.back();
      ahead_.pop_back();
      if (dead_.contains_all(rows)) continue;
      const BytesView block = read_block(*segment_.file_->file, extent, buffer_);
      if (height == 0) {
        leaf_.resize(unpacked_size(block));
        unpack_leaf(block, leaf_.data());
        rows_ = rows;
        next_ = rows.begin;
        return true;
      }
      const auto child = [&](size_t index) { return load_fixed<Child>(&block[index * sizeof(Child)]); };
      for (size_t index = block.size() / sizeof(Child); index-- > 0;) {
        const RowNumber first = index == 0 ? rows.begin : child(index - 1).end_row;
        ahead_.push_back({child(index).extent(), {first, child(index).end_row}, height - 1});
      }
    }
    return false;
  }

  const Segment& segment_;
  const Bitmap& dead_;
  std::vector<Subtree> ahead_;  // The next is last.
  Bytes buffer_, leaf_;
  RowRange rows_;
  RowNumber next_ = 0;
};

Segment::Node Segment::Node::child(Block& branch, size_t index) const {
  const auto entries = entries_of<Child>(branch);
  return {&entries[index], &branch.children()[index], index == 0 ? first_row : entries[index - 1].end_row,
          height - 1};
}

Segment::Segment(FileHandle file, const RunSummary& summary, std::shared_ptr<BlockCache> cache)
    : file_(std::move(file)), cache_(std::move(cache)) {
  summary_ = summary;
}

Segment::~Segment() {
  for (const OpenTree& tree : trees_) {
    cache_->remove(tree.cached_root);
    cache_->remove(tree.cached_id_root);
  }
}

std::span<Segment::OpenTree> Segment::trees() const {
  if (trees_.empty()) {
    const Directory directory = read_directory(*file_->file);
    trees_.reserve(directory.trees.size());
    for (const Tree& tree : directory.trees) trees_.push_back({tree});
  }
  return trees_;
}

Segment::OpenTree* Segment::tree_of(const Layer& layer) const {
  const std::span all = trees();
  const auto found = std::ranges::lower_bound(all, layer, {}, &Tree::layer);
  return found != all.end() && found->layer == layer ? &*found : nullptr;
}

std::optional<Stretch> Segment::fetch(Extent first, Extent last, size_t rows) const {
  if (cache_->patient == nullptr) return Stretch(*file_->file, first, last, cache_->scratch());
  std::optional<Stretch> stretch = Stretch::if_cached(*file_->file, first, last, cache_->scratch());
  if (!stretch) cache_->patient->note_miss(file_, last.end() - 1, rows);
  return stretch;
}

Block* Segment::load(Block*& slot, Extent extent, uint32_t child_count, size_t rows) const {
  if (slot == nullptr) {
    const std::optional<Stretch> stretch = fetch(extent, extent, rows);
    if (!stretch) return nullptr;
    const BytesView block = stretch->block(extent);
    block.copy(cache_->add(slot, extent.size, child_count).data(), block.size());
  }
  slot->used = true;
  return slot;
}

Block* Segment::load_branch(const Node& node) const {
  return load(*node.slot, node.entry->extent(), node.entry->size / sizeof(Child), node.rows().size());
}

void Segment::cache_leaf(const Node& node, BytesView packed) const {
  const uint32_t rows = node.rows().size();
  CachedLeaf::unpack(packed, rows, summary_.history,
                     cache_->add(*node.slot, CachedLeaf::size_for(packed, rows), 0).data());
}

// Siblings lie side by side in the file, and a short gap is cheaper to read than to skip.
void Segment::load_leaves(const Node& parent, Block& branch, const Search& search, const Bitmap& dead) const {
  constexpr uint64_t kLongestGap = 8 << 10;
  const auto entries = entries_of<Child>(branch);
  boost::container::static_vector<size_t, kBranchFanout> wanted;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (branch.children()[index] == nullptr && search.reaches(entries[index].bounds) &&
        !dead.contains_all(parent.child(branch, index).rows()))
      wanted.push_back(index);
  }
  const auto far_apart = [&](size_t one, size_t next) {
    return entries[next].offset - entries[one + 1].offset > kLongestGap;
  };
  for (auto next = wanted.begin(); next != wanted.end();) {
    const auto last = std::min(std::adjacent_find(next, wanted.end(), far_apart), wanted.end() - 1);
    const RowRange rows{parent.child(branch, *next).first_row, entries[*last].end_row};
    const std::optional<Stretch> stretch =
        fetch(entries[*next].extent(), entries[*last].extent(), rows.size());
    for (; next <= last; ++next) {
      if (stretch) cache_leaf(parent.child(branch, *next), stretch->block(entries[*next].extent()));
    }
  }
}

std::optional<CachedLeaf> Segment::load_leaf(const Node& node) const {
  Block*& slot = *node.slot;
  if (slot == nullptr) {
    const Extent extent = node.entry->extent();
    const std::optional<Stretch> stretch = fetch(extent, extent, node.rows().size());
    if (!stretch) return std::nullopt;
    cache_leaf(node, stretch->block(extent));
  }
  slot->used = true;
  return CachedLeaf(slot->data(), node.rows().size(), summary_.history);
}

std::vector<Run::LayerPart> Segment::layers(const Bitmap& dead) const {
  std::vector<LayerPart> parts;
  for (const Tree& tree : trees()) {
    const uint32_t rows = tree.rows().size() - dead.count(tree.rows());
    if (rows > 0) parts.push_back({tree.layer, tree.root.bounds, rows});
  }
  return parts;
}

std::unique_ptr<Cursor> Segment::cursor(const Layer& layer, const Bitmap& dead) const {
  return std::make_unique<LeafCursor>(*this, *tree_of(layer), dead);
}

bool Segment::scan(const Layer& layer, Search& search, const Bitmap& dead) const {
  OpenTree* tree = tree_of(layer);
  return tree == nullptr || !search.reaches(tree->root.bounds) || scan(Node::root_of(*tree), search, dead);
}

bool Segment::scan(const Node& node, Search& search, const Bitmap& dead) const {
  if (dead.contains_all(node.rows())) return true;
  if (cache_->patient != nullptr && cache_->patient->has_enough()) return false;
  if (node.height == 0) return scan_leaf(node, search, dead);
  Block* loaded = load_branch(node);
  if (loaded == nullptr) return true;
  Block& branch = *loaded;
  bool leaves_loaded = false;
  const auto entries = entries_of<Child>(branch);
  return search.descend(
      entries.size(), [&](size_t index) -> const Bounds& { return entries[index].bounds; },
      [&](size_t index) {
        const Node child = node.child(branch, index);
        if (*child.slot == nullptr) return;
        prefetch(
            *child.slot,
            sizeof(Block) + (child.height == 0 ? CachedLeaf::head_bytes(child.rows().size(), summary_.history)
                                               : child.entry->size + kBranchFanout * sizeof(Block*)));
      },
      [&](size_t index) {
        const Node child = node.child(branch, index);
        if (child.height == 0 && *child.slot == nullptr) {
          if (!std::exchange(leaves_loaded, true)) load_leaves(node, branch, search, dead);
          if (*child.slot == nullptr) return true;
        }
        return scan(child, search, dead);
      });
}

bool Segment::scan_leaf(const Node& node, Search& search, const Bitmap& dead) const {
  const std::optional<CachedLeaf> leaf = load_leaf(node);
  if (!leaf) return true;
  static_assert(kLeafRows <= 32);
  uint32_t touching = 0;
  for (uint32_t bit = 1; const GridBox& box : leaf->boxes()) {
    touching |= box.touches(search.area) ? bit : 0;
    bit <<= 1;
  }
  for (; touching != 0; touching &= touching - 1) {
    const int index = std::countr_zero(touching);
    const Version version = leaf->version(index);
    if (dead.contains(node.first_row + index) || !search.lifetimes.admits(version.begin, version.end))
      continue;
    if (!search.offer(version)) return false;
  }
  return true;
}

std::optional<Segment::Node> Segment::locate(OpenTree& tree, RowNumber row,
                                             const Lifetimes& lifetimes) const {
  Node node = Node::root_of(tree);
  while (node.height > 0 && node.entry->bounds.may_hold(lifetimes)) {
    Block* branch = load_branch(node);
    if (branch == nullptr) return std::nullopt;
    const auto entries = entries_of<Child>(*branch);
    prefetch(entries.data(), entries.size_bytes());
    node = node.child(*branch, std::ranges::upper_bound(entries, row, {}, &Child::end_row) - entries.begin());
  }
  return node;
}

bool Segment::scan_ids(const IdChild& entry, Block*& slot, uint32_t height, IdKey first,
                       FunctionRef<bool(std::span<const IdEntry>)> visit) const {
  if (entry.key() < first) return true;
  Block* loaded = load(slot, entry.extent(), height == 0 ? 0 : entry.size / sizeof(IdChild), 1);
  if (loaded == nullptr) return false;
  Block& block = *loaded;
  if (height == 0) {
    const auto ids = entries_of<IdEntry>(block);
    return visit(ids.subspan(count_below(ids, first)));
  }
  const auto entries = entries_of<IdChild>(block);
  for (size_t index = count_below(entries, first); index < entries.size(); ++index) {
    if (!scan_ids(entries[index], block.children()[index], height - 1, first, visit)) return false;
  }
  return true;
}

std::optional<Row> Segment::find(const Layer& layer, FeatureId id, Timestamp at, const Bitmap& dead) const {
  OpenTree* tree = tree_of(layer);
  if (tree == nullptr) return std::nullopt;
  const IdKey key = IdKey::of(id);
  const Lifetimes visible = Lifetimes::visible_at(at);
  std::optional<Row> found;
  std::optional<Node> node;  // One feature's versions mostly share their nodes.
  scan_ids(tree->id_root, tree->cached_id_root, tree->id_height, key, [&](std::span<const IdEntry> entries) {
    for (const IdEntry& entry : entries) {
      if (entry.key() != key) return false;
      if (dead.contains(entry.row)) continue;
      if (!node || entry.row >= node->rows().end) node = locate(*tree, entry.row, visible);
      if (!node) return false;
      if (!node->entry->bounds.may_hold(visible)) continue;
      const std::optional<CachedLeaf> leaf = load_leaf(*node);
      if (!leaf) return false;
      const Version version = leaf->version(entry.row - node->first_row);
      if (version.feature.id() == id && visible.admits(version.begin, version.end)) {
        found = Row{entry.row, version};
        return false;
      }
    }
    return true;
  });
  return found;
}

void Segment::suggest(const Layer& layer, FeatureId id, const Bitmap& dead,
                      FunctionRef<void(RowNumber)> visit) const {
  OpenTree* tree = tree_of(layer);
  if (tree == nullptr) return;
  const IdKey key = IdKey::of(id);
  scan_ids(tree->id_root, tree->cached_id_root, tree->id_height, key, [&](std::span<const IdEntry> entries) {
    for (const IdEntry& entry : entries) {
      if (entry.key() != key) return false;
      if (!dead.contains(entry.row)) visit(entry.row);
    }
    return true;
  });
}

Version Segment::read(RowNumber row) const {
  OpenTree& tree =
      *std::ranges::upper_bound(trees(), row, {}, [](const Tree& each) { return each.rows().end; });
  const Node node = locate(tree, row, {}).value();
  VARDE_CHECK(node.height == 0);
  return load_leaf(node).value().version(row - node.first_row);
}

std::vector<Outline> Segment::outlines() const { return read_directory(*file_->file).outlines; }

void Segment::add_rows_of(const Layer& layer, Bitmap& rows) const {
  if (const Tree* tree = tree_of(layer)) rows.add(tree->rows());
}

// Homes come from the id index and covers from the R-tree, so only leaves along the cut are read.
void Segment::find_residents(std::span<Side> sides, const Bitmap& dead) const {
  for (OpenTree& tree : trees()) {
    if (dead.contains_all(tree.rows())) continue;
    for (Side& side : sides) {
      find_covering(Node::root_of(tree), side, dead);
      find_at_home({&tree.id_root, 1}, tree.id_height, side);
    }
  }
}

// Siblings are read in one piece and past the cache, which takes a fraction of the time.
void Segment::find_at_home(std::span<const IdChild> siblings, uint32_t height, Side& side) const {
  const auto first = std::ranges::lower_bound(siblings, side.keys.begin, {}, &IdChild::home);
  if (first == siblings.end()) return;
  const auto last =
      std::min(std::ranges::lower_bound(siblings, side.keys.end, {}, &IdChild::home), siblings.end() - 1);
  Bytes buffer;
  const Stretch stretch(*file_->file, first->extent(), last->extent(), buffer);
  for (const IdChild& sibling : std::span(first, last + 1)) {
    const BytesView block = stretch.block(sibling.extent());
    if (height > 0) {
      std::vector<IdChild> children(block.size() / sizeof(IdChild));
      std::memcpy(children.data(), block.data(), block.size());
      find_at_home(children, height - 1, side);
      continue;
    }
    for (size_t at = 0; at < block.size(); at += sizeof(IdEntry)) {
      const auto entry = load_fixed<IdEntry>(&block[at]);
      if (side.keys.contains(entry.home) && !side.residents.contains(entry.row))
        side.residents.add(entry.row);
    }
  }
}

void Segment::find_covering(const Node& node, Side& side, const Bitmap& dead) const {
  const Side::Overlap overlap = side.overlap(node.entry->bounds.box);
  if (overlap == Side::Overlap::none || dead.contains_all(node.rows())) return;
  if (overlap == Side::Overlap::whole) {
    side.residents.add(node.rows());
  } else if (node.height > 0) {
    Block& branch = *load_branch(node);
    for (size_t index = 0; index < branch.child_count; ++index)
      find_covering(node.child(branch, index), side, dead);
  } else {
    const CachedLeaf leaf = load_leaf(node).value();
    for (uint32_t index = 0; index < node.rows().size(); ++index) {
      if (leaf.version(index).feature.resides_in(side.keys)) side.residents.add(node.first_row + index);
    }
  }
}

}  // namespace varde::storage
