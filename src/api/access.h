// Who may do what.
#pragma once

#include "api/routes.h"

namespace varde::api {

// By Account::Role.
inline constexpr std::array<std::string_view, 3> kRoles{"reader", "editor", "admin"};
inline std::string_view name_of(Account::Role role) { return kRoles.at(static_cast<size_t>(role)); }

// Checks the caller's token against the route, and puts the caller in the session. Requires Services::access.
Soon<Status> authorize(Call& call, const Route& route);

// As has_role(), with the refusal.
Status require_role(const Session& session, Account::Role role,
                    std::optional<std::string_view> collection = {});

// An administrator's action is logged before it is done, since the node may die in it, and again with its
// outcome.
void log_if_administration(Call& call, const Route& route);
void log_outcome(const Call& call, int status);  // Requires Call::logged.

}  // namespace varde::api
