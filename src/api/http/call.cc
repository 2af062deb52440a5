#include "api/http/call.h"

#include "api/http/client_origin.h"
#include "api/read/binary.h"

namespace varde::api {
namespace {

struct Kind {
  int status;
  std::string_view code;
};

Kind kind_of(Errc code) {
  switch (code) {
    case Errc::invalid:
      return {400, "invalid"};
    case Errc::unauthenticated:
      return {401, "unauthenticated"};
    case Errc::forbidden:
      return {403, "forbidden"};
    case Errc::not_found:
      return {404, "not-found"};
    case Errc::conflict:
      return {409, "conflict"};
    case Errc::exists:
      return {409, "exists"};
    case Errc::history_gone:
      return {410, "history-gone"};
    case Errc::deleted:
      return {410, "collection-deleted"};
    case Errc::stale:
      return {412, "stale"};
    case Errc::too_large:
      return {413, "too-large"};
    case Errc::unprocessable:
      return {422, "unprocessable"};
    case Errc::overloaded:
      return {429, "overloaded"};
    case Errc::unavailable:
    case Errc::moved:
    case Errc::disk_full:
      return {503, "unavailable"};
    case Errc::outcome_unknown:
    case Errc::io:  // A write that failed may still be on the disk.
      break;
  }
  return {504, "outcome-unknown"};
}

// Of one media range of an Accept header.
std::optional<std::string_view> parameter_of(std::string_view range, std::string_view name) {
  while (!range.empty()) {
    std::string_view given = trim(take_until(range, ';'));
    if (take_until(given, '=') != name) continue;
    const bool quoted = given.size() > 1 && given.starts_with('"') && given.ends_with('"');
    return quoted ? given.substr(1, given.size() - 2) : given;
  }
  return std::nullopt;
}

}  // namespace

Encoding Encoding::accepted_by(const HttpRequest& request) {
  Encoding found{.ordered = false};
  for (std::string_view accept = find_header(request.headers, "accept"); !accept.empty();) {
    std::string_view range = trim(take_until(accept, ','));
    if (!take_until(range, ';').starts_with(binary::kMediaType)) continue;
    const auto weight = parameter_of(range, "q");
    if (weight && parse_number<double>(*weight) == 0) continue;  // That rules a range out.
    found.binary = true;
    found.compact |= parameter_of(range, "version") == "2";
    found.ordered |= parameter_of(range, "order") == "position";
  }
  return found.binary ? found : Encoding{};
}

Result<uint32_t> Call::limit(uint32_t otherwise) const {
  const auto text = parameter("limit");
  if (!text) return otherwise;
  const auto limit = parse_number<uint64_t>(*text);
  if (!limit || *limit == 0)
    return fail(Errc::invalid, "limit must be a whole number from 1, not '{}'", *text);
  return static_cast<uint32_t>(std::min<uint64_t>(*limit, kMaxLimit));
}

Result<bool> Call::flag(std::string_view name, bool otherwise) const {
  const auto text = parameter(name);
  if (!text) return otherwise;
  if (text != "true" && text != "false")
    return fail(Errc::invalid, "{} must be true or false, not '{}'", name, *text);
  return text == "true";
}

bool Call::sent_binary() const { return header("content-type").value_or("").starts_with(binary::kMediaType); }

std::string Call::origin() const { return client_origin(request); }

Result<std::string> Call::retry_key() const {
  constexpr size_t kMaxBytes = 255;
  const std::optional<std::string_view> key = header("idempotency-key");
  if (key && (key->empty() || key->size() > kMaxBytes))
    return fail(Errc::invalid, "an Idempotency-Key has 1 to {} bytes", kMaxBytes);
  return std::string(key.value_or(""));
}

Result<std::string> Call::retry_key_with_body() const {
  const std::string key = TRY(retry_key());
  return key.empty() ? key : encode(key) + encode(request.body);
}

std::string Call::service_url() const {
  std::string url = workspace == kLiveMap ? origin() : origin() + "/workspaces/" + format_hex(workspace);
  url += profile_root;
  if (opening) url.append(kOpened).append(opening->token);
  return url;
}

std::string Call::collection_url(std::string_view name) const {
  return service_url() + "/collections/" + percent_encode(name);
}

// The rest stays as it was sent. Another spelling might be longer than a proxy allows.
std::string Call::page_url(std::string_view cursor) const {
  std::string_view query = request.target;
  std::string url = origin().append(take_until(query, '?'));
  char separator = '?';
  while (!query.empty()) {
    const std::string_view pair = take_until(query, '&');
    if (!pair.empty() && pair.substr(0, pair.find('=')) != "cursor")
      (url += std::exchange(separator, '&')) += pair;
  }
  if (!cursor.empty()) (url += separator) += "cursor=" + percent_encode(cursor);
  return url;
}

HttpResponse respond(int status, std::string_view type, Bytes body) {
  HttpResponse response{.status = status, .body = std::move(body)};
  response.headers.reserve(6);
  response.headers.emplace_back("Content-Type", type);
  return response;
}

HttpResponse respond(int status, JsonText json) { return respond(status, kJson, std::move(json).text()); }

HttpResponse created(std::string location, JsonText json) {
  HttpResponse response = respond(201, std::move(json));
  response.headers.emplace_back("Location", std::move(location));
  return response;
}

HttpResponse problem(int status, std::string_view code, std::string_view detail,
                     std::vector<JsonText::Member> more) {
  more.insert(more.begin(), {{"status", status}, {"code", code}, {"detail", detail}});
  HttpResponse response = respond(status, "application/problem+json", JsonText::object(more).text());
  if (status == 401) {
    // One challenge a header: Chromium ignores a list of them.
    for (const char* challenge : {R"(Basic realm="varde")", R"(Bearer realm="varde")"})
      response.headers.emplace_back("WWW-Authenticate", challenge);
  }
  if (status == 429 || status == 503) response.headers.emplace_back("Retry-After", "1");
  return response;
}

HttpResponse problem(const Error& error) {
  const Kind kind = kind_of(error.code);
  return problem(kind.status, kind.code, error.detail);
}

}  // namespace varde::api
