// What a thread of the load generator does with a request, in simulated time: the routes and allowances of
// the C++ client, with its retries.
#pragma once

#include <list>

#include "client/client.h"
#include "sim/cluster.h"

namespace varde::sim {

class RoutedClient {
 public:
  // With a `crowd`, it has that many connections to each node, and gives up rather than wait or retry.
  RoutedClient(Cluster& cluster, const std::string& routes_json, uint64_t seed, size_t crowd);

  // The first reply that asks for no retry, or nothing when patience has run out.
  Task<std::optional<HttpResponse>> send(HttpRequest request, std::optional<Key> near, Answerer answerer);

  std::function<void(size_t node)> on_request = [](size_t /*node*/) {};

 private:
  struct Line {
    Allowance allowance;
    std::list<Future<Result<HttpResponse>>> under_way;
  };

  Task<Result<HttpResponse>> try_once(HttpRequest request, std::optional<Key> near, Answerer answerer);
  Task<> hedge(HttpRequest request, Routes::Hedge plan, Future<Result<HttpResponse>> first);
  // Its line has been taken.
  Task<Result<HttpResponse>> exchange(HttpRequest request, Routes::Trip trip, Chore chore);
  Task<> probe(Routes::Peer& peer);
  Line& line_to(const Routes::Trip& trip, Pursuit pursuit);
  [[nodiscard]] Instant now() const { return Instant(cluster_.now()); }

  Cluster& cluster_;
  size_t crowd_;
  Random random_;
  Routes routes_;
  // By thread, spill and pursuit.
  std::map<const Routes::Peer*, std::map<std::tuple<uint8_t, bool, Pursuit>, Line>> lines_;
  Scope probes_;
};

}  // namespace varde::sim
