// All the Raft groups of one host: their shared log, their peers' liveness, checkpoints and snapshots.
// README.md has the safety argument.
#pragma once

#include "base/function_ref.h"
#include "base/rpc/rpc.h"
#include "replication/group.h"
#include "replication/reach.h"
#include "replication/vitals.h"

namespace varde {

class Quorums;
namespace replica {
class Bulletin;
class Hub;
}  // namespace replica

// What a node keeps beside its hosts' disks. The calls may block, and are made off the loop.
struct NodeRecords {
  uint64_t cluster = 0;                 // A digest of its name.
  bool predates_names = false;          // It was last run by a release whose logs do not name their cluster.
  uint64_t precedence = 0;              // Higher in a folder that has replaced another.
  bool has_grown = false;               // Some earlier life has called on_company.
  std::string growth_mark;              // The name of the file that says so.
  std::function<void()> on_company;     // Once this host's disk has a record of another node.
  std::function<void()> on_first_sync;  // Once what it wrote in its first turn is durable.
  // What the process is about to run out of, for a person. This one does not block.
  std::function<std::string()> shortage = [] { return std::string(); };
  // Whether two URLs lead to one address. Only a start calls it.
  std::function<bool(const std::string&, const std::string&)> is_same_place = std::equal_to<>();
};

struct ReplicaOptions {
  // For the machines' unflushed state and the log entries that are kept in memory, together.
  uint64_t memory_bytes = 256 << 20;
  // Checkpoints keep the log on disk near this size, which also bounds the work of a restart.
  uint64_t log_bytes = 256 << 20;
  // With less free disk than this, only urgent proposals are accepted.
  uint64_t reserve_bytes = 256 << 20;
  // What this host sends as snapshots, all groups together.
  uint64_t snapshot_bytes_per_second = 100 << 20;
  // How fast files are read through, to find damage while other replicas are still whole.
  uint64_t scrub_bytes_per_second = 1 << 20;
  // If the disk is empty, it is known to replace one that was lost.
  bool replaces_a_disk = false;
  // The node was told that there are others, but not who they are. A lone voter in doubt waits for one.
  bool awaits_peers = false;
  NodeRecords node;
  uint8_t lanes = 1;  // How many hosts the node runs.
  const Directory* directory = nullptr;
  // Checks every checksum in a data file, on any thread, so that snapshots do not spread damage.
  std::function<Status(const File&)> verify_file;
};

// Since this host started.
struct ReplicaStats {
  uint64_t replicas = 0, leading = 0, log_bytes = 0, log_memory_bytes = 0;  // These four are as of now.
  uint64_t unproven = 0;  // Likewise: replicas in doubt for which no note speaks,
  uint64_t sealed = 0;    // and those that have reached none of their custodians.
  uint64_t proposals = 0, log_syncs = 0, elections = 0, checkpoints = 0;
  uint64_t snapshots_sent = 0, snapshots_installed = 0, damaged = 0, silences = 0, discarded = 0;
};

class Replicas {
 public:
  // Makes the machine of group.id() from a checkpoint, which is null if the group was founded with an empty
  // one and has made none since. An error, or Damaged, has the replica rebuilt from a peer.
  using Factory = std::function<Result<std::unique_ptr<Machine>>(Group&, const Checkpoint*)>;

  // Registers its verbs with `rpc`, and does nothing else until recover().
  Replicas(Rpc& rpc, FilePool& files, ReplicaOptions options, Factory factory);
  // As abrupt as a crash; destroys the machines. Call Rpc::stop() and FilePool::keep_all() first.
  ~Replicas();

  // Reads the disk, makes the machines and sweeps the file pool. Call it once, before anything below.
  // Fails if the disk holds another host's data or an unknown format, lacks a file of the log, or cannot be
  // read. It has then changed nothing.
  Status recover();
  // Whether recover() found no trace of an earlier life.
  [[nodiscard]] bool disk_was_empty() const;
  // Only at a cluster's very first start, with the same arguments on each of the voters; the first voter
  // campaigns at once. Does nothing if this host has the group already. The files must be durable.
  // Every other replica appears by itself: by fork, or when a leader sends to this host.
  void found(GroupId group, std::vector<HostId> voters, Checkpoint initial);

  // In order of id. The machine is null while a replica waits for a snapshot.
  void for_each(FunctionRef<void(Group&, Machine*)> visit);
  [[nodiscard]] Group* find(GroupId group);  // Null if absent. Do not hold it across a suspension.

  // A snapshot from the leader of a group of which this host is no member. A restart sweeps its files away.
  Task<Result<Loan>> borrow(GroupId group, HostId leader);

  // Why this host cannot take writes (a full, stuck or failing disk), for a person; empty if it can.
  [[nodiscard]] std::string trouble() const;
  // Why this host must serve nobody, for a person; empty unless it has gone on alone from an old disk.
  [[nodiscard]] const std::string& divergence() const;
  void diverge(std::string why);  // This host's disk is known to hold another history than its cluster's.
  void hear_of_expulsion();       // A node of its cluster has said that this one is out of it.
  // What this life has found wrong with the disk, or with a peer's, for a person; empty if nothing.
  [[nodiscard]] std::string warning() const;
  // A node without data has asked to join, which shows that it knows of no other cluster.
  void meet_newcomer();
  // The peer serves this host's cluster, though they may share no group.
  void note_company(HostId peer);
  // The groups, in order, whose replicas here lack a state, are in doubt, are cut off or outdated without a
  // leader, or whose vote is still another disk's.
  [[nodiscard]] std::vector<GroupId> waiting() const;
  [[nodiscard]] Reach reach() const;        // Empty until the cluster has kReachFormat.
  [[nodiscard]] bool is_walled_in() const;  // As in Peers.
  // False if that voter has lately been short of time, or has more broken links than this host.
  [[nodiscard]] bool would_suit(GroupId group, HostId heir) const;
  // Of a voter that could take over a group that this host leads at once, and is willing to. As in Vitals.
  [[nodiscard]] std::optional<double> load_of_heir(GroupId group, HostId voter) const;
  [[nodiscard]] ReplicaStats stats() const;
  Vitals& vitals();
  Quorums& quorums();
  replica::Bulletin& bulletin();

  // For a planned stop: hands over every leadership, and takes no new one that another host could take.
  // Returns within a few seconds.
  Task<> retire();
  // The very end of a planned stop, after which this host may store nothing more: see
  // replication/restart/custody.h.
  Task<> seal();
  // The operator's word that no disk was rolled back, or that the loss is accepted. Each group of that node
  // that cannot recover by itself goes on from its newest copy on any node. Returns how many do.
  // Errc::conflict if some must go on waiting.
  Task<Result<uint64_t>> overrule(NodeId node);
  // The nodes that an override would be refused without. Those that are `down` are not asked.
  Task<std::set<NodeId>> awaited_nodes(std::set<NodeId> down);

 private:
  std::unique_ptr<replica::Hub> hub_;
};

}  // namespace varde
