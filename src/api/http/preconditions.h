// ETags, and the headers that make a request conditional (RFC 9110, section 13). Only a feature has an ETag:
// the timestamp of its version.
#pragma once

#include "api/routes.h"

namespace varde::api {

inline std::string format_etag(Timestamp version) { return '"' + format_timestamp(version) + '"'; }

// For Write::if_match. The quotes are optional. A tag that is weak or not ours matches no version.
std::vector<Timestamp> parse_if_match(std::string_view text);

// For the Write of the same names.
std::optional<std::vector<Timestamp>> if_match(const Call& call);
std::optional<std::vector<Timestamp>> if_none_match(const Call& call);

// The reply to a read of that version: itself, 304 or Errc::stale.
Result<HttpResponse> heed_preconditions(const Call& call, HttpResponse whole, Timestamp version);

// Refuses a write with a condition that its route will not enforce.
Status check_preconditions(const Call& call, const Route& route);

}  // namespace varde::api
