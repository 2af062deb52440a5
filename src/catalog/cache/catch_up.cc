#include "catalog/cache/catch_up.h"

namespace varde::catalog {
namespace {

constexpr size_t kStepBytes = 512 << 10;
constexpr Duration kStepTime = 5s, kOfferTime = 30s;

}  // namespace

Task<Result<Fetched>> fetch_step(Rpc& rpc, HostId holder, uint64_t edition) {
  CatchUpStep request{edition};
  for (Pieces pieces;; request.piece = pieces.size()) {
    CatchUpStep::Reply reply = CO_TRY(co_await rpc.call(holder, request, kStepTime));
    if (reply.pieces.empty()) co_return Fetched{std::move(reply.commands)};
    request.image = reply.image;
    std::ranges::move(reply.pieces, std::back_inserter(pieces));
    if (!reply.last) continue;
    CatalogState state = CO_TRY(co_await offload(rpc.env(), Work::background,
                                                 [pieces = std::move(pieces)] { return state_of(pieces); }));
    co_return Fetched{.state = std::move(state)};
  }
}

CatchUp::CatchUp(Rpc& rpc, Copies copies) : rpc_(rpc), copies_(std::move(copies)), offer_ends_(rpc.env()) {
  rpc_.serve<CatchUpStep>([this](HostId /*from*/, CatchUpStep request) { return answer(request); });
}

void CatchUp::fetch(Backlog backlog) {
  if (backlog.edition >= wanted_.edition) wanted_ = backlog;
  if (worker_.size() == 0) worker_.spawn(work());
}

Task<> CatchUp::work() {
  while (copies_.cache.edition() < wanted_.edition) {
    co_await sleep(rpc_.env(), 0s);  // This host may be the holder, and would then never wait.
    const uint64_t before = copies_.cache.edition();
    const HostId holder = wanted_.holder;
    if (before >= wanted_.edition) break;
    if ((co_await step(holder) && copies_.cache.edition() > before) || holder != wanted_.holder) continue;
    wanted_ = {};
    copies_.on_failure();
  }
}

Task<Status> CatchUp::step(HostId holder) {
  CO_TRY(copies_.cache.soundness());
  Fetched next = CO_TRY(co_await fetch_step(rpc_, holder, copies_.cache.edition()));
  if (next.state) {
    copies_.install(*std::move(next.state));
  } else {
    copies_.accept(next.commands);
  }
  co_return Done{};
}

Task<Result<CatchUpStep::Reply>> CatchUp::answer(CatchUpStep request) {
  if (request.image == 0) {
    const Editions* replica = copies_.replica();
    // A host that starts afresh must not inherit what is wrong with this cache.
    const bool by_replica = replica != nullptr && (replica->edition() >= copies_.cache.edition() ||
                                                   request.edition == 0 || !copies_.cache.soundness());
    const Editions& newest = by_replica ? *replica : copies_.cache;
    CO_TRY(newest.soundness());
    if (request.edition >= newest.oldest_edition())
      co_return CatchUpStep::Reply{newest.commands_since(request.edition, kStepBytes)};
    if (offered_.empty() || newest.agrees_with(offered_imprint_) != true) {
      offered_ = pieces_of(newest.state());
      offered_imprint_ = {newest.edition(), newest.state().digest};
    }
  } else if (request.image != offered_imprint_.edition || request.piece >= offered_.size()) {
    co_return Error{Errc::not_found, "that image of the catalogue is no longer held"};
  }
  offer_ends_.start(kOfferTime, [this] { offered_.clear(); });
  CatchUpStep::Reply reply{.image = offered_imprint_.edition};
  size_t next = request.piece;
  for (size_t bytes = 0; next < offered_.size() && bytes < kStepBytes; ++next)
    bytes += reply.pieces.emplace_back(offered_[next]).size();
  reply.last = next == offered_.size();
  co_return reply;
}

}  // namespace varde::catalog
