#include "shard/read/commit_scan.h"

#include "shard/protocol/overlay.h"
#include "shard/protocol/stamps.h"

namespace varde {
namespace {

constexpr size_t kPageChanges = 8192, kPageBytes = 1 << 20;
constexpr size_t kMostCommits = 1000;  // Only a commit that has lost its stamps looks like so many.

}  // namespace

CommitScan::CommitScan(const Store& store, const CommitRequest& request, KeyRange keys,
                       FunctionRef<bool(CollectionId)> existed)
    : reply{.end = std::min(request.end, keys.end)},
      at_(request.at),
      only_(request.only),
      homes_{request.key, reply.end} {
  const auto [first, position] = request.from;
  for (const auto& [layer, info] : store.layers()) {
    if (layer != live_layer(layer.collection)) break;
    if (layer.collection >= first && info.newest >= at_ && existed(layer.collection))
      walks_.emplace_back(layer.collection,
                          Walk(kEverywhere, layer.collection == first ? position : Position{}));
  }
  std::ranges::reverse(walks_);
}

bool CommitScan::step(const Store& store, Judge& judge) {
  const Lifetimes begun{.begun_after = at_ - 1ns, .begun_by = at_},
      ended{.ended_after = at_ - 1ns, .ended_by = at_};
  for (; !walks_.empty() && !reply.next; walks_.pop_back()) {
    const CollectionId collection = walks_.back().first;
    const auto each = [&](const Version& version) { return visit(store, judge, collection, version); };
    if (judge.meter().spent() ||
        !walks_.back().second.step(store, judge, live_layer(collection), {begun, ended}, 4 * kLookUp, each))
      return false;
  }
  return only_ || trace_landings(store, judge);
}

// A feature counts at its new version, or at its old one if it was deleted.
bool CommitScan::visit(const Store& store, const Judge& judge, CollectionId collection,
                       const Version& version) {
  const FeatureId id = version.feature.id();
  if (!homes_.contains(id.home)) return true;
  if (reply.changes.size() == kPageChanges || bytes_ > kPageBytes) {
    reply.next = {collection, walks_.back().second.position()};
    return false;
  }
  const bool deleted = version.end == at_;
  if (deleted && store.find(live_layer(collection), id, at_)) return true;
  const std::optional<Stamp> stamp = stamp_of(store, collection, id, at_);
  const uint64_t commit = commit_of(stamp, collection, id);
  const std::optional<Version> before = deleted           ? version
                                        : only_ == commit ? store.find(live_layer(collection), id, at_ - 1ns)
                                                          : std::nullopt;
  if (judge.missed()) return true;

  if (only_ == commit) {
    stubs |= version.feature.is_stub() || (before && before->feature.is_stub());
    PastChange& change = reply.changes.emplace_back(collection, id);
    if (before) bytes_ += change.before.emplace(before->feature.bytes()).size();
    if (!deleted) bytes_ += change.after.emplace(version.feature.bytes()).size();
    charge(per_kilobyte(1us, version.feature.bytes().size()));
  } else if (!only_ && (stamp || reply.commits.size() < kMostCommits)) {
    CommitTrace& trace = reply.commits[commit];
    trace.collections.insert(collection);
    if (stamp && !stamp->approver.empty()) trace.approver = stamp->approver;
    if (stamp) {
      trace.credits.message = stamp->credits.message;
      trace.credits.co_authors.insert(stamp->credits.co_authors.begin(), stamp->credits.co_authors.end());
      if (trace.changes > 0 && stamp->author != trace.author) trace.credits.co_authors.insert(stamp->author);
    }
    if (trace.changes++ > 0) return true;
    std::tie(trace.collection, trace.id, trace.client_id) =
        std::tuple(collection, id, version.feature.client_id());
    if (!stamp) return true;
    trace.collections.insert(stamp->collections.begin(), stamp->collections.end());
    trace.stamped = true;
    trace.author = stamp->author;
  }
  return true;
}

bool CommitScan::trace_landings(const Store& store, Judge& judge) {
  return judge.attempt(store, [&] {
    store.scan(kLandingsLayer, kEverywhere, {.begun_after = at_ - 1ns, .begun_by = at_}, {},
               [&](const Version& note) {
                 const auto stamp = decode_trusted<Stamp>(note.feature.payload());
                 CommitTrace& trace = reply.commits[stamp.commit];
                 trace.collections.insert(stamp.collections.begin(), stamp.collections.end());
                 trace.workspace = !is_staging(stamp.commit);
                 return true;
               });
  });
}

}  // namespace varde
