// Reading and changing versions.
#include <ranges>

#include "store/cells/hot_cells.h"
#include "store/index/hits.h"
#include "store/search.h"
#include "store/store_impl.h"

namespace varde {

using storage::Part;
using storage::Tier;

storage::Memtable& Tier::to_add_to(const std::shared_ptr<BlockCache>& cache) {
  if (!open) {
    open = std::make_shared<Memtable>(history, cache);
    parts.push_back({open});
  }
  return *open;
}

void Tier::freeze() {
  if (open) std::exchange(open, nullptr)->freeze();
}

std::optional<Tier::Found> Tier::find(const Layer& layer, FeatureId id, Timestamp at) const {
  for (size_t place = parts.size(); place-- > 0;) {
    const auto& [run, dead, indexes] = parts[place];
    if (!run->summary().bounds.may_hold(Lifetimes::visible_at(at))) continue;
    if (const auto row = run->find(layer, id, at, dead)) return Found{place, *row};
  }
  return std::nullopt;
}

std::optional<Tier::Found> Tier::place_of(const Layer& layer, const Version& version) const {
  Found found{0, {0, version}};
  size_t candidates = 0;
  for (size_t place = 0; place < parts.size(); ++place) {
    const auto& [run, dead, indexes] = parts[place];
    const Bounds& bounds = run->summary().bounds;
    if (version.begin < bounds.first_begin || version.begin > bounds.last_begin) continue;
    run->suggest(layer, version.feature.id(), dead, [&](RowNumber row) {
      ++candidates;
      found.part = place;
      found.row.number = row;
    });
  }
  return candidates == 1 ? found : find(layer, version.feature.id(), version.begin);
}

bool Tier::scan(const Layer& layer, Search& search, const Sought* sought,
                std::forward_list<Bitmap>& masks) const {
  const bool counted = layer.space == kLiveMap && layer.kind == Layer::Kind::features;
  const auto scan_part = [&](const Part& part) {
    constexpr size_t kMostHits = 16'384;  // With more, a page is soon full.
    std::optional<std::vector<RowNumber>> hits;
    if (counted && sought != nullptr) hits = hits_in(part, layer.collection, *sought, kMostHits);
    if (!hits) return part.run->scan(layer, search, part.dead);
    if (hits->empty()) return true;
    Bitmap wanted;
    for (const RowNumber row : *hits) wanted.add(row);
    if (const auto* table = dynamic_cast<const Memtable*>(part.run.get())) return table->scan(wanted, search);
    // The trees leave out a node whose rows are all dead.
    charge(per_kilobyte(30ns, part.run->summary().rows));
    masks.emplace_front().add_except({0, part.run->summary().rows}, wanted);
    return part.run->scan(layer, search, masks.front());
  };
  return std::ranges::all_of(parts, [&](const Part& part) {
    const bool going = !search.reaches(part.run->summary().bounds) || scan_part(part);
    if (const uint64_t visits = std::exchange(search.visits, 0); counted && visits > 0)
      part.run->visits += visits;
    return going;
  });
}

namespace {

constexpr Duration kAddedRow = 1us;

bool is_drafted(const Layer& layer) { return layer.space != kLiveMap && layer.kind == Layer::Kind::features; }

void count_in(std::map<Layer, Store::LayerInfo>& layers, const storage::Run::LayerPart& part) {
  Store::LayerInfo& info =
      layers.try_emplace(part.layer, Store::LayerInfo{.bounds = part.bounds.box}).first->second;
  (part.bounds.last_end == kForever ? info.rows : info.old_versions) += part.rows;
  info.bounds = info.bounds.merged(part.bounds.box);
  info.newest = std::max(info.newest, part.bounds.newest());
}

}  // namespace

void Store::Impl::add(const Layer& layer, const Version& version) {
  (version.end == kForever ? live : history).to_add_to(context.cache).add(layer, version);
  count_added(layer, version);
}

void Store::Impl::count_added(const Layer& layer, const Version& version) {
  charge(kAddedRow + per_kilobyte(200ns, version.feature.bytes().size()));
  VARDE_CHECK(kNever < version.begin && version.begin < version.end);
  count_in(layers, {layer, storage::Bounds::of(version), 1});
  if (version.end == kForever && is_drafted(layer)) ++drafted;
  if (version.end != kForever) last_end = std::max(last_end, version.end);
}

void Store::Impl::remove(const Layer& layer, const Tier::Found& found) {
  live.parts[found.part].dead.add(found.row.number);
  if (is_drafted(layer)) --drafted;
  const auto info = layers.find(layer);
  if (--info->second.rows == 0 && info->second.old_versions == 0) layers.erase(info);
}

void Store::Impl::end(const Layer& layer, const Tier::Found& found, Timestamp at) {
  const Version& version = found.row.version;
  if (version.begin != at) add(layer, {version.feature, version.begin, at});
  remove(layer, found);
}

void Store::Impl::recount() {
  std::map<Layer, LayerInfo> counted;
  for (const Tier* tier : tiers()) {
    for (const auto& [run, dead, indexes] : tier->parts) {
      for (const storage::Run::LayerPart& part : run->layers(dead)) count_in(counted, part);
    }
  }
  for (auto& [layer, info] : counted) info.newest = layers.at(layer).newest;
  set_layers(std::move(counted));
}

void Store::Impl::set_layers(std::map<Layer, LayerInfo> all) {
  layers = std::move(all);
  drafted = 0;
  for (const auto& [layer, info] : layers) {
    drafted += is_drafted(layer) ? info.rows : 0;
    last_end = std::max(last_end, info.newest);
  }
}

Store::Store(StoreContext context)
    : impl_(std::make_shared<Impl>(std::move(context))), cells_(std::make_unique<HotCells>(impl_->context)) {}
Store::~Store() = default;

void Store::put(Layer layer, Feature feature, Timestamp at) {
  erase(layer, feature.id(), at);
  insert(layer, feature, at);
}

void Store::erase(Layer layer, FeatureId id, Timestamp at) {
  const auto found = impl_->live.find(layer, id, kLatest);
  if (!found) return;
  cells_->end(layer, found->row.version, at);
  impl_->end(layer, *found, at);
}

void Store::end(Layer layer, const Version& live, Timestamp at) {
  const auto found = impl_->live.place_of(layer, live);
  VARDE_CHECK(found);
  cells_->end(layer, live, at);
  impl_->end(layer, *found, at);
}

void Store::rehearse_end(Layer layer, const Version& live) const {
  std::ignore = impl_->live.place_of(layer, live);
}

void Store::insert(Layer layer, Feature feature, Timestamp at) { insert_until(layer, feature, at, kForever); }

void Store::insert_until(Layer layer, Feature feature, Timestamp at, Timestamp end) {
  cells_->add(layer, {feature, at, end});
  impl_->add(layer, {feature, at, end});
}

void Store::insert_next(Layer layer, CodedRowsReader& rows, Timestamp at) {
  const CodedRow row = rows.next();
  cells_->add(layer, {Feature(row.feature), at, kForever, row.hash, rows.dictionary().get()});
  impl_->live.to_add_to(impl_->context.cache).add(layer, row, rows.dictionary(), at);
  impl_->count_added(layer, {Feature(row.feature), at, kForever});
}

void Store::forget(WorkspaceId space) {
  const auto& layers = impl_->layers;
  for (auto info = layers.lower_bound({.space = space}); info != layers.end() && info->first.space == space;)
    forget(info++->first);
}

void Store::forget(Layer layer) {
  cells_->forget(layer);
  const auto info = impl_->layers.extract(layer);
  if (!info) return;
  if (is_drafted(layer)) impl_->drafted -= info.mapped().rows;
  for (Tier* tier : impl_->tiers()) {
    for (auto& [run, dead, indexes] : tier->parts) run->add_rows_of(layer, dead);
  }
}

std::optional<Version> Store::find(Layer layer, FeatureId id, Timestamp at) const {
  charge(kLookUp);
  auto found = impl_->live.find(layer, id, at);
  if (!found) found = impl_->history.find(layer, id, at);
  return found ? std::optional(found->row.version) : std::nullopt;
}

void Store::versions_of(Layer layer, FeatureId id, const Lifetimes& lifetimes,
                        FunctionRef<bool(const Version&)> visit, Form form) const {
  charge(kLookUp);
  for (const Tier* tier : impl_->tiers()) {
    for (const auto& [run, dead, indexes] : std::views::reverse(tier->parts)) {
      if (run->summary().bounds.may_hold(lifetimes) &&
          !run->versions_of(layer, id, lifetimes, form, dead, visit))
        return;
    }
  }
}

void Store::scan(Layer layer, const GridBox& area, const Lifetimes& lifetimes, const KeyRange& keys,
                 FunctionRef<bool(const Version&)> visit, Form form, const Ranking* ranking,
                 const Sought* sought) const {
  constexpr size_t kBatch = 24;
  const auto visit_each = [&](const VersionBatch& batch) {
    return std::ranges::all_of(batch.versions, [&](const Version& version) {
      charge(kVisit);
      return visit(version);
    });
  };
  scan_in_batches(layer, area, lifetimes, keys, ranking != nullptr ? 1 : kBatch, visit_each, form, ranking,
                  sought);
}

void Store::scan_in_batches(Layer layer, const GridBox& area, const Lifetimes& lifetimes,
                            const KeyRange& keys, size_t batch, FunctionRef<bool(const VersionBatch&)> visit,
                            Form form, const Ranking* ranking, const Sought* sought) const {
  charge(kLookUp);
  storage::Search search(area, lifetimes, keys, form, ranking, batch, visit);
  std::forward_list<storage::Bitmap> masks;
  if (!impl_->live.scan(layer, search, sought, masks)) return;
  if (lifetimes.ended_after >= impl_->last_end || impl_->history.scan(layer, search, sought, masks))
    search.finish();
}

const std::map<Layer, Store::LayerInfo>& Store::layers() const { return impl_->layers; }

StoreStats Store::stats() const {
  StoreStats stats{.drafted = impl_->drafted};
  for (const auto& [layer, info] : impl_->layers) {
    if (layer.space != kLiveMap || layer.kind != Layer::Kind::features) break;  // Those come first.
    stats.features += info.rows;
    stats.old_versions += info.old_versions;
  }
  for (const Tier* tier : impl_->tiers()) {
    for (const Part& part : tier->parts) {
      (tier->history ? stats.history_bytes : stats.live_bytes) += part.bytes();
      if (!tier->history) stats.rows += part.rows();
      if (part.run->on_disk()) {
        if (!part.mostly_dead()) stats.dead_bytes += part.run->summary().bytes - part.bytes();
      } else {
        stats.unflushed_bytes += part.run->summary().bytes;
      }
    }
  }
  return stats;
}

Timestamp Store::cleaned_horizon() const { return impl_->cleaned.horizon; }
Timestamp Store::swept_horizon() const { return std::max(impl_->cleaned.horizon, impl_->swept); }
uint64_t Store::cleaned_edition() const { return impl_->cleaned.edition; }

}  // namespace varde
