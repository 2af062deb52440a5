#include "shard/leader/leader.h"
#include "shard/protocol/overlay.h"
#include "shard/read/walk.h"

namespace varde {
namespace {

bool is_void(Feature edit) {
  return edit.box().touches(kOffMapBox) && decode_trusted<Edit>(edit.payload()).is_void;
}

}  // namespace

Task<Result<EditsRequest::Reply>> Leader::serve(const EditsRequest& request) {
  constexpr Duration kMark = 200ns;
  clock_.observe(request.at);
  const Blocks writes_overlay(request.space);
  CO_TRY(co_await admit(request.key, request.at, writes_overlay,
                        [&](PatientRead& reads) { return state_.deliver_some(request.space, reads); }));

  const uint64_t epoch = ledger().epoch;
  const auto check = [&]() -> Status {
    if (ledger().epoch != epoch) return Error{Errc::moved, "it split or merged"};
    TRY(check_open(request.space));
    return check_history(request.at, kEverywhere);
  };
  CO_TRY(check());
  EditsRequest::Reply reply{.end = ledger().keys.end};
  std::vector<EditMark>& marks = reply.marks;
  const EditMark from = std::max(request.from, EditMark{{request.key}});
  Evaluator evaluator(env_, request.limit);
  const auto walk_over = [&](Layer layer, Walk walk,
                             FunctionRef<bool(const Version&)> visit) -> Task<Status> {
    for (bool ended = false; !ended;) {
      ended = walk.step(state_.store(), evaluator, layer, {Lifetimes::visible_at(request.at)}, kMark, visit);
      if (ended && !evaluator.meter().spent()) break;
      CO_TRY(co_await next_slice(request.key, evaluator));
      CO_TRY(check());
    }
    co_return Done{};
  };
  if (!request.near.empty() && request.only) {
    std::set<FeatureId> seen;
    for (const CollectionId collection : *request.only) {
      const auto visit = [&](const Version& row) {
        if (seen.insert(row.feature.id()).second) marks.push_back({{0, row.feature.id()}, collection});
        return true;
      };
      for (const GridBox& area : request.near) {
        if (!touches(area, ledger().keys)) continue;
        CO_TRY(co_await walk_over(edit_layer(request.space, collection), Walk(area), visit));
        CO_TRY(co_await walk_over(image_layer(request.space, collection), Walk(area), visit));
      }
    }
    co_return reply;
  }
  for (const auto& [layer, info] : Overlay(state_.store(), request.space).layers()) {
    if (layer.kind != Layer::Kind::edits || fence_.definitions().is_deleted(layer.collection)) continue;
    if (request.only && !request.only->contains(layer.collection)) continue;
    const auto earlier = std::ssize(marks);
    const Key end = marks.size() == request.limit ? marks.back().position.key + 1 : reply.end;
    const auto visit = [&, collection = layer.collection](const Version& note) {
      const EditMark mark{{first_key(note.feature.box()), note.feature.id()}, collection};
      if (mark >= from && (request.with_void || !is_void(note.feature))) marks.push_back(mark);
      return std::ssize(marks) < earlier + request.limit;
    };
    CO_TRY(co_await walk_over(layer, Walk(kEverywhere, from.position, end), visit));
    charge(5ns * marks.size());
    std::ranges::inplace_merge(marks, marks.begin() + earlier);
    marks.resize(std::min<size_t>(marks.size(), request.limit));
  }
  co_return reply;
}

}  // namespace varde
