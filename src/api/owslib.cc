#include "api/owslib.h"

#include "api/preconditions.h"
#include "feature/geojson.h"

namespace varde::api {

bool is_from_owslib(const Call& call) { return call.header("user-agent").value_or("").starts_with("OWSLib"); }

std::optional<std::vector<Timestamp>> etag_in_feature(std::string_view text) {
  const auto read = [&](simdjson::dom::parser& parser) -> std::optional<std::vector<Timestamp>> {
    const Result<simdjson::dom::element> json = parse_json(parser, text);
    std::string_view etag;
    if (!json || (*json)["etag"].get(etag) != simdjson::SUCCESS) return std::nullopt;
    return parse_if_match(etag);
  };
  return with_json_parser(text.size(), read);
}

Status check_not_blind(const Call& call, const Stated& stated) {
  if (!is_from_owslib(call) || call.workspace != kLiveMap || stated.op == Write::Op::insert ||
      stated.if_match)
    return Done{};
  return Error{Errc::stale,
               "this may overwrite a colleague's change: keep the feature's \"etag\" member in an update, or "
               "put its value in the service's headers[\"If-Match\"], or * there to write blindly"};
}

}  // namespace varde::api
