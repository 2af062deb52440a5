#pragma once

#include <deque>

#include "base/function_ref.h"
#include "replication/group.h"
#include "replication/group/phases.h"
#include "replication/log/recovery.h"
#include "replication/protocol.h"
#include "replication/restart/aside.h"
#include "replication/time/pledges.h"

namespace varde::replica {

class Hub;

// One group's replica on this host: a Raft core, its records in the log, and its machine.
//
// Calls only change state and mark the replica. The hub then calls advance(), the only place where the
// machine is called or destroyed, and at the end of the turn flush(), which writes and sends.
class Replica final : public Group {
 public:
  // The newest state that is in the log.
  struct Base {
    raft::EntryId at;
    Membership members;
    std::optional<Checkpoint> checkpoint;
    // The last entry of each of the latest terms before that of `at`, with no term left out in between.
    std::vector<raft::EntryId> term_ends;
    bool lacks_files = false;  // Its record names files that were missing at the start.
  };

  Replica(Hub& hub, const BallotRecord& kept);  // Blank.
  Replica(Hub& hub, Recovery::Stored& stored, BatchNumber oldest);
  ~Replica() override;

  [[nodiscard]] GroupId id() const override { return id_; }
  [[nodiscard]] uint64_t term() const override { return static_cast<uint64_t>(core_.term()); }
  [[nodiscard]] HostId leader() const override { return core_.leader(); }
  [[nodiscard]] const Membership& members() const override { return members_; }
  [[nodiscard]] std::string trouble() const override;
  [[nodiscard]] std::set<uint64_t> overrides() const override;
  Future<Status> propose(Bytes command, bool urgent) override;
  Future<Status> propose_lazily(Bytes command) override;
  Future<Status> propose_fork(Bytes command) override;
  std::optional<Future<Done>> next_round() override;
  void hurry() override;
  Future<Status> confirm() override;
  [[nodiscard]] std::optional<Witness> witness() const override;
  [[nodiscard]] bool confirmed_by(const Witness& witness) const override;
  std::optional<Future<Done>> await_ceiling(Timestamp at) override;
  [[nodiscard]] uint64_t applied_index() const override { return static_cast<uint64_t>(applied_); }
  [[nodiscard]] bool has_applied(uint64_t index) const override {
    return core_.sound() && is<Staying>() && index <= applied_index();
  }
  void inform(HostId follower) override;
  void keep_log_after(uint64_t index, uint64_t most_bytes) override;
  [[nodiscard]] std::optional<uint64_t> applied_bytes_after(raft::EntryId entry) const override;
  [[nodiscard]] Excerpt applied_after(raft::EntryId entry) const override;
  Future<Status> move_to(Lineup target) override;
  Future<Status> hand_over(HostId to) override;
  void fork(GroupId child, const std::function<std::unique_ptr<Machine>(Group&)>& make) override;
  [[nodiscard]] bool is_dismissed() const override;
  void leave() override;
  void dissolve() override;
  void report_damage(const std::string& what) override;
  void request_checkpoint() override;
  bool has_room(bool bulky) override;
  [[nodiscard]] bool is_out_of_disk() const override;

  [[nodiscard]] const raft::Core& core() const { return core_; }
  [[nodiscard]] Machine* machine() const { return machine_.get(); }
  [[nodiscard]] bool has_tenure() const { return tenure() != nullptr; }
  // Its tenure is not over, which advance() would be the first to act on.
  [[nodiscard]] bool serving() const {
    return tenure() != nullptr && tenure()->term == core_.term() && core_.leading() && !is<Leaving>();
  }
  Pledges& pledges() { return pledges_; }
  // False if the message would cost it entries that have yet to be set aside.
  bool may_take(const RaftMessage& message);
  // To a candidate whose first key is in a replica of another group here.
  bool objects_to(const RaftMessage& message);
  // It has no leader, and a current one here has its first key, unless by an ordinary merge.
  [[nodiscard]] bool is_displaced() const;
  [[nodiscard]] bool has_lost_to_a_rival() const;  // Before it could get a leader.
  void abandon_history();  // Goes once it is set aside, and may need to be told again.
  void receive(HostId from, const raft::Message& message);
  void hear_of_overrides(const std::vector<uint64_t>& names);
  void peer_changed(HostId peer);
  void tick();
  void slow_tick();
  void hedge(raft::Awaited awaited);
  void prefer(HostId follower) { core_.prefer(follower); }
  [[nodiscard]] bool quiet() const;
  // Applies committed entries until `budget` (in bytes) is spent. False if some are left.
  bool advance(uint64_t& budget);
  void flush();

  void found(const Membership& members, Checkpoint initial);
  // Makes the machine from the stored checkpoint.
  void restore();
  [[nodiscard]] bool may_reload() const { return is<Repairing>() && !machine_ && !base_.lacks_files; }
  // Takes a damaged replica back to its base, as recovery leaves it. `stored` is its log as the disk has it.
  bool rewind(raft::Log stored);
  // Copies a damaged replica's records to the end of the log. `stored` is as above.
  void carry_forward(const raft::Log& stored);
  [[nodiscard]] bool holds_up_the_log() const;
  void ask_to_be_forked_again();  // If it has been rewound to a base that only its parent can make.
  // Applies the forks that earlier lives applied, so that their children have state again.
  void replay_forks();
  void know_committed(raft::EntryId entry, raft::Term tellers_term);

  [[nodiscard]] bool lone() const;                    // It votes, and no other node does.
  [[nodiscard]] bool votes_for_another_disk() const;  // By the members that it has applied.
  [[nodiscard]] std::optional<Claim> claim() const;
  bool trust();  // False if it was not in doubt.
  [[nodiscard]] TakeStock::Copy describe_copy() const;
  bool become_heir(uint64_t name, const Mandate& mandate);  // False if it has changed since it was described.
  // Passes its state and log to a new group, and goes. It may need to be told again, after a checkpoint.
  // With `voters`, those replace its members. A group without keys gets them in place.
  void refound(uint64_t name, std::vector<HostId> voters);
  void found_from(Base base, raft::Log log, uint64_t name, std::vector<HostId> voters);
  void hear_of_growth(uint64_t version) { grown_to_ = std::max(grown_to_, version); }
  [[nodiscard]] bool has_been_outgrown() const { return grown_to_ > core_.log().members().version; }
  void distrust();  // What it has promised may since have been promised otherwise.
  [[nodiscard]] bool revived() const { return revived_; }
  void hear_of_rival(HostId teller, uint64_t version);
  void reconsider();               // Something that its doubt depends on has changed.
  void hear_of(uint64_t version);  // Of a committed membership.
  void consult_directory();

  // Hands leadership to the fittest follower, if one is fit. False if none is.
  bool abdicate(size_t most_obstacles = SIZE_MAX);
  void avoid_broken_links();
  [[nodiscard]] bool would_suit(HostId heir) const;  // As in Replicas.
  // Learns of a committed membership. One that excludes this host dismisses the replica.
  void learn(const Membership& roster);
  void inquire();
  // For a host that is about to skip them, by a snapshot or by its removal.
  void tell_forks(HostId host) const;
  [[nodiscard]] const std::map<raft::Index, GroupId>& forks() const { return forks_; }
  void learn(const Forks& forks);
  // The tombstone, once the replica may be destroyed.
  [[nodiscard]] const Membership* removed() const;
  [[nodiscard]] bool abandoned() const;  // Blank, and nobody has spoken to it for a long time.

  [[nodiscard]] const Base& base() const { return base_; }
  [[nodiscard]] BallotRecord ballot_record() const;
  [[nodiscard]] const std::vector<HostId>& sponsors() const { return sponsors_.voters; }
  [[nodiscard]] raft::Index applied() const { return applied_; }
  [[nodiscard]] BatchNumber oldest_batch() const { return oldest_batch_; }
  [[nodiscard]] uint64_t unflushed_bytes() const { return unflushed_bytes_; }
  [[nodiscard]] bool checkpoint_requested() const { return checkpointing_.wanted(); }
  [[nodiscard]] bool checkpointing() const { return checkpointing_.writing(); }
  [[nodiscard]] bool just_forked() const;  // All the other members may be about to fork it themselves.
  [[nodiscard]] bool has_dependants() const override { return dependants_.use_count() > 1; }
  void start_checkpoint();
  // Copies its records to the end of the log, if it can do so without a checkpoint.
  bool rewrite_if_unchanged();
  void compact(raft::Index through);
  // Keeps what a living follower or a snapshot's receiver has yet to get, and sends the former theirs now.
  void compact_sparingly();
  // The snapshot's files are durable. False if it is of no use now.
  bool install(Base snapshot, raft::Term senders_term, bool keys_have_leaders);
  [[nodiscard]] bool skips_a_fork(raft::EntryId snapshot) const;  // And so would lose keys.
  void recall_commit(raft::EntryId logged) { logged_commit_ = logged; }
  [[nodiscard]] bool has_unlogged_commit() const;  // A restart would forget that some entry is committed.
  [[nodiscard]] const std::vector<raft::EntryId>& term_ends_of_base() const { return base_.term_ends; }

  // The hub's lists that it is on.
  bool to_advance = false, to_flush = false, ticking = false, deferring = false, hedging = false;
  uint64_t preferences = 0;  // How many of the hub's it has heeded.

 private:
  // What the hub's survey last saw.
  struct Standing {
    raft::Term term{};
    HostId leader = kNoHost;
    uint64_t members_version = 0;
    bool wants_snapshot = false, sound = false, calm = false;
    bool operator==(const Standing&) const = default;
  };

  // replica.cc
  template <class Kind>
  [[nodiscard]] bool is() const {
    return std::holds_alternative<Kind>(fate_);
  }
  [[nodiscard]] Leading* tenure() { return std::get_if<Leading>(&phase_); }
  [[nodiscard]] const Leading* tenure() const { return std::get_if<Leading>(&phase_); }
  void check_invariants() const;
  [[nodiscard]] Error not_leader() const;
  [[nodiscard]] Status admit(size_t bytes, bool urgent) const;
  [[nodiscard]] Status check_room_of_followers() const;
  Future<Status> append(Bytes command, bool urgent);
  void guarded(FunctionRef<void()> call);
  void brief_core();
  void apply_next(bool patiently = false);
  Task<> await_disk(Task<Status> wait);
  void take_machine(std::unique_ptr<Machine> machine);
  void start_leading();
  void stop_leading();
  void drop_machine();
  void count_unflushed();
  void account();
  void send(HostId to, uint64_t members_version, uint64_t incarnation, raft::Message message);

  // directory.cc
  [[nodiscard]] uint64_t newest_known_version() const;  // Of the group while it had members.
  [[nodiscard]] bool may_be_last_copy() const;          // Of some keys.
  [[nodiscard]] uint64_t version_beyond(uint64_t known);
  void go_on_with(raft::Log log, uint64_t name, std::vector<HostId> voters);
  void forget_settled_overrides();

  // replication/restart/gate.cc
  [[nodiscard]] raft::Index known_commit() const;
  [[nodiscard]] bool is_outvoted_by(raft::EntryId entry) const;
  [[nodiscard]] bool is_outvoted_by(const Base& snapshot) const;
  void note_end_of_term();
  [[nodiscard]] bool may_be_unseen() const;
  [[nodiscard]] bool was_passed_over(uint64_t own_version, uint64_t later_version) const;
  bool may_go(Worth worth);
  bool may_install(const Base& snapshot, bool keys_have_leaders);
  bool may_leave();
  Task<> leave_once_owners_are_known();
  Task<> leave_once_led_by_one_of(std::vector<HostId> hosts);

  // replication/restart/doubt.cc
  void weigh_doubt();
  [[nodiscard]] const Membership& known_members() const;
  [[nodiscard]] bool has_spoken(HostId voter) const;
  [[nodiscard]] bool note_covers() const;
  [[nodiscard]] bool note_holds() const;
  [[nodiscard]] bool note_suffices() const;
  [[nodiscard]] bool is_absent(HostId voter) const;
  [[nodiscard]] bool must_listen() const;
  void check_for_a_rival(Leading& leading);
  [[nodiscard]] bool incarnation_is_known() const;
  [[nodiscard]] bool outdated() const;
  [[nodiscard]] std::string describe_doubt(const std::string& down) const;

  // replication/storage.cc
  void adopt(Base base);
  void write_ballot();
  void write_entries(raft::Index first);
  void write_base();
  void rewrite();
  void need_batches_from(BatchNumber oldest);
  void want_checkpoint();
  Task<> checkpoint();

  // replication/restart/forks.cc
  void inherit(Replica& parent, const std::function<std::unique_ptr<Machine>(Group&)>& make);
  [[nodiscard]] bool has_committed() const { return core_.commit() > raft::kGenesis.index; }
  void release_parent();
  void trust_missed_forks();
  void trust_as_young(const Replica& parent);
  void remember_fork(raft::Index index, GroupId child);

  // leadership.cc
  [[nodiscard]] size_t obstacles(HostId voter) const;  // As in Peers.
  [[nodiscard]] bool is_badly_placed() const;          // A fit voter within its reach has fewer.
  void steer_move(Leading& leading);
  void take_step(Leading& leading, const Membership& next);
  void begin_handover(HostId to, Future<Status> done);
  void steer_handover(Leading& leading);
  Task<> prepare_handover();
  void adopt_members(const Membership& members);

  Hub& hub_;
  GroupId id_;
  raft::Core core_;
  Pledges pledges_{hub_, *this, core_};
  raft::Index applied_{};
  bool awaiting_disk_ = false;  // To apply the next entry.
  Membership members_;          // As of applied_.
  Standing standing_;
  Instant heard_at_, doubted_at_;
  bool contested_ = false;      // A candidate of another group has claimed one of its keys.
  Duration objected_for_{};     // While candidates kept asking, and with no proof against them.
  bool revived_ = false;        // It was in doubt in this life with no note to speak for it.
  uint64_t rival_version_ = 0;  // Of a committed membership that a node outside this one has shown.
  bool has_inquired_ = false;
  uint64_t newest_roster_ = 0;   // That it has followed since it last inquired.
  uint64_t newest_version_ = 0;  // Of a committed membership that it has heard of.
  uint64_t grown_to_ = 0;        // The same, of one that has another node, or by another node's word.
  uint64_t given_up_ = 0;        // The newest that was known when it became an override's heir.
  Membership later_members_;     // The newest committed one that it has been shown, and that has this host.
  Membership sponsors_;          // As in BallotRecord. It has no voters once the replica has a state.
  std::optional<Membership> dismissal_;  // The newest committed one that it has been shown without this host.
  bool dismissed_in_step_ = false;       // It then led, or had kept up with a leader.
  std::optional<uint64_t> owners_version_;  // As in AskSuccessors, since that dismissal.
  uint64_t leaders_version_ = 0;            // Of the last leader to speak to it.
  raft::EntryId logged_commit_;             // The last that its records say is committed.
  std::vector<raft::EntryId> term_ends_;    // As in Base, as of applied_.
  std::vector<uint64_t> overrides_;
  Phase phase_;
  Fate fate_;

  Base base_;
  uint64_t sound_in_ = 0;
  raft::Index replay_to_{}, replay_due_{};  // The second waits for its entries to be in the log.
  BatchNumber oldest_batch_ = UINT64_MAX;   // Recovery needs no record before it.
  std::deque<std::pair<raft::Index, BatchNumber>>
      batches_;                 // Where the entries from each index on were written.
  uint64_t carried_bytes_ = 0;  // By the last carry_forward().
  Checkpointing checkpointing_;
  raft::Ballot written_ballot_;
  Instant checkpoint_not_before_;
  uint64_t unflushed_bytes_ = 0, log_bytes_ = 0;  // As last added to the hub's totals.
  // Only the parent's entries can remake a child: here, until its first checkpoint is in the log, and on
  // other hosts, until it has committed an entry. It holds the parent's token for that long, and the parent
  // neither checkpoints, installs a snapshot, changes its voters nor goes.
  std::shared_ptr<Done> dependants_ = std::make_shared<Done>(), parent_token_;
  std::optional<Instant> forked_at_;
  std::map<raft::Index, GroupId> forks_;         // The latest that it has applied or heard of.
  std::map<raft::Index, GroupId> missed_forks_;  // Those heard of, until it is sound.
  bool is_new_here_;  // Neither the disk nor a tombstone knew of the group when this replica was made.

  std::shared_ptr<Done> lifetime_ = std::make_shared<Done>();
  std::unique_ptr<Machine> machine_;  // Null while Stateless.
  std::optional<Scope> machine_tasks_{std::in_place};
  Scope seeking_proof_;
};

}  // namespace varde::replica
