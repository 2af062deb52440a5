#include "catalog/cache/catch_up.h"

namespace varde::catalog {
namespace {

constexpr size_t kStepBytes = 512 << 10;
constexpr Duration kStepTime = 5s, kOfferTime = 30s;

}  // namespace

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
  CatchUpStep request{copies_.cache.edition()};
  for (Pieces pieces;; request.piece = pieces.size()) {
    CatchUpStep::Reply reply = CO_TRY(co_await rpc_.call(holder, request, kStepTime));
    if (reply.pieces.empty()) {
      copies_.accept(reply.commands);
      co_return Done{};
    }
    request.image = reply.image;
    std::ranges::move(reply.pieces, std::back_inserter(pieces));
    if (!reply.last) continue;
    copies_.install(CO_TRY(co_await offload(rpc_.env(), Work::background,
                                            [pieces = std::move(pieces)] { return state_of(pieces); })));
    co_return Done{};
  }
}

Task<Result<CatchUpStep::Reply>> CatchUp::answer(CatchUpStep request) {
  if (request.image == 0) {
    const Editions* replica = copies_.replica();
    const Editions& newest =
        replica != nullptr && replica->edition() >= copies_.cache.edition() ? *replica : copies_.cache;
    if (request.edition >= newest.oldest_edition())
      co_return CatchUpStep::Reply{newest.commands_since(request.edition, kStepBytes)};
    if (offered_.empty() || offered_edition_ < newest.oldest_edition()) {
      offered_ = pieces_of(newest.state());
      offered_edition_ = newest.edition();
    }
  } else if (request.image != offered_edition_ || request.piece >= offered_.size()) {
    co_return Error{Errc::not_found, "that image of the catalogue is no longer held"};
  }
  offer_ends_.start(kOfferTime, [this] { offered_.clear(); });
  CatchUpStep::Reply reply{.image = offered_edition_};
  size_t next = request.piece;
  for (size_t bytes = 0; next < offered_.size() && bytes < kStepBytes; ++next)
    bytes += reply.pieces.emplace_back(offered_[next]).size();
  reply.last = next == offered_.size();
  co_return reply;
}

}  // namespace varde::catalog
