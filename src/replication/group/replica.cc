// Proposing, applying and flushing.
#include "replication/group/replica.h"

#include <spdlog/spdlog.h>

#include "base/rules.h"
#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr uint64_t kCostOfAnEntry = 16 << 10;  // In bytes of command, for sharing the loop.
constexpr size_t kMostWaiting = 16384;
constexpr size_t kBulkCommandBytes = 64 << 10;
constexpr Duration kBlankLifetime = 10s;

raft::Core make_core(Hub& hub, raft::Ballot ballot, raft::Log log) {
  raft::Core core(
      hub.self, ballot, std::move(log), [&hub](HostId peer) { return hub.peers.alive(peer); },
      hub.env.random().next());
  core.set_disk(hub.lives.current().disk);
  core.set_clearance({.may_end = false});  // Until its doubt has been weighed.
  return core;
}

}  // namespace

Replica::Replica(Hub& hub, const BallotRecord& kept)
    : hub_(hub),
      id_(kept.group),
      core_(make_core(hub, kept.ballot, {})),
      heard_at_(hub.env.now()),
      doubted_at_(heard_at_),
      sponsors_{.voters = kept.sponsors},
      overrides_(kept.overrides),
      sound_in_(kept.sound_in),
      is_new_here_(hub.tombstone(id_) == nullptr) {}

Replica::Replica(Hub& hub, Recovery::Stored& stored, BatchNumber oldest)
    : hub_(hub),
      id_(stored.base->group),
      core_(make_core(hub, stored.ballot.ballot, stored.take_log())),
      applied_(stored.base->at.index),
      members_(stored.base->members),
      doubted_at_(hub.env.now()),
      term_ends_(stored.base->term_ends),
      overrides_(stored.ballot.overrides),
      base_{stored.base->at, members_, std::nullopt, term_ends_},
      sound_in_(stored.ballot.sound_in),
      replay_to_(stored.ballot.replay_to),
      batches_{{applied_ + 1, oldest}},
      written_ballot_(core_.ballot()),
      forks_(stored.base->forks),
      is_new_here_(false) {
  need_batches_from(oldest);
  core_.lose_state();
  core_.know_committed(replay_to_);
  check_invariants();
  if (!stored.base->checkpoint) return;
  base_.checkpoint = {stored.base->checkpoint->state};
  for (const uint64_t file : stored.base->checkpoint->files) {
    if (Result<FileHandle> handle = hub.files.open(file)) {
      base_.checkpoint->files.push_back(*std::move(handle));
    } else {
      base_.lacks_files = true;
      report_damage(handle.error().detail);
    }
  }
}

Replica::~Replica() {
  machine_tasks_.reset();
  machine_.reset();
  hub_.budget.count(-unflushed_bytes_, -log_bytes_);
  need_batches_from(UINT64_MAX);
}

bool Replica::votes_for_another_disk() const {
  return members_.votes(hub_.self) && members_.disk_of(hub_.self) != hub_.lives.current().disk;
}

std::string Replica::trouble() const {
  const std::vector<HostId>& voters = core_.log().members().voters;
  std::string down;
  for (const HostId voter : voters) {
    if (!hub_.peers.alive(voter)) down += fmt::format("{}node {}", down.empty() ? "" : ", ", node_of(voter));
  }
  const bool alone = voters.size() == 1 && voters.front() == hub_.self;
  if (const auto* repairing = std::get_if<Repairing>(&fate_)) {
    return fmt::format("damaged ({}), and {}", repairing->damage,
                       alone ? "there is no other replica to repair it from" : "being repaired from a peer");
  }
  if (!core_.sound() && core_.leader() == kNoHost) return describe_doubt(down);
  if (core_.wants_snapshot()) return "waiting for a snapshot from a peer";
  if (!core_.sound()) return "catching up";
  if (core_.leader() != kNoHost) return {};
  return down.empty() ? "electing a leader" : "no leader: cannot reach " + down;
}

Error Replica::not_leader() const { return fail(Errc::moved, "this host does not lead shard {}", id_); }

Status Replica::admit(size_t bytes, bool urgent) const {
  if (!serving()) return not_leader();
  const Leading& leading = *tenure();
  if (leading.handover && leading.handover->stage == Leading::Handover::Stage::draining) return not_leader();
  if (leading.proposals.size() >= kMostWaiting * (urgent ? 2 : 1)) {
    return fail(Errc::overloaded, "shard {} has too many writes waiting", id_);
  }
  if (urgent) return Done{};
  TRY(hub_.budget.admit(bytes >= kBulkCommandBytes));
  TRY(check_room_of_followers());
  if (bytes < kBulkCommandBytes) return Done{};
  // A bulk load waits for its slowest follower, which would otherwise need snapshot after snapshot. One whose
  // disk takes nothing would never catch up.
  for (const HostId voter : members_.voters) {
    if (hub_.peers.fitness(voter) == Fitness::bad_disk) continue;
    if (core_.lag(voter) > hub_.options.memory_bytes / 8) {
      return fail(Errc::overloaded, "node {} is behind on shard {}", node_of(voter), id_);
    }
  }
  return Done{};
}

// A follower whose disk is written to its end stops reads too, unless there is a majority without it.
Status Replica::check_room_of_followers() const {
  const auto full = std::ranges::find_if(members_.voters, [&](HostId voter) {
    return hub_.peers.is_short_of_room(voter) && hub_.peers.alive(voter);
  });
  const auto helps = [&](HostId voter) {
    return voter == hub_.self || (core_.lag(voter) && !hub_.peers.is_short_of_room(voter));
  };
  if (full == members_.voters.end() || members_.is_majority(helps)) return Done{};
  return fail(Errc::disk_full, "the disk of node {} is nearly full, and shard {} has no majority without it",
              node_of(*full), id_);
}

Future<Status> Replica::propose(Bytes command, bool urgent) {
  const bool paced = command.size() < kBulkCommandBytes;
  Future<Status> done = append(std::move(command), urgent);
  if (!done.ready()) paced ? hub_.pacer.add(id_) : hurry();
  return done;
}

Future<Status> Replica::propose_lazily(Bytes command) {
  hub_.flush_soon(*this);
  return append(std::move(command), /*urgent=*/true);
}

std::optional<Future<Done>> Replica::next_round() { return hub_.pacer.next_round(); }

void Replica::hurry() {
  if (!serving()) return;
  core_.hurry();
  hub_.flush_soon(*this);
}

Future<Status> Replica::append(Bytes command, bool urgent) {
  Future<Status> done(hub_.env);
  if (Status admitted = admit(command.size(), urgent); !admitted) {
    done.set(std::move(admitted));
    return done;
  }
  ++hub_.stats.proposals;
  tenure()->proposals.emplace_back(core_.propose(std::move(command)), done);
  return done;
}

Future<Status> Replica::confirm() {
  Future<Status> done(hub_.env);
  if (!serving()) {
    done.set(not_leader());
  } else if (core_.log().members().voters.size() == 1) {
    done.set(Done{});
  } else {
    tenure()->confirms.emplace_back(core_.confirm(), done);
    hub_.flush_soon(*this);
  }
  return done;
}

std::optional<Witness> Replica::witness() const {
  if (!core_.sound() || core_.leading() || is<Leaving>()) return std::nullopt;
  return Witness{id_, term(), hub_.self};
}

bool Replica::confirmed_by(const Witness& witness) const {
  const auto agrees = [&](HostId voter) { return voter == hub_.self || voter == witness.host; };
  const bool enough = witness.group == id_ && witness.term == term() && members().is_majority(agrees) &&
                      !hub_.peers.is_superseded(witness.host);
  return serving() && (enough || !enforced("witness"));
}

std::optional<Future<Done>> Replica::await_ceiling(Timestamp at) {
  if (serving() && pledges_.cover(at)) return std::nullopt;
  return hub_.ceilings.next_change();
}

void Replica::inform(HostId follower) {
  if (!serving()) return;
  core_.inform(follower);
  hub_.flush_soon(*this);
}

void Replica::report_damage(const std::string& what) {
  if (!is<Staying>()) return;
  spdlog::error("shard {} is damaged: {}", id_, what);
  fate_ = Repairing{what};
  ++hub_.stats.damaged;
  hub_.snapshots.forget_copies();
  hub_.advance_soon(*this);
}

void Replica::brief_core() {
  // Relief may take a checkpoint of the parent, which waits for the child's first commit.
  core_.set_congested(hub_.budget.congested() && has_committed());
  core_.set_reluctant(hub_.fitness() != Fitness::fit || is_badly_placed());
  constexpr Format kLotsFormat = 6;
  if (hub_.rpc.cluster_format() >= kLotsFormat) core_.set_lot(Random(id_).next());
  if (core_.is_heir() && hub_.overrides.heir_of(id_) != hub_.self) core_.disinherit();
  weigh_doubt();
}

void Replica::receive(HostId from, const raft::Message& message) {
  // It may wait long for its children, and must promise nothing meanwhile, even if it is added again.
  if (is<Leaving>() && !core_.leading()) return;
  if (core_.blank()) heard_at_ = hub_.env.now();
  // A vote in doubt says whether data is known to be lost, and the candidate may be the one who knows.
  const auto waits_in_doubt = [&] {
    return !core_.sound() &&
           (!hub_.peers.has_spoken(from) || (must_listen() && hub_.overrides.heir_of(id_) != from));
  };
  // This host may be an image from before the candidate joined, and has then sent it no ping to show that.
  const auto is_a_stranger = [&] { return !core_.log().members().has(from) && !hub_.peers.has_spoken(from); };
  const bool premature =
      std::holds_alternative<raft::RequestVote>(message.body) && (waits_in_doubt() || is_a_stranger());
  brief_core();
  if (const auto* append = std::get_if<raft::Append>(&message.body)) {
    uint64_t bytes = 0;
    for (const raft::EntryView& entry : append->entries) bytes += entry.data.size();
    // A heartbeat does not say how large the entries are that this replica lacks.
    core_.set_cramped(hub_.budget.cramped(append->entries.empty() ? hub_.options.reserve_bytes : bytes));
  }
  if (!premature) core_.step(from, message);
  hub_.advance_soon(*this);
}

void Replica::peer_changed(HostId peer) {
  if (!core_.log().members().has(peer) && core_.leader() != peer) return;
  brief_core();
  core_.peer_changed(peer);
  hub_.advance_soon(*this);
}

void Replica::tick() {
  brief_core();
  core_.tick();
  hub_.advance_soon(*this);
}

void Replica::slow_tick() {
  core_.slow_tick();
  if (has_unlogged_commit()) write_ballot();
  hub_.flush_soon(*this);
}

void Replica::hedge(raft::Awaited awaited) {
  core_.hedge(awaited);
  hub_.flush_soon(*this);
}

void Replica::know_committed(raft::EntryId entry, raft::Term tellers_term) {
  if (entry.index <= core_.commit() || !core_.log().holds(entry)) return;
  core_.observe(tellers_term);
  core_.know_committed(entry.index);
  hub_.advance_soon(*this);
}

bool Replica::quiet() const {
  return core_.quiet() && !is<Leaving>() &&
         (tenure() == nullptr || (!tenure()->move && !tenure()->handover && !members_.joint()));
}

bool Replica::abandoned() const { return core_.blank() && hub_.env.now() > heard_at_ + kBlankLifetime; }

void Replica::guarded(FunctionRef<void()> call) {
  try {
    call();
  } catch (const Damaged& damaged) {
    report_damage(damaged.what());
  }
}

bool Replica::advance(uint64_t& budget) {
  if (core_.diverged() && !is<Leaving>()) {
    spdlog::error("shard {} discards committed entries that its leader does not have", id_);
    ++hub_.stats.discarded;
    fate_ = Leaving{};
  }
  const auto usable = [&] { return machine_ && is<Staying>(); };
  const auto behind = [&] { return usable() && applied_ < core_.commit() && !awaiting_disk_; };
  if (checkpointing_.wanted() && parent_token_) start_checkpoint();
  release_parent();
  trust_missed_forks();
  const raft::Index applied_before = applied_;
  for (bool first = true; behind() && budget > 0 && hub_.has_time_to_apply(); first = false) {
    const size_t bytes = core_.log().at(applied_ + 1).data.size();
    if (!first && bytes > std::max(budget, kCostOfAnEntry)) break;  // It begins the next turn.
    budget -= std::min(budget, kCostOfAnEntry + bytes);
    guarded([&] { apply_next(/*patiently=*/true); });
  }
  if (usable()) machine_->caught_up();
  forget_settled_overrides();
  if (!(usable() && serving())) stop_leading();
  if (usable() && tenure() == nullptr && core_.leading() && applied_ >= core_.term_start()) start_leading();
  if (is<Repairing>() && machine_) drop_machine();
  if (Leading* leading = tenure()) {
    auto& confirms = leading->confirms;
    for (; !confirms.empty() && confirms.front().first <= core_.confirmed(); confirms.pop_front()) {
      confirms.front().second.set(Done{});
    }
    check_for_a_rival(*leading);
    if (leading->move || members_.joint()) steer_move(*leading);
    if (leading->handover) steer_handover(*leading);
  }
  core_.set_applied(applied_);
  if (applied_ != applied_before) count_unflushed();
  return !behind();
}

void Replica::count_unflushed() {
  if (!machine_) return;
  const uint64_t unflushed = machine_->unflushed_bytes();
  hub_.budget.count(unflushed - std::exchange(unflushed_bytes_, unflushed), 0);
}

bool Replica::has_room(bool bulky) {
  if (bulky) count_unflushed();  // Folding adds to it between entries.
  return hub_.budget.has_room(bulky);
}

Task<> Replica::await_disk(Task<Status> wait) {
  awaiting_disk_ = true;
  std::ignore = co_await wait;
  awaiting_disk_ = false;
  hub_.advance_soon(*this);
}

void Replica::apply_next(bool patiently) {
  const raft::EntryView entry = core_.log().at(applied_ + 1);
  if (tenure() != nullptr && entry.term != tenure()->term) stop_leading();
  if (!is<Staying>()) return;
  VARDE_CHECK(applied_ < core_.commit());
  if (entry.kind == raft::Kind::command) {
    if (!patiently) {
      machine_->apply(entry.data);
    } else if (std::optional<Task<Status>> wait = machine_->try_apply(entry.data)) {
      return machine_tasks_->spawn(await_disk(*std::move(wait)));
    }
  }
  if (entry.term != core_.log().id(applied_).term) note_end_of_term();
  applied_ = applied_ + 1;
  if (entry.kind == raft::Kind::members) adopt_members(core_.log().members_at(applied_));
  while (batches_.size() > 1 && batches_[1].first <= applied_ + 1) batches_.pop_front();
  Leading* leading = tenure();
  if (leading != nullptr && !leading->proposals.empty() && leading->proposals.front().first == applied_) {
    leading->proposals.front().second.set(Done{});
    leading->proposals.pop_front();
  }
}

void Replica::take_machine(std::unique_ptr<Machine> machine) {
  VARDE_CHECK(std::holds_alternative<Stateless>(phase_) && machine && applied_ == base_.at.index);
  machine_ = std::move(machine);
  phase_ = Applying{};
  count_unflushed();
}

void Replica::start_leading() {
  VARDE_CHECK(std::holds_alternative<Applying>(phase_) && core_.sound());
  if (machine_->reads_beneath_ceilings() && !pledges_.try_to_reach_floor()) return hub_.advance_later(*this);
  if (!awaiting_disk_) {
    guarded([&] {
      if (auto wait = machine_->prepare_to_lead()) machine_tasks_->spawn(await_disk(*std::move(wait)));
    });
  }
  if (awaiting_disk_ || !is<Staying>()) return;
  phase_ = Leading{core_.term()};
  ++hub_.stats.elections;
  hub_.quorums.forget();
  guarded([&] { machine_->lead(); });
}

void Replica::stop_leading() {
  if (tenure() == nullptr) return;
  const Leading ended = std::get<Leading>(std::exchange(phase_, Applying{}));
  hub_.quorums.forget();
  guarded([&] { machine_->follow(); });
  for (const auto& [index, done] : ended.proposals) {
    done.set(fail(Errc::outcome_unknown, "shard {} lost its leader during the write", id_));
  }
  for (const auto& [round, done] : ended.confirms) done.set(not_leader());
  if (ended.move) ended.move->done.set(not_leader());
  if (ended.handover) ended.handover->done.set(not_leader());
}

void Replica::drop_machine() {
  stop_leading();
  machine_tasks_.emplace();
  machine_.reset();
  phase_ = Stateless{};
  core_.lose_state();
  checkpointing_ = {};
  awaiting_disk_ = false;
  hub_.budget.count(-std::exchange(unflushed_bytes_, 0), 0);
  if (is<Repairing>()) abdicate();
}

// On both sides of the log: before records are appended, when they are durable, and when they are recovered.
void Replica::check_invariants() const {
  const raft::Log& log = core_.log();
  VARDE_CHECK(std::holds_alternative<Stateless>(phase_) == (machine_ == nullptr));
  VARDE_CHECK(base_.at.index <= applied_ && log.start().index <= applied_);
  VARDE_CHECK(applied_ <= core_.commit() && core_.commit() <= log.last().index);
  VARDE_CHECK(base_.at.term <= log.last().term && log.last().term <= core_.term());
  VARDE_CHECK(base_.members.version <= members_.version && members_.version <= log.members().version);
  VARDE_CHECK(sound_in_ <= hub_.lives.current().life.ordinal);
  VARDE_CHECK(machine_ || !checkpointing_.writing());
  VARDE_CHECK(!core_.leading() || (core_.sound() && log.members().votes(hub_.self)));
  VARDE_CHECK(tenure() == nullptr || tenure()->term <= core_.term());
}

void Replica::send(HostId to, uint64_t members_version, uint64_t incarnation, raft::Message message) {
  const bool campaigns = std::holds_alternative<raft::RequestVote>(message.body);
  RaftMessage sent{id_, members_version, std::move(message), campaigns ? claim() : std::nullopt};
  sent.incarnation = incarnation;
  sent.overrides = overrides_;
  pledges_.add_to(sent, to);
  hub_.rpc.send(to, sent);
}

void Replica::flush() {
  // What it has just taken in may have changed its members, and so who must know of its incarnation.
  if (!core_.sound()) weigh_doubt();
  raft::Effects effects = core_.take_effects();
  check_invariants();
  if (effects.write_ballot) write_ballot();
  if (effects.write_from) {
    pledges_.log_clock();  // So that it starts above every commit that it has acknowledged.
    write_entries(*effects.write_from);
  }
  if (replay_due_ > replay_to_) {
    replay_to_ = replay_due_;
    write_ballot();
  }
  if (effects.preferred) hub_.prefer(*effects.preferred);
  if (effects.sync_now) hub_.wal.hurry();
  const uint64_t version = core_.log().members().version,
                 incarnation = hub_.lives.current().incarnation.number;
  for (raft::Envelope& envelope : effects.send)
    send(envelope.to, version, incarnation, std::move(envelope.message));
  const auto once_written = [&](std::optional<raft::Receipt> receipt, std::vector<raft::Envelope> envelopes) {
    return [this, lifetime = std::weak_ptr(lifetime_), version, incarnation, receipt,
            envelopes = std::move(envelopes)] {
      if (lifetime.expired()) return;
      for (const auto& [to, message] : envelopes) send(to, version, incarnation, message);
      if (receipt) core_.persisted(*receipt);
      check_invariants();
      hub_.advance_soon(*this);
    };
  };
  // No other disk would show that this one has lost a commit.
  if (effects.receipt && lone())
    hub_.wal.when_capped(once_written(std::exchange(effects.receipt, std::nullopt), {}));
  if (effects.receipt || !effects.send_when_durable.empty())
    hub_.wal.when_durable(once_written(effects.receipt, std::move(effects.send_when_durable)));
  const Standing standing{core_.term(),           core_.leader(), version,
                          core_.wants_snapshot(), core_.sound(),  hub_.survey.is_calm(*this)};
  if (std::exchange(standing_, standing) != standing) {
    spdlog::debug("shard {}: term {}, leader {}, members v{}, log to {}, committed to {}; {}", id_, term(),
                  node_of(standing.leader), version, fmt::underlying(core_.log().last().index),
                  fmt::underlying(core_.commit()), trouble());
    hub_.survey_soon(id_);
    hub_.greet_first_company(core_.log().members());
    if (standing.wants_snapshot) hub_.snapshots.fetch(id_);
  }
  account();
}

void Replica::account() {
  const uint64_t bytes = core_.log().bytes();
  hub_.budget.count(0, bytes - std::exchange(log_bytes_, bytes));
}

void Replica::compact(raft::Index through) {
  core_.compact(through);
  account();
}

void Replica::compact_sparingly() {
  // Writers would wait for ever for one whose disk takes nothing.
  const auto is_stuck = [&](HostId host) {
    return hub_.peers.alive(host) &&
           (hub_.peers.fitness(host) == Fitness::bad_disk || hub_.peers.is_short_of_room(host));
  };
  const bool spares = core_.leading() && std::ranges::none_of(members_.others(hub_.self), is_stuck);
  const raft::Index held = spares ? core_.held_by_those_in_reach() : applied_;
  compact(std::min(held, hub_.snapshots.oldest_sent(id_)));
  if (held >= applied_) return;
  core_.announce();
  hub_.flush_soon(*this);
}

}  // namespace varde::replica
