#include "replication/group/snapshots.h"

#include <spdlog/spdlog.h>

#include "base/env/disk_watch.h"
#include "base/hash.h"
#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr uint64_t kChunkBytes = 256 << 10;
constexpr uint64_t kChunksPerSync = 4;  // A long sync would hold up the log's.
constexpr size_t kMostIncoming = 4, kMostStandIns = 2;
constexpr Duration kCallTimeout = 3s;
constexpr Duration kPoll = 20ms;
constexpr Duration kTimeToAskForEntries = 200ms;
constexpr Duration kProofTime = 250ms;  // After that, it is quicker to set the old copy aside.
constexpr int kChunkAttempts = 3;
constexpr double kShortOfTime = 0.25;  // Of a core. A leader that uses more looks for a stand-in.

Error not_now(GroupId group) { return fail(Errc::unavailable, "no snapshot of shard {} is ready", group); }

// Only a leader can tell.
bool survives_a_failure(const Replica& replica, HostId self) {
  const Membership& members = replica.members();
  return replica.core().leading() && std::ranges::all_of(members.voters, [&](HostId lost) {
           return members.is_majority(
               [&](HostId voter) { return voter != lost && (voter == self || replica.core().lag(voter)); });
         });
}

// Whether the group can commit nothing until that host has its snapshot.
bool is_stopped_for(const Hub& hub, GroupId group, HostId needy) {
  const Replica* replica = hub.find(group);
  if (replica == nullptr || !replica->members().votes(needy)) return false;
  return !replica->members().is_majority(
      [&](HostId voter) { return voter != needy && (voter == hub.self || hub.peers.alive(voter)); });
}

// Requests wait for such a snapshot, so its many small jobs do not each queue behind checkpoints and repairs.
Work work_for(const Hub& hub, GroupId group, HostId needy) {
  return is_stopped_for(hub, group, needy) ? Work::read : Work::background;
}

StatedLoad percent_of(double load) { return static_cast<StatedLoad>(std::clamp(100 * load, 0.0, 100.0)); }

}  // namespace

Snapshots::Snapshots(Hub& hub)
    : hub_(hub), pace_(hub.env, hub.vitals, hub.options.snapshot_bytes_per_second), checkpointed_(hub.env) {
  hub.rpc.serve<OpenSnapshot>([this](HostId from, OpenSnapshot request) { return open(from, request); });
  hub.rpc.serve<ReadSnapshot>([this](HostId from, ReadSnapshot request) { return read(from, request); });
  hub.rpc.on<CloseSnapshot>([this](HostId, CloseSnapshot request) { checks_.spawn(close(request)); });
  serve_loans();
}

void Snapshots::tick() {
  pace_.tick();
  std::erase_if(outgoing_, [&](const auto& each) { return hub_.env.now() > each.second.expires_at; });
  if (std::erase_if(incoming_, [&](const auto& each) {
        const Replica* replica = hub_.find(each.first);
        return !each.second.busy && (replica == nullptr || !replica->core().wants_snapshot());
      }) > 0) {
    std::erase_if(copies_, [](const auto& each) { return each.second.expired(); });
  }
}

bool Snapshots::awaited(GroupId group) const {
  return std::ranges::any_of(outgoing_, [&](const auto& each) {
    return each.second.group == group && each.second.files.empty() && !each.second.has_a_stand_in;
  });
}

raft::Index Snapshots::oldest_sent(GroupId group) const {
  raft::Index oldest = kNothingSent;
  for (const auto& [transfer, each] : outgoing_) {
    if (each.group == group) oldest = std::min(oldest, each.at);
  }
  return oldest;
}

Task<Result<OpenSnapshot::Reply>> Snapshots::open(HostId from, OpenSnapshot request) {
  const Instant deadline = hub_.env.now() + kCallTimeout / 2;
  if (outgoing_.size() >= kMostOutgoing ||
      (request.leaders_load && percent_of(hub_.vitals.load()) >= *request.leaders_load))
    co_return not_now(request.group);
  outgoing_.try_emplace(request.transfer, Outgoing{request.group, hub_.env.now() + kLease});
  for (; hub_.env.now() < deadline; co_await checkpointed_.wait_until(hub_.env.now() + kPoll)) {
    Replica* replica = hub_.find(request.group);
    if (replica == nullptr || replica->machine() == nullptr || !replica->core().log().members().has(from) ||
        (replica->just_forked() && replica->members().has(from)) || !outgoing_.contains(request.transfer)) {
      break;
    }
    Outgoing& outgoing = outgoing_.at(request.transfer);
    outgoing.at = std::min(outgoing.at, replica->applied());
    replica->know_committed(request.applied, request.term);
    const auto serves = [&](raft::Index index, const Membership& members) {
      return index >= std::max(request.min_index, replica->core().log().start().index) && members.has(from) &&
             members.version >= request.min_members_version;
    };
    const bool could_serve = serves(replica->applied(), replica->members());
    outgoing.can_wait = request.leaders_load || survives_a_failure(*replica, hub_.self);
    outgoing.has_a_stand_in = false;
    if (request.takes_a_stand_in && outgoing.can_wait && could_serve) {
      if (std::vector<HostId> stand_ins = stand_ins_for(*replica, from); !stand_ins.empty()) {
        outgoing.has_a_stand_in = true;
        co_return OpenSnapshot::Reply{.at = replica->core().log().id(replica->applied()),
                                      .term = replica->core().term(),
                                      .stand_ins = std::move(stand_ins),
                                      .load = percent_of(hub_.vitals.load())};
      }
    }
    const Replica::Base& base = replica->base();
    if (base.checkpoint && serves(base.at.index, base.members)) {
      outgoing.at = base.at.index;
      outgoing.files = base.checkpoint->files;
      OpenSnapshot::Reply reply{base.at, base.members, base.checkpoint->state, {}, replica->core().term()};
      reply.term_ends = replica->term_ends_of_base();
      reply.can_wait = outgoing.can_wait;
      for (const FileHandle& each : base.checkpoint->files)
        reply.files.push_back({each->id, each->file->size()});
      ++hub_.stats.snapshots_sent;
      replica->tell_forks(from);
      co_return reply;
    }
    if (could_serve && !replica->checkpointing()) replica->request_checkpoint();
    if (replica->has_dependants() || (!could_serve && replica->core().wants_snapshot())) break;
  }
  // The checkpoint may be waiting for a child, and the child for the asker's vote.
  if (const Replica* replica = hub_.find(request.group); replica && replica->has_dependants())
    replica->tell_forks(from);
  co_return not_now(request.group);
}

std::vector<HostId> Snapshots::stand_ins_for(const Replica& replica, HostId asker) const {
  if (!replica.core().leading() || hub_.vitals.load() < kShortOfTime) return {};
  std::vector<HostId> followers = replica.members().voters;
  std::erase_if(followers, [&](HostId host) {
    return host == hub_.self || host == asker || !replica.core().lag(host) ||
           hub_.peers.fitness(host) != Fitness::fit;
  });
  if (followers.size() > 1) std::swap(followers[0], followers[hub_.env.random().below(followers.size())]);
  followers.resize(std::min(followers.size(), kMostStandIns));
  return followers;
}

Task<Result<ReadSnapshot::Reply>> Snapshots::read(HostId from, ReadSnapshot request) {
  const auto found = outgoing_.find(request.transfer);
  if (found != outgoing_.end() && found->second.has_a_stand_in) {
    found->second.expires_at = hub_.env.now() + kLease;
    co_return ReadSnapshot::Reply{};
  }
  if (found == outgoing_.end() || request.file >= found->second.files.size()) {
    co_return fail(Errc::not_found, "the snapshot is no longer held");
  }
  const GroupId group = found->second.group;
  const FileHandle handle = found->second.files[request.file];
  const uint64_t size =
      std::min(kChunkBytes, handle->file->size() - std::min(request.offset, handle->file->size()));
  found->second.expires_at = hub_.env.now() + kLease;
  if (const Duration wait = pace_.reserve(size, found->second.can_wait); wait > 0ns)
    co_await sleep(hub_.env, wait);
  auto reply = co_await offload(
      hub_.env, work_for(hub_, group, from),
      [file = handle->file, reads = handle->reads, offset = request.offset,
       size]() -> Result<ReadSnapshot::Reply> {
        ReadSnapshot::Reply chunk{Bytes(size, '\0')};
        TRY(reads->during(size, [&] { return file->read(offset, chunk.bytes.data(), size); }));
        chunk.crc = crc32c(chunk.bytes);
        return chunk;
      });
  if (Replica* replica = hub_.find(group); !reply && replica != nullptr)
    replica->report_damage(reply.error().detail);
  co_return reply;
}

Task<> Snapshots::close(CloseSnapshot request) {
  const auto found = outgoing_.find(request.transfer);
  if (found == outgoing_.end()) co_return;
  const GroupId group = found->second.group;
  const std::vector<FileHandle> files = std::exchange(found->second.files, {});
  found->second.expires_at = hub_.env.now() + kTimeToAskForEntries;
  if (request.suspect_file.value_or(UINT64_MAX) >= files.size()) co_return;
  const Status intact = co_await hub_.verify(files[*request.suspect_file]);
  Replica* replica = hub_.find(group);
  if (!intact && replica != nullptr) replica->report_damage(intact.error().detail);
}

void Snapshots::fetch(GroupId group) {
  const bool is_new = !std::exchange(incoming_[group].busy, true);
  if (is_new) queue_.push_back(group);
  const bool cannot_wait = is_stopped_for(hub_, group, hub_.self) && std::ranges::count(queue_, group) > 0;
  if (cannot_wait ? workers_.size() < 2 * kMostIncoming : is_new && workers_.size() < kMostIncoming)
    workers_.spawn(work());
}

Task<> Snapshots::work() {
  while (!queue_.empty()) {
    charge(30ns * queue_.size());
    auto next = std::ranges::find_if(queue_, [&](GroupId id) { return is_stopped_for(hub_, id, hub_.self); });
    if (next == queue_.end() && workers_.size() > kMostIncoming) break;
    if (next == queue_.end()) next = queue_.begin();
    const GroupId group = *next;
    queue_.erase(next);
    if (const HostId source = choose_source(group); source != kNoHost) {
      const uint64_t transfer = hub_.env.random().next();
      const Status pulled = co_await pull(group, source, transfer);
      hub_.rpc.send(source, CloseSnapshot{transfer});
      incoming_.at(group).has_failed = !pulled;
      if (!pulled) spdlog::debug("no snapshot of shard {} yet: {}", group, pulled.error().detail);
    }
    incoming_.at(group).busy = false;
  }
}

// The leader if there is one, since it keeps the entries that follow. Failing that, any replica's state will
// do.
HostId Snapshots::choose_source(GroupId group) const {
  const Replica* replica = hub_.find(group);
  if (replica == nullptr || !replica->core().wants_snapshot()) return kNoHost;
  const HostId leader = replica->core().leader();
  if (leader != kNoHost && leader != hub_.self &&
      (replica->core().blank() || !incoming_.at(group).has_failed || hub_.env.random().chance(0.8))) {
    return leader;
  }
  std::vector<HostId> others = replica->members().others(hub_.self);
  std::erase_if(others, [&](HostId host) { return !hub_.peers.alive(host); });
  return others.empty() ? kNoHost : others[hub_.env.random().below(others.size())];
}

// As after a collection has been deleted. It may then use the reserve.
bool Snapshots::frees_room(GroupId group, const OpenSnapshot::Reply& offer) const {
  const Replica* replica = hub_.find(group);
  if (replica == nullptr || !replica->base().checkpoint) return false;
  uint64_t held = replica->unflushed_bytes(), offered = 0;
  for (const FileHandle& each : replica->base().checkpoint->files) held += each->file->size();
  for (const OpenSnapshot::FileInfo& each : offer.files) offered += each.size;
  return offered <= held / 2;
}

Task<Result<Snapshots::Source>> Snapshots::find_offer(GroupId group, HostId asked, uint64_t transfer) {
  const Replica& needy = *hub_.find(group);
  const Membership* tombstone = hub_.tombstone(group);
  OpenSnapshot request{group,
                       transfer,
                       needy.core().term(),
                       needy.core().log().id(needy.applied()),
                       needy.applied() + (needy.machine() != nullptr ? 1 : 0),
                       tombstone != nullptr ? tombstone->version + 1 : 0};
  request.takes_a_stand_in = !incoming_.at(group).has_failed;
  OpenSnapshot::Reply offer = CO_TRY(co_await hub_.rpc.call(asked, request, kCallTimeout));
  if (offer.stand_ins.empty()) co_return Source{asked, transfer, std::move(offer)};

  request.takes_a_stand_in = false;
  // A stand-in's snapshot is no older than the leader's would have been.
  OpenSnapshot referred = request;
  referred.term = offer.term;
  referred.applied = offer.at;
  referred.min_index = offer.at.index;
  referred.leaders_load = offer.load;
  for (const HostId stand_in : offer.stand_ins) {
    Result<OpenSnapshot::Reply> theirs = co_await hub_.rpc.call(stand_in, referred, kCallTimeout);
    if (theirs) co_return Source{stand_in, transfer, *std::move(theirs)};
    hub_.rpc.send(stand_in, CloseSnapshot{transfer});
  }
  offer = CO_TRY(co_await hub_.rpc.call(asked, request, kCallTimeout));
  co_return Source{asked, transfer, std::move(offer)};
}

Task<> Snapshots::have_entries_kept(HostId leader, uint64_t transfer) {
  for (;; co_await sleep(hub_.env, kLease / 4))
    std::ignore = co_await hub_.rpc.call(leader, ReadSnapshot{transfer}, kCallTimeout);
}

Task<Status> Snapshots::pull(GroupId group, HostId asked, uint64_t transfer) {
  Source source = CO_TRY(co_await find_offer(group, asked, transfer));
  if (source.host == asked) co_return co_await take(group, source);
  Scope meanwhile;
  meanwhile.spawn(have_entries_kept(asked, transfer));
  const Status taken = co_await take(group, source);
  hub_.rpc.send(source.host, CloseSnapshot{transfer});
  co_return taken;
}

Task<Status> Snapshots::take(GroupId group, Source& source) {
  OpenSnapshot::Reply& offer = source.offer;
  const uint64_t reserve = hub_.options.reserve_bytes / (frees_room(group, offer) ? 32 : 1);
  Checkpoint checkpoint{std::move(offer.state)};
  std::vector<FileHandle> earlier = incoming_.at(group).files;
  for (const OpenSnapshot::FileInfo& info : offer.files) {
    FileHandle file = copies_[{source.host, info.id}].lock();
    if (!file) {
      file = CO_TRY(co_await copy(group, source, checkpoint.files.size(), reserve));
      copies_[{source.host, info.id}] = file;
      incoming_.at(group).files.push_back(file);
    }
    checkpoint.files.push_back(std::move(file));
  }
  incoming_.at(group).files = checkpoint.files;
  CO_TRY(co_await offload(hub_.env, work_for(hub_, group, hub_.self),
                          [&disk = hub_.env.disk()] { return disk.sync(); }));
  Replica* replica = hub_.find(group);
  bool keys_have_leaders = false;
  if (replica != nullptr && replica->skips_a_fork(offer.at)) {
    const AskSuccessors keys{group, *replica->claim(), replica->machine()->end_of_claim()};
    // A full disk may have no room to set anything aside.
    const Duration patience = hub_.budget.short_of_room() ? kLease : kProofTime;
    keys_have_leaders = (co_await hub_.aside.ask(keys, patience)).has_value();
    replica = hub_.find(group);
  }
  const Membership* tombstone = hub_.tombstone(group);
  if (replica == nullptr || !replica->core().wants_snapshot() ||
      (tombstone != nullptr && tombstone->version >= offer.members.version) ||
      !replica->install(
          {offer.at, std::move(offer.members), std::move(checkpoint), std::move(offer.term_ends)}, offer.term,
          keys_have_leaders)) {
    co_return fail(Errc::unavailable, "the replica changed while its snapshot was on its way");
  }
  co_return Done{};
}

Task<Result<FileHandle>> Snapshots::copy(GroupId group, const Source& source, uint64_t file,
                                         uint64_t reserve) {
  const OpenSnapshot::FileInfo info = source.offer.files[file];
  if (hub_.env.disk().free_bytes() < info.size + reserve) {
    co_return fail(Errc::disk_full, "no room for a snapshot");
  }
  // Data files beside an empty log would look like a log that was lost.
  if (hub_.wal.durable() == 0) co_return fail(Errc::unavailable, "the log has yet to be written");
  const FileHandle handle = CO_TRY(hub_.files.create(reserve / 2));
  std::optional<Future<Status>> written;  // One chunk is written while the next is on its way.
  for (ReadSnapshot request{source.transfer, file}; request.offset < info.size;
       request.offset += kChunkBytes) {
    const Duration wait =
        pace_.reserve(std::min(kChunkBytes, info.size - request.offset), source.offer.can_wait);
    if (wait > 0ns) co_await sleep(hub_.env, wait);
    Result<ReadSnapshot::Reply> chunk = co_await hub_.rpc.call(source.host, request, kCallTimeout);
    for (int attempt = 1; chunk.is(Errc::outcome_unknown) && attempt < kChunkAttempts; ++attempt) {
      if (hub_.peers.alive(source.host)) chunk = co_await hub_.rpc.call(source.host, request, kCallTimeout);
    }
    const uint64_t end = request.offset + kChunkBytes;
    const bool sync = end >= info.size || end % (kChunkBytes * kChunksPerSync) == 0;
    if (written) CO_TRY(co_await *written);
    if (!chunk) co_return chunk.error();
    written =
        offload(hub_.env, work_for(hub_, group, hub_.self),
                [into = handle->file, at = request.offset, chunk = *std::move(chunk), sync]() -> Status {
                  if (crc32c(chunk.bytes) != chunk.crc) return Error{Errc::io, "a chunk was garbled"};
                  TRY(into->write(at, chunk.bytes));
                  return sync ? into->sync() : Done{};
                });
  }
  if (written) CO_TRY(co_await *written);
  const Status intact = co_await hub_.verify(handle, work_for(hub_, group, hub_.self));
  if (intact) co_return handle;
  hub_.rpc.send(source.host, CloseSnapshot{source.transfer, file});
  co_return intact.error();
}

}  // namespace varde::replica
