#include "store/files/id_table.h"

namespace varde::storage {
namespace {

constexpr uint32_t kFewestLookUps = 32, kRowsPerLookUp = 64;
constexpr uint32_t kMostRows = 1 << 22;  // Which leaves ten bits to check.
constexpr uint32_t kClearedAtOnce = 16 << 10, kLongestProbe = 512;
constexpr size_t kFewestInTheCache = 16;
constexpr Duration kPiece = 4us;

// Open addressing. A slot is zero, or has a row's place in its tree plus one, beneath some bits of the hash.
class Slots {
 public:
  static uint32_t bytes_for(uint32_t rows) { return (rows + rows * 3 / 4 + 1) * sizeof(uint32_t); }

  Slots(Block& block, RowRange rows)
      : slots_(reinterpret_cast<uint32_t*>(block.leaf_data()), bytes_for(rows.size()) / sizeof(uint32_t)),
        first_row_(rows.begin),
        row_mask_(std::bit_ceil(rows.size() + 1) - 1) {}

  void expect(IdKey key) const { __builtin_prefetch(&slots_[start(hash(key))]); }

  bool insert(const IdEntry& entry) {
    const uint64_t hashed = hash(entry.key());
    size_t place = start(hashed);
    for (uint32_t probes = 0; slots_[place] != 0; place = next(place)) {
      if (++probes > kLongestProbe) return false;
    }
    slots_[place] = (hashed & ~row_mask_) | (entry.row - first_row_ + 1);
    return true;
  }

  void find(IdKey key, FunctionRef<bool(RowNumber)> visit) const {
    const uint64_t hashed = hash(key);
    for (size_t place = start(hashed); slots_[place] != 0; place = next(place)) {
      if (((slots_[place] ^ hashed) & ~row_mask_) == 0 &&
          !visit(first_row_ + (slots_[place] & row_mask_) - 1))
        return;
    }
  }

 private:
  static uint64_t hash(IdKey key) {
    const std::array<uint64_t, 2> words{key.home, key.tag_hash};
    return hash64({reinterpret_cast<const char*>(words.data()), sizeof words});
  }
  [[nodiscard]] size_t start(uint64_t hashed) const { return (hashed >> 32) * slots_.size() >> 32; }
  [[nodiscard]] size_t next(size_t place) const { return place + 1 == slots_.size() ? 0 : place + 1; }

  std::span<uint32_t> slots_;
  RowNumber first_row_;
  uint32_t row_mask_;
};

}  // namespace

bool IdTable::prepare(const Tree& tree, const File& file, BlockCache& cache) {
  if (crowded_) return false;
  if (block_ == nullptr) {
    const uint32_t rows = tree.rows().size();
    if (++look_ups_ < kFewestLookUps + rows / kRowsPerLookUp || rows >= kMostRows ||
        Slots::bytes_for(rows) > cache.budget_bytes() / kFewestInTheCache)
      return false;
    cache.adopt(block_, Block::make(Slots::bytes_for(rows), 0));
    look_ups_ = cleared_ = 0;
    unread_ = {{tree.id_root.extent(), tree.id_height}};
  }
  block_->used = true;
  if (!unread_.empty()) build_some(tree, file, cache);
  return unread_.empty() && !crowded_;
}

void IdTable::build_some(const Tree& tree, const File& file, BlockCache& cache) {
  charge(kPiece);
  if (cleared_ < block_->size) {
    const uint32_t bytes = std::min(kClearedAtOnce, block_->size - cleared_);
    std::memset(block_->data() + std::exchange(cleared_, cleared_ + bytes), 0, bytes);
    return;
  }
  const auto [extent, height] = unread_.back();
  const std::optional<Stretch> stretch = Stretch::if_cached(file, extent, extent, cache.scratch());
  if (!stretch) return;
  const BytesView node = stretch->block(extent);
  unread_.pop_back();
  if (height > 0) {
    for (size_t end = node.size(); end > 0; end -= sizeof(IdChild))
      unread_.push_back({load_fixed<IdChild>(&node[end - sizeof(IdChild)]).extent(), height - 1});
    return;
  }
  Slots slots(*block_, tree.rows());
  for (size_t at = 0; at < node.size(); at += sizeof(IdEntry))
    slots.expect(load_fixed<IdEntry>(&node[at]).key());
  for (size_t at = 0; at < node.size() && !crowded_; at += sizeof(IdEntry))
    crowded_ = !slots.insert(load_fixed<IdEntry>(&node[at]));
  if (unread_.empty()) unread_.shrink_to_fit();
}

void IdTable::for_each_candidate(const Tree& tree, IdKey key, FunctionRef<bool(RowNumber)> visit) const {
  Slots(*block_, tree.rows()).find(key, visit);
}

}  // namespace varde::storage
