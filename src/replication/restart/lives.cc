#include "replication/restart/lives.h"

#include <spdlog/spdlog.h>

#include "base/env/note.h"
#include "base/rules.h"
#include "replication/restart/findings.h"

namespace varde::replica {
namespace {

constexpr size_t kMostUnproven = 32;

}  // namespace

Lives::Lives(Env& env, HostId self, uint64_t precedence, Wal& wal, Listener listener)
    : env_(env), wal_(wal), listener_(std::move(listener)), precedence_(precedence), current_{self} {}

void Lives::load_note() {
  static_assert(sizeof(note::Checked<Note>) <= note::kCeiling);
  note_ = note::load<Note>(env_.note(), note::kLife);
}

void Lives::store_note() { note::store(env_.note(), note::kLife, note_); }

void Lives::note_ceiling(Timestamp ceiling) { note::store(env_.note(), note::kCeiling, ceiling); }

Timestamp Lives::noted_ceiling() const { return note::load<Timestamp>(env_.note(), note::kCeiling); }

void Lives::start(const Recovery& recovery, const Wal::Found& found, bool known_loss, uint64_t cluster) {
  current_ = recovery.life.value_or(current_);
  current_.cluster = cluster;
  if (std::ranges::all_of(recovery.groups, [&](const auto& each) {
        return !each.second.base || unbroken_since(each.second.ballot.sound_in);
      })) {
    current_.unproven.clear();
  }
  if (std::ranges::none_of(recovery.groups,
                           [&](const auto& each) { return was_sealed(each.second.ballot.sound_in); }))
    current_.sealed.clear();
  recovered_ = {current_.life, current_.incarnation, found.last};
  for (const auto& [peer, incarnation] : recovery.peers) peers_[peer] = {incarnation, incarnation};
  incarnation_batch_ = first_batch_ = wal_.open_batch();
  load_note();
  if (!enforced("exact-note")) note_.durable = 0;
  // A life numbers its batches only once, so the same life and as many batches are the same log.
  const uint64_t last = current_.life.nonce;
  const bool same_life = last != 0 && (last == note_.life || last == note_.earlier_life);
  if (same_life && found.last < note_.durable) {
    spdlog::error(
        "the log ends {} batches before the last that was synced: commits are missing from this disk",
        note_.durable - found.last);
    known_loss = true;
    finding_ = kOlder;
  }
  if (last != 0 && note_.life != 0 && !same_life) {
    spdlog::warn(
        "this machine has run this node from another copy of its folder. If that was newer, and no "
        "other replica is, commits are lost");
    if (!known_loss) finding_ = kAnotherCopy;
  }
  if (found.lossy) finding_ = kCorruptLog;
  const bool whole = !known_loss && same_life;
  current_.life = {current_.life.ordinal + 1, env_.random().next() | 1};
  if (whole) {
    note_.life = current_.life.nonce;
    note_.earlier_life = last;
    store_note();
  }
  // Only a new incarnation tells this life from others that may start from copies of a sealed disk.
  const bool sealed = was_sealed(recovered_.life.ordinal);
  if (!whole || sealed) begin_run(current_.incarnation.number, found.last);
  if (whole && sealed) current_.unbroken_since = current_.sealed_in;
  if (known_loss) renew_disk();
}

void Lives::begin_run(uint64_t after, BatchNumber reached) {
  std::vector<IncarnationEnd>& unproven = current_.unproven;
  if (unproven.size() == kMostUnproven) unproven.clear();
  unproven.push_back({current_.incarnation, reached});
  current_.incarnation = {after + 1, env_.random().next()};
  incarnation_batch_ = wal_.open_batch();
  if (enforced("note-only-for-sound")) current_.unbroken_since = current_.life.ordinal;
}

void Lives::write_records() {
  wal_.append(current_);
  for (const auto& [peer, incarnation] : peers_) wal_.append(PeerRecord{peer, incarnation.heard});
}

void Lives::note_format(Format format) {
  if (format <= current_.format) return;
  current_.format = format;
  wal_.append(current_);
}

void Lives::note(BatchNumber durable) {
  if (durable < first_batch_) return;
  VARDE_CHECK(note_.life != current_.life.nonce || durable > note_.durable);
  note_ = {current_.life.nonce, 0, durable, note_.company};
  store_note();
}

void Lives::announce_change() {
  wal_.append(current_);
  wal_.hurry();
  listener_.changed();
}

void Lives::renew_disk() {
  if (std::exchange(renewed_, true)) return;
  if (enforced("note-only-for-sound")) current_.unbroken_since = current_.life.ordinal;
  current_.unproven.clear();
  current_.disk = DiskId{static_cast<uint32_t>(env_.random().next()) | 1};
  announce_change();
}

// Until the seal is durable, the note speaks for no disk: one without the seal would go on without spending
// it.
void Lives::seal(std::map<GroupId, SealedGroup> groups) {
  note_ = {.company = note_.company};
  store_note();
  first_batch_ = wal_.open_batch();
  current_.sealed_in = current_.life.ordinal;
  current_.sealed = std::move(groups);
  wal_.append(current_);
  wal_.close();
}

// A crash may yet erase the incarnation. Batches that a peer remembered of it would then pass for lost ones.
// So would those that a stale copy of the folder writes in doubt, though they promise nothing.
LifeSeen Lives::to_tell(BatchNumber durable) const {
  const BatchNumber promised = has_counted_ ? durable : recovered_.durable;
  return {current_.life, current_.incarnation, durable >= incarnation_batch_ ? promised : 0, precedence_};
}

Incarnation Lives::incarnation_of(HostId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() ? Incarnation{} : found->second.durable;
}

bool Lives::is_superseded(HostId peer, uint64_t incarnation) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && incarnation < found->second.heard.number && enforced("newest-incarnation");
}

bool Lives::is_newest(HostId peer, Incarnation incarnation) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.heard == incarnation;
}

void Lives::supersede(HostId peer) { record(peer, {peers_[peer].heard.number + 1, env_.random().next()}); }

std::set<NodeId> Lives::nodes_met() const {
  std::set<NodeId> nodes;
  for (const auto& [host, incarnation] : peers_) {
    if (node_of(host) != node_of(current_.host) && incarnation.durable != Incarnation{})
      nodes.insert(node_of(host));
  }
  return nodes;
}

// A peer that has been away may remember a loss that has long been repaired. That was before the incarnations
// that are unproven.
bool Lives::lacks(const LifeSeen& seen) const {
  // A folder that this one has replaced counts the batches of another log. If it has been sound since, the
  // memberships name its disk, and not this one.
  if (seen.precedence < precedence_) return false;
  const std::vector<IncarnationEnd>& unproven = current_.unproven;
  const auto own = std::ranges::find(unproven, seen.incarnation, &IncarnationEnd::incarnation);
  if (seen.incarnation.number >= recovered_.incarnation.number && seen.durable > recovered_.durable)
    return true;
  if (own != unproven.end()) return seen.durable > own->batch;
  return seen.incarnation != recovered_.incarnation && !unproven.empty() &&
         seen.incarnation.number >= unproven.front().incarnation.number &&
         seen.durable > unproven.front().batch;
}

void Lives::record(HostId peer, Incarnation incarnation) {
  Incarnation& heard = peers_[peer].heard;
  if (incarnation.number <= heard.number) return;
  heard = incarnation;
  wal_.append(PeerRecord{peer, incarnation});
  wal_.when_durable([this, peer, incarnation] {
    peers_[peer].durable = incarnation;
    listener_.recorded(peer);
  });
  wal_.hurry();
}

void Lives::note_company(HostId peer) {
  if (node_of(peer) != node_of(current_.host) && std::exchange(note_.company, 1) == 0) store_note();
}

void Lives::hear(HostId from, const Ping& ping) {
  note_company(from);
  record(from, ping.self.incarnation);
  if (ping.your_incarnation.number >= current_.incarnation.number &&
      ping.your_incarnation != current_.incarnation && enforced("newest-incarnation")) {
    spdlog::info("node {} has met this host with another disk, or another copy of this one", node_of(from));
    begin_run(ping.your_incarnation.number, wal_.open_batch());
    // As if the disk had taken its new name only now. The peers remember what it has already owned up to.
    if (renewed_ && !has_counted_) current_.unproven.clear();
    listener_.superseded();
    announce_change();
  }
  for (const std::optional<LifeSeen>& seen : {ping.your_last_life, ping.your_earlier_life}) {
    if (renewed_ || !seen || seen->life == current_.life || !lacks(*seen)) continue;
    spdlog::warn("node {} remembers more of this host than its disk does", node_of(from));
    if (recovered_.durable > 0) finding_ = kOlder;
    renew_disk();
  }
}

}  // namespace varde::replica
