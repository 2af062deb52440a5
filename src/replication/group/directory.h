#pragma once

#include <optional>

#include "replication/raft/types.h"

namespace varde {

// Where a group stands in the directory: the first of its keys, which it never gives up while it lasts, and
// an epoch at which it held that key.
struct Claim {
  uint64_t key = 0, epoch = 0;
};

// What a host knows of the cluster apart from its own replicas. It may lag, but is never wrong. It outlasts
// the tombstones that a replaced or restored disk has forgotten.
class Directory {
 public:
  virtual ~Directory() = default;

  // The group's voters, if a membership after `version` is known to be committed. For a group whose keys have
  // gone to another, the version is kDissolved.
  [[nodiscard]] virtual std::optional<Membership> newer(GroupId group, std::optional<Claim> claim,
                                                        uint64_t version) const = 0;
  // As in NodeRecords, by the copy of the catalogue on this host's disk, if it has one.
  [[nodiscard]] virtual std::optional<uint64_t> cluster() const = 0;
  // The hosts of all other nodes that this one has been told of.
  [[nodiscard]] virtual std::vector<HostId> acquaintances() const = 0;
  // The nodes that this one was told of when it got its folder. It may be among them.
  [[nodiscard]] virtual const std::vector<NodeId>& seeds() const = 0;
  [[nodiscard]] virtual bool is_removed(NodeId node) const = 0;
  // All the others that the node's options name have been removed.
  [[nodiscard]] virtual bool awaits_only_the_removed() const = 0;
};

inline constexpr uint64_t kDissolved = UINT64_MAX;

}  // namespace varde
