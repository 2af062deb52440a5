#include "db/fence.h"

#include "db/cells.h"

namespace varde {

Task<Status> fence_shards(const Context& context, Instant deadline) {
  const FenceRequest request{0, context.catalog.view().definitions};
  if (request.definitions.revision == 0) co_return Done{};
  const auto fenced = co_await sweep(context, {kEverywhere}, request, deadline);
  if (fenced) co_return Done{};
  co_return fail(Errc::outcome_unknown, "not every shard has the change yet, so repeat the request: {}",
                 fenced.error().detail);
}

Task<Status> redefine_collection(const Context& context, Collection was, Collection wanted,
                                 Instant deadline) {
  if (context.catalog.format() < kFenceFormat) CO_TRY(harmless(co_await context.catalog.refresh(deadline)));
  if (context.catalog.format() < kFenceFormat)
    co_return Error{Errc::unavailable, "this needs every node to be upgraded; see `varde status`"};
  CO_TRY(co_await context.catalog.redefine_collection(std::move(was), std::move(wanted), deadline));
  co_return co_await fence_shards(context, deadline);
}

}  // namespace varde
