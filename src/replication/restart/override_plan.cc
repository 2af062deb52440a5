#include "replication/restart/override_plan.h"

#include <ranges>

#include "replication/raft/steps.h"

namespace varde::replica {
namespace {

using Copy = TakeStock::Copy;

// One group's share of the stock.
struct Remains {
  const Stock& stock;
  GroupId id;
  std::map<HostId, const Copy*> copies;

  [[nodiscard]] std::optional<uint64_t> tombstone(HostId host) const {
    const std::map<GroupId, uint64_t>& tombstones = stock.hosts.at(host).tombstones;
    const auto found = tombstones.find(id);
    return found == tombstones.end() ? std::nullopt : std::optional(found->second);
  }
  [[nodiscard]] bool is_dissolved() const {
    return std::ranges::any_of(std::views::keys(stock.hosts),
                               [&](HostId host) { return tombstone(host) == kDissolved; });
  }
  [[nodiscard]] bool concerns(NodeId node) const {
    return std::ranges::any_of(copies, [&](const auto& each) {
      return node_of(each.first) == node ||
             std::ranges::count(each.second->members.voters, node, node_of) > 0;
    });
  }
  [[nodiscard]] bool can_vote(HostId host, const Membership& members) const {
    return stock.hosts.contains(host) && tombstone(host) < members.version;
  }
  [[nodiscard]] bool is_sound(HostId host) const { return copies.contains(host) && copies.at(host)->sound; }
  // As far as anyone knows, it has all that it has acknowledged.
  [[nodiscard]] bool is_whole(HostId host, const Membership& members) const {
    return can_vote(host, members) && (is_sound(host) || stock.hosts.at(host).disk == members.disk_of(host));
  }
  [[nodiscard]] bool has_sound_majority(const Copy& copy) const {
    return copy.members.is_majority([&](HostId voter) { return is_sound(voter); });
  }
  // Whether every commit is on some voter that has answered.
  [[nodiscard]] bool has_whole_majority(const Copy& copy) const {
    return !copy.missed_members &&
           copy.members.is_majority([&](HostId voter) { return is_whole(voter, copy.members); });
  }
  // By the rules of Core::tally.
  [[nodiscard]] bool can_elect(const Copy& copy) const {
    const Membership& members = copy.members;
    const auto votes = [&](HostId host) { return can_vote(host, members); };
    const bool unanimously =
        std::ranges::all_of(members.voters, votes) &&
        std::ranges::all_of(raft::possible_tiebreakers(members), votes) &&
        !members.is_majority_of_a_half([&](HostId voter) { return !is_whole(voter, members); });
    return !copy.missed_members && !copy.lost_keys &&
           (has_sound_majority(copy) || (unanimously && !is_lone(copy)));
  }
  [[nodiscard]] static bool is_lone(const Copy& copy) {
    const std::vector<HostId>& voters = copy.members.voters;
    return std::ranges::all_of(voters, [&](HostId each) { return node_of(each) == node_of(voters.front()); });
  }
  [[nodiscard]] HostId newest(bool among_voters) const {
    std::tuple<raft::EntryId, bool, bool, bool, bool> best;
    HostId holder = kNoHost;
    for (const auto& [host, copy] : copies) {
      const bool votes = copy->members.votes(host);
      if (copy->members.voters.empty() || (among_voters && !votes)) continue;
      const std::tuple rank(copy->last, copy->leader == host, votes, copy->has_state, copy->sound);
      if (rank <= best) continue;
      best = rank;
      holder = host;
    }
    return holder;
  }
  // What only a learner has can be a commit only if a majority of the voters has lost it.
  [[nodiscard]] HostId heir() const {
    const HostId voter = newest(/*among_voters=*/true);
    return voter != kNoHost && has_whole_majority(*copies.at(voter)) ? voter : newest(/*among_voters=*/false);
  }
  // Tombstones keep even its newest copy from ever leading.
  [[nodiscard]] bool is_over(const Copy& newest) const {
    return is_dissolved() ||
           !newest.members.is_majority([&](HostId voter) { return can_vote(voter, newest.members); });
  }
};

// One thread of a node may learn before the others that its disk is old.
bool weigh_lone_voters(const Stock& stock, NodeId node, OverridePlan& plan) {
  bool cleared = true;
  for (const auto& [host, held] : stock.hosts) {
    if (node_of(host) != node) continue;
    if (!held.objection.empty()) plan.objection = held.objection;
    plan.undecided |= held.listening;
    cleared &= held.objection.empty() && !held.listening;
  }
  return cleared;
}

void await_the_silent(const Remains& group, OverridePlan& plan) {
  plan.awaited = group.stock.silent;
  for (const auto& [host, copy] : group.copies) {
    const std::string& objection = group.stock.hosts.at(host).objection;
    if (!objection.empty() && !plan.awaited.empty()) plan.objection = objection;
  }
}

// As many as it had, and its own as far as they have answered. Placement moves it afterwards.
std::vector<HostId> new_voters(const Stock& stock, HostId holder, const Membership& old) {
  std::vector<HostId> candidates = old.voters, voters{holder};
  std::ranges::copy(std::views::keys(stock.hosts), std::back_inserter(candidates));
  const auto nodes = old.voters | std::views::transform(node_of);
  const size_t wanted = std::set(nodes.begin(), nodes.end()).size();
  for (const HostId host : candidates) {
    if (voters.size() < wanted && stock.hosts.contains(host) &&
        std::ranges::count(voters, node_of(host), node_of) == 0)
      voters.push_back(host);
  }
  return voters;
}

void decide(const Remains& group, OverridePlan& plan) {
  const HostId heir = group.heir();
  if (heir == kNoHost) {
    if (!group.is_dissolved()) await_the_silent(group, plan);
    return;
  }
  const Copy& copy = *group.copies.at(heir);
  // Routes follow no leader whose membership is older than one that they have seen.
  if (copy.leader != kNoHost && !(copy.leader == heir && copy.missed_members)) {
    plan.recovering |= !group.has_sound_majority(copy);
    return;
  }
  plan.undecided |= copy.is_heir;
  if (copy.is_heir || group.can_elect(copy) || group.is_dissolved()) return;
  if (Remains::is_lone(copy) && !weigh_lone_voters(group.stock, node_of(heir), plan)) return;

  Mandate mandate{.heir = heir, .last = copy.last, .gives_up_disks = !group.has_whole_majority(copy)};
  if (mandate.gives_up_disks && !group.stock.silent.empty()) return await_the_silent(group, plan);
  const auto votes = [&](HostId host) { return group.can_vote(host, copy.members); };
  if (group.is_over(copy)) {
    // A shard's keys may have gone on in another group. The catalogue has no other.
    if (group.id == kCatalogGroup && copy.has_state)
      plan.last_copies[group.id] = {heir, new_voters(group.stock, heir, copy.members)};
    return;
  }
  const auto enrol = [&](HostId host) {
    mandate.electors[host] = {group.stock.hosts.at(host).life, group.stock.hosts.at(host).disk};
  };
  enrol(heir);
  std::ranges::for_each(copy.members.voters | std::views::filter(votes), enrol);
  plan.mandates[group.id] = std::move(mandate);
}

struct Leftover {
  const Remains* group;
  HostId host;
  const Copy* copy;
};

// Whether the others, which are in the order of their first keys, have all its keys at its epoch or later.
bool is_covered(const Copy& copy, const std::multimap<uint64_t, const Copy*>& others) {
  uint64_t key = copy.claim->key;
  for (const auto& [first, other] : others) {
    if (first <= key && other->claim->epoch >= copy.claim->epoch) key = std::max(key, other->end_of_claim);
  }
  return key >= copy.end_of_claim;
}

// A split or a merge may have taken keys to a group that was then lost whole. Only once every other group has
// applied its log is it known which keys those are. A copy that went on beside an equal one would race with
// it.
void find_last_copies(const std::vector<Remains>& groups, std::optional<NodeId> node, OverridePlan& plan) {
  std::multimap<uint64_t, const Copy*> owners;
  std::vector<Leftover> leftovers;
  bool all_serve = true;
  for (const Remains& group : groups) {
    const HostId heir = group.heir();
    const bool is_over = heir == kNoHost || group.is_over(*group.copies.at(heir));
    all_serve &= is_over || std::ranges::any_of(std::views::values(group.copies), &Copy::serving);
    for (const auto& [host, copy] : group.copies) {
      if (copy->claim && copy->serving) owners.emplace(copy->claim->key, copy);
      if (copy->claim && copy->leader == kNoHost && (is_over || copy->dismissed))
        leftovers.push_back({&group, host, copy});
    }
  }
  std::ranges::stable_sort(leftovers, std::greater(), [](const Leftover& each) {
    return std::pair(each.copy->claim->epoch, each.copy->last);
  });
  for (const auto& [group, host, copy] : leftovers) {
    if (is_covered(*copy, owners)) continue;
    owners.emplace(copy->claim->key, copy);
    if (node && !group->concerns(*node)) continue;
    if (!all_serve) {
      plan.recovering = true;
    } else if (!group->stock.silent.empty()) {
      await_the_silent(*group, plan);
    } else if (copy->members.is_majority([&](HostId voter) { return group->stock.hosts.contains(voter); })) {
      plan.last_copies.emplace(group->id, LastCopy{host});
    } else {  // The others have been removed.
      plan.last_copies.emplace(group->id, LastCopy{host, new_voters(group->stock, host, copy->members)});
    }
  }
}

}  // namespace

OverridePlan plan_override(const Stock& stock, std::optional<NodeId> node) {
  std::map<GroupId, std::map<HostId, const Copy*>> by_group;
  for (const auto& [host, held] : stock.hosts) {
    for (const auto& [id, copy] : held.copies) by_group[id][host] = &copy;
  }
  OverridePlan plan;
  std::vector<Remains> groups;
  for (auto& [id, copies] : by_group) {
    const Remains& group = groups.emplace_back(stock, id, std::move(copies));
    if (!node || group.concerns(*node)) decide(group, plan);
  }
  find_last_copies(groups, node, plan);
  return plan;
}

}  // namespace varde::replica
