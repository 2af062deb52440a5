// What the catalogue's leader knows from heartbeats and keeps out of the log: which hosts are up, and how
// large and busy each shard is. A new leader starts empty, and has it all again within two heartbeats.
#pragma once

#include <unordered_map>

#include "catalog/protocol.h"

namespace varde::catalog {

inline constexpr std::string_view kYetToBeHeard = "the catalogue has yet to hear from it";

class Census {
 public:
  // A slow host may look well once it has no work, so each relapse keeps it from leading for longer.
  struct Probation {
    Instant ends;
    Duration length{};
    void extend(Instant now);
  };
  struct HostRecord {
    bool up = false, hung_up = false;
    std::string trouble, warning;
    // Counted only while the leader itself runs, so that its own pause does not make everyone look dead.
    Duration silence{};
    bool resting = true;  // Its last heartbeat, if any, reported no shards.
    bool roused = false;
    // Its followers have replaced it during its silence. They miss a dead host seconds before the census
    // does.
    bool deposed = false;
    uint64_t free_bytes = 0;
    std::vector<GroupId> waiting;  // Sorted.
    bool blank = false;            // It had no catalogue, so it could not tell what it lacks.
    HostReport report;
    Reach reach;
    Probation probation;
    double noted_load = 0;
  };
  struct ShardRecord {
    LedShard last;
    uint64_t settled_in = 0;  // The edition that its leader had when it last reported no learners.
    // A new leader has measured nothing yet. Until `settled_at`, the load is at least its predecessor's.
    double inherited_load = 0;
    Instant settled_at;
    double noted_load = 0;

    [[nodiscard]] double load(Instant now) const {
      return std::max(last.report.load, now < settled_at ? inherited_load : 0);
    }
  };

  // Both return whether placement has reason to look again. Figures that have changed little are a reason
  // only now and then, and less often the more shards there are to weigh.
  bool hear(HostId host, const Heartbeat& heartbeat, Instant now);
  bool pass_time(const CatalogState& state, Duration elapsed, HostId leader);
  void lose(HostId host);
  // The hosts that may be resting, and have not been named here since their last heartbeat.
  std::vector<HostId> to_rouse();

  [[nodiscard]] const std::map<HostId, HostRecord>& hosts() const { return hosts_; }
  [[nodiscard]] const ShardRecord* shard(GroupId id) const;  // Null if it has not been reported.
  // Whether the host is up, but its replica does not count towards a majority yet.
  [[nodiscard]] bool waits(HostId host, GroupId id) const;
  // Drops the records of shards that were merged away.
  void prune(const ShardMap& map);
  // Both grow with the cluster, up to a limit, so that more hosts cost the leader no more.
  [[nodiscard]] Duration heartbeat_period() const;
  [[nodiscard]] Duration longest_rest() const;
  [[nodiscard]] bool all_up() const;
  // It has missed heartbeats. A node that a new leader has merely not heard yet is neither up nor down.
  [[nodiscard]] bool is_down(NodeId node) const;
  [[nodiscard]] const ClusterLoad& load() const { return load_; }
  [[nodiscard]] bool in_distress(HostId host) const;  // It is saturated, or far slower than most.
  // Whom `host` should fetch large updates from; kNoHost for the leader.
  [[nodiscard]] HostId relay_for(HostId host) const;

 private:
  void sum_up();
  [[nodiscard]] Duration patience_for(const HostRecord& host) const;
  [[nodiscard]] bool has_room_on_probation(Instant now) const;
  [[nodiscard]] bool lags(const HostReport& host) const;

  ClusterLoad load_;
  Instant figures_due_;
  Duration usual_lag_ = 1h;  // Nobody lags until that is known.
  std::map<HostId, HostRecord> hosts_;
  std::vector<HostId> relays_;  // The other first lanes that are up, sorted: a tree, laid out as a heap.
  std::unordered_map<GroupId, ShardRecord> shards_;  // Its order decides nothing.
};

// The nodes and shards of `state`, with what figures the census has.
ClusterStatus describe_cluster(const CatalogState& state, const ShardMap& map, const Census& census);

}  // namespace varde::catalog
