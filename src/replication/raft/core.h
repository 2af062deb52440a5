// One replica's share of Raft. It performs no I/O: messages, ticks and news of peers enter, and work for
// the caller leaves through take_effects().
//
// It differs from the dissertation in two ways. It has no heartbeats: the caller says which peers are
// reachable, and a group with nothing outstanding needs no ticks. And it does not trust its own disk: a
// replica starts in doubt, and until that ends its votes count only in a unanimous election and its
// acknowledgements not at all. replication/README.md has the argument.
//
// It is also thrifty. Only just enough followers are asked at once, for an entry or a confirmation, unless
// that proves slow. All else, including the commit index, travels at slow ticks. This affects time only.
#pragma once

#include <functional>
#include <map>

#include "base/random.h"
#include "replication/raft/log.h"
#include "replication/raft/messages.h"

namespace varde::raft {

// What a replica must remember besides its log.
struct Ballot {
  Term term{};
  HostId vote = kNoHost;
  // Entries above this were made after its latest doubt began, so it has forgotten nothing about them.
  Index fresh_after{};
  bool lossy = false;  // Only in data format 1, where it stands for a new DiskId.
};

// What the caller allows a replica in doubt.
struct Clearance {
  bool may_end = true;    // Its doubt may end by a barrier or an election.
  bool may_stand = true;  // It may campaign.
  bool is_whole = false;  // It has forgotten nothing, so the end of its doubt leaves it as fresh as it was.
};

// An operator's leave to win one election with votes that are in doubt.
struct Inheritance {
  std::map<HostId, DiskId> electors;  // A majority. Each must vote, with this disk.
  uint64_t members_version = 0;       // Unless zero, the winner's first entry gives its membership this one.
};

struct Envelope {
  HostId to;
  Message message;
};

// Hand it to Core::persisted() when everything that has been written so far is durable.
struct Receipt {
  Index last{};
  uint64_t generation = 0;
};

struct Effects {
  bool write_ballot = false;        // First. Also set when doubt has ended.
  std::optional<Index> write_from;  // The entries from here on replace those on disk.
  std::optional<Receipt> receipt;
  bool sync_now = false;       // Otherwise what has been written can wait for a slow tick.
  std::vector<Envelope> send;  // They point into the log: encode them before the next call.
  std::vector<Envelope> send_when_durable;
  std::optional<HostId> preferred;  // This follower has just answered before those that were asked first.
};

// What a leader is waiting for just enough followers to answer.
struct Awaited {
  Index index{};
  uint64_t round = 0;
};

class Core {
 public:
  using Reachable = std::function<bool(HostId)>;

  // Only log.start() is taken to be committed, and no entry to be durable until the first receipt.
  Core(HostId self, Ballot ballot, Log log, Reachable reachable, uint64_t seed);

  void step(HostId from, const Message& message);
  void tick();       // Every 50 ms or so, while !quiet().
  void slow_tick();  // A few times a second, while has_deferred().
  void persisted(Receipt receipt);
  // The peer has come, gone or restarted, or has lost track of this group.
  void peer_changed(HostId peer);
  [[nodiscard]] Effects take_effects();
  [[nodiscard]] bool quiet() const;
  [[nodiscard]] bool has_deferred() const;
  // Pass this to hedge() a few milliseconds later. If it is still unanswered, every follower is asked.
  [[nodiscard]] std::optional<Awaited> awaited() const;
  void hedge(Awaited awaited);
  void prefer(HostId follower);  // A leader asks it first from now on.

  // News of commits from anyone but the leader must come with the teller's term. A leader of an earlier term
  // may still contradict them.
  void observe(Term term);
  // Replaces the state up to a committed entry, which is not before log().start().
  void install(EntryId base, const Membership& members);
  // Takes back entries that were compacted, so that they are applied again. False unless `longer` reaches
  // log().start().
  bool rewind(Log longer);
  void copy_entries(const Core& other);  // Those after its own last, which the other still holds.
  void know_committed(Index index) { commit_ = std::max(commit_, std::min(index, log_.last().index)); }
  // Entries that are applied, and that every member holds, are dropped.
  void set_applied(Index applied);
  void keep_after(Index index, uint64_t most_bytes);  // But not the last so many bytes after this.
  // Drops applied entries, though some member may then need a snapshot.
  void compact(Index through) { log_.drop_through(std::min({through, applied_, written_})); }
  // The state that the log applies to is gone. The replica still votes, but takes no entries until install().
  void lose_state() { stateless_ = true; }
  // Ends doubt on the caller's word.
  void trust();
  void distrust();  // Begins a new doubt.
  // Until it has a leader, it stands only by this, even if it is a learner. Its electors are sound once they
  // hold its first entry.
  void inherit(Inheritance inheritance);
  void disinherit();
  [[nodiscard]] bool is_heir() const { return inheritance_.has_value(); }
  void use_up_freshness(Index through) { ballot_.fresh_after = std::max(ballot_.fresh_after, through); }
  void set_clearance(Clearance clearance);
  void set_disk(DiskId disk);
  // A reluctant replica lets others campaign first. A congested one drops the entries sent to it.
  void set_reluctant(bool reluctant) { reluctant_ = reluctant; }
  void set_congested(bool congested) { congested_ = congested; }
  // Orders rival candidates with equal logs. All of a group's replicas should have the same.
  void set_lot(uint64_t lot) { lot_ = lot; }
  // A cramped one has no room for entries, and wants a snapshot instead, which may be smaller than its state.
  void set_cramped(bool cramped) { cramped_ = cramped; }

  void campaign();
  // Leads the term of kGenesis without an election. The caller guarantees that nobody else ever does.
  void lead_first_term();

  [[nodiscard]] const Log& log() const { return log_; }
  [[nodiscard]] const Ballot& ballot() const { return ballot_; }
  [[nodiscard]] Term term() const { return ballot_.term; }
  [[nodiscard]] Index commit() const { return commit_; }
  [[nodiscard]] bool leading() const { return std::holds_alternative<Leader>(role_); }
  [[nodiscard]] HostId leader() const;
  // It has no leader, and the last answer to its campaigns was a refusal, as by a voter that has one.
  [[nodiscard]] bool spurned() const { return spurned_ && leader() == kNoHost; }
  [[nodiscard]] bool sound() const { return doubt_ == kSound; }
  // Its vote was given to another disk than this one.
  [[nodiscard]] bool lost_data() const { return log_.members().disk_of(self_) != disk_; }
  [[nodiscard]] bool blank() const { return log_.start() < kGenesis; }
  [[nodiscard]] bool wants_snapshot() const { return stateless_ || behind_; }
  // The leader's history contradicts what this replica saw committed, as it may after an override.
  [[nodiscard]] bool diverged() const { return diverged_; }

  // The rest is for leaders only.
  Index propose(Bytes command);  // It commits within a few slow ticks,
  void hurry();                  // or at once if this is called.
  // The new membership may differ from the old in at most one voter, and must keep the leader. Its disks are
  // filled in here.
  void change_members(Membership members);
  [[nodiscard]] bool may_change_members() const;
  // Sends every follower all that it lacks and the commit index now, and is not thrifty for a while.
  void announce();
  void inform(HostId follower);  // Its slow tick comes now.
  // Returns a round. Once confirmed() reaches it, a majority has followed this leader since the call.
  uint64_t confirm();
  [[nodiscard]] uint64_t confirmed() const { return as_leader().confirmed; }
  void resign(HostId successor = kNoHost);
  [[nodiscard]] Index term_start() const { return as_leader().term_start; }
  // How many bytes of the log a sound and reachable follower lacks or has yet to apply; nothing if it is not
  // keeping up.
  [[nodiscard]] std::optional<uint64_t> lag(HostId follower) const;
  // If a follower lacks that entry: how many bytes it lacks in all, as far as the log still has them.
  [[nodiscard]] std::optional<uint64_t> arrear(HostId follower, Index index) const;
  // Dropping entries up to here sends no follower for a snapshot that could have done without one.
  [[nodiscard]] Index held_by_those_in_reach() const;
  // A small lag is not enough for a follower that has just restarted: it counts a backlog only up to the
  // commit index that it has heard of.
  [[nodiscard]] bool has_nearly_applied(HostId follower, Index index) const;

 private:
  struct Follower {
    HostId leader = kNoHost;
    Index matched{};  // The log is the leader's up to here.
    Index urged{};    // The leader is waiting for this much to be durable.
    std::optional<Index> barrier;
    bool owes_reply = false, reply_now = false;
  };

  struct Candidate {
    bool trial = true;
    uint64_t round = 0;
    std::map<HostId, Vote> votes, trial_votes;
  };

  // What a leader knows of a follower.
  struct Progress {
    HostId host;
    Index next;
    Index window_start;
    Index held{};     // Durable there, as far as we know.
    Index counted{};  // Durable there while it was sound: the only thing that commits an entry.
    Index urged{};    // It has been asked to sync this much at once.
    Index commit{};
    uint64_t backlog_bytes = 0;
    bool probing = false;         // Until it accepts a position, it is sent no entries.
    bool due = false;             // Send it something and have it answer, even if there is nothing new.
    bool slow_due = false;        // Likewise, but let it take its time.
    std::optional<Index> probed;  // The position that it last accepted.
    // It has since dropped what followed, as for want of room. It gets one entry at a time, and ever more
    // rarely.
    bool refuses = false;
    uint32_t silent_ticks = 0, backoff = 0;
    Doubt doubt{};
    std::optional<DiskId> sound_disk;  // On which it last answered soundly.
    Index barrier{};
    bool voted_in_doubt = false;  // In a unanimous election, which admits it without waiting for a commit.
    uint64_t confirmed = 0;
  };

  struct Leader {
    Index term_start;
    std::vector<Progress> followers;  // Those to ask at once come first.
    Index wanted{};                   // Somebody is waiting for this to commit.
    uint32_t lavish_ticks = 0;        // For so long, every follower is asked at once.
    uint64_t round = 0, confirmed = 0, round_at_tick = 0;
    bool round_wanted = false;
    bool disks_changed = true;  // The membership may name a disk that a voter no longer has.
    uint32_t ticks_in_doubt = 0, ticks_without_help = 0;
  };

  // core.cc
  void send(HostId to, auto body) { effects_.send.push_back({to, {term(), std::move(body)}}); }
  void enter_term(Term term);
  void become_follower();
  void follow(HostId leader);
  void handle(HostId from, const Append& append);
  void handle(HostId from, const Confirm& confirm);
  void handle(HostId from, const Resigned& resigned);
  bool agrees(EntryId entry);
  void accept(const Append& append);
  void rename_doubt();
  void end_doubt(Index fresh_after);
  void reply_soon();
  void flush(Follower& follower);

  // election.cc
  [[nodiscard]] bool could_win() const;
  [[nodiscard]] bool unready() const;
  [[nodiscard]] bool outranks(HostId rival, EntryId rival_last) const;
  void wait_to_campaign();
  void lose_leader();
  void start_round(bool trial, uint64_t terms_skipped = 0);
  void request_vote(HostId to);
  [[nodiscard]] Vote vote(uint64_t round, bool granted) const { return {round, granted, doubt_, disk_}; }
  void answer_trial(HostId from, Term term, const RequestVote& request);
  void handle(HostId from, const RequestVote& request);
  void handle(HostId from, const Vote& vote);
  void tally();

  // leader.cc
  Leader& as_leader() { return std::get<Leader>(role_); }
  [[nodiscard]] const Leader& as_leader() const { return std::get<Leader>(role_); }
  Progress* progress_of(HostId host);
  [[nodiscard]] const Progress& progress_of_member(HostId host) const;
  void become_leader(const std::map<HostId, Vote>& unanimous);
  void begin_term();
  void track_members();
  [[nodiscard]] std::map<HostId, DiskId> disks_of(const std::vector<HostId>& voters) const;
  void record_disks();
  void handle(HostId from, const Appended& appended);
  void handle(HostId from, const Rejected& rejected);
  void handle(HostId from, const Confirmed& confirmed);
  void note_doubt(Progress& follower, Doubt doubt);
  [[nodiscard]] bool admitted(const Progress& follower) const;
  [[nodiscard]] bool settled(const Progress& follower) const;
  [[nodiscard]] bool lacks_help() const;
  [[nodiscard]] bool has_quorum(bool count_doubtful) const;
  template <class Value>
  Value reached_by_majority(Value own, Value Progress::* field) const;
  void advance_commit();
  void probe(HostId peer);
  void note_quickest(Progress& follower);
  void append_own(Kind kind, Bytes data = {});
  [[nodiscard]] bool overdue(const Progress& follower) const;
  [[nodiscard]] bool counts(const Progress& follower) const;
  void replicate(Progress& follower, Index target);
  void ask_to_confirm(size_t followers);
  void tick(Leader& leader);
  void flush(Leader& leader);

  HostId self_;
  Ballot ballot_;
  Log log_;
  Reachable reachable_;
  Random random_;
  std::variant<Follower, Candidate, Leader> role_;
  Doubt doubt_;
  Clearance clearance_;
  std::optional<Inheritance> inheritance_;
  DiskId disk_{};
  Index commit_, applied_;
  Index floor_{};  // Every member holds this much.
  Index kept_after_{};
  uint64_t most_kept_bytes_ = 0;
  Index written_, durable_{};
  uint64_t generation_ = 0;  // Rises when entries are replaced, which voids the receipts for them.
  bool wants_receipt_ = true;
  uint32_t ticks_to_campaign_ = 0, campaigns_ = 0;
  uint64_t lot_ = 0;
  bool stateless_, behind_ = false, diverged_ = false, reluctant_ = false, congested_ = false,
                   cramped_ = false, spurned_ = false;
  bool met_a_rival_ = false;  // Since it last had a leader.
  Effects effects_;
};

}  // namespace varde::raft
