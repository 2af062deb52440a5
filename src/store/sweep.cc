#include "store/sweep.h"

#include "store/merge/extract.h"

namespace varde {
namespace {

constexpr size_t kSlotsAtOnce = 256, kBytesAtOnce = 512 << 10, kRowsAtOnce = 8192;

}  // namespace

struct Sweep::Reader {
  void take(const storage::Row& row) {
    const Version& version = row.version;
    if (visible.admits(version.begin, version.end) && version.feature.box().touches(area))
      bytes += found.emplace_back(version.feature.bytes()).size();
  }

  // These two return whether the last extract has ended.
  bool read_memory(const storage::Extract& extract) {
    const size_t end = std::min(extract.slots, next_slot + kSlotsAtOnce);
    extract.memtable()->visit_slots(extract.layer, std::exchange(next_slot, end), end, extract.part.dead,
                                    [&](const storage::Row& row) { take(row); });
    return end == extract.slots;
  }
  bool read_file(const storage::Extract& extract) {
    try {
      if (!cursor) cursor = extract.part.run->cursor(extract.layer, extract.part.dead);
      for (size_t count = 0; count < kRowsAtOnce && bytes < kBytesAtOnce; ++count) {
        const std::optional<storage::Row> row = cursor->next();
        if (!row) return true;
        take(*row);
      }
    } catch (const Damaged& thrown) {
      damage = thrown;
    }
    return false;
  }

  Lifetimes visible;
  GridBox area;
  std::vector<storage::Extract> extracts;
  size_t next_slot = 0;
  std::unique_ptr<storage::Cursor> cursor;
  std::vector<Bytes> found;
  size_t bytes = 0;
  std::optional<Damaged> damage;
};

Sweep::Sweep(const Store& store, Layer layer, Timestamp at, const GridBox& area)
    : reader_(std::make_shared<Reader>(
          Lifetimes::visible_at(at), area,
          storage::extracts_of({&store.impl_->live, &store.impl_->history}, layer, at))) {}

bool Sweep::ended() const { return features_.empty() && reader_->extracts.empty(); }

Task<> Sweep::refill(Env& env) {
  if (!features_.empty() || ended()) co_return;
  const storage::Extract& extract = reader_->extracts.back();
  auto from_file = [reader = reader_, &extract] { return reader->read_file(extract); };
  const bool used_up = extract.memtable() != nullptr
                           ? reader_->read_memory(extract)
                           : co_await offload(env, Work::costly, std::move(from_file));
  if (reader_->damage) throw Damaged(*reader_->damage);
  features_ = std::exchange(reader_->found, {});
  reader_->bytes = 0;
  if (!used_up) co_return;
  reader_->cursor.reset();
  reader_->next_slot = 0;
  reader_->extracts.pop_back();
}

}  // namespace varde
