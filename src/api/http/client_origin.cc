#include "api/http/client_origin.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cstring>

#include "api/http/url.h"

namespace varde::api {
namespace {

// Each proxy appends to these lists, so the one that the client spoke to comes first.
std::string_view first_in(const HttpRequest& request, std::string_view header) {
  std::string_view list = find_header(request.headers, header);
  return trim(take_until(list, ','));
}

// From RFC 7239's header, or else from the older one that does the same job.
std::string forwarded(const HttpRequest& request, std::string_view name, std::string_view older_header) {
  for (std::string_view pairs = first_in(request, "forwarded"); !pairs.empty();) {
    std::string_view value = trim(take_until(pairs, ';'));
    if (boost::iequals(take_until(value, '='), name))
      return boost::trim_copy_if(std::string(value), [](char c) { return c == '"'; });
  }
  return std::string(first_in(request, older_header));
}

}  // namespace

std::string client_origin(const HttpRequest& request) {
  std::string host = forwarded(request, "host", "x-forwarded-host");
  if (host.empty()) host = find_header(request.headers, "host");
  const auto plain = [](char c) { return c > ' ' && c < 0x7f && !std::strchr("/\\?#@\"<>", c); };
  constexpr size_t kLongest = 255 + 6;  // A name in the DNS, and a port. Replies have it in their headers.
  if (host.empty() || host.size() > kLongest || !std::ranges::all_of(host, plain)) return {};

  const std::string scheme = forwarded(request, "proto", "x-forwarded-proto");
  const bool secure = boost::iequals(scheme, "https") || (request.secure && !boost::iequals(scheme, "http"));
  const auto port = parse_number<uint16_t>(first_in(request, "x-forwarded-port"));
  const bool has_port = host.find(':') != std::string::npos && !host.ends_with(']');
  if (port && !has_port && *port != (secure ? 443 : 80)) host += fmt::format(":{}", *port);
  return (secure ? "https://" : "http://") + host;
}

}  // namespace varde::api
