#include "catalog/state/history_horizons.h"

namespace varde::catalog {
namespace {

constexpr Format kLostUndoFormat = 5;

constexpr Duration kHostsHearWithin = 1min;

}  // namespace

void follow_history_of(CatalogState& state, const Collection& collection, Timestamp whole_from) {
  if (collection.history == 0s && !state.histories.contains(collection.id)) return;
  state.histories[collection.id].first = collection.history;
  state.view.history.horizons.try_emplace(collection.id, whole_from);
}

void begin_stamping(CatalogState& state) {
  if (state.view.collections.empty()) return;
  state.view.history.stamped_from = kForever;
  state.upgraded = state.age;
}

void begin_residues(CatalogState& state) {
  if (state.last_collection == 0) {
    state.view.definitions.residues_from = kNever;
  } else {
    state.upgraded = state.age;
  }
}

void advance_history(CatalogState& state, TrailingTime::Mark now) {
  CatalogView& view = state.view;
  if (now.age >= state.upgraded + kHostsHearWithin) {
    if (view.history.stamped_from == kForever) view.history.stamped_from = now.time;
    if (view.format >= kResiduesFormat && !view.definitions.residues_from)
      view.definitions.residues_from = now.time;
  }
  if (view.format >= 4 && !view.definitions.old_keys_until)
    view.definitions.old_keys_until = now.time + kHostsHearWithin;
  // A backup copies the history that its manifest names.
  const auto backup = state.leases.lower_bound({Pin::Kind::backup, 0});
  if (view.format < kHistoryFormat ||
      (backup != state.leases.end() && backup->first.first == Pin::Kind::backup))
    return;
  const auto advance = [&](Timestamp& horizon, TrailingTime& trailing, Duration window) {
    horizon = std::max(horizon, std::min(view.horizon, trailing.advance(now, window)));
  };
  advance(view.history.undo_horizon, state.undo, view.settings.undo_window);
  for (auto entry = state.histories.begin(); entry != state.histories.end();) {
    const CollectionId id = entry->first;
    auto& [window, trailing] = entry->second;
    if (window == 0s || view.definitions.is_deleted(id)) {
      view.history.horizons.erase(id);
      entry = state.histories.erase(entry);
    } else {
      advance(view.history.horizons.at(id), trailing, window);
      ++entry;
    }
  }
  const Timestamp first_pin = view.pins.empty() ? kForever : view.pins.begin()->first;
  std::erase_if(view.history.tears, [&](const Tear& tear) {
    // A landing can be reverted for longer than its collections keep history.
    if (tear.from == kNever && tear.until > view.history.undo_horizon && view.format >= kLostUndoFormat)
      return false;
    return tear.until <= std::min(first_pin, view.horizon_of(tear.collection));
  });
}

// How much of its time each version had left is not known, so all get the whole again.
void restore_history(CatalogState& state, const LongHistory& backed_up) {
  CatalogView& view = state.view;
  view.history = {.undo_horizon = backed_up.undo_horizon,
                  .stamped_from = std::min(backed_up.stamped_from, view.restore->at),
                  .eras = backed_up.eras,
                  .origin = backed_up.origin,
                  .tears = backed_up.tears,
                  .misdated = backed_up.misdated,
                  .mended_at = backed_up.mended_at};
  if (view.format >= kResiduesFormat)
    view.definitions.residues_from =
        std::min(view.definitions.residues_from.value_or(kForever), view.restore->at);
  state.histories.clear();
  state.undo = {};
  for (const auto& [name, collection] : view.collections) {
    const auto known = backed_up.horizons.find(collection.id);
    follow_history_of(state, collection,
                      known == backed_up.horizons.end() ? view.restore->at : known->second);
    if (const Timestamp whole = backed_up.whole_since(collection.id, kNever); whole != kNever)
      view.history.whole_from[collection.id] = std::min(whole, view.restore->at);
  }
}

}  // namespace varde::catalog
