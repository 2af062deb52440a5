// HTTP as values, so that the same routes serve real sockets and the simulator.
#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/env/trace.h"
#include "base/types.h"

namespace varde {

class Reservation;

using Headers = std::vector<std::pair<std::string, std::string>>;

// Empty if it is absent.
inline std::string_view find_header(const Headers& headers, std::string_view lower_case_name) {
  for (const auto& [name, value] : headers) {
    if (name == lower_case_name) return value;
  }
  return {};
}

struct HttpRequest {
  std::string method;
  std::string target;  // Path and query, as sent.
  Headers headers;     // Names in lower case.
  Bytes body;
  bool secure = false;            // It came over TLS, to this node or to a proxy that it knows.
  bool near_and_busy = false;     // The client is near, and this thread has no time to compress for it.
  std::function<bool()> gone;     // If set: whether the client has closed its connection.
  std::function<Duration()> age;  // If set: since it arrived, or would have if the node had read at once.
};

struct HttpResponse {
  int status = 200;
  Headers headers;  // The server adds Content-Length or Transfer-Encoding, and Connection.
  Bytes body;
  Bytes tail;  // Sent after `body`, so that a page's rows need not be copied behind their header.
  // If set, the reply goes on. Each call appends a part that is not empty, and returns false with the last.
  std::function<bool(Bytes& part)> more;
  size_t kept_for_more = 0;               // About how many bytes that holds meanwhile.
  std::shared_ptr<Reservation> reserved;  // Memory, which is given back when the reply has left.
  RequestTrace trace;
};

// For a reply that no route made. This token is older than every other, and counts as none.
inline HttpResponse with_blank_session(HttpResponse response) {
  response.headers.emplace_back("Varde-Session", std::string(32, '0'));
  return response;
}

}  // namespace varde
