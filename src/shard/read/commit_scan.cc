#include "shard/read/commit_scan.h"

#include "map/feature/merge.h"
#include "shard/protocol/overlay.h"
#include "shard/protocol/stamps.h"

namespace varde {
namespace {

constexpr size_t kPageChanges = 8192, kPageBytes = 1 << 20;
constexpr size_t kMostCommits = 1000;  // Only a commit that has lost its stamps looks like so many.

}  // namespace

CommitScan::CommitScan(const Store& store, const CommitRequest& request, KeyRange keys,
                       FunctionRef<Timestamp(CollectionId)> arrival)
    : reply{.end = std::min(request.end, keys.end)},
      at_(request.at),
      batch_(request.batch),
      in_detail_(request.in_detail),
      only_(request.only),
      homes_{request.key, reply.end} {
  const auto [first, position] = request.from;
  for (const auto& [layer, info] : store.layers()) {
    if (layer != live_layer(layer.collection)) break;
    if (layer.collection < first || (info.newest < at_ && batch_ == 0)) continue;
    const Timestamp arrived = arrivals_[layer.collection] = arrival(layer.collection);
    if (arrived < at_)
      walks_.emplace_back(layer.collection,
                          Walk(kEverywhere, layer.collection == first ? position : Position{}));
  }
  std::ranges::reverse(walks_);
}

bool CommitScan::find_times(const Store& store, Evaluator& evaluator) {
  std::set<Timestamp> times;
  std::set<CollectionId> collections;
  const auto read_notes = [&] {
    store.scan(kLandingsLayer, kEverywhere, {.begun_by = at_}, {}, [&](const Version& note) {
      if (note.feature.id().tag != batch_) return true;
      times.insert(note.begin);
      // The notes outlast the stamps of a collection with a shorter history.
      const auto stamp = decode_trusted<Stamp>(note.feature.payload());
      collections.insert(stamp.collections.begin(), stamp.collections.end());
      return true;
    });
  };
  if (batch_ == 0) {
    times_ = std::set{at_};
  } else if (evaluator.attempt(store, read_notes)) {
    if (!only_ && !times.empty())
      reply.commits[batch_] = {.collections = std::move(collections), .first = *times.begin()};
    times_ = std::move(times);
  }
  return times_.has_value();
}

bool CommitScan::is_the_batchs(const Store& store, CollectionId collection, FeatureId id,
                               Timestamp at) const {
  return times_->contains(at) && at > arrivals_.at(collection) &&
         commit_of(stamp_of(store, collection, id, at), collection, id) == batch_;
}

bool CommitScan::follows_the_batch(const Store& store, CollectionId collection,
                                   const Version& version) const {
  const FeatureId id = version.feature.id();
  for (Timestamp at = version.begin; at > *times_->begin();) {
    const std::optional<Version> earlier = store.find(live_layer(collection), id, at - 1ns);
    if (!earlier) break;
    at = earlier->begin;
    if (is_the_batchs(store, collection, id, at)) return true;
  }
  return false;
}

CommitScan::Runs CommitScan::runs_of_the_batch(const Store& store, CollectionId collection,
                                               FeatureId id) const {
  std::set<Timestamp> times;
  store.versions_of(live_layer(collection), id,
                    {.begun_by = *times_->rbegin(), .ended_after = *times_->begin() - 1ns},
                    [&](const Version& version) {
                      times.insert({version.begin, version.end});
                      return true;
                    });
  Runs runs;
  bool running = false;
  for (const Timestamp at : times) {
    const bool ours = is_the_batchs(store, collection, id, at);
    if (ours && !running) runs.push_back({at});
    if (ours) runs.back().last = at;
    running = ours;
  }
  return runs;
}

std::optional<Bytes> CommitScan::copy_of(const std::optional<Version>& version) {
  if (!version) return std::nullopt;
  stubs |= version->feature.is_stub();
  charge(per_kilobyte(500ns, version->feature.bytes().size()));
  return Bytes(version->feature.bytes());
}

void CommitScan::add_later_runs(const Store& store, const Runs& runs, PastChange& change) {
  const auto as_of = [&](Timestamp at) {
    return copy_of(store.find(live_layer(change.collection), change.id, at));
  };
  bool is_anothers = false, has_overwritten = false;
  std::optional<Bytes> spared = runs.size() > 1 ? change.before : std::nullopt;
  for (size_t i = 1; i < runs.size(); ++i) {
    const std::optional<Bytes> found = as_of(runs[i].first - 1ns), left = as_of(runs[i].last);
    const std::optional<Bytes> earlier = as_of(runs[i - 1].last);
    change.interrupted |= found != earlier;
    if (stubs) return;
    // Once someone else has made it anew or deleted it, nothing of it is the batch's alone to take back.
    is_anothers |= found.has_value() != earlier.has_value() && (found || change.before);
    if (is_anothers) {
      change.after.reset();
    } else {
      change.after = change.interrupted ? merge_changes(found, left, change.after).feature : left;
    }
    if (!found || !earlier || found == earlier) continue;
    if (spared) spared = merge_changes(earlier, found, spared).feature;
    has_overwritten |=
        !left || !same_feature(Feature(*merge_changes(earlier, found, left).feature), Feature(*left));
  }
  if (!in_detail_) return;
  std::tie(change.first, change.last) = std::pair(runs.front().first, runs.back().last);
  change.has_overwritten = has_overwritten;
  if (has_overwritten && !is_anothers) change.spared = std::move(spared);
}

bool CommitScan::step(const Store& store, Evaluator& evaluator) {
  if (!times_ && !find_times(store, evaluator)) return false;
  if (times_->empty()) return true;
  const Timestamp before = *times_->begin() - 1ns, last = *times_->rbegin();
  const Lifetimes begun{.begun_after = before, .begun_by = last},
      ended{.begun_by = before, .ended_after = before, .ended_by = last};
  for (; !walks_.empty() && !reply.next; walks_.pop_back()) {
    const CollectionId collection = walks_.back().first;
    const auto each = [&](const Version& version) { return visit(store, evaluator, collection, version); };
    if (evaluator.meter().spent() || !walks_.back().second.step(store, evaluator, live_layer(collection),
                                                                {begun, ended}, 4 * kLookUp, each))
      return false;
  }
  return only_ || batch_ != 0 || trace_landings(store, evaluator);
}

// A feature counts at its new version, or at its old one if it was deleted.
bool CommitScan::visit(const Store& store, const Evaluator& evaluator, CollectionId collection,
                       const Version& version) {
  const FeatureId id = version.feature.id();
  if (!homes_.contains(id.home) || (!times_->contains(version.begin) && !times_->contains(version.end)))
    return true;
  if (batch_ != 0 && follows_the_batch(store, collection, version)) return true;
  const Layer layer = live_layer(collection);
  const Runs runs = batch_ == 0 ? Runs{Run{at_, at_}} : runs_of_the_batch(store, collection, id);
  if (runs.empty()) return true;
  const auto [first, last] = runs.front();
  const bool deleted = version.end == first;
  if (deleted) reply.replaced_bytes += version.feature.bytes().size();
  if (deleted ? store.find(layer, id, first).has_value() : version.begin != first) return true;
  const std::optional<Stamp> stamp = stamp_of(store, collection, id, first);
  const uint64_t commit = commit_of(stamp, collection, id);
  std::optional<Version> before, after;
  (deleted ? before : after) = version;
  if (only_ == commit && !deleted) before = store.find(layer, id, first - 1ns);
  if (only_ == commit && last != first) after = store.find(layer, id, last);
  if (evaluator.missed()) return true;

  if (only_ == commit) {
    if (reply.changes.size() == kPageChanges || bytes_ > kPageBytes) {
      reply.next = {collection, walks_.back().second.position()};
      return false;
    }
    PastChange change{collection, id, copy_of(before), copy_of(after)};
    add_later_runs(store, runs, change);
    if (evaluator.missed()) return true;
    for (const auto* image : {&change.before, &change.after, &change.spared})
      bytes_ += *image ? (*image)->size() : 0;
    reply.changes.push_back(std::move(change));
  } else if (!only_ && (stamp || reply.commits.size() < kMostCommits)) {
    CommitTrace& trace = reply.commits[commit];
    trace.collections.insert(collection);
    if (stamp && !stamp->approver.empty()) trace.approver = stamp->approver;
    if (stamp) {
      trace.collections.insert(stamp->collections.begin(), stamp->collections.end());
      trace.credits.message = stamp->credits.message;
      trace.credits.co_authors.insert(stamp->credits.co_authors.begin(), stamp->credits.co_authors.end());
      if (trace.changes > 0 && stamp->author != trace.author) trace.credits.co_authors.insert(stamp->author);
    }
    if (trace.changes++ > 0) return true;
    std::tie(trace.collection, trace.id, trace.client_id) =
        std::tuple(collection, id, version.feature.client_id());
    if (!stamp) return true;
    trace.stamped = true;
    trace.workspace = batch_ != 0;  // It is kept as long.
    trace.author = stamp->author;
  }
  return true;
}

bool CommitScan::trace_landings(const Store& store, Evaluator& evaluator) {
  return evaluator.attempt(store, [&] {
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
