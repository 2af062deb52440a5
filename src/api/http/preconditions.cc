#include "api/http/preconditions.h"

#include "api/profile.h"

namespace varde::api {
namespace {

enum class Comparison : uint8_t { strong, weak };

std::vector<Timestamp> parse_tags(std::string_view text, Comparison comparison) {
  std::vector<Timestamp> versions;
  do {
    std::string_view tag = trim(take_until(text, ','));
    if (tag == "*") return {};
    if (comparison == Comparison::weak && tag.starts_with("W/")) tag.remove_prefix(2);
    if (tag.size() > 1 && tag.starts_with('"') && tag.ends_with('"')) tag = tag.substr(1, tag.size() - 2);
    versions.push_back(parse_timestamp(tag).value_or(kForever));
  } while (!text.empty());
  return versions;
}

// A list may be spread over several lines.
std::optional<std::vector<Timestamp>> tags_in(const Call& call, std::string_view header,
                                              Comparison comparison) {
  std::vector<std::string_view> lines;
  for (const auto& [name, value] : call.request.headers) {
    if (name == header) lines.emplace_back(value);
  }
  if (lines.empty()) return std::nullopt;
  return parse_tags(fmt::to_string(fmt::join(lines, ",")), comparison);
}

}  // namespace

std::vector<Timestamp> parse_if_match(std::string_view text) { return parse_tags(text, Comparison::strong); }

std::optional<std::vector<Timestamp>> if_match(const Call& call) {
  return tags_in(call, "if-match", Comparison::strong);
}

std::optional<std::vector<Timestamp>> if_none_match(const Call& call) {
  return tags_in(call, "if-none-match", Comparison::weak);
}

Result<HttpResponse> heed_preconditions(const Call& call, HttpResponse whole, Timestamp version) {
  if (call.profile->habits().repeats_headers) return whole;
  const auto matches = [version](const std::vector<Timestamp>& tags) {
    return tags.empty() || std::ranges::count(tags, version) > 0;
  };
  if (const auto wanted = if_match(call); wanted && !matches(*wanted))
    return Error{Errc::stale, "the feature has another ETag than If-Match names"};
  if (const auto unwanted = if_none_match(call); !unwanted || !matches(*unwanted)) return whole;
  std::erase_if(whole.headers, [](const auto& header) { return header.first.starts_with("Content-"); });
  return HttpResponse{.status = 304, .headers = std::move(whole.headers)};
}

Status check_preconditions(const Call& call, const Route& route) {
  if (route.method == "GET") return Done{};
  if (call.header("varde-withdraw") && !route.writes_features()) {
    return Error{Errc::invalid,
                 "only a write of features can be withdrawn, so an earlier try of this may still take "
                 "effect; repeat it without Varde-Withdraw to learn its result"};
  }
  const auto wanted = if_match(call);
  if (!wanted && call.header("if-unmodified-since"))
    return Error{Errc::invalid, "If-Unmodified-Since is not supported: send a feature's ETag as If-Match"};
  if (route.path.ends_with("{featureId}")) return Done{};

  const bool needs_its_target = route.method == "PATCH" || route.method == "DELETE" ||
                                (route.handler == create_item && call.profile->habits().repeats_headers);
  if (wanted && !(wanted->empty() && needs_its_target)) {
    return Error{Errc::stale,
                 "If-Match cannot be met here, as only a feature has an ETag; in a transaction, give a write "
                 "\"ifMatch\""};
  }
  const bool only_creates = route.status == 201;
  if (const auto unwanted = if_none_match(call); unwanted && unwanted->empty() && !only_creates)
    return Error{Errc::stale, "If-None-Match: * cannot be met here, as this request may change what exists"};
  return Done{};
}

}  // namespace varde::api
