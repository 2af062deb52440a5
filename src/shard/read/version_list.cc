#include "shard/read/version_list.h"

#include "shard/protocol/overlay.h"
#include "shard/protocol/stamps.h"

namespace varde {
namespace {

constexpr size_t kMostInAWindow = 512;
constexpr size_t kStepBytes = 256 << 10, kPageBytes = 1 << 20;  // The version that passes one is the last.

struct Lifetime {
  Timestamp begin{}, end{};
  size_t bytes = 0;
};

Timestamp halfway(Timestamp low, Timestamp high) { return Timestamp{raw(low) + (raw(high) - raw(low)) / 2}; }

}  // namespace

VersionList::Step VersionList::look(const Store& store, Timestamp horizon) const {
  const Layer layer = live_layer(collection_);
  std::vector<Lifetime> found;
  const auto note = [&](const Version& version) {
    found.push_back({version.begin, version.end, version.feature.bytes().size()});
    return found.size() <= kMostInAWindow;
  };
  store.versions_of(layer, id_, {floor_, last_, horizon}, note, Form::coded);
  charge(100ns * found.size());
  std::ranges::sort(found, std::greater(), &Lifetime::begin);
  if (found.size() > kMostInAWindow)
    return {.newer = newer_, .floor = halfway(found.back().begin, last_), .last = last_};

  Step step{.newer = newer_, .last = floor_, .ended = floor_ == kNever};
  size_t bytes = 0;
  const auto add = [&](Timestamp commit) {
    step.full = reply.versions.size() + step.versions.size() == limit_ || bytes_ + bytes > kPageBytes;
    if (step.full) return false;
    step.versions.push_back({step.newer = commit});
    return true;
  };
  for (const Lifetime& version : found) {
    if (bytes > kStepBytes) {
      step.last = version.begin;
      step.ended = false;
      break;
    }
    if ((version.end < step.newer && !add(version.end)) || !add(version.begin)) break;
    bytes += version.bytes;
  }
  if (step.versions.empty()) return step;

  const Lifetimes listed{step.newer - 1ns, step.versions.front().commit};
  const auto entry_at = [&](Timestamp commit) {
    const auto entry = std::ranges::lower_bound(step.versions, commit, std::greater(), &PastVersion::commit);
    return entry != step.versions.end() && entry->commit == commit ? &*entry : nullptr;
  };
  store.versions_of(layer, id_, listed, [&](const Version& version) {
    charge(300ns + per_kilobyte(500ns, version.feature.bytes().size()));
    step.stubs |= version.feature.is_stub();
    if (PastVersion* entry = entry_at(version.begin)) entry->feature = version.feature.bytes();
    return true;
  });
  store.versions_of(stamp_layer(collection_), id_, listed, [&](const Version& version) {
    charge(200ns);
    PastVersion* entry = entry_at(version.begin);
    if (entry == nullptr) return true;
    auto stamp = decode_trusted<Stamp>(version.feature.payload());
    entry->author = std::move(stamp.author);
    entry->approver = std::move(stamp.approver);
    entry->credits = std::move(stamp.credits);
    return true;
  });
  for (PastVersion& entry : step.versions)
    entry.pick = commit_of(stamp_of(store, collection_, id_, entry.commit), collection_, id_);
  return step;
}

bool VersionList::take(Step step) {
  for (PastVersion& version : step.versions) {
    bytes_ += version.feature ? version.feature->size() : 0;
    reply.versions.push_back(std::move(version));
  }
  std::tie(newer_, floor_, last_) = std::tuple(step.newer, step.floor, step.last);
  reply.more = step.full;
  return step.full || step.ended;
}

}  // namespace varde
