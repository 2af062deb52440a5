#include "api/approval.h"

namespace varde::api {

Task<Result<std::optional<bool>>> wanted_approval(Call& call, const JsonObject& body,
                                                  const Collection& collection, Instant deadline) {
  const std::optional<bool> required = CO_TRY(body.find<bool>("requireApproval"));
  if (!required) co_return required;
  if (!*required && collection.needs_approval && !call.session.admin)
    co_return Error{Errc::forbidden, "only an admin may lift the requirement of approval"};
  if (*required && !call.access)
    co_return Error{Errc::unprocessable,
                    "approval needs accounts, which this node lacks, because it runs without --tls"};
  if (*required) CO_TRY(co_await call.database.check_can_fence(deadline));
  co_return required;
}

Task<Status> set_approval(Call& call, Collection& collection, bool required, Instant deadline) {
  // It may be the repeat of a request that died before it had told the shards, or this node may be behind.
  if (required == collection.needs_approval) {
    CO_TRY(co_await call.catalog.refresh(deadline));
    const Collection* now = call.catalog.view().collection_with(collection.id);
    if (now == nullptr || now->needs_approval != required) co_return Error{Errc::stale};
    co_return required ? co_await call.database.fence(deadline) : Done{};
  }
  const Collection was = collection;
  collection.needs_approval = required;
  co_return co_await call.database.redefine(was, collection, deadline);
}

}  // namespace varde::api
