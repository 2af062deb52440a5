#include "store/search.h"

namespace varde::storage {
namespace {

// All of an ordinary row, without a loop whose end the processor cannot guess.
void expect(BytesView row) {
  for (const size_t offset : {0, 64, 128, 192, 256})
    __builtin_prefetch(&row[std::min(offset, row.size() - 1)]);
}

}  // namespace

// NOLINTNEXTLINE(*-member-init): the arrays are filled as far as they are read.
Search::Search(const GridBox& area, const Lifetimes& lifetimes, const KeyRange& keys, Form form,
               const Ranking* ranking, size_t batch, FunctionRef<bool(const VersionBatch&)> visit)
    : area(area),
      lifetimes(lifetimes),
      keys(keys),
      form(form),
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
  on_edge_[found_on_edge_] = found_;
  found_on_edge_ += clear_sides < 4 ? 1 : 0;
  versions_[found_++] = version;
  return found_ < batch_ || visit_found();
}

bool Search::test_leaves() {
  queued_rows_ = 0;
  const std::span leaves = std::span(leaves_).first(std::exchange(queued_, 0));
  // Translating an address takes longer than loading from it, so all the translations start first.
  for (const QueuedLeaf& leaf : leaves) __builtin_prefetch(leaf.block);
  for (const QueuedLeaf& leaf : leaves) {
    prefetch(leaf.block, sizeof(Block) + LeafShape{leaf.rows, leaf.run->summary().history}.head_bytes());
    leaf.dead->expect(leaf.first_row);
  }
  for (const QueuedLeaf& leaf : leaves) {
    test(leaf);
    if (found_ >= batch_ && !visit_found()) return false;
  }
  return true;
}

void Search::test(const QueuedLeaf& queued) {
  static_assert(kLeafRows <= 32);
  if (!queued.block->used) queued.block->used = true;
  const CachedLeaf leaf(queued.block->leaf_data(), {queued.rows, queued.run->summary().history},
                        queued.dictionary);
  const auto [touching, inside] = leaf.boxes().contact(area);
  uint32_t rows = touching & ~queued.dead->from(queued.first_row);
  if (!queued.around->holds_only(lifetimes)) rows &= leaf.admitted(lifetimes);

  size_t found = found_, on_edge = found_on_edge_;  // Locals, since a store of a byte might alias any member.
  for (; rows != 0; rows &= rows - 1) {
    const int index = std::countr_zero(rows);
    const Version version = leaf.version(index);
    expect(version.feature.bytes());
    on_edge_[on_edge] = found;
    on_edge += ~inside >> index & 1;
    versions_[found++] = version;
  }
  if (form == Form::coded && queued.dictionary == nullptr) queued.run->uncoded += found - found_;
  found_ = found;
  found_on_edge_ = on_edge;
}

bool Search::visit_found() {
  const bool going = found_ == 0 || visit_({std::span(versions_).first(std::exchange(found_, 0)),
                                            std::span(on_edge_).first(std::exchange(found_on_edge_, 0))});
  if (ranking_ != nullptr) area = narrowing_;
  return going;
}

}  // namespace varde::storage
