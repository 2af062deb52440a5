// Reads of a feature's history and of what a commit changed. They take the steps of leader_reads.cc.
#include "shard/leader/leader.h"
#include "shard/protocol/overlay.h"
#include "shard/read/commit_scan.h"
#include "shard/read/version_list.h"
#include "shard/state/known_conversions.h"

namespace varde {
namespace {

Error no_longer_whole() { return {Errc::history_gone, "a large feature's history is no longer kept"}; }

}  // namespace

Task<Result<VersionsRequest::Reply>> Leader::serve(const VersionsRequest& request) {
  const RowKey row{live_layer(request.collection), request.id};
  const Blocks writes_it(Region::of(row));
  const Timestamp at = CO_TRY(co_await choose_time(request.key, request.time, writes_it));
  concurrency_.lock(Region::of(row), at);
  CO_TRY(co_await admit(request.key, at, writes_it,
                        [&](PatientRead& reads) { return state_.try_to_fold(row, reads); }));

  VersionList list(request, std::min(request.before, at + 1ns));
  list.reply.at = at;
  for (Evaluator evaluator(env_, SIZE_MAX);;) {
    list.reply.since = catalog_.view().history_since(request.collection);
    CO_TRY(check_history(list.reply.since, std::nullopt, row.layer));
    if (at < list.reply.since)
      co_return Error{Errc::unavailable, "the read took longer than versions are kept"};
    VersionList::Step step;
    if (evaluator.attempt(state_.store(), [&] { step = list.look(state_.store(), list.reply.since); })) {
      if (step.stubs) co_return no_longer_whole();
      if (list.take(std::move(step))) co_return std::move(list.reply);
    }
    if (evaluator.missed() || evaluator.meter().spent()) CO_TRY(co_await next_slice(request.key, evaluator));
  }
}

Task<Result<CommitRequest::Reply>> Leader::serve(const CommitRequest& request) {
  const uint64_t epoch = ledger().epoch;
  clock_.observe(request.at);
  concurrency_.lock_all(request.at);
  const auto any = [](const Pending& /*pending*/) { return true; };
  CO_TRY(co_await admit(request.key, request.at, any,
                        [&](PatientRead& reads) { return state_.fold_some(reads); }));

  Evaluator evaluator(env_, SIZE_MAX);
  if (catalog_.view().edition < ledger().restored_edition)
    co_return co_await hear_of_collections(env_, catalog_);
  // A copy has the timestamps of its original's commits, but they did not write to it.
  const auto arrival = [&](CollectionId id) {
    const CatalogView& view = catalog_.view();
    if (view.shelved.contains(id)) return kForever;
    const Collection* collection = view.definitions.revised.contains(id) ? view.collection_with(id) : nullptr;
    return collection != nullptr && collection->succession ? collection->succession->since : kNever;
  };
  CommitScan scan(state_.store(), request, ledger().keys, arrival);
  while (true) {
    if (ledger().epoch != epoch) co_return Error{Errc::moved, "it split or merged"};
    if (scan.step(state_.store(), evaluator)) break;
    CO_TRY(co_await next_slice(request.key, evaluator));
  }
  if (scan.stubs) co_return no_longer_whole();
  co_return std::move(scan.reply);
}

}  // namespace varde
