#include "store/files/segment.h"

#include <boost/container/static_vector.hpp>

#include "base/thread_stats.h"
#include "store/cache/fetch.h"
#include "store/cache/patient_read.h"
#include "store/files/id_filter.h"
#include "store/search.h"

namespace varde::storage {
namespace {

constexpr size_t kLargestToExpand = 16 << 10;
// A try of the operating system's cache that fails costs the loop as much as this many that succeed.
constexpr int kCostOfAFailedTry = 8, kMostWarmth = 16;

// How many of the rows a search will find, if they are spread evenly over their box.
size_t likely_rows(RowRange rows, const GridBox& box, const GridBox& area) {
  const auto size = [](const GridBox& of) {
    return (of.max_x - of.min_x + 1.0) * (of.max_y - of.min_y + 1.0);
  };
  return box.touches(area) ? static_cast<size_t>(rows.size() * size(box.clipped(area)) / size(box)) : 0;
}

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
  LeafCursor(const Segment& segment, const OpenTree& tree, const Bitmap& dead)
      : segment_(segment),
        dead_(dead),
        coded_(tree.coded),
        ahead_{{tree.root.extent(), tree.rows(), tree.height}} {}

  std::optional<Row> next() override {
    while (next_ < rows_.end || open_next_leaf()) {
      const RowNumber row = next_++;
      if (dead_.contains(row)) continue;
      const LeafShape shape = segment_.shape_of(rows_);
      if (!coded_) return Row{row, Leaf(leaf_.data(), shape.rows, shape.history).version(row - rows_.begin)};
      Version version = CachedLeaf(leaf_.data(), shape).version(row - rows_.begin);
      version.feature = expander_.expand(version.feature, segment_.dictionary_of(row));
      return Row{row, version};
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
        const LeafShape shape = segment_.shape_of(rows);
        leaf_.resize(coded_ ? coded_leaf_bytes(block, shape) : unpacked_size(block));
        coded_ ? unpack_coded_leaf(block, shape, leaf_.data()) : unpack_leaf(block, leaf_.data());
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
  bool coded_;
  std::vector<Subtree> ahead_;  // The next is last.
  Bytes buffer_, leaf_;
  Expander expander_;
  RowRange rows_;
  RowNumber next_ = 0;
};

Segment::Node Segment::Node::child(Block& branch, size_t index) const {
  const CachedBranch cached = view(branch);
  const auto ends = cached.end_rows();
  return {&cached.entries()[index],
          &branch.children()[index * slots_per_child()],
          &branch,
          {index == 0 ? rows.begin : ends[index - 1], ends[index]},
          height - 1,
          coded};
}

Segment::IdNode Segment::IdNode::child(Block& branch, size_t index) const {
  return {&entries_of<IdChild>(branch)[index], &branch.children()[index], &branch, height - 1};
}

Recipe Segment::IdNode::recipe() const {
  const auto children = static_cast<uint32_t>(height == 0 ? 0 : entry->size / sizeof(IdChild));
  return {Recipe::Kind::ids, /*upper=*/height > 0, children, entry->extent()};
}

Segment::Segment(FileHandle file, const RunSummary& summary, std::shared_ptr<BlockCache> cache)
    : file_(std::move(file)), cache_(std::move(cache)), warmth_(1) {
  summary_ = summary;
}

Segment::Segment(FileHandle file, const RunSummary& summary, std::shared_ptr<BlockCache> cache,
                 const Directory& directory)
    : Segment(std::move(file), summary, std::move(cache)) {
  warmth_ = kMostWarmth;
  open(directory);
}

Segment::~Segment() {
  for (const OpenTree& tree : trees_) {
    for (Block* root : tree.cached_root) cache_->remove(root);
    cache_->remove(tree.cached_id_root);
    cache_->remove(tree.ids.block());
    for (const FilterPage& page : tree.filter) cache_->remove(page.cached);
  }
}

void Segment::open(const Directory& directory) const {
  if (std::exchange(is_open_, true)) return;
  trees_.reserve(directory.trees.size());
  for (const auto& [first_row, entries] : directory.dictionaries) dictionaries_.emplace(first_row, entries);
  for (const Tree& tree : directory.trees)
    trees_.push_back({tree, !dictionaries_.empty() && tree.layer.kind == Layer::Kind::features});
  for (const auto& [layer, pages] : directory.filters) {
    for (const Extent page : pages) tree_of(layer)->filter.push_back({page});
  }
  has_only_retries_ = !summary_.history && std::ranges::all_of(trees_, [](const Tree& tree) {
    return tree.layer.kind == Layer::Kind::retries;
  });
  if (summary_.history || summary_.oldest_retry != kForever) outlines_ = encode(directory.outlines);
  outlines_.shrink_to_fit();
}

bool Segment::try_to_open() const {
  if (is_open_) return true;
  cache_->patient != nullptr ? miss(nullptr, nullptr, {}, 0) : open(read_directory(*file_->file));
  return is_open_;
}

std::span<Segment::OpenTree> Segment::trees() const { return try_to_open() ? trees_ : std::span<OpenTree>(); }

Segment::OpenTree* Segment::tree_of(const Layer& layer) const {
  const std::span all = trees();
  const auto found = std::ranges::lower_bound(all, layer, {}, &Tree::layer);
  return found != all.end() && found->layer == layer ? &*found : nullptr;
}

const Dictionary& Segment::dictionary_of(RowNumber row) const {
  return dictionaries_.lower_bound(row)->second;
}

Recipe Segment::recipe_of(const Node& node, Form form) const {
  using enum Recipe::Kind;
  const Extent extent = node.entry->extent();
  if (node.height > 0) {
    const auto slots = static_cast<uint32_t>(extent.size / sizeof(Child) * node.slots_per_child());
    return {branch, /*upper=*/node.height > 1, slots, extent};
  }
  if (!node.coded || form == Form::coded)
    return {.kind = node.coded ? coded_leaf : plain_leaf, .extent = extent, .shape = shape_of(node.rows)};
  return {.kind = expanded_leaf,
          .extent = extent,
          .shape = shape_of(node.rows),
          .dictionary = &dictionary_of(node.rows.begin)};
}

void Segment::note_read(bool was_cached) const {
  warmth_ = std::clamp(warmth_ + (was_cached ? 1 : -kCostOfAFailedTry), -kMostWarmth, kMostWarmth);
}

// To copy from the operating system's cache costs the loop less than to ask another thread.
std::optional<Stretch> Segment::read_here(Extent first, Extent last) const {
  if (cache_->patient == nullptr) return Stretch(*file_->file, first, last, cache_->scratch());
  if (warmth_ <= 0) return std::nullopt;
  std::optional<Stretch> stretch = Stretch::if_cached(*file_->file, first, last, cache_->scratch());
  note_read(stretch.has_value());
  return stretch;
}

void Segment::miss(Block* parent, Block** slot, const Recipe& recipe, size_t rows) const {
  if (const std::unique_ptr<Damaged> damage = std::move(damage_)) throw Damaged(*damage);
  cache_->patient->note_miss({shared_from_this(), parent, slot, recipe}, rows);
}

void Segment::keep(Block*& slot, const Recipe& recipe, const Stretch& stretch) const {
  charge(per_kilobyte(300ns, recipe.extent.size));
  ++thread_stats.cache_misses;
  cache_->adopt(slot, recipe.follow(stretch.block(recipe.extent)), recipe.upper);
}

Block* Segment::load(Block* parent, Block*& slot, const Recipe& recipe, size_t rows) const {
  const std::optional<Stretch> stretch = read_here(recipe.extent, recipe.extent);
  stretch ? keep(slot, recipe, *stretch) : miss(parent, &slot, recipe, rows);
  return slot;
}

Block* Segment::load_ids(const IdNode& node) const {
  Block*& slot = *node.slot;
  if (slot == nullptr && load(node.parent, slot, node.recipe(), 1) == nullptr) return nullptr;
  ++thread_stats.cache_lookups;
  slot->used = true;
  return slot;
}

Block* Segment::load_branch(const Node& node, const Search* search) const {
  Block*& slot = *node.slots;
  if (slot == nullptr) {
    const size_t rows = search != nullptr ? likely_rows(node.rows, node.entry->bounds.box, search->area) : 1;
    if (load(node.parent, slot, recipe_of(node, Form::plain), rows) == nullptr) return nullptr;
  }
  ++thread_stats.cache_lookups;
  slot->used = true;
  return slot;
}

// Upper branches are few and lie side by side, so one read spares later searches a round each.
void Segment::load_branches(const Node& parent, Block& branch) const {
  for (size_t index = 0; index < parent.view(branch).entries().size(); ++index) {
    const Node child = parent.child(branch, index);
    if (*child.slots == nullptr) miss(&branch, child.slots, recipe_of(child, Form::plain), 0);
  }
}

// Siblings lie side by side in the file, and a short gap is cheaper to read than to skip.
void Segment::load_leaves(const Node& parent, Block& branch, const Search& search, const Bitmap& dead) const {
  constexpr uint64_t kLongestGap = 8 << 10;
  const auto entries = parent.view(branch).entries();
  boost::container::static_vector<size_t, kBranchFanout> wanted;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!search.reaches(entries[index].bounds)) continue;
    const Node leaf = parent.child(branch, index);
    if (!leaf.at_hand(search.form) && !dead.contains_all(leaf.rows)) wanted.push_back(index);
  }
  const auto far_apart = [&](size_t one, size_t next) {
    return entries[next].offset - entries[one + 1].offset > kLongestGap;
  };
  for (auto next = wanted.begin(); next != wanted.end();) {
    const auto last = std::min(std::adjacent_find(next, wanted.end(), far_apart), wanted.end() - 1);
    const std::optional<Stretch> stretch = read_here(entries[*next].extent(), entries[*last].extent());
    for (; next <= last; ++next) {
      const Node leaf = parent.child(branch, *next);
      Block*& slot = leaf.slot(search.form);
      const Recipe recipe = recipe_of(leaf, search.form);
      stretch ? keep(slot, recipe, *stretch)
              : miss(&branch, &slot, recipe,
                     std::max<size_t>(likely_rows(leaf.rows, leaf.entry->bounds.box, search.area), 1));
    }
  }
}

std::optional<CachedLeaf> Segment::load_leaf(const Node& node, Form form) const {
  Block*& slot = node.slot(form);
  if (!node.at_hand(form)) {
    if (load(node.parent, slot, recipe_of(node, form), node.rows.size()) == nullptr) return std::nullopt;
  } else if (slot == nullptr) {
    Block& coded = *node.slot(Form::coded);
    cache_->adopt(
        slot, expand_block({coded.data(), coded.size}, shape_of(node.rows), dictionary_of(node.rows.begin)));
  }
  ++thread_stats.cache_lookups;
  slot->used = true;
  const bool coded = node.coded && form == Form::coded;
  return CachedLeaf(slot->data(), shape_of(node.rows), coded ? &dictionary_of(node.rows.begin) : nullptr);
}

// A large row is expanded once, into the cache, and not each time that it is found.
std::optional<CachedLeaf> Segment::load_cheapest(const Node& node) const {
  const bool plain =
      node.slot(Form::plain) != nullptr || (node.rows.size() == 1 && node.entry->size > kLargestToExpand);
  return load_leaf(node, plain ? Form::plain : Form::coded);
}

Version Segment::plain(Version version) const {
  return version.dictionary == nullptr ? version : cache_->expanded(version);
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
  return tree == nullptr || !search.reaches(tree->root.bounds) ||
         scan(Node::root_of(*tree), tree->root.bounds, search, dead);
}

bool Segment::scan(const Node& node, const Bounds& around, Search& search, const Bitmap& dead) const {
  if (dead.contains_all(node.rows)) return true;
  if (cache_->patient != nullptr && cache_->patient->has_enough()) return false;
  ++search.visits;
  if (node.height == 0) return scan_leaf(node, around, search, dead);
  Block* loaded = load_branch(node, &search);
  if (loaded == nullptr) return true;
  Block& branch = *loaded;
  bool siblings_loaded = false;
  const CachedBranch view = node.view(branch);
  const bool all_in_time = around.holds_only(search.lifetimes);
  return search.descend(
      view.boxes(), node.height == 1,
      [&](size_t index) { return all_in_time || view.entries()[index].bounds.may_hold(search.lifetimes); },
      [&](size_t index) {
        if (node.height == 1) return;  // The search does this for all its leaves together.
        const Node child = node.child(branch, index);
        if (const Block* block = child.slot(search.form)) {
          prefetch(block, sizeof(Block) + kBranchFanout * child.slots_per_child() * sizeof(Block*) +
                              CachedBranch::head_bytes(kBranchFanout));
        }
        dead.expect(child.rows.begin);
      },
      [&](size_t index) {
        const Node child = node.child(branch, index);
        const Bounds& bounds = all_in_time ? around : child.entry->bounds;
        if (child.height > 0) {
          const bool going = scan(child, bounds, search, dead);
          if (child.height > 1 && *child.slots == nullptr && warmth_ <= 0 && cache_->patient != nullptr &&
              cache_->patient->missed() && !std::exchange(siblings_loaded, true))
            load_branches(node, branch);
          return going;
        }
        if (!child.at_hand(search.form)) {
          if (!std::exchange(siblings_loaded, true)) load_leaves(node, branch, search, dead);
          if (!child.at_hand(search.form)) return true;
        }
        ++search.visits;
        return scan_leaf(child, bounds, search, dead);
      });
}

bool Segment::scan_leaf(const Node& node, const Bounds& around, Search& search, const Bitmap& dead) const {
  if (node.slot(search.form) != nullptr) {
    ++thread_stats.cache_lookups;
  } else if (!load_leaf(node, search.form)) {
    return true;
  }
  const bool coded = node.coded && search.form == Form::coded;
  return search.add({this, node.slot(search.form), coded ? &dictionary_of(node.rows.begin) : nullptr, &around,
                     &dead, node.rows.begin, node.rows.size()});
}

std::optional<Segment::Node> Segment::locate(OpenTree& tree, RowNumber row,
                                             const Lifetimes& lifetimes) const {
  Node node = Node::root_of(tree);
  while (node.height > 0 && node.entry->bounds.may_hold(lifetimes)) {
    Block* branch = load_branch(node);
    if (branch == nullptr) return std::nullopt;
    const auto ends = node.view(*branch).end_rows();
    node = node.child(*branch, std::ranges::count_if(ends, [&](RowNumber end) { return end <= row; }));
  }
  return node;
}

bool Segment::scan_ids(const IdNode& node, IdKey first,
                       FunctionRef<bool(std::span<const IdEntry>)> visit) const {
  if (node.entry->key() < first) return true;
  Block* loaded = load_ids(node);
  if (loaded == nullptr) return false;
  Block& block = *loaded;
  if (node.height == 0) {
    const auto ids = entries_of<IdEntry>(block);
    return visit(ids.subspan(count_below(ids, first)));
  }
  const auto entries = entries_of<IdChild>(block);
  for (size_t index = count_below(entries, first); index < entries.size(); ++index) {
    if (!scan_ids(node.child(block, index), first, visit)) return false;
  }
  return true;
}

bool Segment::passes_filter(OpenTree& tree, IdKey key) const {
  const FilterKey sought(key);
  auto& [extent, page] = tree.filter[sought.page(tree.filter.size())];
  if (page == nullptr && load(nullptr, page, {Recipe::Kind::ids, /*upper=*/true, 0, extent}, 1) == nullptr)
    return false;
  page->used = true;
  return sought.may_be_in({page->data(), page->size});
}

void Segment::for_each_candidate(OpenTree& tree, FeatureId id, const Bitmap& dead,
                                 FunctionRef<bool(RowNumber)> visit, const RowNumber& from) const {
  const IdKey key = IdKey::of(id);
  const auto offer = [&](RowNumber row) { return dead.contains(row) || visit(row); };
  if (!tree.filter.empty()) {
    if (!passes_filter(tree, key)) return;
  } else if (!summary_.history && tree.ids.prepare(tree, *file_->file, *cache_)) {
    return tree.ids.for_each_candidate(tree, key, offer);
  }
  scan_ids(IdNode::root_of(tree), key, [&](std::span<const IdEntry> entries) {
    if (from > 0) charge(kVisit);
    for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
      if (entry->key() == key && entry->row < from)
        entry = std::lower_bound(entry, entries.end(), IdEntry{key.home, key.tag_hash, from});
      if (entry == entries.end()) break;
      if (entry->key() != key || !offer(entry->row)) return false;
    }
    return true;
  });
}

// It stops where a block is missing, too.
template <class Visit>
void Segment::for_each_row(const Layer& layer, FeatureId id, const Lifetimes& lifetimes, const Bitmap& dead,
                           Visit visit) const {
  OpenTree* tree = tree_of(layer);
  if (tree == nullptr) return;
  std::optional<Node> node;  // One feature's versions mostly share their nodes.
  RowNumber from = 0;
  const auto consider = [&](RowNumber row) {
    if (!node || row < node->rows.begin || row >= node->rows.end) node = locate(*tree, row, lifetimes);
    if (!node) return false;
    if (!node->entry->bounds.may_hold(lifetimes)) {
      from = node->rows.end;
      return true;
    }
    const std::optional<CachedLeaf> leaf = load_cheapest(*node);
    if (!leaf) return false;
    const Version version = leaf->version(row - node->rows.begin);
    return version.feature.id() != id || !lifetimes.admits(version.begin, version.end) || visit(row, version);
  };
  for_each_candidate(*tree, id, dead, consider, from);
}

std::optional<Row> Segment::find(const Layer& layer, FeatureId id, Timestamp at, const Bitmap& dead) const {
  std::optional<Row> found;
  for_each_row(layer, id, Lifetimes::visible_at(at), dead, [&](RowNumber row, const Version& version) {
    found = Row{row, plain(version)};
    return false;
  });
  return found;
}

bool Segment::versions_of(const Layer& layer, FeatureId id, const Lifetimes& lifetimes, Form form,
                          const Bitmap& dead, FunctionRef<bool(const Version&)> visit) const {
  bool going = true;
  for_each_row(layer, id, lifetimes, dead, [&](RowNumber /*row*/, const Version& version) {
    charge(kVisit);
    return going = visit(form == Form::plain ? plain(version) : version);
  });
  return going;
}

void Segment::suggest(const Layer& layer, FeatureId id, const Bitmap& dead,
                      FunctionRef<void(RowNumber)> visit) const {
  OpenTree* tree = tree_of(layer);
  if (tree == nullptr) return;
  for_each_candidate(*tree, id, dead, [&](RowNumber row) {
    visit(row);
    return true;
  });
}

Segment::OpenTree& Segment::tree_with(RowNumber row) const {
  return *std::ranges::upper_bound(trees(), row, {}, [](const Tree& each) { return each.rows().end; });
}

std::optional<Version> Segment::try_read(RowNumber row) const {
  const std::optional<Node> node = try_to_open() ? locate(tree_with(row), row, {}) : std::nullopt;
  if (!node) return std::nullopt;
  VARDE_CHECK(node->height == 0);
  const std::optional<CachedLeaf> leaf = load_cheapest(*node);
  return leaf ? std::optional(plain(leaf->version(row - node->rows.begin))) : std::nullopt;
}

std::vector<std::pair<Layer, Outline>> Segment::outlines() const {
  std::vector<std::pair<Layer, Outline>> outlines;
  if (!try_to_open() || outlines_.empty()) return outlines;
  for (const Outline& outline : decode_trusted<std::vector<Outline>>(outlines_))
    outlines.emplace_back(tree_with(outline.row).layer, outline);
  return outlines;
}

void Segment::add_rows_of(const Layer& layer, Bitmap& rows) const {
  if (const Tree* tree = tree_of(layer)) rows.add(tree->rows());
}

uint64_t Segment::estimate(const Layer& layer, const GridBox& area, const Bitmap& dead) const {
  OpenTree* tree = tree_of(layer);
  return tree != nullptr ? estimate(Node::root_of(*tree), area, dead) : 0;
}

// A leaf across the area's edge counts if its middle is inside.
uint64_t Segment::estimate(const Node& node, const GridBox& area, const Bitmap& dead) const {
  charge(kVisit);
  const GridBox& box = node.entry->bounds.box;
  if (!box.touches(area)) return 0;
  const uint32_t x = std::midpoint(box.min_x, box.max_x), y = std::midpoint(box.min_y, box.max_y);
  const bool is_small =
      box.max_x - box.min_x <= area.max_x - area.min_x && box.max_y - box.min_y <= area.max_y - area.min_y;
  if (area.contains(node.height == 0 && is_small ? GridBox{x, y, x, y} : box))
    return node.rows.size() - dead.count(node.rows);
  uint64_t rows = 0;
  Block* branch = node.height == 0 || dead.contains_all(node.rows) ? nullptr : load_branch(node);
  for (size_t index = 0; branch != nullptr && index < node.view(*branch).entries().size(); ++index)
    rows += estimate(node.child(*branch, index), area, dead);
  return rows;
}

// Homes come from the id index and covers from the R-tree, so only leaves along the cut are read.
void Segment::find_residents(std::span<Side> sides, const Bitmap& dead) const {
  for (OpenTree& tree : trees()) {
    if (dead.contains_all(tree.rows())) continue;
    for (Side& side : sides) {
      find_covering(Node::root_of(tree), side, dead);
      find_at_home(IdNode::root_of(tree), side);
    }
  }
}

void Segment::find_at_home(const IdNode& node, Side& side) const {
  // There are thousands, so another thread reads them even from the operating system's cache.
  if (side.is_a_rehearsal && *node.slot == nullptr && node.height == 0 && node.parent != nullptr)
    return miss(node.parent, node.slot, node.recipe(), 0);
  Block* block = load_ids(node);
  if (block == nullptr) return;
  if (node.height > 0) {
    const auto children = entries_of<IdChild>(*block);
    for (size_t index = count_below(children, {side.keys.begin}); index < children.size(); ++index) {
      find_at_home(node.child(*block, index), side);
      if (children[index].home >= side.keys.end) break;
    }
  } else if (!side.is_a_rehearsal) {
    for (const IdEntry& entry : entries_of<IdEntry>(*block)) {
      if (side.keys.contains(entry.home) && !side.residents.contains(entry.row))
        side.residents.add(entry.row);
    }
  }
}

void Segment::find_covering(const Node& node, Side& side, const Bitmap& dead) const {
  const Side::Overlap overlap = side.overlap(node.entry->bounds.box);
  if (overlap == Side::Overlap::none || dead.contains_all(node.rows)) return;
  if (overlap == Side::Overlap::whole) {
    side.residents.add(node.rows);
  } else if (node.height > 0) {
    Block* branch = load_branch(node);
    for (size_t index = 0; branch != nullptr && index < node.view(*branch).entries().size(); ++index)
      find_covering(node.child(*branch, index), side, dead);
  } else if (const std::optional<CachedLeaf> leaf = load_cheapest(node); leaf && !side.is_a_rehearsal) {
    for (uint32_t index = 0; index < node.rows.size(); ++index) {
      if (leaf->version(index).feature.resides_in(side.keys)) side.residents.add(node.rows.begin + index);
    }
  }
}

}  // namespace varde::storage
