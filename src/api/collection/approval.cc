#include "api/collection/approval.h"

namespace varde::api {

Task<Result<std::optional<bool>>> wanted_approval(Call& call, const JsonObject& body, bool is_required,
                                                  Instant deadline) {
  const std::optional<bool> required = CO_TRY(body.find<bool>("requireApproval"));
  if (!required) co_return required;
  if (!*required && is_required && !call.session.admin)
    co_return Error{Errc::forbidden, "only an admin may lift the requirement of approval"};
  if (*required && !call.access)
    co_return Error{Errc::unprocessable,
                    "approval needs accounts, which this node lacks, because it runs without --tls"};
  if (*required) CO_TRY(co_await call.database.check_can_fence(deadline));
  co_return required;
}

}  // namespace varde::api
