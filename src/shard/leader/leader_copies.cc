#include "shard/leader/leader.h"
#include "shard/protocol/overlay.h"
#include "shard/read/walk.h"

namespace varde {
namespace {

constexpr size_t kPageBytes = 1 << 20, kRowsExamined = 8192;

bool is_only_in(KeyRange keys, Feature feature) {
  return keys.contains(feature.id().home) && keys.contains(first_key(feature.box())) &&
         keys.contains(last_key(feature.box())) && !feature.is_stub();
}

}  // namespace

Task<Result<InventoryRequest::Reply>> Leader::serve(const InventoryRequest& request) {
  const auto any = [](const Pending& /*pending*/) { return true; };
  const Timestamp at = CO_TRY(co_await choose_time(request.key, {ReadTime::Mode::fresh}, any));
  CO_TRY(co_await admit(request.key, at, any, [&](PatientRead& reads) { return state_.fold_some(reads); }));
  InventoryRequest::Reply reply{
      .begin = ledger().keys.begin, .end = ledger().keys.end, .lost = ledger().lost, .at = at};
  reply.newest = ledger().newest;
  for (const auto& [layer, info] : state_.store().layers()) {
    if (layer.space != kLiveMap && !is_staging(layer.space) && info.rows > 0) reply.layers.push_back(layer);
  }
  for (const auto& [when, space] : ledger().landed) reply.landed.push_back(space);
  co_return reply;
}

Task<Status> Leader::admit_to_layer(Key key, Layer layer, Timestamp at) {
  CO_TRY(tenure_.owns(key));
  const Region all{layer, kEverywhere};
  const auto writes_it = [&](const Pending& pending) {
    return layer.space == kLiveMap ? pending.writes_in(all) : pending.writes_to(layer.space);
  };
  concurrency_.lock(all, at);
  co_return co_await admit(key, at, writes_it, [&](PatientRead& reads) { return state_.fold_some(reads); });
}

Status Leader::check_layer(uint64_t epoch, Layer layer, Timestamp at) {
  if (ledger().epoch != epoch) return Error{Errc::moved, "it split or merged"};
  TRY(check_open(layer.space));
  return check_history(at, kEverywhere, layer);
}

Task<Result<SharedRowsRequest::Reply>> Leader::serve(const SharedRowsRequest& request) {
  const uint64_t epoch = ledger().epoch;
  SharedRowsRequest::Reply reply{ledger().keys};
  CO_TRY(co_await admit_to_layer(request.key, request.layer, request.at));
  Evaluator evaluator(env_, SIZE_MAX);
  Walk walk(kEverywhere, request.from, kEndKey, request.from_version);
  const Lifetimes versions =
      request.ended ? Lifetimes{.ended_by = request.at} : Lifetimes::visible_at(request.at);
  size_t examined = 0, bytes = 0;
  const auto visit = [&](const Version& row) {
    if (reply.rows.size() == request.limit || bytes > kPageBytes || ++examined > kRowsExamined) {
      reply.next = walk.position();
      if (request.ended) reply.next_version = row.begin;
    } else if (request.layer.space != kLiveMap || !is_only_in(reply.keys, row.feature)) {
      bytes += reply.rows.emplace_back(Bytes(row.feature.bytes()), row.begin).bytes.size();
      if (request.ended) reply.ends.push_back(row.end);
    }
    return !reply.next;
  };
  while (true) {
    CO_TRY(check_layer(epoch, request.layer, request.at));
    if (walk.step(state_.store(), evaluator, request.layer, {versions}, kLookUp, visit)) co_return reply;
    CO_TRY(co_await next_slice(request.key, evaluator));
  }
}

Task<Result<CopiesRequest::Reply>> Leader::serve(const CopiesRequest& request) {
  const uint64_t epoch = ledger().epoch;
  const KeyRange keys = ledger().keys;
  CO_TRY(co_await admit_to_layer(request.key, request.layer, request.at));
  CO_TRY(check_layer(epoch, request.layer, request.at));
  CopiesRequest::Reply reply{keys.begin, keys.end};
  Evaluator evaluator(env_, SIZE_MAX);
  for (const CopiesRequest::Wanted& wanted : request.wanted) {
    CopiesRequest::Copy& copy = reply.copies.emplace_back();
    if (!keys.contains(wanted.id.home) && !touches(wanted.area, keys)) continue;
    const auto find = [&] {
      const auto found = state_.store().find(request.layer, wanted.id, wanted.at.value_or(request.at));
      copy = found ? CopiesRequest::Copy{found->begin, found->feature.is_stub()} : CopiesRequest::Copy{};
      if (found && wanted.at) std::tie(copy.end, copy.box) = std::pair(found->end, found->feature.box());
      if (!found && wanted.at && state_.store().cleaned_horizon() < *wanted.at) copy.end = *wanted.at;
    };
    while (evaluator.meter().spent() || !evaluator.attempt(state_.store(), find)) {
      CO_TRY(co_await next_slice(request.key, evaluator));
      CO_TRY(check_layer(epoch, request.layer, request.at));
    }
  }
  co_return reply;
}

}  // namespace varde
