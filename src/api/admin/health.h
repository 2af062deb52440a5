// The checks that balancers and supervisors make. They need no token, and are answered before any route.
#pragma once

#include "api/http/http.h"

namespace varde {

inline bool has_path(const HttpRequest& request, std::string_view wanted) {
  if (!request.target.starts_with(wanted)) return false;
  std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  if (path.ends_with('/')) path.remove_suffix(1);
  return path == wanted;
}

// HAProxy checks with OPTIONS unless it is told otherwise.
inline bool is_check_of(std::string_view path, const HttpRequest& request) {
  return has_path(request, path) && (request.method == "GET" || request.method == "OPTIONS");
}

inline HttpResponse all_is_well() {
  return with_blank_session(
      {.headers = {{"Content-Type", "application/json"}}, .body = R"({"status":"ok"})"});
}

}  // namespace varde
