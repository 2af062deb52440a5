// Which voters of the groups that this host leads lack what was committed a few seconds ago.
#pragma once

#include <array>

#include "replication/raft/types.h"
#include "replication/reach.h"

namespace varde::replica {

class Hub;

class Laggards {
 public:
  static constexpr Duration kPeriod = 1s;

  void survey(Hub& hub);
  [[nodiscard]] const std::map<NodeId, Arrear>& behind() const { return behind_; }

 private:
  // The commit index of each led group, by id, at the last surveys. The oldest comes first.
  std::array<std::vector<std::pair<GroupId, raft::Index>>, 2> commits_;
  std::map<NodeId, Arrear> behind_;
};

}  // namespace varde::replica
