// The 409 of a sync, and its preview. The list is written while it is sent, since GeoJSON takes many times
// the stored bytes.
#pragma once

#include "api/http/call.h"

namespace varde::api {

struct SyncClash {
  JsonText about;  // An object, which the two features join.
  std::optional<Bytes> theirs, merged;
  bool shows_merged = false;
};

// Adds them to a reply under that name. If huge features take too much, the list ends early, with "more":
// true.
Task<HttpResponse> with_clashes(Call& call, HttpResponse reply, std::string_view name,
                                std::vector<SyncClash> clashes);

}  // namespace varde::api
