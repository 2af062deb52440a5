#include "shard/state/history.h"

#include "base/effort.h"
#include "base/rules.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/stamps.h"

namespace varde {

const std::vector<Retention::Pin>& PinList::of(const CatalogView& view) {
  Basis basis{view.horizon, view.history.horizons, view.restore ? view.restore->edition : 0,
              view.history.overrides.size()};
  if (basis_ == basis) return pins_;
  basis_ = std::move(basis);
  pins_.clear();
  for (const auto& [at, pin] : std::ranges::subrange(view.pins.begin(), view.pins.upper_bound(view.horizon)))
    pins_.push_back({at, pin.area.value_or(kEverywhere), pin.until});
  charge(50ns * pins_.size());
  return pins_;
}

LongRetention long_retention_for(const CatalogView& view, const Store& store) {
  const LongHistory& history = view.history;
  LongRetention longer{history.horizons, landings_after(store, history.undo_horizon), history.undo_horizon};
  for (const auto& [collection, horizon] : history.horizons) longer.oldest = std::min(longer.oldest, horizon);
  charge(50ns * history.horizons.size());
  return longer;
}

std::set<CollectionId> open_to_pages(const Definitions& known, const ShardState& state) {
  const Ledger& ledger = state.ledger();
  std::set<CollectionId> open;
  if (ledger.restored_edition == 0 || ledger.fence.revision >= known.revision) return open;
  for (const auto& [layer, info] : state.store().layers()) {
    if (layer.is_of_a_collection() && known.changed_since(layer.collection, 0) &&
        !ledger.fence.changed_since(layer.collection, 0))
      open.insert(layer.collection);
  }
  return open;
}

Retention retention_for(const CatalogView& view, PinList& pins, const ShardState& state) {
  if (view.edition < state.ledger().restored_edition || view.restoring() ||
      state.ledger().restoring == Restoring::under_way)
    return {};
  const KeyRange keys = state.ledger().keys;
  const bool all_degrees =
      keys.begin < kOffMap && std::ranges::all_of(
                                  state.store().layers(),
                                  [](const auto& layer) {
                                    return layer.first.kind == Layer::Kind::retries ||
                                           layer.first == kLandingsLayer ||
                                           world_in_degrees().contains(layer.second.bounds);
                                  });
  Retention retention{
      view.edition, view.horizon, view.retries_horizon, {}, long_retention_for(view, state.store())};
  // A page that comes again would revive a version that has ended and been cleaned away.
  std::set<CollectionId> copies = open_to_pages(view.definitions, state);
  for (const auto& [id, shelved] : view.shelved) {
    if (shelved.is_arriving()) copies.insert(id);
  }
  if (!enforced("copies-keep-ends")) copies.clear();
  for (const CollectionId id : copies) retention.longer.oldest = retention.longer.horizons[id] = kNever;
  if (!enforced("pins")) return retention;
  retention.pins = pins.of(view);
  if (!all_degrees) {
    for (Retention::Pin& pin : retention.pins) pin.area = kEverywhere;
  }
  return retention;
}

bool history_kept(const CatalogView& view, const Ledger& ledger, Timestamp at, const GridBox& area,
                  std::optional<Layer> only, Timestamp until) {
  if (at >= view.horizon || !enforced("history-gone")) return true;
  std::optional<CollectionId> collection;
  if (only && (only == live_layer(only->collection) || only == stamp_layer(only->collection)))
    collection = only->collection;
  if (collection && at >= view.horizon_of(*collection)) return true;
  return view.any_pin_over(at, std::max(at, until), [&](const Pin& pin) {
    return pin.vouches_for(collection) && (ledger.keys.begin >= kOffMap || pin_covers(pin.area, area));
  });
}

bool may_lack(const CatalogView& view, const ShardState& state, Timestamp at, const RowKey& row) {
  const Timestamp whole_from =
      std::max(state.store().cleaned_horizon(), view.restore ? view.restore->at : kNever);
  return at < whole_from && !history_kept(view, state.ledger(), at, box_of(row.id.home), row.layer);
}

Timestamp retries_horizon_of(const CatalogView& view, const Store& store) {
  return view.format >= 2 && view.edition >= store.cleaned_edition() ? view.retries_horizon : kForever;
}

bool behind_clean_up(const CatalogView& view, const ShardState& state, Timestamp at) {
  const Ledger& ledger = state.ledger();
  if (view.edition < ledger.restored_edition) return true;
  // The end of a restore brings the backup's horizons, which are lower. It may have come already.
  if (view.restoring() && at <= view.horizon) return true;
  return at < std::max(state.store().cleaned_horizon(), ledger.dropped_horizon) &&
         view.edition < std::max(state.store().cleaned_edition(), ledger.dropped_edition);
}

}  // namespace varde
