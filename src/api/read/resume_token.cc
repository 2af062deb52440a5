#include "api/read/resume_token.h"

#include "api/read/query.h"
#include "coordinator/tokens.h"

namespace varde::api {
namespace {

constexpr char kTag = 'm';

std::string origin_text(const Catalog& catalog) { return std::to_string(origin_of(catalog.view())); }

size_t overrides_in(const Catalog& catalog) { return catalog.view().history.overrides.size(); }

}  // namespace

JsonText resume_token(const Catalog& catalog, Timestamp at) {
  return format_timestamp(at) + '.' + origin_text(catalog) + '.' +
         sign_bytes(catalog.view().secret, kTag, encode(at) + encode(overrides_in(catalog)));
}

std::optional<Resumed> read_resume_token(const Catalog& catalog, std::string_view text) {
  const std::optional<Timestamp> at = parse_timestamp(take_until(text, '.'));
  const std::string_view origin = take_until(text, '.');
  if (!at || text.empty()) return std::nullopt;
  const Result<Bytes> content = verify_bytes(catalog.view().secret, kTag, "resume token", text);
  Resumed resumed{.at = *at, .shares_origin = origin == origin_text(catalog)};
  if (!content) return resumed;
  Decoder decoder(*content);
  resumed.is_ours = decoder.read<Timestamp>() == *at;
  resumed.precedes_an_override = decoder.read<size_t>() < overrides_in(catalog);
  return resumed;
}

Result<std::optional<Timestamp>> time_in(const Call& call, std::string_view parameter) {
  const std::string_view text = call.parameter(parameter).value_or("");
  if (parameter == "since" && text == "now") return std::nullopt;
  const std::optional<Resumed> resumed = read_resume_token(call.catalog, text);
  if (!resumed) return timestamp_parameter(call, parameter);
  if (resumed->precedes_an_override && parameter == "since") {
    return Error{Errc::history_gone,
                 "that resume token is from before an override, which may have lost commits: search again"};
  }
  if (resumed->is_ours) return resumed->at;
  return Error{Errc::history_gone,
               "that resume token is another cluster's, or from before a restore: search again"};
}

}  // namespace varde::api
