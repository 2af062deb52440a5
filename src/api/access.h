// Who may do what.
#pragma once

#include "api/routes.h"

namespace varde::api {

// By Account::Role.
inline constexpr std::array<std::string_view, 3> kRoles{"reader", "editor", "admin"};
inline std::string_view name_of(Account::Role role) { return kRoles.at(static_cast<size_t>(role)); }

// Checks the caller's token against the route, and puts the caller in the session. Requires Services::access.
Soon<Status> authorize(Call& call, const Route& route);

}  // namespace varde::api
