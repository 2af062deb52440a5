// Proposing, applying and flushing.
#include "replica/replica.h"

#include <spdlog/spdlog.h>

#include "replica/hub.h"

namespace varde::replica {
namespace {

constexpr uint64_t kCostOfAnEntry = 16 << 10;  // In bytes of command, for sharing the loop.
constexpr size_t kMostWaiting = 16384;
constexpr size_t kBulkCommandBytes = 64 << 10;
constexpr Duration kBlankLifetime = 10s;

raft::Core make_core(Hub& hub, raft::Ballot ballot, raft::Log log) {
  return {hub.self, ballot, std::move(log), [&hub](HostId peer) { return hub.peers.alive(peer); },
          hub.env.random().next()};
}

}  // namespace

Replica::Replica(Hub& hub, GroupId id)
    : hub_(hub),
      id_(id),
      core_(make_core(hub, {}, {})),
      heard_at_(hub.env.now()),
      is_new_here_(hub.tombstone(id) == nullptr) {}

Replica::Replica(Hub& hub, const Recovery::Stored& stored, BatchNumber oldest)
    : hub_(hub),
      id_(stored.base->group),
      core_(make_core(hub, stored.ballot.ballot, stored.log())),
      applied_(stored.base->at.index),
      members_(stored.base->members),
      base_{stored.base->at, members_},
      sound_in_(stored.ballot.sound_in),
      replay_to_(stored.ballot.replay_to),
      oldest_batch_(oldest),
      batches_{{applied_ + 1, oldest}},
      is_new_here_(false) {
  core_.lose_state();
  core_.know_committed(replay_to_);
  if (!stored.base->checkpoint) return;
  base_.checkpoint = {stored.base->checkpoint->state};
  for (const uint64_t file : stored.base->checkpoint->files) {
    if (Result<FileHandle> handle = hub.files.open(file)) {
      base_.checkpoint->files.push_back(*std::move(handle));
    } else {
      report_damage(handle.error().detail);
    }
  }
}

Replica::~Replica() {
  machine_tasks_.reset();
  machine_.reset();
  hub_.budget.count(-unflushed_bytes_, -log_bytes_);
}

std::string Replica::trouble() const {
  const std::vector<HostId>& voters = core_.log().members().voters;
  std::string down;
  for (const HostId voter : voters) {
    if (!hub_.peers.alive(voter)) down += fmt::format("{}node {}", down.empty() ? "" : ", ", node_of(voter));
  }
  const bool alone = voters.size() == 1 && voters.front() == hub_.self;
  if (!damage_.empty()) {
    return fmt::format("damaged ({}), and {}", damage_,
                       alone ? "there is no other replica to repair it from" : "being repaired from a peer");
  }
  if (!core_.sound() && core_.leader() == kNoHost) {
    const std::string_view disk = core_.ballot().lossy ? "has lost data" : "may have been rolled back";
    if (alone && core_.ballot().lossy)
      return "its disk has lost data, and there is no other replica: an operator must accept the loss";
    return fmt::format("its disk {}: waiting for {}, or for an operator's override", disk,
                       down.empty() ? "the other replicas" : down);
  }
  if (core_.wants_snapshot()) return "waiting for a snapshot from a peer";
  if (!core_.sound()) return "catching up";
  if (core_.leader() != kNoHost) return {};
  return down.empty() ? "electing a leader" : "no leader: cannot reach " + down;
}

Error Replica::not_leader() const { return fail(Errc::moved, "this host does not lead shard {}", id_); }

Status Replica::admit(size_t bytes, bool urgent) const {
  if (!serving() || (handover_ && handover_->stage == Handover::Stage::draining)) return not_leader();
  if (proposals_.size() >= kMostWaiting * (urgent ? 2 : 1)) {
    return fail(Errc::overloaded, "shard {} has too many writes waiting", id_);
  }
  if (urgent) return Done{};
  TRY(hub_.budget.admit());
  if (bytes < kBulkCommandBytes) return Done{};
  // A bulk load waits for its slowest follower, which would otherwise need snapshot after snapshot.
  for (const HostId voter : members_.voters) {
    if (core_.lag(voter) > hub_.options.memory_bytes / 8) {
      return fail(Errc::overloaded, "node {} is behind on shard {}", node_of(voter), id_);
    }
  }
  return Done{};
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

Future<Status> Replica::propose_fork(Bytes command) {
  Future<Status> done = propose(std::move(command), /*urgent=*/true);
  if (!done.ready()) fork_proposed_ = core_.log().last().index;
  return done;
}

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
  proposals_.emplace_back(core_.propose(std::move(command)), done);
  return done;
}

Future<Status> Replica::confirm() {
  Future<Status> done(hub_.env);
  if (!serving()) {
    done.set(not_leader());
  } else if (core_.log().members().voters.size() == 1) {
    done.set(Done{});
  } else {
    confirms_.emplace_back(core_.confirm(), done);
    hub_.flush_soon(*this);
  }
  return done;
}

void Replica::report_damage(const std::string& what) {
  if (!damage_.empty()) return;
  spdlog::error("shard {} is damaged: {}", id_, what);
  damage_ = what;
  ++hub_.stats.damaged;
  hub_.snapshots.forget_copies();
  hub_.advance_soon(*this);
}

void Replica::brief_core() {
  // Relief may take a checkpoint of the parent, which waits for the child's first commit.
  core_.set_congested(hub_.budget.congested() && has_committed());
  core_.set_reluctant(hub_.fitness() != Fitness::fit);
  if (hub_.peers.rolled_back() || hub_.refilling()) core_.note_loss();
}

void Replica::receive(HostId from, const raft::Message& message) {
  // It may wait long for its children, and must promise nothing meanwhile, even if it is added again.
  if (removal_ && !core_.leading()) return;
  if (core_.blank()) heard_at_ = hub_.env.now();
  // A vote in doubt says whether data is known to be lost, and the candidate may be the one who knows.
  const bool premature = !core_.sound() && std::holds_alternative<raft::RequestVote>(message.body) &&
                         !hub_.peers.has_testified(from);
  brief_core();
  if (!premature) core_.step(from, message);
  hub_.advance_soon(*this);
}

void Replica::peer_changed(HostId peer) {
  if (!core_.log().members().has(peer) && core_.leader() != peer) return;
  brief_core();
  consider_testimony();
  core_.peer_changed(peer);
  hub_.advance_soon(*this);
}

void Replica::tick() {
  core_.tick();
  hub_.advance_soon(*this);
}

void Replica::slow_tick() {
  core_.slow_tick();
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

bool Replica::trust() {
  if (core_.sound()) return false;
  core_.trust();
  hub_.advance_soon(*this);
  return true;
}

void Replica::consider_testimony() {
  if (core_.sound() || !hub_.vouched_since(sound_in_)) return;
  if (std::ranges::any_of(core_.log().members().voters, [&](HostId voter) {
        return !hub_.peers.alive(voter) || hub_.peers.fitness(voter) == Fitness::bad_disk;
      })) {
    trust();
  }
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
  if (core_.diverged() && !removal_) {
    spdlog::error("shard {} discards committed entries that its leader does not have", id_);
    removal_ = Membership{};
  }
  const auto usable = [&] { return machine_ && damage_.empty() && !removal_; };
  const auto behind = [&] { return usable() && applied_ < core_.commit() && !awaiting_disk_; };
  if (checkpoint_requested_ && parent_token_) start_checkpoint();
  release_parent();
  while (behind() && budget > 0) {
    budget -= std::min(budget, kCostOfAnEntry + core_.log().at(applied_ + 1).data.size());
    guarded([&] { apply_next(/*patiently=*/true); });
  }
  if (led_term_ && !(usable() && serving())) stop_leading();
  if (usable() && !led_term_ && core_.leading() && applied_ >= core_.term_start()) {
    led_term_ = core_.term();
    ++hub_.stats.elections;
    guarded([&] { machine_->lead(); });
  }
  if (!damage_.empty() && machine_) drop_machine();
  for (; !confirms_.empty() && confirms_.front().first <= core_.confirmed(); confirms_.pop_front()) {
    confirms_.front().second.set(Done{});
  }
  if (move_) steer_move();
  if (handover_) steer_handover();
  core_.set_applied(applied_);
  if (machine_) {
    const uint64_t unflushed = machine_->unflushed_bytes();
    hub_.budget.count(unflushed - std::exchange(unflushed_bytes_, unflushed), 0);
  }
  return !behind();
}

Task<> Replica::await_disk(Task<Status> wait) {
  awaiting_disk_ = true;
  std::ignore = co_await wait;
  awaiting_disk_ = false;
  hub_.advance_soon(*this);
}

void Replica::apply_next(bool patiently) {
  const raft::EntryView entry = core_.log().at(applied_ + 1);
  if (led_term_ && entry.term != *led_term_) stop_leading();
  if (!damage_.empty()) return;
  if (entry.kind == raft::Kind::command) {
    if (!patiently) {
      machine_->apply(entry.data);
    } else if (std::optional<Task<Status>> wait = machine_->try_apply(entry.data)) {
      return machine_tasks_->spawn(await_disk(*std::move(wait)));
    }
  }
  applied_ = applied_ + 1;
  if (entry.kind == raft::Kind::members) adopt_members(core_.log().members_at(applied_));
  while (batches_.size() > 1 && batches_[1].first <= applied_ + 1) batches_.pop_front();
  if (!proposals_.empty() && proposals_.front().first == applied_) {
    proposals_.front().second.set(Done{});
    proposals_.pop_front();
  }
}

void Replica::stop_leading() {
  if (!std::exchange(led_term_, std::nullopt)) return;
  guarded([&] { machine_->follow(); });
  for (const auto& [index, done] : std::exchange(proposals_, {})) {
    done.set(fail(Errc::outcome_unknown, "shard {} lost its leader during the write", id_));
  }
  for (const auto& [round, done] : std::exchange(confirms_, {})) done.set(not_leader());
  fork_proposed_ = {};
  if (move_) std::exchange(move_, std::nullopt)->done.set(not_leader());
  if (handover_) std::exchange(handover_, std::nullopt)->done.set(not_leader());
}

void Replica::drop_machine() {
  stop_leading();
  machine_tasks_.emplace();
  machine_.reset();
  core_.lose_state();
  checkpointing_ = checkpoint_requested_ = awaiting_disk_ = false;
  hub_.budget.count(-std::exchange(unflushed_bytes_, 0), 0);
  if (!damage_.empty()) abdicate();
}

void Replica::flush() {
  raft::Effects effects = core_.take_effects();
  if (effects.write_ballot) write_ballot();
  if (effects.write_from) write_entries(*effects.write_from);
  if (replay_due_ > replay_to_) {
    replay_to_ = replay_due_;
    write_ballot();
  }
  if (effects.preferred) hub_.prefer(*effects.preferred);
  if (effects.sync_now) hub_.wal.hurry();
  const uint64_t version = core_.log().members().version;
  for (raft::Envelope& envelope : effects.send) {
    hub_.rpc.send(envelope.to, RaftMessage{id_, version, std::move(envelope.message)});
  }
  if (effects.receipt || !effects.send_when_durable.empty()) {
    hub_.wal.when_durable([this, lifetime = std::weak_ptr(lifetime_), version, receipt = effects.receipt,
                           envelopes = std::move(effects.send_when_durable)] {
      if (lifetime.expired()) return;
      for (const auto& [to, message] : envelopes) hub_.rpc.send(to, RaftMessage{id_, version, message});
      if (receipt) core_.persisted(*receipt);
      hub_.advance_soon(*this);
    });
  }
  const Standing standing{core_.term(), core_.leader(), version, core_.wants_snapshot(), core_.sound()};
  if (std::exchange(standing_, standing) != standing) {
    spdlog::debug("shard {}: term {}, leader {}, members v{}, log to {}, committed to {}; {}", id_, term(),
                  node_of(standing.leader), version, fmt::underlying(core_.log().last().index),
                  fmt::underlying(core_.commit()), trouble());
    hub_.survey_soon();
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

}  // namespace varde::replica
