// Backup and restore.
#include "base/rules.h"
#include "catalog/state/arrivals.h"
#include "shard/leader/leader.h"
#include "shard/state/history.h"

namespace varde {
namespace {

constexpr size_t kPageBytes = 1 << 20, kRowsToFetch = 512;
constexpr Duration kPageTime = 500ms;
// While the host has clients, a reader of all the data rests this many times as long as it has used the loop
// and the disk. That also paces whoever compresses and stores its pages.
constexpr int kRests = 4;
constexpr double kLoadOfAFewClients = 0.002;

}  // namespace

Task<Result<ArchiveRequest::Reply>> Leader::serve(const ArchiveRequest& request) {
  if (catalog_.view().edition < request.edition) {
    CO_TRY(co_await tenure_.finish_anyway(catalog_.refresh(env_.now() + 1s)));
  }
  const auto pinned_times = [&]() -> Result<std::vector<Timestamp>> {
    std::vector<Timestamp> times;
    if (request.since) return times;
    for (const auto& [at, pin] : catalog_.view().pins) {
      if (pin.kind == Pin::Kind::backup && pin.owner == request.backup) times.push_back(at);
    }
    if (!times.empty() && times.back() == request.at) return times;
    return Error{Errc::history_gone, "the backup's pins have expired or been released"};
  };
  // A time that comes from a client may move the clock only if it is pinned.
  const std::vector<Timestamp> pinned = CO_TRY(pinned_times());

  const uint64_t epoch = ledger().epoch;
  concurrency_.lock_all(request.at);
  const auto any = [](const Pending& /*pending*/) { return true; };
  CO_TRY(co_await admit(request.key, request.at, any,
                        [&](PatientRead& reads) { return state_.fold_some(reads); }));
  LongRetention longer;
  const auto look = [&] { longer = long_retention_for(catalog_.view(), state_.store()); };
  for (PatientRead reads(env_); !request.since && !reads.has_at_hand(state_.store(), look);)
    CO_TRY(co_await tenure_.pause(request.key, reads));

  const Instant enough = env_.now() + kPageTime;
  ArchiveRequest rest = request;
  ArchiveRequest::Reply slice;
  JoinedPages joined;
  Duration used{};
  for (Evaluator evaluator(env_, kRowsToFetch);;) {
    if (ledger().epoch != epoch) co_return Error{Errc::moved, "it split or merged"};
    const auto read = [&] { slice = archive_page(state_.store(), ledger().keys, rest, pinned, longer); };
    const Instant began = env_.now();
    if (evaluator.attempt(state_.store(), read)) {
      evaluator.advance();
      joined.add(slice.versions);
      if (!slice.next || joined.bytes() >= kPageBytes || env_.now() >= enough) break;
      rest.from = *slice.next;
    }
    const bool waits_for_the_disk = evaluator.missed();
    const Instant read_at = env_.now();
    CO_TRY(co_await next_slice(request.key, evaluator));
    used += (waits_for_the_disk ? env_.now() : read_at) - began;
    if (waits_for_the_disk || request.since > kNever || demand_.host_load() < kLoadOfAFewClients) continue;
    co_await sleep(env_, std::min(kRests * std::exchange(used, 0s), kPageTime));
    CO_TRY(tenure_.owns(request.key));
  }
  CO_TRY(pinned_times());
  if (!request.since) CO_TRY(check_history(pinned.front(), std::nullopt));
  co_return ArchiveRequest::Reply{joined.page(), slice.next, slice.end};
}

Task<Result<RestoreRequest::Reply>> Leader::serve(const RestoreRequest& request) {
  // Every page has come, so this is a late try. Its versions may have been deleted and cleaned away since.
  if (request.arriving == 0 && ledger().restoring == Restoring::ended)
    co_return RestoreRequest::Reply{ledger().keys.end};
  // Likewise, or else its copy has been dropped.
  if (request.arriving != 0 && !request.is_for_mending() &&
      fence_.definitions().changed_since(request.arriving, 0) && enforced("late-pages"))
    co_return catalog::try_has_ended();
  const uint64_t epoch = ledger().epoch;
  concurrency_.lock_all(request.at);
  const bool is_last = request.versions == encode(std::vector<LayerVersion>());
  const Restoring progress = request.arriving != 0 ? Restoring::never
                             : is_last             ? Restoring::ended
                                                   : Restoring::under_way;
  const command::Restore restore{request.key,        request.versions, request.at, request.edition,
                                 request.copy_bytes, progress,         true};
  CO_TRY(co_await tenure_.await(group_.propose(tenure_.entry_for(restore))));
  if (ledger().epoch != epoch || ledger().frozen) co_return Error{Errc::moved, "it split or merged"};
  co_return RestoreRequest::Reply{ledger().keys.end};
}

}  // namespace varde
