#pragma once

#include "api/write/edit.h"

namespace varde::api {

// The 412 of a transaction. It lists every write whose ifMatch fails now, which includes those that failed at
// the refusal, since no version comes back. `read` is as for Edit::fill().
Reply refuse_stale_writes(Call& call, Edit&& refused, Edit::Read read, Error refusal);

}  // namespace varde::api
