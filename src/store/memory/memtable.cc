#include "store/memory/memtable.h"

#include <boost/container/static_vector.hpp>

#include "base/hash.h"
#include "store/memory/radix_sort.h"
#include "store/search.h"

namespace varde::storage {
namespace {

constexpr size_t kLargestCoded = 2048, kMostCodedInAScan = 2048;
constexpr size_t kIndexBytesPerRow =
    132;  // Its slot, pointer, id entry and, if searched, part of a tree node.
constexpr size_t kBytesPerTable = 512;
constexpr size_t kFewRows = 32;  // Quicker to look through than to index.
constexpr size_t kSlotsPerGroup = 64;
// So that a scan spends about as long on indexing as it did on what was not indexed.
constexpr size_t kFewestIndexed = 32, kSlotsTestedPerIndexed = 256;
constexpr size_t kRowsAtOnce = 64, kRowHeadBytes = 128;
constexpr size_t kMostRecent = 64;  // Slots that are quicker to look through than the tree.

}  // namespace

class Memtable::SortedCursor final : public Cursor {
 public:
  using Order = std::vector<std::pair<uint64_t, RowNumber>>;
  SortedCursor(std::span<const char* const> rows, Order order) : rows_(rows), order_(std::move(order)) {
    radix_sort(order_, &Order::value_type::first);
  }

  std::optional<Row> next() override {
    if (next_ == order_.size()) return std::nullopt;
    if (next_ + 2 * kRowsAhead < order_.size()) {
      prefetch(static_cast<const void*>(&rows_[order_[next_ + 2 * kRowsAhead].second]), sizeof(char*));
      prefetch(rows_[order_[next_ + kRowsAhead].second], kUsualRowBytes);
    }
    const RowNumber row = order_[next_++].second;
    return row_at(rows_[row], row);
  }

 private:
  static constexpr size_t kRowsAhead = 8, kUsualRowBytes = 320;

  std::span<const char* const> rows_;
  Order order_;
  size_t next_ = 0;
};

template <class Head>
const char* Memtable::place(Arena& arena, const Head& header, BytesView feature) {
  char* start = arena.allocate(sizeof header + feature.size());
  std::memcpy(start, &header, sizeof header);
  write_bytes(start + sizeof header, feature);
  return start;
}

Row Memtable::row_at(const char* place, RowNumber number) {
  Header header{};
  std::memcpy(&header, place, sizeof header);
  if (header.plain_bytes == 0)
    return {number, {Feature({place + sizeof header, header.size}), header.begin, header.end}};
  CodedHeader coded{};
  std::memcpy(&coded, place, sizeof coded);
  return {
      number,
      {Feature({place + sizeof coded, header.size}), header.begin, header.end, coded.hash, coded.dictionary},
      header.plain_bytes};
}

void Memtable::add(const Layer& layer, const Version& version) {
  const BytesView bytes = version.feature.bytes();
  summary_.bytes += sizeof(Header) + bytes.size();
  enter(layer, place(arena_, Header{version.begin, version.end, static_cast<uint32_t>(bytes.size())}, bytes));
}

void Memtable::add(const Layer& layer, const CodedRow& row,
                   const std::shared_ptr<const Dictionary>& dictionary, Timestamp begin) {
  VARDE_CHECK(layer.kind == Layer::Kind::features);
  if (dictionaries_.empty() || dictionaries_.back() != dictionary) {
    dictionaries_.push_back(dictionary);
    summary_.bytes += 2 * sizeof(Dictionary);
  }
  const CodedHeader header{{begin, kForever, static_cast<uint32_t>(row.feature.size()), row.plain_bytes},
                           row.hash,
                           dictionary.get()};
  summary_.bytes += sizeof header + row.feature.size();
  enter(layer, place(arena_, header, row.feature));
}

void Memtable::enter(const Layer& layer, const char* place) {
  const RowNumber row = summary_.rows++;
  const Version version = row_at(place, row).version;
  VARDE_CHECK(!frozen_ && (version.end != kForever) == summary_.history);
  const auto [found, is_new] = tables_.try_emplace(layer);
  Table& table = found->second;
  const FeatureId id = version.feature.id();
  rows_.push_back(place);

  const Bounds bounds = Bounds::of(version);
  if (table.slots.size() % kSlotsPerGroup == 0) table.groups.push_back(bounds.box);
  table.groups.back() = table.groups.back().merged(bounds.box);
  table.bounds.add(bounds);
  table.slots.push_back({bounds.box, id, row, table.bounds.newest()});
  // Each will be looked up, when it is folded at the latest.
  if (layer.space != kLiveMap && !summary_.history) index_ids(table);
  summary_.add(layer, bounds);
  summary_.bytes += kIndexBytesPerRow + (is_new ? kBytesPerTable : 0);
}

const Memtable::Table* Memtable::table_of(const Layer& layer) const {
  const auto found = tables_.find(layer);
  return found == tables_.end() ? nullptr : &found->second;
}

Version Memtable::read(RowNumber row) const {
  const Version version = stored(row);
  return version.dictionary == nullptr ? version : cache_->expanded(version);
}

const char* Memtable::coded_copy(RowNumber row) const {
  return coded_ && row < coded_->rows.size() ? coded_->rows[row] : nullptr;
}

Version Memtable::read_coded(RowNumber row, size_t& allowance) const {
  if (const char* copy = coded_copy(row)) return row_at(copy, row).version;
  const Version plain = stored(row);
  if (plain.dictionary != nullptr || allowance == 0 || plain.feature.bytes().size() > kLargestCoded)
    return plain;
  --allowance;
  if (!coded_) {
    coded_ = std::make_unique<CodedCopies>();
    summary_.bytes += sizeof(CodedCopies) + 2 * sizeof(Dictionary);
  }
  auto& [coder, rows, arena, coded] = *coded_;
  coded.clear();
  coder.renew_if_crowded();
  coder.code(plain.feature, coded);
  const CodedHeader header{{plain.begin, plain.end, static_cast<uint32_t>(coded.size()),
                            static_cast<uint32_t>(plain.feature.bytes().size())},
                           hash64(plain.feature.bytes()),
                           &coder.dictionaries().back()};
  const char* copy = place(arena, header, coded);
  summary_.bytes += sizeof header + coded.size() + sizeof copy * (rows_.size() - rows.size());
  rows.resize(rows_.size());
  rows[row] = copy;
  return read_coded(row, allowance);
}

void Memtable::index_some(const Table& table, const Bitmap& dead) const {
  if (table.slots.size() - table.indexed <= kFewRows || scans_under_way_ > 0) return;
  const Bitmap none;
  const Bitmap& dead_for_all = frozen_ ? none : dead;
  const size_t end =
      std::min(table.slots.size(),
               table.indexed + kFewestIndexed + std::exchange(table.tested, 0) / kSlotsTestedPerIndexed);
  for (; table.indexed < end; ++table.indexed) {
    const RowNumber row = table.slots[table.indexed].row;
    if (!dead_for_all.contains(row)) table.tree.insert(Bounds::of(stored(row)), row, dead_for_all);
  }
}

std::optional<size_t> Memtable::start_of_recent(const Table& table, const Lifetimes& lifetimes) const {
  const Timestamp since = std::max(lifetimes.begun_after, summary_.history ? lifetimes.ended_after : kNever);
  if (since == kNever) return std::nullopt;
  size_t first = table.slots.size();
  for (; first > 0 && table.slots[first - 1].newest > since; --first) {
    if (table.slots.size() - first == kMostRecent) return std::nullopt;
  }
  return first;
}

// Rows are scattered, so it takes each step for all of them, and their cache misses overlap.
bool Memtable::add_to(Search& search, std::span<RowNumber> rows, const Bitmap& dead,
                      size_t& allowance) const {
  size_t alive = 0;
  for (const RowNumber row : rows) {
    rows[alive] = row;
    alive += dead.contains(row) ? 0 : 1;
  }
  const bool coded = search.form == Form::coded;
  for (const RowNumber row : rows.first(alive)) {
    const char* copy = coded ? coded_copy(row) : nullptr;
    prefetch(copy != nullptr ? copy : rows_[row], kRowHeadBytes);
  }
  return std::ranges::all_of(rows.first(alive), [&](RowNumber row) {
    const Version version = coded ? read_coded(row, allowance) : read(row);
    return !search.lifetimes.admits(version.begin, version.end) || search.add(version);
  });
}

bool Memtable::scan(const Layer& layer, Search& search, const Bitmap& dead) const {
  if (last_scanned_ == nullptr || last_scanned_->first != layer) {
    const auto found = tables_.find(layer);
    if (found == tables_.end()) return true;
    last_scanned_ = &*found;
  }
  const Table* table = &last_scanned_->second;
  if (!search.reaches(table->bounds)) return true;
  const std::optional<size_t> recent = start_of_recent(*table, search.lifetimes);
  if (!recent) index_some(*table, dead);
  ++scans_under_way_;
  const std::unique_ptr<int, decltype([](int* scans) { --*scans; })> leave(&scans_under_way_);

  boost::container::static_vector<RowNumber, kRowsAtOnce> batch;
  size_t allowance = kMostCodedInAScan;
  const auto visit_batch = [&] {
    const bool going = add_to(search, {batch.data(), batch.size()}, dead, allowance);
    batch.clear();
    return going;
  };
  const auto offer = [&, most = std::clamp(search.batch(), kRowsAtOnce / 4, kRowsAtOnce)](RowNumber row) {
    batch.push_back(row);
    return batch.size() < most || visit_batch();
  };
  if (!recent && !table->tree.scan(search, table->bounds, offer)) return false;
  const auto wanted = [&](const GridBox& box) {
    return box.touches(search.area) && search.first_key_of(box);
  };
  for (size_t next = recent.value_or(table->indexed), end = 0; next < table->slots.size(); next = end) {
    const size_t group = next / kSlotsPerGroup;
    end = std::min(table->slots.size(), (group + 1) * kSlotsPerGroup);
    if (!wanted(table->groups[group])) continue;
    table->tested += end - next;
    ++search.visits;
    for (const Slot& slot : std::span(table->slots).subspan(next, end - next)) {
      if (wanted(slot.box) && !offer(slot.row)) return false;
    }
  }
  return visit_batch();
}

bool Memtable::scan(const Bitmap& rows, Search& search) const {
  std::vector<RowNumber> wanted;
  rows.for_each_since({}, [&](RowNumber row) {
    charge(kVisit);
    const GridBox box = stored(row).feature.box();
    if (box.touches(search.area) && search.first_key_of(box)) wanted.push_back(row);
  });
  size_t allowance = kMostCodedInAScan;
  for (std::span rest(wanted); !rest.empty();) {
    const std::span batch = rest.first(std::min(rest.size(), kRowsAtOnce));
    rest = rest.subspan(batch.size());
    const auto passed = std::ranges::remove_if(
        batch, [&](RowNumber row) { return !search.first_key_of(stored(row).feature.box()); });
    if (!add_to(search, batch.first(batch.size() - passed.size()), {}, allowance)) return false;
  }
  return true;
}

Row Memtable::stored_in(const Layer& layer, size_t slot) const {
  const RowNumber row = tables_.at(layer).slots[slot].row;
  return row_at(rows_[row], row);
}

void Memtable::index_ids(const Table& table) const {
  for (auto slot = static_cast<uint32_t>(table.previous.size()); slot < table.slots.size(); ++slot) {
    uint32_t& newest = table.newest.try_emplace(table.slots[slot].id, kNoSlot).first->second;
    table.previous.push_back(std::exchange(newest, slot));
    if (const auto timeline = table.timelines.find(table.slots[slot].id); timeline != table.timelines.end()) {
      timeline->second.add(stored(table.slots[slot].row), table.slots[slot].row);
      summary_.bytes += Timeline::kBytesPerRow;
    }
  }
}

const Timeline& Memtable::timeline_of(const Table& table, FeatureId id) const {
  const auto [timeline, is_new] = table.timelines.try_emplace(id);
  for (uint32_t slot = table.newest.at(id); is_new && slot != kNoSlot; slot = table.previous[slot]) {
    charge(kVisit);
    timeline->second.add(stored(table.slots[slot].row), table.slots[slot].row);
    summary_.bytes += Timeline::kBytesPerRow;
  }
  return timeline->second;
}

void Memtable::for_each_row(const Layer& layer, FeatureId id, const Bitmap& dead,
                            FunctionRef<bool(RowNumber)> visit) const {
  const Table* table = table_of(layer);
  if (table == nullptr) return;
  index_ids(*table);
  const auto newest = table->newest.find(id);
  if (newest == table->newest.end()) return;
  for (uint32_t slot = newest->second; slot != kNoSlot; slot = table->previous[slot]) {
    const RowNumber row = table->slots[slot].row;
    if (!dead.contains(row) && !visit(row)) return;
    if (!summary_.history) return;  // A live row's predecessors are all dead.
  }
}

std::optional<Row> Memtable::find(const Layer& layer, FeatureId id, Timestamp at, const Bitmap& dead) const {
  std::optional<Row> found;
  size_t passed = 0;
  for_each_row(layer, id, dead, [&](RowNumber row) {
    if (++passed > kFewRows) charge(kVisit);
    if (const Timeline* timeline = passed == kFewRows ? &timeline_of(*table_of(layer), id) : nullptr;
        timeline != nullptr && !timeline->overlaps()) {
      if (const auto then = timeline->row_at(at); then && !dead.contains(*then)) found = {*then, read(*then)};
      return false;
    }
    if (const Version version = read(row); version.begin <= at && at < version.end) found = {row, version};
    return !found;
  });
  return found;
}

bool Memtable::versions_of(const Layer& layer, FeatureId id, const Lifetimes& lifetimes, Form /*form*/,
                           const Bitmap& dead, FunctionRef<bool(const Version&)> visit) const {
  bool going = true;
  for_each_row(layer, id, dead, [&](RowNumber row) {
    charge(kVisit);
    if (const Version version = read(row); lifetimes.admits(version.begin, version.end))
      going = visit(version);
    return going;
  });
  return going;
}

void Memtable::suggest(const Layer& layer, FeatureId id, const Bitmap& dead,
                       FunctionRef<void(RowNumber)> visit) const {
  for_each_row(layer, id, dead, [&](RowNumber row) {
    visit(row);
    return true;
  });
}

std::vector<Run::LayerPart> Memtable::layers(const Bitmap& dead) const {
  std::vector<LayerPart> parts;
  for (const auto& [layer, table] : tables_) {
    const size_t gone = dead.count() == 0 ? 0 : std::ranges::count_if(table.slots, [&](const Slot& slot) {
      return dead.contains(slot.row);
    });
    if (gone < table.slots.size()) {
      parts.push_back({layer, table.bounds, static_cast<uint32_t>(table.slots.size() - gone)});
    }
  }
  return parts;
}

std::unique_ptr<Cursor> Memtable::cursor(const Layer& layer, const Bitmap& dead) const {
  SortedCursor::Order order;
  order.reserve(slots(layer));
  for (const Slot& slot : tables_.at(layer).slots) {
    if (!dead.contains(slot.row)) order.emplace_back(packing_key(slot.box), slot.row);
  }
  return std::make_unique<SortedCursor>(rows_, std::move(order));
}

void Memtable::visit_slots(const Layer& layer, size_t first, size_t end, const Bitmap& dead,
                           FunctionRef<void(const Row&)> visit) const {
  for (const Slot& slot : std::span(tables_.at(layer).slots).subspan(first, end - first)) {
    if (!dead.contains(slot.row)) visit({slot.row, read(slot.row)});
  }
}

std::vector<std::pair<Layer, Outline>> Memtable::outlines() const {
  std::vector<std::pair<Layer, Outline>> outlines;
  const size_t stride = summary_.rows / kOutlinesPerRun + 1;
  size_t next = 0;
  for (const auto& [layer, table] : tables_) {
    for (; next < table.slots.size(); next += stride) {
      const RowNumber row = table.slots[next].row;
      outlines.emplace_back(layer, Outline::of(layer, {row, stored(row)}));
    }
    next -= table.slots.size();
  }
  return outlines;
}

void Memtable::add_rows_of(const Layer& layer, Bitmap& rows) const {
  if (const Table* table = table_of(layer)) {
    for (const Slot& slot : table->slots) rows.add(slot.row);
  }
}

void Memtable::find_residents(std::span<Side> sides, const Bitmap& dead) const {
  for (const auto& [layer, table] : tables_) {
    for (const Slot& slot : table.slots) {
      if (dead.contains(slot.row)) continue;
      for (Side& side : sides) {
        if (side.keys.contains(slot.id.home) || (side.overlap(slot.box) != Side::Overlap::none &&
                                                 stored(slot.row).feature.resides_in(side.keys))) {
          side.residents.add(slot.row);
        }
      }
    }
  }
}

}  // namespace varde::storage
