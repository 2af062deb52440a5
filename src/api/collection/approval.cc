#include "api/collection/approval.h"

namespace varde::api {

Result<std::optional<bool>> wanted_approval(const Call& call, const JsonObject& body, bool is_required) {
  const std::optional<bool> required = TRY(body.find<bool>("requireApproval"));
  if (!required) return required;
  if (!*required && is_required && !call.session.admin)
    return Error{Errc::forbidden, "only an admin may lift the requirement of approval"};
  if (*required && !call.access)
    return Error{Errc::unprocessable,
                 "approval needs accounts, which this node lacks, because it runs without --tls"};
  return required;
}

}  // namespace varde::api
