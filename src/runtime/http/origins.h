#pragma once

#include "runtime/http/http_parser.h"

namespace varde {

// Keeps the web pages in a user's browser from using the user's access to a node. Other programs send no
// Origin header, and are not affected.
struct OriginPolicy {
  // Pages that may use the interface, as "https://maps.example.org". The node's own pages always may.
  std::vector<std::string> trusted;
  // For a node that only its loopback address protects. A page can point its own DNS name at that address,
  // so a request must then name the node by an address, by a name without dots or by a trusted name.
  bool check_host = false;
  std::string own;  // The node's own URL, which is among the trusted.

  // Some proxies pass on the Host without its port, as nginx does with Debian's proxy_params. A trusted site
  // of that name has it.
  void restore_port(HttpRequest& request) const;
  [[nodiscard]] std::optional<HttpRefusal> check(const HttpRequest& request) const;
  // Whether its Host is that of a trusted https site, for proxies that add no header to say so.
  [[nodiscard]] bool names_a_tls_proxy(const HttpRequest& request) const;
  // Whether a proxy has passed it on, by its headers or since its Host is that of another trusted site.
  [[nodiscard]] bool came_through_a_proxy(const HttpRequest& request) const;
  // The CORS headers for the reply: none unless the request comes from a trusted page.
  [[nodiscard]] Headers cors_headers(const HttpRequest& request) const;
};

}  // namespace varde
