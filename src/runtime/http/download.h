// Requests to other servers, by libcurl. They block.
#pragma once

#include <curl/curl.h>

#include "base/result.h"
#include "base/types.h"

namespace varde {

// One for each thread, so that its connection is used again. It adds the reply's body to `reply`.
CURL* fresh_curl_handle(Bytes& reply);

// A small document at an HTTPS URL. Unless `authority` is empty, it has the only certificates to trust.
Result<Bytes> download(const std::string& url, const std::string& authority);

}  // namespace varde
