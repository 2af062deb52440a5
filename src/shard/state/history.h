// Which old versions a shard keeps, and so which old reads it can answer. The two must agree.
#pragma once

#include "catalog/cache/view.h"
#include "shard/protocol/pins.h"
#include "shard/state/state.h"

namespace varde {

// A view's pins as a store wants them. A host's hundreds of shards all ask, and there may be thousands.
// Only those up to the horizon matter, and while no horizon moves, a new one of those keeps nothing that was
// not kept already. So workspaces that open cost nothing here, and one that closes counts from the next tick.
class PinList {
 public:
  const std::vector<Retention::Pin>& of(const CatalogView& view);

 private:
  // The horizons, and how many restores and overrides may have brought other pins.
  using Basis = std::tuple<Timestamp, decltype(LongHistory::horizons), uint64_t, size_t>;
  std::optional<Basis> basis_;
  std::vector<Retention::Pin> pins_;
};

Retention retention_for(const CatalogView& view, PinList& pins, const ShardState& state);
LongRetention long_retention_for(const CatalogView& view, const Store& store);

// Requires a view that is not behind_clean_up(). A read of only one collection of the live map may name its
// layer. With `until`, it needs every moment up to then.
bool history_kept(const CatalogView& view, const Ledger& ledger, Timestamp at, const GridBox& area,
                  std::optional<Layer> only = {}, Timestamp until = kNever);
// Requires a view that is not behind_clean_up(). Whether clean-up, here or before a backup, may have taken
// the version of that time.
bool may_lack(const CatalogView& view, const ShardState& state, Timestamp at, const RowKey& row);
// Whether the shard may have removed something of that time on the word of a newer catalogue than this,
// or may have more of it from a restore than this one knows.
bool behind_clean_up(const CatalogView& view, const ShardState& state, Timestamp at);

// No retry record that began after this has been dropped here. kForever if that cannot be told.
Timestamp retries_horizon_of(const CatalogView& view, const Store& store);

// The collections here that may have arrived by `known`, while this replica's log may yet bring pages of
// them. None follows a logged fence that has the collection.
std::set<CollectionId> open_to_pages(const Definitions& known, const ShardState& state);

}  // namespace varde
