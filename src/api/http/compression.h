// gzip for the JSON that clients read. journal/plain-clients.md has what it costs and saves.
#pragma once

#include "api/http/http.h"
#include "base/result.h"

namespace varde::api {

// By the rules of RFC 9110, section 12.5.3.
bool accepts_gzip(std::string_view accept_encoding);

// Compresses the reply to a GET if the client accepts that, and it is JSON of more than a packet. A large one
// becomes a reply in parts, so that it takes no long turn. A busy thread spares itself that for a near
// client.
void compress_if_asked(const HttpRequest& request, HttpResponse& response);
void compress(HttpResponse& response);  // Any reply that has a body and no tail.

size_t stated_size(BytesView packed);  // What a gzip stream says that it holds.
Result<Bytes> gunzip(BytesView packed, size_t most);

}  // namespace varde::api
