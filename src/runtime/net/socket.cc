#include "runtime/net/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <cstring>

namespace varde {
namespace {

constexpr int kBacklog = std::numeric_limits<uint16_t>::max();
// As accept(2) lists them.
constexpr std::array kErrorsOfOneConnection{ECONNABORTED, EINTR,  ENETDOWN,     EPROTO,     ENOPROTOOPT,
                                            EHOSTDOWN,    ENONET, EHOSTUNREACH, EOPNOTSUPP, ENETUNREACH};

Fd accept_one(const Fd& listening) {
  return Fd(accept4(listening.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

void set_option(const Fd& socket, int level, int option, int value) {
  setsockopt(socket.get(), level, option, &value, sizeof value);
}

Result<Fd> new_socket(const Endpoint& endpoint) {
  Fd fd(socket(endpoint.address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd) return system_failure("make", "a socket");
  set_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  return fd;
}

const sockaddr* generic(const Endpoint& at) { return reinterpret_cast<const sockaddr*>(&at.address); }
const sockaddr_in& v4(const Endpoint& at) { return reinterpret_cast<const sockaddr_in&>(at.address); }
const sockaddr_in6& v6(const Endpoint& at) { return reinterpret_cast<const sockaddr_in6&>(at.address); }

}  // namespace

Result<HostPort> HostPort::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  uint16_t port = 0;
  if (colon != std::string_view::npos && !host.empty()) {
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
    if (error == std::errc{} && end == text.end()) return HostPort{std::string(host), port};
  }
  return fail(Errc::invalid, "'{}' is not an address of the form HOST:PORT", text);
}

std::string HostPort::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

Result<Endpoint> Endpoint::resolve(std::string_view host_port, bool look_up) {
  return TRY(resolve_all(host_port, look_up)).front();
}

Result<std::vector<Endpoint>> Endpoint::resolve_all(std::string_view host_port, bool look_up) {
  const HostPort parsed = TRY(HostPort::parse(host_port));
  const addrinfo hints{.ai_flags = look_up ? 0 : AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error =
          getaddrinfo(parsed.host.c_str(), std::to_string(parsed.port).c_str(), &hints, &found)) {
    return fail(Errc::unavailable, "cannot resolve {}: {}", parsed.host, gai_strerror(error));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back(Endpoint{.size = each->ai_addrlen});
    std::memcpy(&endpoint.address, each->ai_addr, each->ai_addrlen);
  }
  freeaddrinfo(found);
  return endpoints;
}

bool Endpoint::loopback() const {
  return address.ss_family == AF_INET ? ntohl(v4(*this).sin_addr.s_addr) >> 24 == IN_LOOPBACKNET
                                      : IN6_IS_ADDR_LOOPBACK(&v6(*this).sin6_addr);
}

bool Endpoint::wildcard() const {
  return address.ss_family == AF_INET ? v4(*this).sin_addr.s_addr == INADDR_ANY
                                      : IN6_IS_ADDR_UNSPECIFIED(&v6(*this).sin6_addr);
}

Result<Fd> bind_socket(const std::string& host_port) {
  const Endpoint endpoint = TRY(Endpoint::resolve(host_port));
  Fd fd = TRY(new_socket(endpoint));
  if (endpoint.address.ss_family == AF_INET6) set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (bind(fd.get(), generic(endpoint), endpoint.size) != 0) return system_failure("listen on", host_port);
  return fd;
}

Result<Fd> bind_everywhere(uint16_t port) {
  const bool has_v6 = bool(Fd(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)));
  return bind_socket(HostPort{has_v6 ? "::" : "0.0.0.0", port}.text());
}

Endpoint bound_endpoint(const Fd& socket) {
  Endpoint endpoint{.size = sizeof(sockaddr_storage)};
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&endpoint.address), &endpoint.size);
  return endpoint;
}

uint16_t bound_port(const Fd& socket) {
  const Endpoint endpoint = bound_endpoint(socket);
  return ntohs(v4(endpoint).sin_port);  // At the same place in both families.
}

Task<> accept_all(Loop& loop, Fd bound, std::function<void(Fd)> accepted) {
  if (listen(bound.get(), kBacklog) != 0) {
    spdlog::critical(system_failure("listen on port", std::to_string(bound_port(bound))).detail);
    spdlog::default_logger()->flush();
    std::_Exit(EXIT_FAILURE);
  }
  Watch watch(loop, bound.get());
  while (true) {
    Fd fd = accept_one(bound);
    if (fd) {
      accepted(std::move(fd));
    } else if (errno == EAGAIN) {
      co_await watch.readable();
    } else if (std::ranges::count(kErrorsOfOneConnection, errno) == 0) {
      spdlog::warn(system_failure("accept", "a connection").detail);
      co_await watch.writable(Loop::now() + 200ms);  // A pause: a listening socket is never writable.
    }
  }
}

void accept_last(Fd listening, const std::function<void(Fd)>& accepted) {
  for (int taken = 0; taken < kBacklog; ++taken) {
    Fd fd = accept_one(listening);
    if (!fd) return;
    accepted(std::move(fd));
  }
}

Result<Fd> start_connecting(const Endpoint& endpoint) {
  Fd fd = TRY(new_socket(endpoint));
  if (connect(fd.get(), generic(endpoint), endpoint.size) != 0 && errno != EINPROGRESS) {
    return system_failure("connect", "a socket");
  }
  return fd;
}

Task<Result<Fd>> connect_within(Loop& loop, Endpoint endpoint, Duration patience) {
  Fd fd = CO_TRY(start_connecting(endpoint));
  int error = ETIMEDOUT;
  if (Watch watch(loop, fd.get()); co_await watch.writable(Loop::now() + patience)) {
    socklen_t size = sizeof error;
    getsockopt(fd.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  }
  if (error == 0) co_return fd;
  errno = error;
  co_return system_failure("connect", "a socket");
}

void set_patience(const Fd& socket, Duration patience) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(patience / 1ms));
}

}  // namespace varde
