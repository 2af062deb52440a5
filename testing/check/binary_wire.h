// The model in the binary encoding. It goes by way of GeoJSON and the feature library, as a client's would.
#pragma once

#include "api/http/http.h"
#include "check/wire.h"

namespace varde::check {

HttpRequest accepting_binary(HttpRequest request);
HttpRequest binary_transaction(std::string target, const std::vector<std::string>& receipts,
                               const std::vector<Write>& writes, const std::vector<Item>& marks);

// In whichever encoding the reply came, together with what its headers say.
Result<Document> parse_reply(const HttpRequest& request, const HttpResponse& response);

// Whether a commit's reply lists this id. A binary one has only the hash of an id that a client chose.
bool is_listed_as(const std::string& id, const std::string& listed);

}  // namespace varde::check
