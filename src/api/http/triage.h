// What a glance at a request tells, before it is admitted. It decides only the order in which requests start,
// so a wrong guess costs no more than time.
#pragma once

#include "api/http/http.h"
#include "base/env/intake.h"

namespace varde {

// Whether a write rests on a read, which grows stale while it waits.
inline bool finishes_a_fix(const HttpRequest& request) {
  constexpr size_t kLargestFix = 64 << 10;
  const std::string_view body = request.body;
  if (body.size() > kLargestFix) return false;
  if (!request.target.starts_with("/transactions")) return !find_header(request.headers, "if-match").empty();
  // In binary, the version is followed by the number of receipts.
  if (body.size() > 1 && body[0] == 1) return body[1] != 0;
  constexpr std::string_view kReads = R"("reads")";
  const size_t reads = body.find(kReads);
  if (reads == std::string_view::npos) return false;
  return body.substr(std::min(body.find_first_not_of(":[ \t\r\n", reads + kReads.size()), body.size()))
      .starts_with('"');
}

inline Entrance entrance_of(const HttpRequest& request) {
  if (request.target.starts_with("/sync?")) return Entrance::syncs;
  if (std::string_view(request.method) == "GET") return Entrance::reads;
  if (request.target == "/workspaces") return Entrance::openings;
  return finishes_a_fix(request) ? Entrance::fixes : Entrance::writes;
}

// The urgency that RFC 9218 keeps for background tasks.
inline bool has_low_priority(const HttpRequest& request) {
  return find_header(request.headers, "priority").find("u=7") != std::string_view::npos;
}

}  // namespace varde
