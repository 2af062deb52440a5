// Addresses and non-blocking TCP sockets.
#pragma once

#include <sys/socket.h>

#include <cstring>

#include "base/task.h"
#include "runtime/loop.h"
#include "runtime/posix.h"

namespace varde {

struct HostPort {
  std::string host;
  uint16_t port = 0;

  static Result<HostPort> parse(std::string_view text);  // "host:port" or "[v6]:port".
  [[nodiscard]] std::string text() const;
};

struct Endpoint {
  sockaddr_storage address{};
  socklen_t size = 0;

  // Looking up a name blocks. Without `look_up`, only a numeric host succeeds.
  static Result<Endpoint> resolve(std::string_view host_port, bool look_up = true);
  static Result<std::vector<Endpoint>> resolve_all(std::string_view host_port, bool look_up = true);
  [[nodiscard]] bool loopback() const;
  [[nodiscard]] bool wildcard() const;
  bool operator==(const Endpoint& other) const {
    return size == other.size && std::memcmp(&address, &other.address, size) == 0;
  }
};

// Claims the address. Connections are refused until accept_all() runs.
Result<Fd> bind_socket(const std::string& host_port);
Result<Fd> bind_everywhere(uint16_t port);  // At every address, of both families.
Endpoint bound_endpoint(const Fd& socket);
uint16_t bound_port(const Fd& socket);
// Never ends: cancel it to close the socket.
Task<> accept_all(Loop& loop, Fd bound, std::function<void(Fd)> accepted);
// Closes a listening socket, but first takes the connections that wait there, which closing would reset.
void accept_last(Fd listening, const std::function<void(Fd)>& accepted);
// A refusal shows at the first write.
Result<Fd> start_connecting(const Endpoint& endpoint);
// Likewise, but fails unless the other end has accepted within that time.
Task<Result<Fd>> connect_within(Loop& loop, Endpoint endpoint, Duration patience);
// Makes the kernel give up on a peer that acknowledges nothing for this long.
void set_patience(const Fd& socket, Duration patience);

}  // namespace varde
