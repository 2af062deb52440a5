#pragma once

#include <filesystem>

#include "cli/settings.h"
#include "runtime/http/http_server.h"

namespace varde {

// What `varde node` was given.
struct NodeOptions {
  std::filesystem::path data, tls;
  std::string listen = "127.0.0.1:7400", peer_listen, advertise, zone, log_level = "info";
  std::vector<std::string> join, trusted_origins;
  bool found = false, insecure = false;
  NodeId replace = 0;
  unsigned threads = 0;
  uint64_t memory = 0;
  int64_t connections = HttpLimits{}.connections;
  int64_t slow_request_ms = HttpLimits{}.slow_request / 1ms;
  SettingsFlags settings;

  // From `varde cluster`, which lists its nodes in advance.
  NodeId id = 0;
  std::string cluster, secret;
  std::vector<std::pair<NodeId, std::string>> seeds;
  std::vector<NodeId> founders;
};

}  // namespace varde
