#pragma once

#include "runtime/disk/data_folder.h"
#include "runtime/http/http_server.h"
#include "runtime/http/origins.h"
#include "runtime/lane.h"

namespace varde {

// What runs on a lane.
struct Service {
  HttpServer::Handler handle;
  std::function<Task<>()> retire;
  // The same ones on every lane. /metrics shows their sums.
  std::function<std::vector<Figure>()> figures = [] { return std::vector<Figure>(); };
  std::function<Task<>()> seal = []() -> Task<> { co_return; };  // Once every lane has retired.
  std::function<void()> expelled = [] {};  // The node stops, since it is out of its cluster.
  HttpServer::Sorter share_of = [](const HttpRequest& /*request*/) { return Share{}; };
};

struct NodeSetup {
  PeerContext peers;  // Without its lanes.
  std::vector<std::filesystem::path> lane_folders;
  Fd http_socket, peer_socket;  // Bound.
  HttpLimits limits;
  OriginPolicy origins;
  uint64_t lane_memory_bytes = UINT64_MAX;
  uint64_t tight_memory_bytes = UINT64_MAX;  // Above this, freed memory is given back at once.
  // Called on each lane's own thread.
  std::function<Result<Service>(Env& env, uint8_t lane)> open;
};

// One server process: a thread for each lane, and the calling thread to accept connections for them.
// SIGTERM and SIGINT hand over leadership and finish the requests in progress; SIGQUIT only does the latter.
// Then the process exits, with no more tidying up than a crash, so that there is one way to start.
// Returns only if the node could not start. Call it before any other thread exists.
Error run_node(NodeSetup setup);

// Raises the process's limit on open files as far as allowed, and returns it.
int64_t raise_file_limit();

}  // namespace varde
