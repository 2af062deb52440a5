#include "catalog/state/state.h"

#include <algorithm>

#include "catalog/old/mending.h"
#include "catalog/state/access_commands.h"
#include "catalog/state/collections.h"
#include "catalog/state/conversions.h"
#include "catalog/state/history_horizons.h"
#include "catalog/state/node_commands.h"
#include "catalog/state/pin_commands.h"
#include "catalog/state/restore_commands.h"
#include "catalog/state/resumption.h"

namespace varde::catalog {
namespace {

using namespace command;
using Made = Result<uint64_t>;

Made run(CatalogState& state, const ChangeSettings& change) {
  const Settings& settings = change.settings;
  const auto refuse = [](const char* why) { return Error{Errc::unprocessable, why}; };
  if (settings.replicas != 1 && settings.replicas != 3 && settings.replicas != 5) {
    return refuse("the number of replicas must be 1, 3 or 5");
  }
  if (settings.shard_features < 2) return refuse("a shard must hold at least 2 features");
  if (settings.shard_bytes < 4096) return refuse("a shard must hold at least 4096 bytes");
  if (settings.recent_window < 1s) return refuse("the recent window must be at least a second");
  if (settings.retry_window < 1s) return refuse("the retry window must be at least a second");
  if (settings.undo_window < 1s) return refuse("the undo window must be at least a second");
  if (settings.repair_after < 1s) return refuse("the wait before repair must be at least a second");
  if (settings.fewest_readers > settings.most_readers || settings.most_readers > kMostReaders)
    return refuse("the fewest readers must not be above the most, nor those above 24");
  if (settings.awaits_restore && !change.replaces.awaits_restore &&
      (state.view.restore || state.last_collection != 0))
    return refuse("only a new cluster can await a restore");
  if (state.view.settings != change.replaces) return Error{Errc::stale};
  state.view.settings = settings;
  if (settings.replicas == 1) state.view.forming = false;
  return 0;
}

Made run(CatalogState& state, const ConfirmMended& confirm) {
  LongHistory& history = state.view.history;
  for (const uint64_t name : confirm.overrides) history.overrides[name] = true;
  history.mended_at = std::max(history.mended_at, confirm.at);
  if (!confirm.tears) return 0;
  history.compared.insert(confirm.overrides.begin(), confirm.overrides.end());
  // The earlier ones stay, since a merge hides a tear from later passes.
  history.tears.insert(history.tears.end(), confirm.tears->begin(), confirm.tears->end());
  coarsen(history.tears);
  return 0;
}

Made run(CatalogState& state, const NoteMisdated& note) {
  state.view.history.note_misdated(note.first, note.last);
  return 0;
}

Made run(CatalogState& state, const InsertEra& insert) {
  if (!state.view.history.insert(insert.missed)) return Error{Errc::stale};
  return 0;
}

Made run(CatalogState& state, const Tick& tick) {
  CatalogView& view = state.view;
  state.age += tick.elapsed;
  const TrailingTime::Mark now{state.age, tick.now};
  const Timestamp archived = advance_safekeeping(state, tick.elapsed);
  view.horizon =
      std::max(view.horizon, std::min(archived, state.recent.advance(now, view.settings.recent_window)));
  if (const Timestamp horizon = state.retries.advance(now, view.settings.retry_window);
      horizon > view.retries_horizon) {
    view.retries_horizon = horizon;
    std::erase_if(view.requests, [&](const auto& one) { return one.second.at <= horizon; });
  }
  advance_history(state, now);
  if (tick.era) view.history.begin(*tick.era, view.format);
  expire_pins(state);
  return 0;
}

}  // namespace

Timestamp TrailingTime::advance(Mark now, Duration window) {
  if (marks.empty() || now.age - marks.back().age >= window / 100) marks.push_back(now);
  const auto young =
      std::ranges::find_if(marks, [&](const Mark& mark) { return now.age - mark.age < window; });
  const Timestamp time = young == marks.begin() ? kNever : std::prev(young)->time;
  marks.erase(marks.begin(), young);
  return time;
}

Timestamp TrailingTime::newest() const {
  return marks.empty() ? kNever : std::ranges::max(marks, {}, &Mark::time).time;
}

CatalogState founding_state(const std::vector<NodeId>& founders, Settings settings, Bytes secret) {
  CatalogState state{.view = {.edition = 1, .secret = std::move(secret), .settings = settings}};
  for (const NodeId id : founders) {
    state.nodes[id].id = id;
    state.last_node = std::max(state.last_node, id);
    state.catalog_replicas.push_back(host_id(id, 0));
  }
  state.shards.learn(
      {.id = kFirstMapShard, .keys = {0, kOffMap}, .epoch = 1, .replicas = state.catalog_replicas});
  state.shards.learn(
      {.id = kFirstOffMapShard, .keys = {kOffMap, kEndKey}, .epoch = 1, .replicas = state.catalog_replicas});
  return state;
}

Result<uint64_t> execute(CatalogState& state, const Command& command) {
  const auto* redefine = std::get_if<RedefineCollection>(&command);
  const uint64_t made =
      TRY(redefine != nullptr ? run(state, allowing_for_lost_terms(state, *redefine))
                              : std::visit([&](const auto& held) { return run(state, held); }, command));
  ++state.view.edition;
  state.digest = next_digest(state, command);
  return made;
}

size_t count_items(const CatalogState& state) {
  return state.shards.cells().size() + state.nodes.size() + state.view.collections.size() +
         state.leases.size() + state.view.accounts.size() + state.view.requests.size();
}

}  // namespace varde::catalog
