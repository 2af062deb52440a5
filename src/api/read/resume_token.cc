#include "api/read/resume_token.h"

#include "api/read/query.h"
#include "coordinator/tokens.h"

namespace varde::api {
namespace {

constexpr Format kResumeTokenFormat = 4;
constexpr char kTag = 'm';

}  // namespace

JsonText resume_token(const Catalog& catalog, Timestamp at) {
  if (catalog.format() < kResumeTokenFormat) return {};
  return format_timestamp(at) + '.' + sign_bytes(catalog.view().secret, kTag, encode(at));
}

Result<std::optional<Timestamp>> time_in(const Call& call, std::string_view parameter) {
  std::string_view text = call.parameter(parameter).value_or("");
  if (parameter == "since" && text == "now") return std::nullopt;
  const std::optional<Timestamp> at = parse_timestamp(take_until(text, '.'));
  if (!at || text.empty()) return timestamp_parameter(call, parameter);
  const Result<Bytes> signed_time = verify_bytes(call.catalog.view().secret, kTag, "resume token", text);
  if (signed_time && *signed_time == encode(*at)) return at;
  return Error{Errc::history_gone,
               "that resume token is another cluster's, or from before a restore: search again"};
}

}  // namespace varde::api
