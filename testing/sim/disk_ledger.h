// Keeps random losses of data within what the database promises to survive: at any time, only a minority of
// any group's replicas has a bad disk that is not yet repaired. It knows what an operator knows, from
// /cluster.
#pragma once

#include "sim/cluster.h"

namespace varde::sim {

class DiskLedger {
 public:
  struct Loss {
    // For a disk that holds an earlier state: what tolerance() was then. The groups of that time must not get
    // back a majority either, since behind a partition nobody could tell them from the real ones.
    std::optional<uint32_t> past_tolerance;
    bool hidden = false;  // It may lie unnoticed, so only another disk or image repairs it.
  };

  // No group may ever get fewer replicas than it takes to bear `most_tolerance` bad disks, once it has them.
  DiskLedger(Cluster& cluster, uint32_t most_tolerance);

  // How many bad disks every group is known to bear. Zero until the cluster has grown.
  [[nodiscard]] uint32_t tolerance() const { return tolerance_; }
  // The same for the groups as that node's disk has them, which may be an earlier state.
  [[nodiscard]] uint32_t tolerance_on(NodeId node) const;
  [[nodiscard]] bool hides_damage(NodeId node) const;
  [[nodiscard]] bool all_know_of_the_growth() const { return informed_.size() == cluster_.nodes(); }
  [[nodiscard]] bool all_sound() const { return bad_.empty(); }
  [[nodiscard]] const std::set<NodeId>& drained() const { return drained_; }
  void record(NodeId node, Loss loss) { bad_[node] = {loss, cluster_.now()}; }
  // Records the loss, unless it would be one too many.
  [[nodiscard]] bool admit(NodeId node, Loss loss);

 private:
  struct Entry {
    Loss loss;
    Duration doubted_at;  // When it was lost, or last seen unrepaired.
  };

  Task<> watch();
  Task<> look_from(NodeId node);

  Cluster& cluster_;
  uint32_t most_tolerance_, tolerance_ = 0;
  std::map<NodeId, Entry> bad_;
  std::set<NodeId> drained_;   // They hold nothing, and never will again.
  std::set<NodeId> informed_;  // They have seen the catalogue on three nodes or more.
  Scope watching_;
};

}  // namespace varde::sim
