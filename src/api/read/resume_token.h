// A timestamp with its cluster's signature. Two restores of one backup, and the cluster that it came from,
// can give the same timestamp to different maps, but each signs with its own secret. The token also
// names their common origin.
#pragma once

#include "api/http/call.h"

namespace varde::api {

JsonText resume_token(const Catalog& catalog, Timestamp at);

struct Resumed {
  Timestamp at{};
  bool is_ours = false;
  bool shares_origin = false;
  bool precedes_an_override = false;  // Its holder may have commits that are gone, and in no feed.
};
std::optional<Resumed> read_resume_token(const Catalog& catalog, std::string_view text);  // If it is one.

// The time that a parameter names, as a resume token or as timestamp_parameter() reads it. Absent also for
// since=now. Errc::history_gone for a token that this cluster did not give out, and for a `since` that
// precedes an override.
Result<std::optional<Timestamp>> time_in(const Call& call, std::string_view parameter);

}  // namespace varde::api
