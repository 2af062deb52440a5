// The addresses behind peers' names, for all of a node's threads. Those that were found last stay in use for
// as long as look-ups fail, so that running nodes do not depend on the name server.
#pragma once

#include <map>
#include <mutex>

#include "runtime/net/socket.h"

namespace varde {

class Names {
 public:
  using LookUp = std::function<Result<std::vector<Endpoint>>(const std::string& host_port)>;
  explicit Names(LookUp look_up = [](const std::string& name) { return Endpoint::resolve_all(name); })
      : look_up_(std::move(look_up)) {}

  // Whether the caller is to call look_up(). A name that is asked for all the time gets ever fewer.
  bool claim_look_up(const std::string& name, Instant now);
  void look_up(const std::string& name);  // Blocks.

  struct Known {
    std::vector<Endpoint> endpoints;  // The most promising first.
    bool is_sought = false;           // A look-up is under way.
  };
  [[nodiscard]] Known known(const std::string& name);
  void note_failure(const std::string& name, const Endpoint& endpoint);

 private:
  struct Entry : Known {
    Instant claimed_at;
    Duration gap{};
    bool fails = false;
  };

  LookUp look_up_;
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace varde
