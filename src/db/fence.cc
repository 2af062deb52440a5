#include "db/fence.h"

#include "db/cells.h"

namespace varde {

Task<Status> fence_shards(const Context& context, Instant deadline) {
  const FenceRequest request{0, context.catalog.view().definitions};
  if (request.definitions.revision == 0) co_return Done{};
  if (const auto fenced = co_await sweep(context, {kEverywhere}, request, deadline); !fenced) {
    co_return fail(Errc::outcome_unknown, "not every shard has the change yet, so repeat the request: {}",
                   fenced.error().detail);
  }
  const std::vector<Tombstone>& tombstones = context.catalog.view().tombstones;
  // Whoever wants the name again confirms it, if this fails.
  if (!tombstones.empty() && tombstones.back().fenced == kNever)
    std::ignore =
        co_await context.catalog.confirm_fence(request.definitions.revision, context.clock.now(), deadline);
  co_return Done{};
}

Task<Status> check_can_fence(const Context& context, Instant deadline) {
  if (context.catalog.format() < kFenceFormat) CO_TRY(harmless(co_await context.catalog.refresh(deadline)));
  if (context.catalog.format() >= kFenceFormat) co_return Done{};
  co_return Error{Errc::unavailable, "this needs every node to be upgraded; see `varde status`"};
}

Task<Status> redefine_collection(const Context& context, Collection was, Collection wanted,
                                 Instant deadline) {
  CO_TRY(co_await check_can_fence(context, deadline));
  CO_TRY(co_await context.catalog.redefine_collection(std::move(was), std::move(wanted), deadline));
  co_return co_await fence_shards(context, deadline);
}

}  // namespace varde
