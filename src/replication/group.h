// The contract between replication and what it replicates.
#pragma once

#include <set>

#include "base/env/async.h"
#include "base/env/file_pool.h"
#include "replication/group/directory.h"

namespace varde {

// It fits a JSON number, and is none of a cluster's first groups.
inline GroupId new_group_id(Random& random) { return (random.next() >> 11) | (GroupId{1} << 52); }

// The state of one replica. Replication calls it from the event loop, never from inside a Group call, and
// may destroy it at any such moment: to install a snapshot, or because the replica has left the group.
// Any call may throw Damaged, and the replica is then rebuilt from a peer.
class Machine {
 public:
  virtual ~Machine() = default;

  // Committed commands, in order. After a restart, those since the last checkpoint come again.
  virtual void apply(BytesView command) = 0;
  // apply(), unless that would wait for the disk. It then returns the wait, and is called again afterwards.
  virtual std::optional<Task<Status>> try_apply(BytesView command) {
    apply(command);
    return std::nullopt;
  }
  // More of the log has been applied, which need not have held a command.
  virtual void caught_up() {}
  // Likewise comes before lead(), until it returns no wait.
  virtual std::optional<Task<Status>> prepare_to_lead() { return std::nullopt; }
  // This replica leads, and has applied everything that earlier leaders committed.
  virtual void lead() = 0;
  // Whether it serves reads beneath Group::await_ceiling(). If so, the clock is above those of all earlier
  // leaders by the time of lead().
  [[nodiscard]] virtual bool reads_beneath_ceilings() const { return false; }
  // It leads no more. Comes before any command of a later leader is applied.
  virtual void follow() = 0;
  // Awaited before a planned change of leader, while proposals are still accepted.
  virtual Task<> prepare_handover() { co_return; }

  // Captures the state as it is at the call. The files are durable when the future is set. One at a time.
  virtual Future<Result<Checkpoint>> checkpoint() = 0;
  virtual Future<Result<Checkpoint>> checkpoint_for(CheckpointPurpose /*purpose*/, IsAwaited /*is_awaited*/) {
    return checkpoint();
  }
  // Memory that a checkpoint would free. Replication keeps the host's total within its budget.
  [[nodiscard]] virtual uint64_t unflushed_bytes() const { return 0; }
  // A machine with a claim decides when its replica is deleted: see Group::is_dismissed().
  [[nodiscard]] virtual std::optional<Claim> claim() const { return std::nullopt; }
  [[nodiscard]] virtual uint64_t end_of_claim() const { return 0; }  // The first key that it does not have.
  // It is handing its keys to another group, which may have them already.
  [[nodiscard]] virtual bool is_frozen() const { return false; }
  // Known to whichever machine has the key before that group's first.
  [[nodiscard]] virtual bool has_absorbed(GroupId /*group*/) const { return false; }
  // Whether it has applied all that it needs after this one of Group::overrides().
  [[nodiscard]] virtual bool has_settled(uint64_t /*override_name*/) const { return true; }
};

// A replica's word that it had heard of no term after this one. It stands for its answer to a round of
// confirmation, and so holds only for a read that began before the word was given.
struct Witness {
  GroupId group = 0;
  uint64_t term = 0;
  HostId host = kNoHost;
  bool operator==(const Witness&) const = default;
};

// The commands among some committed entries.
struct Excerpt {
  struct Command {
    raft::Index index{};
    Bytes bytes;
  };
  raft::EntryId after, through;
  std::vector<Command> commands;
};

// A group's state as of a committed entry, in files of a host that is no member.
struct Loan {
  raft::EntryId at;
  Checkpoint checkpoint;
};

// One replica's handle on its Raft group. It outlives the machine.
class Group {
 public:
  virtual ~Group() = default;

  [[nodiscard]] virtual GroupId id() const = 0;
  [[nodiscard]] virtual uint64_t term() const = 0;
  [[nodiscard]] virtual HostId leader() const = 0;  // The winner of term(), maybe deposed since; or kNoHost.
  [[nodiscard]] virtual const Membership& members() const = 0;
  // Why this replica cannot serve, for a person; empty if nothing is wrong.
  [[nodiscard]] virtual std::string trouble() const = 0;

  // Names each life of a voter in which an operator has ended its doubts. The log may then lack entries that
  // were once committed. Members store the names and pass them on, until the machine has settled them.
  [[nodiscard]] virtual std::set<uint64_t> overrides() const { return {}; }

  // Commands are applied in the order proposed. The future is set just after this one is applied here.
  // If it is refused (Errc::moved, overloaded or disk_full) the future is already set on return, and the
  // command is in no log. Otherwise the only failure is Errc::outcome_unknown, together with follow().
  // An `urgent` command releases something, and is accepted under overload and on a nearly full disk.
  // On a busy host a small command may wait a few milliseconds for company.
  virtual Future<Status> propose(Bytes command, bool urgent = false) = 0;
  // An urgent command that nobody waits for. It may take a second, and so costs no message or sync of its
  // own.
  virtual Future<Status> propose_lazily(Bytes command) = 0;
  // An urgent command that may call fork(). It commits before the members change.
  virtual Future<Status> propose_fork(Bytes command) = 0;
  // Set when that wait is over. A caller that waits here instead, and proposes then, is in nobody's way
  // meanwhile. Nothing if a command would leave at once.
  virtual std::optional<Future<Done>> next_round() { return std::nullopt; }
  virtual void hurry() = 0;  // Whatever has been proposed leaves at once.
  // Succeeds if a majority still followed this leader at some time after the call; else Errc::moved.
  // Calls in one turn share one round, and nothing is written.
  virtual Future<Status> confirm() = 0;
  [[nodiscard]] virtual std::optional<Witness> witness() const = 0;  // None if its word would not count.
  // Whether this leader and the witness are a majority in one term, which makes confirm() needless.
  [[nodiscard]] virtual bool confirmed_by(const Witness& witness) const = 0;
  // Nothing if every later leader's clock will start above `at`. Otherwise it is set when asking again is
  // worth while.
  virtual std::optional<Future<Done>> await_ceiling(Timestamp at) = 0;

  [[nodiscard]] virtual uint64_t applied_index() const = 0;
  // Whether this replica is sound, and its machine has all that another's had at that applied_index().
  [[nodiscard]] virtual bool has_applied(uint64_t index) const = 0;
  // Leader only. Sends a follower what it lacks and the commit index now, and asks for no sync.
  virtual void inform(HostId follower) = 0;

  // For those who follow the log without being members. Applied entries after `index` stay in memory, but
  // only the last `most_bytes` of them, and only while the host has room.
  virtual void keep_log_after(uint64_t /*index*/, uint64_t /*most_bytes*/) {}
  // Nothing unless it has applied this very entry, and still has all that follow.
  [[nodiscard]] virtual std::optional<uint64_t> applied_bytes_after(raft::EntryId /*entry*/) const {
    return {};
  }
  [[nodiscard]] virtual Excerpt applied_after(raft::EntryId /*entry*/) const { return {}; }  // Requires that.

  // Leader only. Moves to these voters one safe step at a time: learners first, and a handover before the
  // leader itself leaves (Errc::moved: ask the next leader to finish). The first voter is its first choice.
  virtual Future<Status> move_to(Lineup target) = 0;
  Future<Status> reconfigure(std::vector<HostId> voters) { return move_to({std::move(voters)}); }
  virtual Future<Status> hand_over(HostId to) = 0;

  // From apply() only. Starts a new group with this one's members, whose state here is what `make`
  // returns. If this host already has that group's state, the machine is made and then discarded. The
  // parent's leader campaigns at once.
  virtual void fork(GroupId child, const std::function<std::unique_ptr<Machine>(Group&)>& make) = 0;
  // A child may yet have to be made from this group's log. Until that is over, it must keep its keys.
  [[nodiscard]] virtual bool has_dependants() const = 0;
  // The group has gone on without this replica, or has ended. But the replica may by now be the last copy of
  // some of its keys, and stays until the machine has proof that it is not, and calls leave().
  [[nodiscard]] virtual bool is_dismissed() const { return false; }
  virtual void leave() {}  // Does nothing unless it is still dismissed.
  // The group's work is over for good: all its replicas are deleted. One without a leader may
  // need to be told again.
  virtual void dissolve() = 0;
  // The machine met Damaged outside a call from replication.
  virtual void report_damage(const std::string& what) = 0;
  virtual void request_checkpoint() = 0;
  // Whether the host has memory for changes that the machine makes at its own pace, outside apply().
  virtual bool has_room(bool /*bulky*/) { return true; }
  // Whether so many of its disks are nearly full that even an urgent command may never commit.
  [[nodiscard]] virtual bool is_out_of_disk() const { return false; }
};

}  // namespace varde
