#include "store/search.h"

namespace varde::storage {
namespace {

// All of an ordinary row, without a loop whose end the processor cannot guess.
void expect(BytesView row) {
  for (const size_t offset : {0, 64, 128, 192, 256})
    __builtin_prefetch(&row[std::min(offset, row.size() - 1)]);
}

}  // namespace

// NOLINTNEXTLINE(*-member-init): the array is filled as far as it is read.
Search::Search(BlockCache& cache, const GridBox& area, const Lifetimes& lifetimes, const KeyRange& keys,
               Form form, const Ranking* ranking, size_t batch, FunctionRef<bool(const VersionBatch&)> visit)
    : area(area),
      lifetimes(lifetimes),
      keys(keys),
      form(form == Form::plain ? Form::plain : Form::coded),
      cache_(cache),
      takes_blocks_(form == Form::blocks),
      narrowing_(area),
      ranking_(ranking),
      last_key_(ranking == nullptr && keys.begin <= first_key(area) ? last_key(area) : kEndKey),
      batch_(std::clamp<size_t>(batch, 1, VersionBatch::kMost - kLeafRows)),
      visit_(visit) {}

bool Search::add(const Version& version) {
  const GridBox box = version.feature.box();
  const int clear_sides = int{area.min_x < box.min_x} + int{area.min_y < box.min_y} +
                          int{box.max_x < area.max_x} + int{box.max_y < area.max_y};
  expect(version.feature.bytes());
  note(version, clear_sides < 4);
  return ++found_ < batch_ || visit_found();
}

void Search::note(const Version& version, bool on_edge) {
  on_edge_[found_on_edge_] = versions_.size();
  found_on_edge_ += on_edge ? 1 : 0;
  versions_.push_back(version);
}

bool Search::test_leaves() {
  for (const QueuedLeaf& leaf : leaves_) {
    test(leaf);
    const bool full = found_ >= batch_ || std::max(certain_.size(), wanted_.size()) == kMaxFanout;
    if (full && !visit_found()) return false;
  }
  leaves_.clear();
  queued_rows_ = 0;
  return true;
}

void Search::test(const QueuedLeaf& queued) {
  static_assert(kLeafRows <= 32);
  if (!queued.block->used) queued.block->used = true;
  const char* bytes = queued.block->leaf_data();
  const LeafShape shape{queued.rows, queued.run->summary().history};
  const BoxColumns::Contact contact = BoxColumns(bytes, shape.rows).contact(area);
  const auto select = [&](const char* begins) {
    uint32_t rows = contact.touching & ~queued.dead->from(queued.first_row);
    if (!queued.around->holds_only(lifetimes)) rows &= admitted(lifetimes, begins, shape.rows, shape.history);
    found_ += std::popcount(rows);
    if (form == Form::coded && queued.dictionary == nullptr) queued.run->uncoded += std::popcount(rows);
    return rows;
  };
  if (queued.compact) {
    const CompactBlock block = CompactLeaf::block(bytes, shape, queued.dictionary);
    add_rows(block, select(block.begins()), contact);
  } else {
    const CachedLeaf leaf(bytes, shape, queued.dictionary);
    add_rows(leaf, select(leaf.begins()), contact.inside);
  }
}

void Search::add_rows(const CachedLeaf& leaf, uint32_t rows, uint32_t inside) {
  for (; rows != 0; rows &= rows - 1) {
    const int row = std::countr_zero(rows);
    const Version version = leaf.version(row);
    expect(version.feature.bytes());
    note(version, (inside >> row & 1) == 0);
  }
}

void Search::add_rows(const CompactBlock& block, uint32_t rows, const BoxColumns::Contact& contact) {
  if (rows == 0) return;
  block.expect_records(rows);
  const uint32_t entering =
      (contact.inside & block.with_geometry()) | (contact.straddling & block.with_one_path());
  if (takes_blocks_ && (rows & entering) != 0) {
    certain_.push_back({block, rows & entering});
    rows &= ~entering;
  }
  if (rows == 0) return;
  block.expect_headers(rows);
  wanted_.push_back({{block, rows}, contact.inside});
}

bool Search::visit_found() {
  if (found_ == 0) return true;
  for (const auto& [taken, inside] : wanted_) {
    for (uint32_t rows = taken.rows; rows != 0; rows &= rows - 1) {
      const int row = std::countr_zero(rows);
      note(cache_.version_in(taken.block, row), (inside >> row & 1) == 0);
    }
  }
  const bool going = visit_({{versions_.data(), versions_.size()},
                             {on_edge_.data(), found_on_edge_},
                             {certain_.data(), certain_.size()}});
  found_ = found_on_edge_ = 0;
  certain_.clear();
  wanted_.clear();
  versions_.clear();
  if (ranking_ != nullptr) area = narrowing_;
  return going;
}

}  // namespace varde::storage
