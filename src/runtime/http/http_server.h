#pragma once

#include "base/env/intake.h"
#include "runtime/http/busy_spell.h"
#include "runtime/http/handshakes.h"
#include "runtime/http/http_parser.h"
#include "runtime/http/slow_log.h"
#include "runtime/metrics.h"
#include "runtime/net/stream.h"
#include "runtime/throttle.h"

namespace varde {

struct HttpLimits {
  int64_t connections = 50'000;                // Of the whole node.
  int64_t buffered_bytes_of_node = INT64_MAX;  // Likewise, for large bodies. The others are for each lane.
  size_t requests = kMostRequests;             // In progress.
  int64_t buffered_bytes = 256 << 20;          // Large bodies on their way in or out.
  Duration idle = 10min;                       // Between requests.
  Duration patience = 20s;                     // For a whole head, and for any progress on a body.
  int64_t slowest_bytes_per_second = 16 << 10;
  Duration slow_request = 500ms;  // One that takes longer is logged.
};

class HttpServer;

// What the servers of one node's lanes share, so that a connection can move to the lane that a request names
// in Varde-Thread.
struct HttpLanes {
  std::vector<HttpServer*> servers;     // Complete before the first connection.
  std::vector<const Metrics*> metrics;  // Likewise. These outlive the servers.
  std::atomic<bool> stopping = false;
  // Once `stopping` is set and this is zero, no connection will move again, and a server may be destroyed.
  std::atomic<size_t> moving = 0;
};

// One lane's HTTP/1.1 connections. Each is a coroutine that reads a request, awaits the handler and
// writes the reply. Nothing watches the socket meanwhile, so a request outlives its client.
class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(HttpRequest&)>;  // The request outlives the task.
  using Sorter = std::function<Share(const HttpRequest&)>;          // For one that must wait.

  HttpServer(Loop& loop, Metrics& metrics, Roll& sidelined, HttpLimits limits, Handler handler, Sorter sorter,
             HttpLanes* lanes = nullptr)
      : loop_(loop),
        metrics_(metrics),
        limits_(limits),
        handler_(std::move(handler)),
        sorter_(std::move(sorter)),
        lanes_(lanes),
        intake_(loop, sidelined, limits.requests) {}

  void adopt(Connection connection);
  // From now on each reply ends its connection, so that clients move to another node.
  void wind_down() { winding_down_ = true; }

 private:
  // What a connection has received and not yet answered.
  struct Backlog {
    std::optional<HttpParser> request;
    Bytes unread;  // What follows it.
    Instant unread_since{};
    Instant arrived{};  // When the request would have been whole, had the node read it at once.
    bool near = false;  // It names encodings, and its client is near.
  };

  Task<> greet(Connection connection);
  Task<> take_over(Connection connection, Backlog backlog);
  Task<> converse(Stream& stream, Backlog backlog);
  [[nodiscard]] HttpServer* lane_for(const HttpRequest& request) const;  // Null to stay.
  // Takes both, unless the node is stopping.
  bool hand_over(HttpServer& lane, Stream& stream, Backlog& backlog);
  [[nodiscard]] int64_t connections_of_node() const { return of_node(&Metrics::connections); }
  [[nodiscard]] int64_t of_node(Counter Metrics::* counter) const;
  HttpParser take_parser();
  void give_back(HttpParser parser);
  Task<bool> exchange(Stream& stream, HttpParser parser, Instant arrived);  // False ends the connection.
  // `first` holds the request's first bytes.
  Task<std::optional<HttpRefusal>> receive(Stream& stream, Stream::Input first, Backlog& backlog);
  Task<HttpResponse> answer(HttpRequest& request, size_t held);
  void record(const HttpRequest& request, const HttpResponse& response, Instant began, Instant admitted);
  Task<bool> reply(Stream& stream, const HttpResponse& response, bool with_body, bool keep_alive,
                   bool read = false);
  Task<bool> reply_in_parts(Stream& stream, HttpResponse response, bool with_body, bool keep_alive,
                            bool chunked);
  [[nodiscard]] bool can_buffer(uint64_t bytes) const;

  Loop& loop_;
  Metrics& metrics_;
  HttpLimits limits_;
  Handler handler_;
  Sorter sorter_;
  HttpLanes* lanes_;
  BusySpell busy_{metrics_, Loop::now()};
  bool winding_down_ = false;
  static constexpr int64_t kMostListings = 4;
  Counter listing_;  // Requests in progress that list the cluster.
  Throttle failures_;
  SlowLog slow_log_;
  std::vector<HttpParser> spare_parsers_;
  Intake<Loop> intake_;
  // These have no time to wait behind others, but each lists every shard.
  AdmissionQueue<Loop> listings_{loop_, kBurstAdmission, [this] { return listing_.get() >= kMostListings; }};
  std::optional<Handshakes> handshakes_;
  Scope connections_;
};

}  // namespace varde
