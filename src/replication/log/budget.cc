#include "replication/log/budget.h"

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kReviewDelay = 5ms;  // So that requests for one are gathered.
constexpr size_t kConcurrentCheckpoints = 4;
constexpr uint32_t kStuckTicks = 6;
constexpr Duration kFailingFor = 3s;
constexpr Duration kFailuresForgottenAfter = 60s;     // A disk may retry for long before it fails.
constexpr uint64_t kCheaperThanASnapshot = 16 << 10;  // Bytes of one group's entries.
constexpr Duration kPatienceWithFollowers = 2s;

// The bytes of each group's applied entries, largest first.
std::vector<std::pair<uint64_t, GroupId>> longest_applied_logs(const Hub& hub) {
  std::vector<std::pair<uint64_t, GroupId>> logs;
  for (const auto& [id, replica] : hub.replicas()) {
    if (const uint64_t bytes = replica->core().log().bytes({}, replica->applied()))
      logs.emplace_back(bytes, id);
  }
  std::ranges::sort(logs, std::greater());
  return logs;
}

}  // namespace

// Of the reserve, data files leave an eighth to the log, and large entries a sixteenth to other records.
Budget::Budget(Hub& hub) : hub_(hub), timer_(hub.env) { hub.files.leave_free(hub.options.reserve_bytes / 8); }

void Budget::count(uint64_t unflushed_bytes, uint64_t log_bytes) {
  const uint64_t memory = hub_.options.memory_bytes;
  const uint64_t unflushed_before = std::exchange(unflushed_bytes_, unflushed_bytes_ + unflushed_bytes);
  const uint64_t log_before = std::exchange(log_bytes_, log_bytes_ + log_bytes);
  if (unflushed_bytes_ > std::max(unflushed_before, memory / 2) ||
      log_bytes_ > std::max(log_before, memory / 4)) {
    review_soon();
  }
}

void Budget::note_oldest_batch(GroupId group, BatchNumber before, BatchNumber now) {
  by_oldest_batch_.erase({before, group});
  if (now != UINT64_MAX) by_oldest_batch_.emplace(now, group);
}

void Budget::forget_fulfilled_wishes() {
  std::erase_if(wishing_, [&](GroupId id) {
    const Replica* replica = hub_.find(id);
    return replica == nullptr || !(replica->checkpointing() || replica->checkpoint_requested());
  });
}

void Budget::log_written() {
  if (free_bytes_ < 2 * hub_.options.reserve_bytes) free_bytes_ = hub_.env.disk().free_bytes();
  if (hub_.wal.disk_bytes() > reviewed_disk_bytes_ + hub_.options.log_bytes / 16) review_soon();
  reviewed_disk_bytes_ = std::min(reviewed_disk_bytes_, hub_.wal.disk_bytes());
  if (!hub_.wal.failure()) stuck_ticks_ = 0;
}

void Budget::review_soon() {
  if (!std::exchange(scheduled_, true)) timer_.start(kReviewDelay, [this] { review(); });
}

void Budget::tick() {
  free_bytes_ = hub_.env.disk().free_bytes();
  const bool idle = std::exchange(durable_at_tick_, hub_.wal.durable()) == hub_.wal.durable();
  stuck_ticks_ = idle && hub_.wal.writing() ? stuck_ticks_ + 1 : 0;
  hangs_ = hub_.files.hangs_after(Peers::kTick);
  // A snapshot, or the shard's departure, may have left nothing to try again.
  forget_fulfilled_wishes();
  if (wishing_.empty()) failed_checkpoints_.reset();
  live_bytes_.reset();
  hub_.wal.hurry();
  idle ? hub_.wal.cap() : hub_.wal.submit();
  if (unfinished_) review_soon();
}

void Budget::checkpoint_ended(const std::optional<Error>& failure) {
  if (!failure) return failed_checkpoints_.reset();
  if (failure->code != Errc::io) return;
  const Instant now = hub_.env.now();
  const bool goes_on = failed_checkpoints_ && now < failed_checkpoints_->last + kFailuresForgottenAfter;
  failed_checkpoints_ = {goes_on ? failed_checkpoints_->first : now, now, failure->detail};
}

bool Budget::checkpoints_fail() const {
  return failed_checkpoints_ && failed_checkpoints_->last >= failed_checkpoints_->first + kFailingFor &&
         hub_.env.now() < failed_checkpoints_->last + kFailuresForgottenAfter;
}

// The log alone keeps commits safe, but the memory that they take is freed only by checkpoints.
bool Budget::disk_unfit() const {
  return hub_.wal.failure() || stuck_ticks_ >= kStuckTicks || hangs_.read ||
         ((checkpoints_fail() || hangs_.write) && pressed());
}

std::optional<Error> Budget::disk_trouble() const {
  const NodeId node = node_of(hub_.self);
  if (const std::optional<Error>& failure = hub_.wal.failure()) {
    return fail(failure->code == Errc::disk_full ? Errc::disk_full : Errc::overloaded,
                "node {} cannot write its log: {}", node, failure->detail);
  }
  if (free_bytes_ < hub_.options.reserve_bytes) {
    return fail(Errc::disk_full, "the disk of node {} is nearly full: {} bytes are free", node, free_bytes_);
  }
  if (checkpoints_fail())
    return fail(Errc::overloaded, "node {} cannot write its data files: {}", node, failed_checkpoints_->why);
  if (disk_unfit()) return fail(Errc::overloaded, "the disk of node {} does not respond", node);
  return std::nullopt;
}

// Bulky writes stop first, or they would leave none for fixes.
bool Budget::has_room(bool bulky) const {
  const uint64_t memory = hub_.options.memory_bytes, allowed = bulky ? memory : memory + memory / 4;
  return unflushed_bytes_ + log_bytes_ <= allowed && hub_.wal.backlog_bytes() <= allowed / 4;
}

Status Budget::admit(bool bulky) const {
  // A disk that is merely slow holds nothing up while the followers' disks make a majority.
  if (hub_.wal.failure() || free_bytes_ < hub_.options.reserve_bytes) return *disk_trouble();
  if (has_room(bulky)) return Done{};
  const NodeId node = node_of(hub_.self);
  if (unflushed_bytes_ + log_bytes_ <= hub_.options.memory_bytes)
    return fail(Errc::overloaded, "node {} is writing its log as fast as its disk allows", node);
  return fail(
      Errc::overloaded,
      "node {} has no memory for more writes until it has saved earlier ones, as fast as its disk allows "
      "and its processor has time",
      node);
}

bool Budget::pressed() const {
  return unflushed_bytes_ > hub_.options.memory_bytes / 2 ||
         hub_.wal.disk_bytes() > hub_.options.log_bytes * 3 / 2;
}

bool Budget::congested() const {
  const uint64_t memory = hub_.options.memory_bytes;
  return unflushed_bytes_ > memory + memory / 2 || hub_.wal.backlog_bytes() > memory / 2;
}

// Reads, elections and joins need small entries, so those may go further. Other hosts share the disk, and may
// be taking as much at this moment.
bool Budget::cramped(uint64_t entry_bytes) const {
  const uint64_t reserve = hub_.options.reserve_bytes;
  const uint64_t kept = std::min(reserve / 16, reserve / 256 + 16 * entry_bytes);
  return free_bytes_ < reserve && free_bytes_ < kept + hub_.wal.backlog_bytes();
}

bool Budget::short_of_room() const { return free_bytes_ < hub_.options.reserve_bytes / 4; }

bool Budget::must_keep_leading(const Membership& members) const {
  const std::optional<Error>& failure = hub_.wal.failure();
  const bool can_read = hub_.fitness() == Fitness::fit || (failure && failure->code == Errc::disk_full);
  const auto can_store = [&](HostId voter) {
    if (voter == hub_.self) return !failure && !short_of_room();
    return hub_.peers.alive(voter) && !hub_.peers.is_short_of_room(voter);
  };
  return can_read && !members.is_majority(can_store);
}

void Budget::review() {
  scheduled_ = false;
  reviewed_disk_bytes_ = hub_.wal.disk_bytes();
  compact_logs();
  const BatchNumber keep_from = first_batch_to_keep();
  start_checkpoints(keep_from);
  BatchNumber oldest = hub_.rewrite_own_records(keep_from);
  if (!by_oldest_batch_.empty()) oldest = std::min(oldest, by_oldest_batch_.begin()->first);
  hub_.wal.release(oldest);
  hub_.wal.submit();
  unfinished_ |= oldest < keep_from || log_bytes_ > hub_.options.memory_bytes / 4;
}

// What must be written again does not count, or a small limit would rewrite it for ever.
BatchNumber Budget::first_batch_to_keep() {
  if (!live_bytes_ && hub_.wal.disk_bytes() > hub_.options.log_bytes) {
    uint64_t& bytes = live_bytes_.emplace();
    for (const auto& [id, replica] : hub_.replicas()) {
      const raft::Log& log = replica->core().log();
      bytes += 128 + log.bytes(replica->applied(), log.last().index);
      if (const auto& checkpoint = replica->base().checkpoint) bytes += checkpoint->state.size();
    }
  }
  return hub_.wal.start_of_newest(hub_.options.log_bytes + 2 * live_bytes_.value_or(0));
}

// Applied entries are kept for followers that lack them. The longest logs give way first. Entries that a
// living follower has yet to get, or that follow a snapshot on its way, may take twice the room: dropping
// them costs a snapshot. They keep half of that whatever is unapplied, and short logs stay. Writers then wait
// instead, but not for long, since the follower may be far slower than a majority.
void Budget::compact_logs() {
  const uint64_t limit = hub_.options.memory_bytes / 4;
  const std::optional<Instant> waiting_since = std::exchange(writers_wait_since_, std::nullopt);
  if (log_bytes_ <= limit) return;
  for (const auto& [bytes, id] : longest_applied_logs(hub_)) {
    if (log_bytes_ > limit - limit / 8) hub_.find(id)->compact_sparingly();
  }
  if (log_bytes_ <= 2 * limit) return;
  const auto logs = longest_applied_logs(hub_);
  uint64_t kept = 0;
  for (const auto& [bytes, id] : logs) kept += bytes;
  const Instant now = hub_.env.now();
  const bool is_overdue = waiting_since && now >= *waiting_since + kPatienceWithFollowers;
  for (const auto& [bytes, id] : logs) {
    if (log_bytes_ <= 2 * limit || kept <= limit) return;
    if (bytes < kCheaperThanASnapshot && !is_overdue) {
      if (waiting_since || !has_room(/*bulky=*/false)) writers_wait_since_ = waiting_since.value_or(now);
      return;
    }
    hub_.find(id)->compact(hub_.find(id)->applied());
    kept -= bytes;
  }
}

// In order. Where memory is short, any may be the largest.
std::vector<Replica*> Budget::candidates_for_checkpoints(BatchNumber keep_from) const {
  std::vector<Replica*> candidates;
  if (unflushed_bytes_ > hub_.options.memory_bytes / 2) {
    for (const auto& [id, replica] : hub_.replicas()) candidates.push_back(replica.get());
    return candidates;
  }
  std::set<GroupId> groups = wishing_;
  for (const auto& [oldest, id] : by_oldest_batch_) {
    if (oldest >= keep_from) break;
    groups.insert(id);
  }
  for (const GroupId id : groups) candidates.push_back(hub_.find(id));
  return candidates;
}

void Budget::start_checkpoints(BatchNumber keep_from) {
  size_t running = 0;
  uint64_t staying = unflushed_bytes_;
  forget_fulfilled_wishes();
  std::vector<Replica*> waiting;
  for (Replica* replica : candidates_for_checkpoints(keep_from)) {
    if (replica->checkpointing()) {
      ++running;
      staying -= replica->unflushed_bytes();
    } else if (replica->oldest_batch() >= keep_from || !replica->rewrite_if_unchanged() ||
               replica->checkpoint_requested()) {
      waiting.push_back(replica);
    }
  }
  const auto is_due = [&](const Replica* replica) {
    const bool too_large = staying > hub_.options.memory_bytes / 2 && replica->unflushed_bytes() > 0;
    return too_large || replica->checkpoint_requested() || replica->oldest_batch() < keep_from;
  };
  std::erase_if(waiting, std::not_fn(is_due));
  std::ranges::sort(waiting, std::greater(),
                    [](const Replica* each) { return std::pair(each->unflushed_bytes(), each->id()); });
  unfinished_ = false;
  for (Replica* replica : waiting) {
    if (!is_due(replica)) continue;
    // A small shard would be last for ever on a busy host, and its peer fetches only a few at a time.
    const bool awaited = replica->checkpoint_requested() && hub_.snapshots.awaited(replica->id());
    if (running < kConcurrentCheckpoints * (awaited ? 2 : 1)) replica->start_checkpoint();
    if (replica->checkpointing()) {
      ++running;
      staying -= replica->unflushed_bytes();
    } else {
      unfinished_ = true;
    }
  }
}

}  // namespace varde::replica
