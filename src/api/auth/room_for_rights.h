// Every node keeps all accounts and groups in memory, and encodes them in one step to save them. So the long
// ones have a limit together. One that does not grow is never refused, whatever an earlier release stored.
//
// It goes by the host's cache, so requests that are in progress together may pass it by what they add.
#pragma once

#include "catalog/cache/view.h"

namespace varde::api {

Status check_room_for_account(const CatalogView& view, const std::string& name, const Account& account);
Status check_room_for_group(const CatalogView& view, const std::string& name, const AccountGrants& grants);

}  // namespace varde::api
