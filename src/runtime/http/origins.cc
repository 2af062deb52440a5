#include "runtime/http/origins.h"

#include <algorithm>

namespace varde {
namespace {

std::string_view authority_of(std::string_view origin) {
  const size_t scheme = origin.find("://");
  return scheme == std::string_view::npos ? "" : origin.substr(scheme + 3);
}

bool outside_dns(std::string_view authority) {
  const std::string_view host = authority.substr(0, authority.find(':'));
  return host.find('.') == std::string_view::npos || host.ends_with(".localhost") ||
         host.find_first_not_of("0123456789.") == std::string_view::npos;
}

}  // namespace

std::optional<HttpRefusal> OriginPolicy::check(const HttpRequest& request) const {
  const std::string_view host = find_header(request.headers, "host");
  if (check_host && !outside_dns(host) && std::ranges::find(trusted, host, authority_of) == trusted.end()) {
    return HttpRefusal{
        403, "forbidden",
        "this node does not answer to that Host; use its address, or start it with --trust-origin"};
  }
  const std::string_view origin = find_header(request.headers, "origin");
  if (origin.empty() || request.method == "GET" || (!host.empty() && authority_of(origin) == host) ||
      std::ranges::find(trusted, origin) != trusted.end()) {
    return std::nullopt;
  }
  return HttpRefusal{
      403, "forbidden",
      "a page from another origin may not write here, unless the node has it as --trust-origin"};
}

void OriginPolicy::restore_port(HttpRequest& request) const {
  const std::string_view scheme = find_header(request.headers, "x-forwarded-proto");
  if (scheme.empty() || !find_header(request.headers, "x-forwarded-port").empty()) return;
  const auto host = std::ranges::find(request.headers, "host", &Headers::value_type::first);
  if (host == request.headers.end()) return;
  const std::string site = std::string(scheme) + "://" + std::string(host->second);
  if (std::ranges::find(trusted, site) != trusted.end()) return;
  const auto with_port = [start = site + ':'](const std::string& one) { return one.starts_with(start); };
  if (const auto found = std::ranges::find_if(trusted, with_port); found != trusted.end())
    host->second = authority_of(*found);
}

bool OriginPolicy::names_a_tls_proxy(const HttpRequest& request) const {
  return std::ranges::any_of(trusted, [&](const std::string& site) {
    return site.starts_with("https:") && authority_of(site) == find_header(request.headers, "host");
  });
}

bool OriginPolicy::came_through_a_proxy(const HttpRequest& request) const {
  const auto tells = [](std::string_view name) {
    return name == "forwarded" || name == "via" || name == "x-real-ip" || name.starts_with("x-forwarded-");
  };
  const std::string_view host = find_header(request.headers, "host");
  return std::ranges::any_of(request.headers, tells, &Headers::value_type::first) ||
         (host != authority_of(own) && std::ranges::find(trusted, host, authority_of) != trusted.end());
}

Headers OriginPolicy::cors_headers(const HttpRequest& request) const {
  const auto origin = std::ranges::find(trusted, find_header(request.headers, "origin"));
  if (origin == trusted.end()) return {};
  return {{"Access-Control-Allow-Origin", *origin},
          {"Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE"},
          {"Access-Control-Allow-Headers", "Authorization, *"},
          {"Access-Control-Expose-Headers", "*"},
          {"Vary", "Origin"}};
}

}  // namespace varde
