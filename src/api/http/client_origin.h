#pragma once

#include "api/http/http.h"

namespace varde::api {

// The scheme, host and port that the client asked for, before any proxy, as in "https://maps.example.org".
// Empty if that is unknown. Clients can claim anything here, so it serves only for links in their own
// replies.
std::string client_origin(const HttpRequest& request);

}  // namespace varde::api
