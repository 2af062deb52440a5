#include "replication/group/hub.h"

#include <spdlog/spdlog.h>

#include "base/rules.h"
#include "replication/group/reload.h"
#include "replication/group/scrub.h"

namespace varde::replica {
namespace {

constexpr Duration kGroupTick = 50ms;
constexpr Duration kLater = 10ms;
constexpr uint64_t kApplyBytesPerTurn = 1 << 20;
constexpr Duration kApplyEffortPerTurn = 16ms, kApplyTimePerTurn = 150ms;  // The second binds a slow host.
constexpr uint64_t kTicksPerInquiry = 8;
constexpr size_t kLookedAtOnce = 128;
constexpr const char* kRefillingMark = "refilling";  // How data format 1 marked a replaced disk.

// Whether the two may be part of one majority. A replica that is only being added or filled need not wait.
bool may_count_together(const raft::Core& core, HostId self, HostId peer) {
  const Membership& members = core.log().members();
  return core.blank() ? core.sound() : members.votes(self) && (members.votes(peer) || !members.has(peer));
}

// Logs name their cluster from format 3 on. An earlier folder shows it by its copy of the catalogue.
Status check_cluster(const std::optional<LifeRecord>& life, const ReplicaOptions& options) {
  const bool is_named = life && life->cluster != 0;
  if (!is_named && options.node.cluster == 0) return Done{};
  const std::optional<uint64_t> cluster = is_named                       ? life->cluster
                                          : options.directory != nullptr ? options.directory->cluster()
                                                                         : std::nullopt;
  if (cluster && *cluster != options.node.cluster)
    return Error{Errc::invalid, "its folder is from another cluster than the node's `identity` file"};
  if (cluster || !life || options.node.predates_names) return Done{};
  return Error{
      Errc::invalid,
      "its folder is of an earlier release than the node's `identity` file, and does not show which "
      "cluster it is from. Put back the whole data folder or, if other nodes hold its shards, remove "
      "this one"};
}

}  // namespace

Hub::Hub(Rpc& rpc, FilePool& files, ReplicaOptions options, Replicas::Factory factory)
    : rpc(rpc),
      env(rpc.env()),
      files(files),
      self(rpc.self()),
      options(std::move(options)),
      factory(std::move(factory)),
      wal(
          env, this->options.log_bytes / 16, [this] { log_written(); },
          [this] { lives.note(wal.durable()); }),
      lives(env, self, this->options.node.precedence, wal,
            {.changed =
                 [this] {
                   peers.ping_all();
                   reconsider_doubts();
                 },
             .recorded = [this](HostId peer) { recorded(peer); },
             .superseded = [this] { doubt_again(); }}),
      ceilings(rpc, wal, lives,
               {.ping = [this](HostId peer) { peers.ping(peer); }, .logged = [this] { schedule_flush(); }}),
      bulletin(env, wal,
               [this] {
                 ceilings.log();  // With the format, which the record needs.
                 schedule_flush();
               }),
      peers(rpc, lives, ceilings, vitals, links,
            {.changed =
                 [this](HostId peer) {
                   overrides.drop_spent_mandates();
                   for (const auto& [id, replica] : replicas_) replica->peer_changed(peer);
                   schedule_flush();
                 },
             .disagrees = [this](HostId peer) { tell_following(peer); }}),
      lone_voters(*this),
      budget(*this),
      pacer(*this),
      snapshots(*this),
      yield_(env),
      later_timer_(env),
      hedge_timer_(env),
      group_timer_(env),
      timer_(env) {
  rpc.on<RaftMessage>([this](HostId from, const RaftMessage& message) { receive(from, message); });
  rpc.on<Following>([this](HostId from, const Following& following) { receive(from, following); });
  rpc.on<Inquiry>([this](HostId from, const Inquiry& inquiry) { receive(from, inquiry); });
  rpc.on<Roster>([this](HostId, const Roster& roster) {
    if (Replica* replica = find(roster.group)) replica->learn(roster.members);
  });
  rpc.on<Forks>([this](HostId, const Forks& forks) {
    if (Replica* replica = find(forks.group)) replica->learn(forks);
  });
}

Hub::~Hub() { by_id_.clear(); }

// Nothing is written or removed until everything that decides what is kept has been read.
Status Hub::recover() {
  Status recovered = read_and_resume();
  if (recovered) return recovered;
  files.keep_all();
  return fail(recovered.error().code, "lane-{} cannot start: {}", lane_of(self), recovered.error().detail);
}

// Opens the files that any record names. False if one that a replica needs is missing.
Result<bool> Hub::open_files(const Recovery& recovery, const std::set<uint64_t>& named) {
  std::set<uint64_t> missing;
  for (const uint64_t id : named) {
    if (Result<FileHandle> file = files.open(id); file.is(Errc::not_found)) {
      missing.insert(id);
    } else {
      recovered_files_.push_back(TRY(std::move(file)));
    }
  }
  return std::ranges::none_of(recovery.groups, [&](const auto& each) {
    const std::optional<BaseRecord>& base = each.second.base;
    return base && base->checkpoint &&
           std::ranges::any_of(base->checkpoint->files, [&](uint64_t id) { return missing.contains(id); });
  });
}

Status Hub::read_and_resume() {
  TRY(lone_voters.check_mark());
  TRY(ceilings.read());
  Recovery recovery;
  std::set<uint64_t> named;
  const Wal::Found found = TRY(wal.recover([&](Record record) {
    if (const auto* base = std::get_if<BaseRecord>(&record); base != nullptr && base->checkpoint)
      named.insert(base->checkpoint->files.begin(), base->checkpoint->files.end());
    recovery.add(std::move(record));
  }));
  const LifeRecord last = recovery.life.value_or(LifeRecord{self});
  if (last.host != self) {
    return fail(Errc::invalid, "the disk belongs to lane {} of node {}, not to lane {} of node {}",
                lane_of(last.host), node_of(last.host), lane_of(self), node_of(self));
  }
  TRY(check_cluster(recovery.life, options));
  const bool refilling = TRY(env.disk().has(kRefillingMark));
  TRY(marks.read(last.format));
  const bool knows_all_aside = TRY(aside.read());
  const bool has_all_files = TRY(open_files(recovery, named)) && knows_all_aside;

  rpc.learn_format(last.format);
  wal.resume();
  if (found.lossy) spdlog::error("part of the log is corrupt: every replica here needs its peers to go on");
  disk_was_empty_ = found.last == 0 && !found.lossy;
  bool known_loss = found.lossy || (disk_was_empty_ && options.replaces_a_disk);
  for (auto& [id, stored] : recovery.groups) {
    known_loss |= std::exchange(stored.ballot.ballot.lossy, false);
  }
  if (refilling) {
    known_loss = true;
    wal.when_durable([this] { std::ignore = env.disk().remove(kRefillingMark); });
  }
  lives.start(recovery, found, known_loss, options.node.cluster);
  for (auto& [id, stored] : recovery.groups) {
    if (stored.base) continue;
    if (found.lossy || !lives.unbroken_since(stored.ballot.sound_in)) stored.ballot.sponsors.clear();
    if (stored.ballot.ballot.vote != kNoHost || !stored.ballot.sponsors.empty())
      keep_blank_ballot(stored.ballot);
  }
  if (options.node.on_first_sync)
    wal.when_durable([this] { env.offload(Work::log, options.node.on_first_sync, [] {}); });
  ceilings.recover(recovery.ceiling);
  bulletin.recover(std::move(recovery.bulletin));
  tombstones_ = std::move(recovery.tombstones);
  rewrite_own_records(UINT64_MAX);

  for (auto& [id, stored] : recovery.groups) {
    if (!stored.base) continue;
    if (found.lossy) stored.ballot.sound_in = 0;
    Replica& replica = *(replicas_[id] = std::make_unique<Replica>(*this, stored, found.oldest));
    stored.tail = {};
    by_id_[id] = &replica;
    survey.note(id);
    replica.recall_commit(stored.commit);
    if (found.lossy) replica.rewrite_if_unchanged();
    advance_soon(replica);
  }
  // The last batch may have come from the page cache. Until it is durable, a power cut can bring back a
  // checkpoint that it replaced.
  wal.when_durable([this] { recovered_files_.clear(); });
  // Until a loss has been repaired or accepted, a file that no record names may be the last of a shard.
  // And until the folder is synced, a power cut can bring back a segment that names it.
  if (has_all_files && !has_unrepaired_loss() && env.disk().sync()) std::ignore = files.sweep();
  for (const auto& [id, replica] : replicas_) replica->restore();
  for (const auto& [id, replica] : replicas_) replica->replay_forks();
  reconsider_doubts();
  lone_voters.start();
  custody.start();
  tell_of_company();
  budget.review_soon();
  timer_.start(0ns, [this] { tick(); });
  tasks_.spawn(scrub(*this));
  tasks_.spawn(reload_damaged(*this));
  return Done{};
}

bool Hub::has_unrepaired_loss() const {
  if (lives.renewed() || replicas_.empty()) return lives.current().disk != DiskId{};
  return std::ranges::any_of(replicas_, [&](const auto& each) {
    const raft::Core& core = each.second->core();
    return core.log().members().votes(self) && core.lost_data();
  });
}

BatchNumber Hub::rewrite_own_records(BatchNumber keep_from) {
  if (own_batch_ >= keep_from) return own_batch_;
  lives.write_records();
  ceilings.write_record();
  bulletin.write_record();
  for (const auto& [group, record] : tombstones_) wal.append(record);
  for (const auto& [group, record] : blank_ballots_) wal.append(record);
  return own_batch_ = wal.open_batch();
}

Future<Status> Hub::verify(const FileHandle& handle, Work kind) {
  return offload(env, kind, [check = options.verify_file, file = handle->file] {
    return check ? check(*file) : Status(Done{});
  });
}

void Hub::reconsider_doubts() {
  for (const auto& [id, replica] : replicas_) replica->reconsider();
  schedule_flush();
}

void Hub::recorded(HostId peer) {
  peers.ping(peer);
  tell_of_company();
}

// The first ping would otherwise wait for a tick, by which time the group may have grown and committed.
void Hub::greet_first_company(const Membership& members) {
  const auto is_outsider = [&](HostId host) { return node_of(host) != node_of(self); };
  if (!options.node.on_company || told_of_company_ || std::ranges::none_of(members.others(self), is_outsider))
    return;
  watch_peers();
  peers.ping_all();
}

// Another thread may mark the growth. The first must then have met a node too, to know of its removal.
std::vector<HostId> Hub::strangers() const {
  if (!options.node.on_company || told_of_company_ || lane_of(self) != 0 || options.directory == nullptr)
    return {};
  return options.directory->acquaintances();
}

// In line with the log, so that no later batch is acknowledged before it.
void Hub::tell_of_company() {
  if (options.node.on_company && lives.knows_another_node() && !std::exchange(told_of_company_, true))
    env.offload(Work::log, options.node.on_company, [] {});
}

void Hub::doubt_again() {
  sound_when_abandoned_.clear();
  for (auto& [group, record] : blank_ballots_) {
    if (record.sponsors.empty()) continue;
    record = {group, record.ballot};
    wal.append(record);
  }
  for (const auto& [id, replica] : replicas_) replica->distrust();
}

void Hub::retire() {
  retiring_ = true;
  update_fitness();
}

void Hub::update_fitness() {
  fitness_ = budget.disk_unfit() ? Fitness::bad_disk : retiring_ ? Fitness::retiring : Fitness::fit;
  peers.set_fitness(fitness_, budget.short_of_room());
}

void Hub::log_written() {
  if (const auto took = wal.last_small_write()) vitals.note_log_write(*took);
  budget.log_written();
  update_fitness();
  peers.set_durable(wal.durable());
  schedule_flush();
}

Replica* Hub::find(GroupId group) const {
  const auto found = by_id_.find(group);
  return found == by_id_.end() ? nullptr : found->second;
}

Replica& Hub::find_or_add(GroupId group) {
  std::unique_ptr<Replica>& replica = replicas_[group];
  if (replica) return *replica;
  const auto kept = blank_ballots_.find(group);
  replica =
      std::make_unique<Replica>(*this, kept == blank_ballots_.end() ? BallotRecord{group} : kept->second);
  by_id_[group] = replica.get();
  survey.note(group);
  if (sound_when_abandoned_.erase(group) > 0) replica->trust();
  return *replica;
}

void Hub::keep_blank_ballot(const BallotRecord& record) {
  blank_ballots_[record.group] = record.sponsors.empty() ? BallotRecord{record.group, record.ballot} : record;
}

const Membership* Hub::tombstone(GroupId group) const {
  const auto found = tombstones_.find(group);
  return found == tombstones_.end() ? nullptr : &found->second.members;
}

std::vector<GroupId> Hub::heirs_of(GroupId group) const {
  const auto gone = tombstones_.find(group);
  if (gone == tombstones_.end()) return {group};
  std::vector<GroupId> heirs;
  for (const auto& [index, child] : gone->second.forks)
    std::ranges::copy(heirs_of(child), std::back_inserter(heirs));
  return heirs;
}

void Hub::revive(GroupId group) {
  tombstones_.erase(group);
  blank_ballots_.erase(group);
}

const Membership* Hub::committed_members(GroupId group) const {
  if (const Membership* gone = tombstone(group)) return gone;
  const Replica* replica = find(group);
  return replica != nullptr ? &replica->members() : nullptr;
}

std::optional<Membership> Hub::listed_after(GroupId group, std::optional<Claim> claim,
                                            uint64_t version) const {
  return options.directory != nullptr ? options.directory->newer(group, claim, version) : std::nullopt;
}

void Hub::receive(HostId from, const RaftMessage& message) {
  peers.heard(from);
  if (message.incarnation != 0 && lives.is_superseded(from, message.incarnation)) return;
  if (custody.keeps_quiet(message.group)) return;
  Replica* replica = find(message.group);
  const auto& body = message.message.body;
  if (replica == nullptr || replica->core().blank()) {
    const Membership* gone = tombstone(message.group);
    // A host that has lost the group names no membership when it says that it does not lead.
    const bool frees =
        replica != nullptr && replica->leader() == from && std::holds_alternative<raft::Resigned>(body);
    if (gone != nullptr && message.members_version <= gone->version && !frees) {
      return tell_of_tombstone(from, message.group);
    }
    if (replica == nullptr && !std::holds_alternative<raft::Append>(body) &&
        !std::holds_alternative<raft::RequestVote>(body)) {
      return;
    }
    if (replica == nullptr) advance();  // It may be a child whose fork is waiting to be applied.
    replica = find(message.group);
  }
  // A replica in doubt may have forgotten that the group has left this candidate behind. But the heir of an
  // override is all that is left.
  if (std::holds_alternative<raft::RequestVote>(body) &&
      (replica == nullptr || !replica->core().sound() || replica->core().blank()) &&
      enforced("outdated-candidate") && listed_after(message.group, message.claim, message.members_version) &&
      overrides.heir_of(message.group) != from) {
    return;
  }
  if (replica == nullptr) replica = &find_or_add(message.group);
  if (peers.is_unchecked(from) && may_count_together(replica->core(), self, from)) return;
  if (!replica->may_take(message)) return;
  replica->hear_of_overrides(message.overrides);
  replica->pledges().hear(from, message);
  replica->receive(from, message.message);
}

void Hub::tell_following(HostId peer) {
  Following following;
  for (const GroupId id : survey.in_digests(peer)) {
    const Replica* replica = find(id);
    if (replica && replica->core().leader() == peer) following.groups[id] = replica->core().term();
  }
  rpc.send(peer, following);
}

void Hub::receive(HostId from, const Following& following) {
  const auto led_for_it = [&](GroupId id) {
    Replica* replica = find(id);
    return replica && replica->core().leading() && replica->core().log().members().has(from) ? replica
                                                                                             : nullptr;
  };
  for (const GroupId id : survey.in_digests(from)) {
    Replica* replica = led_for_it(id);
    const auto claim = following.groups.find(id);
    if (replica && (claim == following.groups.end() || claim->second != replica->core().term()))
      replica->peer_changed(from);
  }
  for (const auto& [id, term] : following.groups) {
    if (!led_for_it(id)) rpc.send(from, RaftMessage{id, 0, {term, raft::Resigned{}}});
  }
}

void Hub::receive(HostId from, const Inquiry& inquiry) {
  // No roster is newer than that, so the asker wants only the forks of a group that is gone.
  if (inquiry.members_version == kDissolved) {
    const auto gone = tombstones_.find(inquiry.group);
    if (gone != tombstones_.end() && !gone->second.forks.empty())
      rpc.send(from, Forks{inquiry.group, gone->second.forks});
    return;
  }
  const Membership* known = committed_members(inquiry.group);
  if (known == nullptr || known->version <= inquiry.members_version) return;
  if (tombstone(inquiry.group) != nullptr) return tell_of_tombstone(from, inquiry.group);
  find(inquiry.group)->tell_forks(from);
  rpc.send(from, Roster{inquiry.group, *known});
}

// The peer may never ask after descendants that were merged away too, and only they name their own forks.
void Hub::tell_of_tombstone(HostId peer, GroupId group) {
  constexpr size_t kMostTold = 256;
  std::vector<GroupId> gone{group};
  for (size_t next = 0; next < std::min(gone.size(), kMostTold); ++next) {
    const TombstoneRecord& record = tombstones_.at(gone[next]);
    if (!record.forks.empty()) rpc.send(peer, Forks{gone[next], record.forks});
    rpc.send(peer, Roster{gone[next], record.members});
    for (const auto& [index, child] : record.forks) {
      const Membership* last = tombstone(child);
      if (last != nullptr && last->version == kDissolved) gone.push_back(child);
    }
  }
}

void Hub::advance_soon(Replica& replica) {
  if (!std::exchange(replica.to_advance, true)) to_advance_.push_back(replica.id());
  if (!std::exchange(advance_scheduled_, true)) env.post([this] { advance(); });
}

void Hub::advance_later(Replica& replica) {
  if (later_.empty()) later_timer_.start(kLater, [this] { advance_all(std::exchange(later_, {})); });
  later_.push_back(replica.id());
}

void Hub::advance_all(const std::vector<GroupId>& groups) {
  for (const GroupId id : groups) {
    if (Replica* replica = find(id)) advance_soon(*replica);
  }
}

void Hub::flush_soon(Replica& replica) {
  if (!std::exchange(replica.to_flush, true)) to_flush_.push_back(replica.id());
  schedule_flush();
}

void Hub::schedule_flush() {
  if (!std::exchange(flush_scheduled_, true)) env.at_turn_end([this] { flush(); });
}

void Hub::prefer(HostId follower) {
  constexpr size_t kMostPreferred = 64;
  std::erase_if(preferred_, [&](const auto& each) { return each.second == follower; });
  if (preferred_.size() == kMostPreferred) preferred_.erase(preferred_.begin());
  preferred_.emplace_back(++preferences_, follower);
}

// Small entries can be dear, and a replica whose blocks come at once is advanced again in the same turn.
bool Hub::has_time_to_apply() const {
  return !applying_since_ || (effort.total - applying_since_->first < kApplyEffortPerTurn &&
                              env.now() - applying_since_->second < kApplyTimePerTurn);
}

void Hub::advance() {
  advance_scheduled_ = true;
  if (!to_advance_.empty() && !applying_since_) applying_since_.emplace(effort.total, env.now());
  // Clients wait for a leader, so it does not queue behind followers that replay their logs.
  uint64_t for_leaders = kApplyBytesPerTurn, for_followers = kApplyBytesPerTurn;
  std::vector<GroupId> unfinished;
  for (; !to_advance_.empty(); to_advance_.pop_front()) {
    Replica* replica = find(to_advance_.front());
    if (replica == nullptr) continue;
    replica->to_advance = false;
    uint64_t& budget_bytes = replica->core().leading() ? for_leaders : for_followers;
    // A long backlog in one group leaves the others an entry a turn at least.
    budget_bytes = std::max<uint64_t>(budget_bytes, 1);
    if (!replica->advance(budget_bytes)) unfinished.push_back(replica->id());
    flush_soon(*replica);
    if (const Membership* tombstone = replica->removed()) remove(*replica, *tombstone);
  }
  advance_scheduled_ = false;
  if (unfinished.empty()) return;
  std::ranges::rotate(unfinished, unfinished.begin() + 1);
  backlog_.insert(backlog_.end(), unfinished.begin(), unfinished.end());
  yield_.start(0ns, [this] { advance_all(std::exchange(backlog_, {})); });
}

void Hub::remove(Replica& replica, Membership tombstone) {
  const GroupId id = replica.id();
  if (replica.core().leading()) {
    for (const HostId host : replica.members().others(self)) {
      replica.tell_forks(host);
      rpc.send(host, Roster{id, tombstone});
    }
  }
  spdlog::debug("shard {}: deleted by members v{}", id, tombstone.version);
  TombstoneRecord& kept = tombstones_.try_emplace(id, id).first->second;
  if (tombstone.version > kept.members.version) kept.members = std::move(tombstone);
  // A member that has missed them may hear of its own removal from this host, and then asks nobody else.
  kept.forks.insert(replica.forks().begin(), replica.forks().end());
  blank_ballots_.erase(id);
  wal.append(kept);
  wal.when_durable([files = replica.base().checkpoint] {});
  // Taken out of the map first, because the machine's destructor may look at the others.
  by_id_.erase(id);
  replicas_.extract(id);
  survey_soon(id);
  budget.review_soon();
}

void Hub::flush_replicas() {
  for (const GroupId id : std::exchange(to_flush_, {})) {
    Replica* replica = find(id);
    if (replica == nullptr) continue;
    replica->to_flush = false;
    if (const uint64_t heeded = std::exchange(replica->preferences, preferences_); heeded < preferences_) {
      for (const auto& [number, follower] : preferred_) {
        if (number > heeded) replica->prefer(follower);
      }
    }
    replica->flush();
    schedule(*replica);
  }
}

void Hub::flush() {
  applying_since_.reset();
  flush_replicas();
  if (!pacer.release_if_due(wal.hurried())) return env.at_turn_end([this] { flush(); });
  flush_replicas();
  flush_scheduled_ = false;
  drop_needless_hedges();
  wal.submit();
  if (!ticking_.empty() && !std::exchange(group_tick_scheduled_, true)) {
    group_timer_.start(kGroupTick, [this] { tick_groups(); });
  }
}

void Hub::schedule(Replica& replica) {
  if (!replica.quiet() && !std::exchange(replica.ticking, true)) ticking_.push_back(replica.id());
  if (!replica.deferring && (replica.core().has_deferred() || replica.has_unlogged_commit())) {
    replica.deferring = true;
    deferring_.push_back(replica.id());
  }
  const std::optional<raft::Awaited> awaited = replica.core().awaited();
  if (!awaited || std::exchange(replica.hedging, true)) return;
  if (hedges_.empty()) hedge_timer_.start(pacer.patience(), [this] { hedge(); });
  hedges_.push_back({env.now(), replica.id(), *awaited});
}

// Nearly every hedge proves needless, and should not wake an idle host to find that out.
void Hub::drop_needless_hedges() {
  for (bool noted = false; !hedges_.empty(); hedges_.pop_front()) {
    Replica* replica = find(hedges_.front().group);
    if (replica == nullptr) continue;
    if (replica->core().awaited()) return;
    replica->hedging = false;
    if (!std::exchange(noted, true)) pacer.note_round(env.now() - hedges_.front().since);
  }
  hedge_timer_.cancel();
}

void Hub::hedge() {
  const Instant now = env.now();
  const Duration patience = pacer.patience();
  bool noted = false;
  for (drop_needless_hedges(); !hedges_.empty(); drop_needless_hedges()) {
    const auto [since, id, awaited] = hedges_.front();
    if (since + patience > now) return hedge_timer_.start(since + patience - now, [this] { hedge(); });
    if (!std::exchange(noted, true)) pacer.note_round(now - since);
    hedges_.pop_front();
    find(id)->hedging = false;
    find(id)->hedge(awaited);
  }
}

void Hub::tick_groups() {
  group_tick_scheduled_ = false;
  for (const GroupId id : std::exchange(ticking_, {})) {
    Replica* replica = find(id);
    if (replica != nullptr && std::exchange(replica->ticking, false) && !replica->quiet()) replica->tick();
  }
}

void Hub::tick() {
  timer_.start(Peers::kTick, [this] { tick(); });
  watch_peers();
  vitals.tick();
  ceilings.tick();
  budget.tick();
  update_fitness();
  peers.tick();
  lone_voters.tick();
  overrides.drop_spent_mandates();
  snapshots.tick();
  // What they send leaves with the pings.
  for (const GroupId id : std::exchange(deferring_, {})) {
    Replica* replica = find(id);
    if (replica != nullptr && std::exchange(replica->deferring, false)) replica->slow_tick();
  }
  const bool inquire = ++ticks_ % kTicksPerInquiry == 0;
  if (ticks_ % (Laggards::kPeriod / Peers::kTick) == 0) laggards.survey(*this);
  if (ticks_ % (Links::kRound / Peers::kTick) == 0) links.play_round();
  step_aside();
  if (inquire) look_at_some();
  look_after_the_restless(inquire);
}

// A replica that has a leader seldom learns anything from the directory, so those take turns.
void Hub::look_at_some() {
  auto next = replicas_.upper_bound(looked_at_);
  for (size_t left = std::min(replicas_.size(), kLookedAtOnce); left > 0; --left, ++next) {
    if (next == replicas_.end()) next = replicas_.begin();
    looked_at_ = next->first;
    if (!survey.restless().contains(looked_at_)) next->second->consult_directory();
  }
}

void Hub::look_after_the_restless(bool inquire) {
  for (const GroupId id : std::vector(survey.restless().begin(), survey.restless().end())) {
    Replica* replica = find(id);
    if (replica == nullptr) continue;
    if (inquire) replica->consult_directory();
    if (replica->core().leader() != kNoHost && !replica->core().wants_snapshot()) continue;
    if (replica->abandoned()) {
      if (replica->core().sound()) {
        keep_blank_ballot(replica->ballot_record());
        sound_when_abandoned_.insert(id);
      }
      by_id_.erase(id);
      replicas_.erase(id);
      survey_soon(id);
      continue;
    }
    if (replica->core().wants_snapshot()) snapshots.fetch(id);
    if (replica->machine() == nullptr) replica->abdicate();
    if (inquire && replica->core().leader() == kNoHost) replica->inquire();
  }
}

void Hub::step_aside() {
  if (fitness_ == Fitness::fit && links.broken().empty()) return;
  for (const auto& [id, replica] : replicas_) {
    if (!replica->core().leading() || budget.must_keep_leading(replica->members())) continue;
    if (fitness_ == Fitness::fit) {
      replica->avoid_broken_links();
    } else {
      replica->abdicate();
    }
  }
}

void Hub::watch_peers() {
  const std::vector<HostId> unmet = strangers();
  if (!survey.update() && unmet.empty()) return;
  std::map<HostId, Peers::Shared> shared = survey.shared();
  for (const HostId host : unmet) shared.try_emplace(host);
  peers.watch(shared);
}

// A replica that has changed in this turn tells the survey only when it is flushed.
std::vector<const Replica*> Hub::restless() const {
  std::set<GroupId> groups = survey.restless();
  groups.insert(to_advance_.begin(), to_advance_.end());
  groups.insert(to_flush_.begin(), to_flush_.end());
  std::vector<const Replica*> found;
  for (const GroupId id : groups) {
    if (const Replica* replica = find(id)) found.push_back(replica);
  }
  return found;
}

}  // namespace varde::replica
