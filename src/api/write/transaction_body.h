// The body of POST /transactions, in either encoding. A long one is read a piece at a time.
#pragma once

#include "api/write/edit.h"

namespace varde::api {

Task<Status> read_transaction(Call& call, Edit& edit);

}  // namespace varde::api
