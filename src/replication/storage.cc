// A replica's records in the log, and the ways in which it comes by a state: founding, recovery,
// checkpoints and snapshots.
#include <spdlog/spdlog.h>

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kCheckpointRetry = 500ms;

}  // namespace

void Replica::write_ballot() {
  const raft::Ballot before = std::exchange(written_ballot_, core_.ballot());
  VARDE_CHECK(before.term <= core_.term());
  VARDE_CHECK(before.term < core_.term() || before.vote == kNoHost || before.vote == core_.ballot().vote);
  if (core_.sound()) {
    sound_in_ = hub_.lives.current().life.ordinal;
    hub_.lives.note_soundness();
  }
  BallotRecord record = ballot_record();
  if (core_.blank() && (record.ballot.vote != kNoHost || !sponsors().empty())) hub_.keep_blank_ballot(record);
  if (!record.sponsors.empty()) hub_.lives.note_format(hub_.rpc.cluster_format());
  if (has_unlogged_commit()) {
    hub_.lives.note_format(hub_.rpc.cluster_format());
    record.commit = logged_commit_ = core_.log().id(core_.commit());
  }
  hub_.wal.append(std::move(record));
}

BallotRecord Replica::ballot_record() const {
  BallotRecord record{id_, core_.ballot(), sound_in_, replay_to_, overrides_};
  record.sponsors = sponsors();
  return record;
}

void Replica::write_entries(raft::Index first) {
  VARDE_CHECK(!core_.blank() && first > core_.log().start().index);
  while (!batches_.empty() && batches_.back().first >= first) batches_.pop_back();
  const BatchNumber batch = hub_.wal.open_batch();
  if (batches_.empty() || batches_.back().second != batch) batches_.emplace_back(first, batch);
  hub_.lives.note_format(hub_.rpc.cluster_format());
  if (core_.log().members_index() >= first) pledges_.log_clock();
  hub_.wal.append(EntriesRecord{id_, core_.log().id(first - 1), core_.log().read(first), known_commit()});
}

void Replica::write_base() {
  VARDE_CHECK(base_.at >= raft::kGenesis && base_.at.index <= core_.commit());
  VARDE_CHECK(base_.checkpoint || base_.at == raft::kGenesis);
  BaseRecord record{id_, base_.at, base_.members, std::nullopt, forks_, base_.term_ends};
  if (base_.checkpoint) {
    record.checkpoint = {base_.checkpoint->state};
    for (const FileHandle& file : base_.checkpoint->files) record.checkpoint->files.push_back(file->id);
  }
  hub_.lives.note_format(hub_.rpc.cluster_format());
  pledges_.log_clock();
  hub_.wal.append(std::move(record));
  // The records that told of its commits may now be released.
  if (core_.log().holds(logged_commit_) && logged_commit_.index <= core_.commit()) logged_commit_ = {};
  write_ballot();
  hub_.wal.hurry();  // Files and log space wait for it.
  hub_.budget.review_soon();
}

void Replica::need_batches_from(BatchNumber oldest) {
  hub_.budget.note_oldest_batch(id_, std::exchange(oldest_batch_, oldest), oldest);
}

void Replica::want_checkpoint() {
  checkpointing_.want();
  hub_.budget.note_wish(id_);
}

void Replica::rewrite() {
  need_batches_from(hub_.wal.open_batch());
  write_base();
  write_entries(base_.at.index + 1);
}

bool Replica::rewrite_if_unchanged() {
  // Damage may be a file that could not be opened, which a new record would no longer name.
  if (applied_ != base_.at.index || core_.blank() || !is<Staying>()) return false;
  rewrite();
  return true;
}

// Takes on a state from outside. The caller supplies the machine.
void Replica::adopt(Base base) {
  hub_.wal.when_durable([replaced = std::exchange(base_, std::move(base))] {});
  core_.install(base_.at, base_.members);
  applied_ = base_.at.index;
  members_ = base_.members;
  term_ends_ = base_.term_ends;
  sponsors_ = {};
  if (is<Repairing>()) fate_ = Staying{};
  hub_.revive(id_);
  rewrite();
  hub_.advance_soon(*this);
}

void Replica::restore() {
  if (!base_.checkpoint || !is<Staying>()) return;
  const bool empty = base_.checkpoint->state.empty() && base_.checkpoint->files.empty();
  core_.install(base_.at, base_.members);
  guarded([&] {
    Result<std::unique_ptr<Machine>> made = hub_.factory(*this, empty ? nullptr : &*base_.checkpoint);
    if (!made) return report_damage(made.error().detail);
    take_machine(*std::move(made));
  });
  if (!machine_) core_.lose_state();
}

bool Replica::rewind(raft::Log stored) {
  if (!may_reload() || stored.start() != base_.at || !core_.rewind(std::move(stored))) return false;
  applied_ = base_.at.index;
  members_ = base_.members;
  term_ends_ = base_.term_ends;
  batches_ = {{applied_ + 1, oldest_batch_}};
  fate_ = Staying{};
  hub_.advance_soon(*this);
  return true;
}

// Any other replica gets a new base from a peer.
bool Replica::holds_up_the_log() const {
  return may_reload() && lone() && base_.checkpoint &&
         oldest_batch_ < hub_.wal.start_of_newest(hub_.options.log_bytes + carried_bytes_ * 3 / 2);
}

void Replica::carry_forward(const raft::Log& stored) {
  if (!holds_up_the_log() || stored.start() != base_.at || stored.last() != core_.log().last()) return;
  carried_bytes_ = stored.bytes();
  need_batches_from(hub_.wal.open_batch());
  batches_ = {{base_.at.index + 1, oldest_batch_}};
  write_base();
  hub_.wal.append(EntriesRecord{id_, base_.at, stored.read(base_.at.index + 1)});
  hub_.schedule_flush();
}

void Replica::found(const Membership& members, Checkpoint initial) {
  core_.trust();
  adopt({raft::kGenesis, members, std::move(initial)});
  restore();
  if (members.voters.front() == hub_.self) core_.campaign();
}

bool Replica::install(Base snapshot, raft::Term senders_term, bool keys_have_leaders) {
  if (is<Leaving>() || has_dependants() || snapshot.at.index < applied_ + (machine_ ? 1 : 0)) return false;
  if (!may_install(snapshot, keys_have_leaders)) return false;
  drop_machine();
  if (core_.leading())
    core_.resign();  // Each term has one lead(), by a machine that knows all its proposals.
  core_.observe(senders_term);
  adopt(std::move(snapshot));
  restore();
  spdlog::debug("shard {}: installed a snapshot", id_);
  ++hub_.stats.snapshots_installed;
  return true;
}

void Replica::request_checkpoint() {
  want_checkpoint();
  hub_.budget.review_soon();
}

void Replica::start_checkpoint() {
  if (!machine_ || !is<Staying>() || checkpointing_.writing()) return;
  want_checkpoint();
  // Data files beside an empty log would look like a log that was lost.
  if (has_dependants() || hub_.env.now() < checkpoint_not_before_ || hub_.wal.durable() == 0) return;
  checkpointing_.begin();
  machine_tasks_->spawn(checkpoint());
}

Task<> Replica::checkpoint() {
  Base base{core_.log().id(applied_), members_, std::nullopt, term_ends_};
  const bool all_applied = applied_ == core_.log().last().index || batches_.empty();
  const BatchNumber oldest = all_applied ? hub_.wal.open_batch() : batches_.front().second;
  using enum CheckpointPurpose;
  const auto purpose = [this] {
    return hub_.snapshots.awaited(id_) ? send : parent_token_ || hub_.budget.pressed() ? urgent : routine;
  };
  std::optional<Future<Result<Checkpoint>>> started;
  guarded([&] { started = machine_->checkpoint_for(purpose(), [purpose] { return purpose() != routine; }); });
  if (!started) co_return;
  Result<Checkpoint> made = co_await *started;
  checkpointing_.end();
  count_unflushed();
  hub_.advance_soon(*this);
  hub_.budget.checkpoint_ended(made ? std::nullopt : std::optional(made.error()));
  if (!made) {
    spdlog::warn("cannot checkpoint shard {}: {}", id_, made.error().detail);
    checkpoint_not_before_ = hub_.env.now() + kCheckpointRetry;
    request_checkpoint();
    co_return;
  }
  VARDE_CHECK(base.at >= base_.at);
  base.checkpoint = *std::move(made);
  hub_.wal.when_durable([replaced = std::exchange(base_, std::move(base))] {});
  need_batches_from(oldest);
  write_base();
  ++hub_.stats.checkpoints;
  hub_.snapshots.checkpointed();
}

}  // namespace varde::replica
