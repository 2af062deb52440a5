// A host's part in an operator's override: it says what it holds, and keeps the mandates that name it.
//
// Invariant: an override ends no doubt by itself, and leaves nothing behind but its name, and a mark on the
// disks that it has seen. A mandate is only in memory, and is over with its election, or a few seconds after
// it was given.
#pragma once

#include "replication/restart/override_plan.h"

namespace varde::replica {

class Hub;

// To each elector. The reply names the groups in which it has become the heir.
struct GiveMandates {
  static constexpr Verb kVerb = 18;
  using Reply = std::set<GroupId>;
  uint64_t name = 0;  // As in Group::overrides().
  std::map<GroupId, Mandate> mandates;
  std::map<GroupId, LastCopy> last_copies;
};

class Overrides {
 public:
  explicit Overrides(Hub& hub);

  // As in Replicas.
  Task<Result<uint64_t>> overrule(NodeId node);
  Task<std::set<NodeId>> awaited_nodes(std::set<NodeId> down);

  [[nodiscard]] HostId heir_of(GroupId group) const;  // kNoHost unless this host has a mandate for it.
  void drop_spent_mandates();

 private:
  Task<Result<TakeStock::Reply>> answer(TakeStock request);
  Task<Result<GiveMandates::Reply>> answer(GiveMandates request);
  [[nodiscard]] bool is_spent(GroupId group, const Mandate& mandate, Instant expiry) const;

  Hub& hub_;
  std::map<GroupId, std::pair<Mandate, Instant>> mandates_;  // With their expiry.
};

}  // namespace varde::replica
