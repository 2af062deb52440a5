#include "catalog/state/state.h"

#include <algorithm>
#include <ranges>

#include "catalog/state/collections.h"
#include "catalog/state/conversions.h"
#include "catalog/state/history_horizons.h"
#include "catalog/state/resumption.h"

namespace varde::catalog {
namespace {

using namespace command;
using Made = Result<uint64_t>;
using LeaseIterator = decltype(CatalogState::leases)::iterator;

constexpr size_t kMostRemovedPlaces = 256;

bool same_pin(const Pin& a, const Pin& b) {
  return a.kind == b.kind && a.owner == b.owner && a.at == b.at && a.area == b.area && a.until == b.until &&
         a.collections == b.collections;
}

auto find_in_view(CatalogView& view, const Pin& pin) {
  const auto [first, last] = view.pins.equal_range(pin.at);
  return std::find_if(first, last, [&](const auto& held) { return same_pin(held.second, pin); });
}

LeaseIterator drop_pin(CatalogState& state, LeaseIterator lease) {
  state.view.pins.erase(find_in_view(state.view, lease->second.pin));
  return state.leases.erase(lease);
}

template <class Predicate>
void drop_pins(CatalogState& state, Pin::Kind kind, uint64_t owner, Predicate goes) {
  for (auto [lease, last] = state.leases.equal_range({kind, owner}); lease != last;) {
    lease = goes(lease->second.pin) ? drop_pin(state, lease) : std::next(lease);
  }
}

Status check_kept(const CatalogView& view, const Pin& pin) {
  const auto is_kept = [&](std::optional<CollectionId> collection) {
    if (pin.at > view.horizon || (collection && pin.at >= view.horizon_of(*collection))) return true;
    return view.any_pin_over(pin.at, pin.last(), [&](const Pin& held) {
      return held.vouches_for(collection) && (!held.area || (pin.area && held.area->contains(*pin.area)));
    });
  };
  if (pin.collections.empty() ? is_kept(std::nullopt) : std::ranges::all_of(pin.collections, is_kept))
    return Done{};
  return Error{Errc::history_gone, "that snapshot is no longer kept"};
}

bool has_pin(const CatalogView& view, const Pin& pin) {
  const auto [first, last] = view.pins.equal_range(pin.at);
  return std::any_of(first, last, [&](const auto& held) { return same_pin(held.second, pin); });
}

Error too_many_pins(size_t limit) {
  return fail(Errc::too_large, "the cluster holds its limit of {} pinned snapshots; release some", limit);
}

Status check_ration(const CatalogState& state, const std::string& holder) {
  size_t own = 0, all = 0;
  for (const auto& [at, pin] : state.view.pins) {
    if (!pin.rationed || pin.kind != Pin::Kind::snapshot) continue;  // An archive holds copies.
    ++all;
    if (pin.holder == holder) ++own;
  }
  if (own >= kPinsPerReader)
    return fail(Errc::forbidden, "a reader may hold {} pins at most; release one", kPinsPerReader);
  if (all >= kMaxPins / 4) return fail(Errc::forbidden, "readers together hold their limit of {} pins", all);
  return Done{};
}

void note_changed_rights(CatalogView& view) {
  if (view.format >= kRightsFormat) view.rights_edition = view.edition + 1;
}

Made run(CatalogState& state, const AddPin& add) {
  const Pin& pin = add.pin;
  if (add.only_first && state.leases.contains({pin.kind, pin.owner})) return 0;
  TRY(check_kept(state.view, pin));
  if (pin.rationed) TRY(check_ration(state, pin.holder));
  const size_t limit = pin.kind == Pin::Kind::snapshot ? kMaxPins / 2 : kMaxPins;
  if (!has_pin(state.view, pin) && state.view.pins.size() >= limit) return too_many_pins(limit);
  drop_pins(state, pin.kind, pin.owner, [&](const Pin& held) {
    return same_pin(held, pin) || (pin.kind == Pin::Kind::review && held.at < pin.at);
  });
  insert_pin(state, pin);
  return 0;
}

Made run(CatalogState& state, const AddPins& add) {
  for (const Pin& pin : add.pins) TRY(check_kept(state.view, pin));
  if (state.view.pins.size() + add.pins.size() > kMaxPins) return too_many_pins(kMaxPins);
  for (const Pin& pin : add.pins) insert_pin(state, pin);
  return 0;
}

Made run(CatalogState& state, const RenewPins& renew) {
  auto [lease, last] = state.leases.equal_range({renew.kind, renew.owner});
  if (lease == last) return Error{Errc::history_gone, "those pins have expired or been released"};
  for (; lease != last; ++lease) {
    auto& [pin, ends] = lease->second;
    ends.reset();
    pin.lifetime = renew.lifetime.value_or(pin.lifetime);
    find_in_view(state.view, pin)->second = pin;
  }
  return 0;
}

Made run(CatalogState& state, const BeginRestore& begin) {
  CatalogView& view = state.view;
  if (view.restoring() && view.restore->backup == begin.backup) return 0;
  if (view.restore || state.last_collection != 0) {
    return Error{Errc::exists,
                 "a restore needs a new cluster, and this one has data or part of another backup"};
  }
  // A pin would be taken for proof that the backup has the versions of its time.
  const auto is_a_users = [](const Pin& pin) {
    return pin.kind == Pin::Kind::snapshot || pin.kind == Pin::Kind::workspace;
  };
  if (view.format >= 3 && std::ranges::any_of(view.pins | std::views::values, is_a_users))
    return Error{Errc::exists,
                 "a restore needs a new cluster: release this one's pins and discard its workspaces"};
  for (const Pin& pin : begin.pins) insert_pin(state, pin);
  view.horizon = std::max(view.horizon, begin.at);
  view.restore = {begin.backup, begin.at, view.edition + 1, /*finished=*/false, begin.resumed};
  return 0;
}

Made run(CatalogState& state, const FinishRestore& finish) {
  CatalogView& view = state.view;
  if (!view.restore || view.restore->backup != finish.backup) {
    return Error{Errc::conflict, "that backup is not being restored"};
  }
  if (view.restore->finished) return 0;
  for (const Collection& collection : finish.collections) {
    share_recipe(view, view.collections[collection.name] = collection);
    state.last_collection = std::max(state.last_collection, collection.id);
  }
  if (finish.more) return 0;
  view.restore->finished = true;
  view.restored_to.reset();
  view.settings.awaits_restore = false;
  view.restore->earlier = finish.gaps;
  view.tombstones = finish.tombstones;
  for (const auto& [digest, request] : finish.requests) {
    const auto [kept, is_new] = view.requests.emplace(digest, request);
    // The cluster may have refused a repeat while it was empty. Editions have begun anew.
    if (is_new || kept->second.refusal) (kept->second = request).edition = 0;
  }
  view.accounts.insert(finish.accounts.begin(), finish.accounts.end());
  view.access.groups.insert(finish.access.groups.begin(), finish.access.groups.end());
  if (!view.access.issuer) view.access.issuer = finish.access.issuer;
  note_changed_rights(view);
  view.definitions = finish.definitions;
  for (const auto& [first, last] : finish.definitions.deleted)
    state.last_collection = std::max(state.last_collection, last);
  restore_history(state, finish.history);
  return 0;
}

Made run(CatalogState& state, const ReleasePins& release) {
  drop_pins(state, release.kind, release.owner, [&](const Pin& held) { return held.at < release.below; });
  return 0;
}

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
  if (settings.awaits_restore && !change.replaces.awaits_restore &&
      (state.view.restore || state.last_collection != 0))
    return refuse("only a new cluster can await a restore");
  if (state.view.settings != change.replaces) return Error{Errc::stale};
  state.view.settings = settings;
  if (settings.replicas == 1) state.view.forming = false;
  return 0;
}

Made run(CatalogState& state, const SetAccount& set) {
  auto& accounts = state.view.accounts;
  if (!set.account) {
    if (accounts.erase(set.name) == 0) return fail(Errc::not_found, "there is no account '{}'", set.name);
    note_changed_rights(state.view);
    return 0;
  }
  if (accounts.size() >= kMaxAccounts && !accounts.contains(set.name)) {
    return fail(Errc::too_large, "a cluster may have {} accounts at most", kMaxAccounts);
  }
  if (!accounts.insert_or_assign(set.name, *set.account).second) note_changed_rights(state.view);
  return 0;
}

Status change(AccessPolicy& policy, const AccessChange::SetGroup& set) {
  if (!set.grants) {
    if (policy.groups.erase(set.name) == 0) return fail(Errc::not_found, "there is no group '{}'", set.name);
    return Done{};
  }
  if (policy.groups.size() >= kMaxGroups && !policy.groups.contains(set.name))
    return fail(Errc::too_large, "a cluster may have {} groups at most", kMaxGroups);
  policy.groups[set.name] = *set.grants;
  return Done{};
}

Status change(AccessPolicy& policy, const AccessChange::SetIssuer& set) {
  policy.issuer = set.issuer;
  return Done{};
}

Status change(AccessPolicy& policy, const AccessChange::SetKeys& set) {
  if (!policy.issuer || policy.issuer->url != set.url) return Error{Errc::stale};
  policy.issuer->keys = set.keys;
  return Done{};
}

Made run(CatalogState& state, const AccessChange& access) {
  TRY(std::visit([&](const auto& set) { return change(state.view.access, set); }, access.change));
  note_changed_rights(state.view);
  return 0;
}

Made run(CatalogState& state, const AdmitNode& /*admit*/) {
  if (state.last_node >= kMaxNodeId) return Error{Errc::too_large, "the cluster has used up its node ids"};
  return ++state.last_node;
}

uint32_t active_nodes(const CatalogState& state) {
  return static_cast<uint32_t>(std::ranges::count_if(
      state.nodes, [](const auto& node) { return node.second.state == NodeInfo::State::active; }));
}

Result<NodeInfo*> find_node(CatalogState& state, NodeId id) {
  const auto found = state.nodes.find(id);
  if (found == state.nodes.end()) return fail(Errc::not_found, "there is no node {}", id);
  return &found->second;
}

Status check_dispensable(const CatalogState& state, const NodeInfo& node) {
  if (node.state != NodeInfo::State::active || active_nodes(state) > replica_count(state)) return Done{};
  return fail(Errc::unprocessable, "too few nodes would be left for {} replicas; add a node first",
              replica_count(state));
}

uint32_t replicas_among(const CatalogState& state, uint32_t nodes) {
  const uint32_t possible = std::clamp(nodes, 1U, std::max(state.view.settings.replicas, 1U));
  return possible % 2 == 1 || (possible == 2 && state.shared) ? possible : possible - 1;
}

// Its successor may have raised the number of replicas that are due, which a dead node does not supply. Three
// survive as many more failures as five with one dead.
bool is_dispensable_when_down(const CatalogState& state) {
  const uint32_t others = active_nodes(state) - 1, kept = replicas_among(state, others);
  const auto is_met = [&](const auto& cell) { return cell.second.shard.replicas.size() <= kept; };
  return others > 0 && (kept >= 3 || (state.catalog_replicas.size() <= kept &&
                                      std::ranges::all_of(state.shards.cells(), is_met)));
}

Made run(CatalogState& state, const DrainNode& drain) {
  NodeInfo& node = *TRY(find_node(state, drain.node));
  if (drain.drain && !(drain.down && is_dispensable_when_down(state))) TRY(check_dispensable(state, node));
  node.state = drain.drain ? NodeInfo::State::draining : NodeInfo::State::active;
  return 0;
}

// A machine that joins again under a new id keeps its certificate.
void revoke_if_unused(CatalogState& state, CertificateId certificate) {
  const auto shows_it = [&](const auto& node) { return node.second.certificate == certificate; };
  if (certificate != 0 && std::ranges::none_of(state.nodes, shows_it))
    state.view.barred.certificates.insert(certificate);
}

// A node that is down counts too, since it may come back as it was.
void raise_format(CatalogState& state) {
  Format least = UINT8_MAX;
  for (const auto& [id, node] : state.nodes) least = std::min(least, node.release.format);
  if (state.nodes.empty()) return;
  if (state.view.format < kHistoryFormat && least >= kHistoryFormat) begin_stamping(state);
  if (state.view.format < kResiduesFormat && least >= kResiduesFormat) begin_residues(state);
  // No node of 0.3.0 has made a record of a keyed write in a new cluster.
  if (state.view.format < 3 && least >= 4 && state.last_collection == 0)
    state.view.definitions.old_keys_until = kNever;
  state.view.format = std::max(state.view.format, least);
}

Made run(CatalogState& state, const RemoveNode& remove) {
  const NodeInfo& node = *TRY(find_node(state, remove.node));
  if (const size_t held = replicas_on(state, remove.node); held > 0)
    return fail(Errc::conflict, "node {} still has {} replicas; drain it first", remove.node, held);
  TRY(check_dispensable(state, node));
  if (state.view.format >= 3 && !node.peer_address.empty()) {
    auto& places = state.view.barred.places;
    if (places.size() == kMostRemovedPlaces) places.erase(places.begin());
    places[remove.node] = {node.url, node.peer_address};
  }
  revoke_if_unused(state, state.nodes.extract(remove.node).mapped().certificate);
  state.view.barred.nodes.insert(remove.node);
  raise_format(state);
  return 0;
}

bool is_replicated(const CatalogState& state) {
  const auto spans_nodes = [](const std::vector<HostId>& hosts) {
    return std::ranges::any_of(hosts, [&](HostId host) { return node_of(host) != node_of(hosts.front()); });
  };
  return spans_nodes(state.catalog_replicas) &&
         std::ranges::all_of(state.shards.cells(),
                             [&](const auto& cell) { return spans_nodes(cell.second.shard.replicas); });
}

Made run(CatalogState& state, const Observe& observe) {
  for (NodeInfo node : observe.nodes) {
    if (state.view.barred.covers(node.id, node.certificate) || node.release.format < state.view.format)
      continue;
    NodeInfo& known = state.nodes[node.id];
    node.state = known.state;
    revoke_if_unused(state, std::exchange(known, std::move(node)).certificate);
    state.last_node = std::max(state.last_node, known.id);
  }
  if (!observe.nodes.empty()) raise_format(state);
  for (const ShardInfo& shard : observe.shards) state.shards.learn(shard);
  if (!observe.catalog_replicas.empty()) {
    state.catalog_replicas = observe.catalog_replicas;
    state.catalog_version = observe.catalog_version;
  }
  state.view.forming = state.view.forming && !is_replicated(state);
  for (const uint64_t name : observe.overrides) state.view.history.overrides.emplace(name, false);
  return 0;
}

Made run(CatalogState& state, const ConfirmMended& confirm) {
  for (const uint64_t name : confirm.overrides) state.view.history.overrides[name] = true;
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
  for (auto it = state.leases.begin(); it != state.leases.end();) {
    auto& [pin, ends] = it->second;
    // Nobody can renew a restored pin before the restore has ended.
    const bool rests = view.format >= 3 && view.restoring() && pin.kind == Pin::Kind::snapshot;
    if (!ends && pin.lifetime > 0ns && !rests)
      ends = state.age + std::min(pin.lifetime, Duration::max() - state.age);
    it = ends && *ends <= state.age ? drop_pin(state, it) : std::next(it);
  }
  return 0;
}

}  // namespace

void insert_pin(CatalogState& state, const Pin& pin) {
  if (has_pin(state.view, pin)) return;
  state.view.pins.emplace(pin.at, pin);
  state.leases.emplace(std::pair(pin.kind, pin.owner), CatalogState::Lease{pin});
}

void release_pins(CatalogState& state, Pin::Kind kind, uint64_t owner) {
  drop_pins(state, kind, owner, [](const Pin& /*held*/) { return true; });
}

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
  Made made = std::visit([&](const auto& held) { return run(state, held); }, command);
  if (made) ++state.view.edition;
  return made;
}

size_t count_items(const CatalogState& state) {
  return state.shards.cells().size() + state.nodes.size() + state.view.collections.size() +
         state.leases.size() + state.view.accounts.size() + state.view.requests.size();
}

bool is_draining(const CatalogState& state, NodeId node) {
  const auto found = state.nodes.find(node);
  return found != state.nodes.end() && found->second.state == NodeInfo::State::draining;
}

size_t replicas_on(const CatalogState& state, NodeId node) {
  const auto is_here = [&](HostId host) { return node_of(host) == node; };
  auto held = std::ranges::count_if(state.catalog_replicas, is_here);
  for (const ShardInfo& shard : state.shards.shards()) held += std::ranges::count_if(shard.replicas, is_here);
  return static_cast<size_t>(held);
}

uint32_t replica_count(const CatalogState& state) { return replicas_among(state, active_nodes(state)); }

}  // namespace varde::catalog
