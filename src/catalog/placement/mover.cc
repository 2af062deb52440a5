#include "catalog/placement/mover.h"

#include <algorithm>

#include "catalog/leader/departures.h"

namespace varde::catalog {
namespace {

// A step that takes longer is simply asked for again.
constexpr Duration kLongestStep = 1min;

}  // namespace

Mover::Mover(Rpc& rpc, Replicas& replicas, CatalogClient& catalog)
    : rpc_(rpc), replicas_(replicas), catalog_(catalog) {
  rpc_.on<Move>([this](HostId /*from*/, Move move) { scope_.spawn(carry_out(std::move(move))); });
}

Group* Mover::led_group(GroupId id) const {
  Group* group = replicas_.find(id);
  return group && group->leader() == rpc_.self() ? group : nullptr;
}

Task<> Mover::carry_out(Move move) {
  Group* group = led_group(move.group);
  if (!group || adds_a_leaver(catalog_.state(), move, group->members().voters)) co_return;
  if (move.replicas.empty() || std::exchange(under_way_[move.group], move) == move) co_return;
  const Error slow{Errc::unavailable};
  Status status = Done{};
  if (Lineup target{move.replicas, move.standbys}; !group->members().has_reached(target)) {
    // If this host is leaving, it hands over to the first that it can.
    std::ranges::partition(target.voters, [&](HostId host) { return host == move.leader; });
    const auto mark = regrouping_.insert(move.group);
    status = co_await within(rpc_.env(), kLongestStep, group->move_to(std::move(target)), slow);
    regrouping_.erase(mark);
  }
  group = led_group(move.group);
  if (status && group && move.leader != rpc_.self() && replicas_.would_suit(move.group, move.leader)) {
    (void)co_await within(rpc_.env(), kLongestStep, group->hand_over(move.leader), slow);
  }
  const auto entry = under_way_.find(move.group);
  if (entry != under_way_.end() && entry->second == move) under_way_.erase(entry);
  catalog_.report_soon();
}

}  // namespace varde::catalog
