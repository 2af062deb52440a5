// The work of the catalogue's leader, for one term: it hears heartbeats, logs what is new in them, keeps the
// cluster's time and has replicas placed.
#pragma once

#include "catalog/leader/slowest_clock.h"
#include "catalog/placement/dispatcher.h"
#include "catalog/placement/reader_placer.h"
#include "replication/group.h"

namespace varde::catalog {

class Controller {
 public:
  using Propose = std::function<Future<Status>(Command)>;
  Controller(Rpc& rpc, Group& group, const Editions& editions, Propose propose);

  Result<Heartbeat::Reply> hear(HostId from, Heartbeat heartbeat);
  Branch::Reply hear(HostId from, Branch batch);
  void lost(HostId host) { census_.lose(host); }
  // Checks a client's command against what only the leader knows, and completes it from that.
  Status vet(Command& command);
  void applied(const Command& command);
  [[nodiscard]] ClusterStatus status() const;

 private:
  Result<Heartbeat::Reply> record(HostId from, Heartbeat& heartbeat);
  Status check_removal(NodeId node);
  void call_the_roll();
  void rouse_hosts();
  Task<> log_observations();
  std::optional<Era> next_era();
  Task<> keep_time();
  Task<> place_replicas();
  void call_the_silent();
  void dismiss_the_removed();
  void look_again();

  Rpc& rpc_;
  Env& env_;
  Group& group_;
  const Editions& editions_;
  const CatalogState& state_;
  Propose propose_;
  Census census_;
  Dispatcher dispatcher_;
  ReaderPlacer reader_placer_{env_, state_, census_, dispatcher_.cutter(), propose_};
  SlowestClock slowest_clock_;
  std::map<HostId, HostId> branches_;  // Who brought a host's last heartbeat, unless it came by itself.
  // Heard, and not yet in the log.
  std::map<NodeId, NodeInfo> new_nodes_;
  std::map<GroupId, ShardInfo> new_shards_;
  std::set<uint64_t> new_overrides_;
  std::map<NodeId, uint64_t>
      drained_in_;  // Of nodes to be removed: an edition since which they have drained.
  uint64_t roll_calls_ = 0;
  Instant next_roll_call_;
  bool replan_ = true, distress_ = false;
  Signal observed_, disturbed_, alarmed_;
  NodeId last_dismissed_ = 0;
  Scope scope_;
};

}  // namespace varde::catalog
