// Every node keeps all accounts and groups in memory, and encodes them in one step to save them. So the long
// ones have a limit together. One that does not grow is never refused, whatever an earlier release stored.
//
// It goes by the host's cache, so requests that are in progress together may pass it by what they add.
#pragma once

#include "catalog/cache/view.h"

namespace varde::api {

class RoomForRights {
 public:
  Status check_account(const CatalogView& view, const std::string& name, const Account& account);
  Status check_group(const CatalogView& view, const std::string& name, const AccountGrants& grants);

 private:
  Status check_growth(const CatalogView& view, size_t before, size_t after);

  // The last sum. It is made anew only once the editions since could have used up the rest.
  uint64_t edition_ = 0;
  size_t bytes_ = 0;
};

}  // namespace varde::api
