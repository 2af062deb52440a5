#include "store/cells/hot_cells.h"

#include "base/hash.h"
#include "base/thread_stats.h"
#include "store/cache/block_cache.h"
#include "store/cache/patient_read.h"
#include "store/run.h"

namespace varde {

using storage::Atlas;
using storage::Cell;
using storage::CellSearch;
using storage::Codebook;
using storage::Slab;

namespace {

constexpr Duration kPastInACell = 500ms;  // Before the last change. Followers answer for less.
constexpr size_t kLargeRowBytes = 2 << 10, kMostCopiedBytes = 512 << 10;
// So many searches that meet a gap have lost about what it costs to fill. One that another thread has had to
// pass on loses more. See journal/any-thread-searches.md.
constexpr int kEnoughHeat = 32, kEnoughHeatIfShared = 2;
constexpr int kMostUnreadChanges = 24;
constexpr int kHeatOfTheHopeless = -1000;
constexpr Duration kScarceLifetime = 5s, kHeatLifetime = 1min, kLifetime = 10min;

bool has_cells(const Layer& layer) { return layer.space == kLiveMap && layer.kind == Layer::Kind::features; }

bool is_large(const Version& version) { return version.feature.bytes().size() > kLargeRowBytes; }

auto name_of(const Version& version) {
  const uint64_t hash =
      version.hash != 0 || version.dictionary != nullptr ? version.hash : hash64(version.feature.bytes());
  return std::tuple(version.feature.id().home, version.feature.id().tag, raw(version.begin), hash);
}

// No other square has its centre.
Key name_of(storage::Square square) {
  return key_of({square.x + square.side / 2, square.y + square.side / 2});
}

// Of what a cell may hold.
struct Load {
  size_t rows = 0, bytes = 0;

  void add(size_t row_bytes) { *this = {rows + 1, bytes + row_bytes}; }
  [[nodiscard]] bool exceeds(size_t parts = 1) const {
    return rows > Cell::kMostBuiltRows / parts || bytes > kMostCopiedBytes / parts;
  }
};

}  // namespace

HotCells::Area* HotCells::area_of(const Layer& layer) {
  const auto found = has_cells(layer) ? areas_.find(layer.collection) : areas_.end();
  return found == areas_.end() ? nullptr : &found->second;
}

int HotCells::heat_to_build() const {
  return (env_.now() < shared_until_ ? kEnoughHeatIfShared : kEnoughHeat) * (cache_.is_crowded() ? 2 : 1);
}

CellSearch HotCells::search(const Store& store, CollectionId collection, const GridBox& area, Timestamp at,
                            Key end) {
  const Layer layer{.collection = collection};
  Area* known = area_of(layer);
  static const storage::QuadTree kOneGap;
  CellSearch search(known != nullptr ? known->atlas.tree() : kOneGap, area, at, end);
  const bool is_wanted = builds_for_the_owner_alone || env_.turn_began() < shared_until_;
  if (search.gaps().empty() || !is_wanted || !cache_.has_room_for_cells()) return search;
  const auto info = store.layers().find(layer);
  if (info == store.layers().end()) return search;
  const Timestamp since = std::max(info->second.newest, kNever + kPastInACell) - kPastInACell;
  if (at < since) return search;
  if (areas_.empty()) timer_.start(kScarceLifetime, [this] { tidy(); });
  if (known == nullptr) known = &areas_.try_emplace(collection, cache_.cell_bytes()).first->second;

  const int enough = heat_to_build();
  for (const Square gap : search.gaps()) ++known->heat[name_of(gap)];
  const Duration stop = effort.total + env_.slice();
  for (bool changed = true; std::exchange(changed, false);) {
    for (const Square gap : search.gaps()) {
      const auto heat = known->heat.find(name_of(gap));
      if (heat == known->heat.end() || heat->second < enough || effort.total > stop) continue;
      const Outcome outcome = build(store, layer, known->atlas, gap, since, area);
      if (outcome == Outcome::put_off || outcome == Outcome::hopeless) {
        heat->second = outcome == Outcome::hopeless ? kHeatOfTheHopeless : -enough;
        continue;
      }
      known->heat.erase(heat);
      changed = true;
      if (outcome == Outcome::filled || cache_.is_crowded()) continue;
      for (size_t which = 0; which < 4; ++which) {
        if (gap.quarter(which).box().touches(area)) known->heat[name_of(gap.quarter(which))] = enough;
      }
    }
    if (changed) search = CellSearch(known->atlas.tree(), area, at, end);
  }
  return search;
}

// It fetches nothing, since the square may reach far beyond what anybody wants.
HotCells::Outcome HotCells::build(const Store& store, const Layer& layer, Atlas& atlas, Square gap,
                                  Timestamp since, const GridBox& wanted) {
  std::vector<Version> found;
  found.reserve(Cell::kMostBuiltRows + VersionBatch::kMost);
  Load all, wide;  // Those would be in several of its quarters too.
  const auto gather = [&](const VersionBatch& batch) {
    charge(kVisit * batch.versions.size());
    for (const Version& version : batch.versions) {
      const size_t bytes = is_large(version) && holds(version) ? 0 : version.feature.bytes().size();
      const GridBox part = version.feature.box().clipped(gap.box());
      all.add(bytes);
      if (std::max(part.max_x - part.min_x, part.max_y - part.min_y) >= gap.side / 2) wide.add(bytes);
      found.push_back(version);
    }
    return !all.exceeds();
  };
  const bool is_whole = PatientRead(env_, Cell::kMostBuiltRows).attempt(store, [&] {
    store.scan_in_batches(layer, gap.box(), {.ended_after = since}, {}, VersionBatch::kMost, gather,
                          Form::coded);
  });
  if (is_whole && !all.exceeds()) {
    atlas.fill(gap, make_cell(gap, since, found));
    ++thread_stats.cell_builds;
    return Outcome::filled;
  }
  if (wide.exceeds(2)) return Outcome::hopeless;
  if (!all.exceeds() && (gap.side == 1 || size_of(gap.box()) <= size_of(wanted))) return Outcome::put_off;
  atlas.divide(gap);
  return Outcome::divided;
}

std::unique_ptr<Cell> HotCells::make_cell(Square square, Timestamp since, std::span<const Version> found) {
  std::vector<std::pair<uint64_t, size_t>> order;
  order.reserve(found.size());
  for (const Version& row : found)
    order.emplace_back(storage::packing_key(row.feature.box().clipped(square.box())), order.size());
  std::ranges::sort(order);
  std::vector<Version> small;
  small.reserve(found.size());
  for (const auto& [key, place] : order) {
    if (!is_large(found[place])) small.push_back(found[place]);
  }

  const std::shared_ptr<Codebook> codebook = codebook_for(found);
  auto cell = std::make_unique<Cell>(square, since, found.size(), codebook, cache_.cell_bytes());
  const auto slab = std::make_shared<const Slab>(small, codebook, cache_.cell_bytes());
  cell->keep(slab);
  for (const storage::CellRow* row = slab->first(); const Version& version : small)
    cell->add(std::exchange(row, Slab::after(row)), version.end);
  for (const auto& [key, place] : order) {
    if (!is_large(found[place])) continue;
    const std::shared_ptr<const Slab> own = slab_of(found[place], codebook);
    cell->keep(own);
    cell->add(own->first(), found[place].end);
  }
  cache_.trim_if_over_budget();
  return cell;
}

// Most rows are nearly always from one file. Its dictionary spares coding them, and the cells around have it
// too, so a page needs no other.
std::shared_ptr<Codebook> HotCells::codebook_for(std::span<const Version> rows) {
  const Dictionary* commonest = nullptr;
  for (size_t lead = 0; const Version& row : rows) {
    if (row.dictionary == nullptr) continue;
    if (lead == 0) commonest = row.dictionary;
    row.dictionary == commonest ? ++lead : --lead;
  }
  if (commonest != nullptr) return codebook_of(*commonest);
  constexpr size_t kRowsToLearnFrom = 32;
  Coder coder;
  Bytes coded;
  for (const Version& row : rows.first(std::min(rows.size(), kRowsToLearnFrom)))
    coder.code(row.feature, coded);
  return codebook_of(coder.dictionaries().back());
}

std::shared_ptr<Codebook> HotCells::codebook_of(const Dictionary& dictionary) {
  std::weak_ptr<Codebook>& known = codebooks_[hash64(dictionary.texts())];
  std::shared_ptr<Codebook> codebook = known.lock();
  if (!codebook || codebook->dictionary() != dictionary)
    known = codebook = std::make_shared<Codebook>(dictionary, cache_.cell_bytes());
  return codebook;
}

bool HotCells::holds(const Version& version) const {
  const auto found = large_.find(name_of(version));
  return found != large_.end() && !found->second.expired();
}

std::shared_ptr<const Slab> HotCells::slab_of(const Version& version,
                                              const std::shared_ptr<Codebook>& codebook) {
  std::weak_ptr<const Slab>* known = is_large(version) ? &large_[name_of(version)] : nullptr;
  std::shared_ptr<const Slab> slab = known != nullptr ? known->lock() : nullptr;
  if (!slab) slab = std::make_shared<const Slab>(std::span(&version, 1), codebook, cache_.cell_bytes());
  if (known != nullptr) *known = slab;
  return slab;
}

SharedCells HotCells::share() {
  shared_until_ = env_.now() + 1s;
  SharedCells shared;
  for (auto& [collection, area] : areas_) {
    if (!area.atlas.is_empty()) shared.emplace(collection, area.atlas.share());
  }
  return shared;
}

// A cell that is full goes. If it is still searched, it comes back without its ended rows.
void HotCells::add(const Layer& layer, const Version& version) {
  Area* area = area_of(layer);
  if (area == nullptr) return;
  std::shared_ptr<const Slab> slab;
  area->atlas.change(version.feature.box(), [&](Cell& cell) {
    if (cell.is_full() || cell.count_change() > kMostUnreadChanges || (!slab && !cache_.can_keep_cells()))
      return false;
    if (!slab) slab = slab_of(version, cell.codebook());
    cell.keep(slab);
    cell.add(slab->first(), version.end);
    return true;
  });
  if (slab) cache_.trim_if_over_budget();
}

void HotCells::end(const Layer& layer, const Version& live, Timestamp at) {
  if (Area* area = area_of(layer)) {
    const GridBox box = live.feature.box();
    area->atlas.change(box, [&](Cell& cell) {
      return cell.count_change() <= kMostUnreadChanges && cell.end(live.feature.id(), box, at);
    });
  }
}

void HotCells::forget(const Layer& layer) {
  if (has_cells(layer)) areas_.erase(layer.collection);
}

void HotCells::forget_all() { areas_.clear(); }

void HotCells::tidy() {
  const Instant now = env_.now();
  const auto is_due = [&](Instant& last, Duration gap) { return now >= last + gap && (last = now, true); };
  if (!cache_.can_keep_cells()) forget_all();
  const bool is_scarce = cache_.is_crowded();
  if (is_due(cooled_at_, is_scarce ? kScarceLifetime : kHeatLifetime)) {
    for (auto& [collection, area] : areas_) area.heat = {};
    const auto is_gone = [](const auto& each) { return each.second.expired(); };
    erase_if(codebooks_, is_gone);
    erase_if(large_, is_gone);
  }
  if (is_due(swept_at_, is_scarce ? kScarceLifetime : kLifetime)) {
    const bool prune = is_due(pruned_at_, kLifetime);
    for (auto& [collection, area] : areas_) {
      area.atlas.drop_unused();
      if (prune) area.atlas.prune();
    }
    std::erase_if(areas_, [](const auto& each) { return each.second.atlas.is_empty(); });
  }
  for (auto& [collection, area] : areas_) area.atlas.let_go();
  thread_stats.cell_bytes = *cache_.cell_bytes();
  if (!areas_.empty()) timer_.start(kScarceLifetime, [this] { tidy(); });
}

}  // namespace varde
