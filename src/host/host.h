// One event loop's whole share of a node: replicas, catalogue cache, coordinator and routes.
#pragma once

#include "api/api.h"
#include "base/env/async.h"
#include "base/env/memory_budget.h"
#include "base/fair_line.h"
#include "catalog/member.h"
#include "coordinator/commit/transaction.h"
#include "shard/read/follower.h"

namespace varde {

class ViewBoard;

struct HostConfig {
  HostId id = kNoHost;
  uint8_t lanes = 1;  // How many hosts this node runs.
  std::string url, peer_address, zone;
  std::vector<NodeAddress> seeds;  // Nodes to ask for the catalogue.
  // Set only at a cluster's very first start, on each of its founding nodes, never after a disk was lost.
  // Lane 0 of each founder holds a replica of the catalogue and of the first two shards.
  using Founding = catalog::Founding;
  std::optional<Founding> founding;
  bool replaces_a_disk = false;  // As in ReplicaOptions.
  // The node was told that the cluster has other nodes, though not which. As in ReplicaOptions; and a cluster
  // that it founds serves no client until every group is on two nodes.
  bool awaits_peers = false;
  std::vector<std::string> awaited_urls;  // What it was told of them.
  NodeRecords records;
  CertificateId certificate = 0;
  Release release{.format = kFormat};  // The simulator may have it play an earlier one.
  std::optional<Access> access;        // With it, every request needs a token.
  uint64_t memory_bytes = 1ULL << 30;
  size_t largest_commit = kLargestCommit;  // In the simulator, small commits may stage their rows too.
  // By default these follow from `memory_bytes`.
  std::optional<ReplicaOptions> replicas;
  std::shared_ptr<MemoryBudget> budget;  // The node's. Without it, the host has one of its own.
  std::shared_ptr<ViewBoard> views;      // The node's, if it has several hosts.
};

// For the hosts that have so much memory in all.
std::shared_ptr<MemoryBudget> budget_of(uint64_t memory_bytes);
std::shared_ptr<ViewBoard> view_board_for(uint8_t lanes);

class Host {
 public:
  // Recovers from the disk. Fails only if the disk holds another node's data or an unknown format, or has
  // diverged from its cluster.
  static Result<std::unique_ptr<Host>> open(Env& env, HostConfig config);
  // As abrupt as a crash. Destroy the tasks that handle() returned first.
  ~Host();

  Task<HttpResponse> handle(const HttpRequest& request);           // The request outlives the task.
  [[nodiscard]] Share share_of(const HttpRequest& request) const;  // As in host/shares.h.
  // For a planned stop: hands over what it leads, and lets requests in progress finish.
  Task<> retire();
  // Once all the node's hosts have retired, and just before the exit: as Replicas::seal().
  Task<> seal();
  // The node stops, since it is out of its cluster. One that has gone on alone marks its folder, and says so.
  void hear_of_expulsion();

  void for_each_group(FunctionRef<void(const Group&)> visit) const;
  void for_each_catalogue(FunctionRef<void(const catalog::Editions&)> visit) const;
  [[nodiscard]] ReplicaStats stats() const;
  [[nodiscard]] uint64_t cached_bytes() const;
  [[nodiscard]] FollowerStats follower_stats() const;
  [[nodiscard]] Format format() const;  // The one that it works by.

 private:
  struct Parts;
  explicit Host(std::unique_ptr<Parts> parts);
  Task<HttpResponse> serve(const HttpRequest& request, Instant began);
  Task<HttpResponse> forward(HostId to, const HttpRequest& request);

  std::unique_ptr<Parts> parts_;
};

}  // namespace varde
