// The 409 of a sync. Its list is written while it is sent, since GeoJSON takes many times the stored bytes.
#pragma once

#include "api/http/call.h"

namespace varde::api {

struct SyncClash {
  JsonText about;  // An object, which the two features join.
  std::optional<Bytes> theirs, merged;
  bool shows_merged = false;
};

// Adds "conflicts" to a problem. If huge features take too much, the list ends early, with "more": true.
Task<HttpResponse> with_clashes(Call& call, HttpResponse refusal, std::vector<SyncClash> clashes);

}  // namespace varde::api
