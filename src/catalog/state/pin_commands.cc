#include "catalog/state/pin_commands.h"

#include <algorithm>

namespace varde::catalog {
namespace {

using LeaseIterator = decltype(CatalogState::leases)::iterator;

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

}  // namespace

Result<uint64_t> run(CatalogState& state, const command::AddPin& add) {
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

Result<uint64_t> run(CatalogState& state, const command::AddPins& add) {
  for (const Pin& pin : add.pins) TRY(check_kept(state.view, pin));
  if (state.view.pins.size() + add.pins.size() > kMaxPins) return too_many_pins(kMaxPins);
  for (const Pin& pin : add.pins) insert_pin(state, pin);
  return 0;
}

Result<uint64_t> run(CatalogState& state, const command::RenewPins& renew) {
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

Result<uint64_t> run(CatalogState& state, const command::ReleasePins& release) {
  drop_pins(state, release.kind, release.owner, [&](const Pin& held) { return held.at < release.below; });
  return 0;
}

void expire_pins(CatalogState& state) {
  const CatalogView& view = state.view;
  for (auto it = state.leases.begin(); it != state.leases.end();) {
    auto& [pin, ends] = it->second;
    // Nobody can renew a restored pin before the restore has ended.
    const bool rests = view.format >= 3 && view.restoring() && pin.kind == Pin::Kind::snapshot;
    if (!ends && pin.lifetime > 0ns && !rests)
      ends = state.age + std::min(pin.lifetime, Duration::max() - state.age);
    it = ends && *ends <= state.age ? drop_pin(state, it) : std::next(it);
  }
}

void insert_pin(CatalogState& state, const Pin& pin) {
  if (has_pin(state.view, pin)) return;
  state.view.pins.emplace(pin.at, pin);
  state.leases.emplace(std::pair(pin.kind, pin.owner), CatalogState::Lease{pin});
}

void release_pins(CatalogState& state, Pin::Kind kind, uint64_t owner) {
  drop_pins(state, kind, owner, [](const Pin& /*held*/) { return true; });
}

}  // namespace varde::catalog
