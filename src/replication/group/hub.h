#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "replication/group/laggards.h"
#include "replication/group/replica.h"
#include "replication/group/snapshots.h"
#include "replication/group/survey.h"
#include "replication/log/budget.h"
#include "replication/log/pacer.h"
#include "replication/log/wal.h"
#include "replication/peers.h"
#include "replication/replicas.h"
#include "replication/restart/custody.h"
#include "replication/restart/lone_voters.h"
#include "replication/restart/marks.h"
#include "replication/restart/overrides.h"
#include "replication/time/quorums.h"

namespace varde::replica {

// What a host's replicas share, and the scheduling of their work. Only replicas that were marked are
// visited in a turn, and only those with something outstanding are ticked.
class Hub {
 public:
  Hub(Rpc& rpc, FilePool& files, ReplicaOptions options, Replicas::Factory factory);
  ~Hub();

  Status recover();
  [[nodiscard]] bool disk_was_empty() const { return disk_was_empty_; }
  void retire();

  [[nodiscard]] const std::map<GroupId, std::unique_ptr<Replica>>& replicas() const { return replicas_; }
  [[nodiscard]] Replica* find(GroupId group) const;
  Replica& find_or_add(GroupId group);
  [[nodiscard]] const Membership* tombstone(GroupId group) const;
  [[nodiscard]] const std::map<GroupId, TombstoneRecord>& tombstones() const { return tombstones_; }
  // The group itself, unless it has a tombstone. Then the heirs of the children that this names.
  [[nodiscard]] std::vector<GroupId> heirs_of(GroupId group) const;
  void revive(GroupId group);  // It has a state now. Its new BaseRecord says the same on disk.
  // A blank replica is not recovered, but its vote must be, and so is its soundness if it has sponsors.
  void keep_blank_ballot(const BallotRecord& record);
  // By this host's tombstone or replica. Null if it has neither.
  [[nodiscard]] const Membership* committed_members(GroupId group) const;
  // As Directory::newer.
  [[nodiscard]] std::optional<Membership> listed_after(GroupId group, std::optional<Claim> claim,
                                                       uint64_t version) const;
  void reconsider_doubts();

  void advance_soon(Replica& replica);
  [[nodiscard]] bool has_time_to_apply() const;
  void advance_later(Replica& replica);  // In a few milliseconds.
  void flush_soon(Replica& replica);
  void schedule_flush();
  // All groups ask the same follower first, so that one packet and one sync of its disk serve them all.
  void prefer(HostId follower);
  void survey_soon(GroupId group) {
    survey.note(group);
    quorums.forget();
  }
  // In order. They include every replica that is not calm, as in Survey.
  [[nodiscard]] std::vector<const Replica*> restless() const;
  void greet_first_company(const Membership& members);

  [[nodiscard]] Fitness fitness() const { return fitness_; }
  // Moves the records that belong to no replica to the log's end if they are before `keep_from`, and
  // returns their batch.
  BatchNumber rewrite_own_records(BatchNumber keep_from);

  Future<Status> verify(const FileHandle& handle, Work kind = Work::background);

  Rpc& rpc;
  Env& env;
  FilePool& files;
  const HostId self;
  const ReplicaOptions options;
  const Replicas::Factory factory;
  ReplicaStats stats;
  Vitals vitals{env};
  Wal wal;
  Lives lives;
  Ceilings ceilings;
  Bulletin bulletin;
  Links links{rpc, [this] { peers.ping_all(); },
              [this](HostId peer) {
                return peers.alive(peer) && (peers.is_swamped(peer) || peers.is_swamped(self));
              }};
  Peers peers;
  Survey survey{*this};
  Laggards laggards;
  Quorums quorums{*this};
  LoneVoters lone_voters;
  Custody custody{*this};
  Overrides overrides{*this};
  Marks marks{*this};
  Aside aside{*this};
  Budget budget;
  Pacer pacer;
  Snapshots snapshots;

 private:
  struct Hedge {
    Instant since;
    GroupId group;
    raft::Awaited awaited;
  };

  Status read_and_resume();
  Result<bool> open_files(const Recovery& recovery, const std::set<uint64_t>& named);
  [[nodiscard]] bool has_unrepaired_loss() const;

  void receive(HostId from, const RaftMessage& message);
  void receive(HostId from, const Following& following);
  void receive(HostId from, const Inquiry& inquiry);
  void tell_of_tombstone(HostId peer, GroupId group);
  void tell_following(HostId peer);
  void recorded(HostId peer);
  [[nodiscard]] std::vector<HostId> strangers() const;
  void tell_of_company();
  void doubt_again();
  void log_written();
  void update_fitness();

  void advance_all(const std::vector<GroupId>& groups);
  void advance();
  void flush();
  void flush_replicas();
  void remove(Replica& replica, Membership tombstone);
  void schedule(Replica& replica);
  void drop_needless_hedges();
  void hedge();
  void tick_groups();
  void tick();
  void watch_peers();
  void look_at_some();
  void look_after_the_restless(bool inquire);
  void step_aside();

  std::vector<FileHandle> recovered_files_;
  std::map<GroupId, BallotRecord> blank_ballots_;
  std::set<GroupId> sound_when_abandoned_;
  std::map<GroupId, TombstoneRecord> tombstones_;
  BatchNumber own_batch_ = 0;
  bool disk_was_empty_ = true, retiring_ = false, told_of_company_ = false;
  Fitness fitness_ = Fitness::fit;

  std::deque<GroupId> to_advance_;
  std::vector<GroupId> backlog_, later_, to_flush_, ticking_, deferring_;
  // Followers that all groups are to ask first, the best last, each with the number of that news.
  std::vector<std::pair<uint64_t, HostId>> preferred_;
  uint64_t preferences_ = 0;
  std::deque<Hedge> hedges_;
  GroupId looked_at_ = 0;
  std::optional<std::pair<Duration, Instant>>
      applying_since_;  // The effort and time when this turn began to.
  bool advance_scheduled_ = false, flush_scheduled_ = false, group_tick_scheduled_ = false;
  uint64_t ticks_ = 0;
  Timer yield_, later_timer_, hedge_timer_, group_timer_, timer_;
  boost::unordered_flat_map<GroupId, Replica*> by_id_;  // Each message looks one up.
  std::map<GroupId, std::unique_ptr<Replica>> replicas_;
  Scope tasks_;
};

}  // namespace varde::replica
