// Between the planner and the cluster: tells the one how things stand, and sees its moves through. Moves
// live in the leader's memory only. Its successor plans afresh from what the groups report.
#pragma once

#include "catalog/leader/census.h"
#include "catalog/placement/cutter.h"
#include "catalog/placement/placement.h"
#include "replication/group.h"

namespace varde::catalog {

class Dispatcher {
 public:
  Dispatcher(Rpc& rpc, const Group& catalog, const CatalogState& state, const Census& census)
      : rpc_(rpc), catalog_(catalog), state_(state), census_(census), started_at_(rpc.env().now()) {}

  // Follows up the moves under way, and starts new ones. Cheap if nothing has `changed`.
  Task<> run(bool changed);
  [[nodiscard]] uint32_t moves() const { return static_cast<uint32_t>(under_way_.size()); }
  [[nodiscard]] const Cutter& cutter() const { return cutter_; }
  // The replicas that the catalogue itself is moving to, if it is.
  [[nodiscard]] std::vector<HostId> catalog_target() const;

 private:
  struct UnderWay {
    Move move;
    Instant give_up_at;
    HostId sent_to = kNoHost;
    Instant sent_at;
  };

  [[nodiscard]] std::vector<placement::Host> survey_hosts() const;
  [[nodiscard]] std::vector<placement::Group> survey_groups() const;
  void note_returns(const std::vector<placement::Host>& hosts);
  [[nodiscard]] bool is_up(HostId host) const;
  // Why the move should be given up; empty if it should go on.
  [[nodiscard]] std::string_view objection_to(const UnderWay& under_way, const placement::Group& group) const;
  void send(UnderWay& under_way, HostId leader);

  Rpc& rpc_;
  const Group& catalog_;
  const CatalogState& state_;
  const Census& census_;
  Instant started_at_, planned_at_, changed_at_;
  std::set<HostId> awaited_;
  Instant returns_end_;  // Each awaited host that returns gives the others another grace period.
  std::map<GroupId, UnderWay> under_way_;
  placement::Allowance allowance_{0, 0, 0};
  Cutter cutter_{rpc_, state_, census_};
};

}  // namespace varde::catalog
