// A client of one cluster: it goes straight to the leader that owns a key, fails over, retries what is
// safe to retry, and keeps its session token. It belongs to one io_context, run by one thread.
#pragma once

#include "base/random.h"
#include "client/allowance.h"
#include "client/http_client.h"
#include "client/prober.h"
#include "client/resend_budget.h"
#include "client/routes.h"

namespace varde {

struct ClientOptions {
  std::vector<std::string> urls;  // Of some nodes. The rest are learnt from them.
  bool route = true;              // Otherwise each request goes to a random node.
  bool session = true;            // Whether to send session tokens.
  bool low_priority = false;      // A busy node then serves others first.
  Duration patience = 30s;        // How long to go on retrying one request.
  HttpOptions http;
  size_t most_under_way = 48;  // With one thread of a node. Fewer while it is slow, given patience.
  // Is told what a request waits for, each time that it has taken `long_wait` more.
  std::function<void(const std::string&)> on_long_wait;
  Duration long_wait = 10s;
  std::function<void(const Error&)> on_resend;  // Is told the cause, each time that a request is sent again.
  // As replies name it, and the first does if this is empty. A learnt address may lead to another, as when
  // the user's goes through a tunnel, so every request names it too.
  std::string cluster;
  // For load tests: each request to the live map has one of these accounts' tokens, in place of http.token.
  std::shared_ptr<const std::vector<std::string>> crowd;
};

// As GET /cluster/routes gives it.
struct ClusterMap {
  struct Node {
    NodeId id = 0;
    std::string url;
    size_t threads = 1;
  };
  struct Shard {
    KeyRange keys;
    NodeId leader = 0;  // Zero if there is none.
    std::vector<NodeId> replicas;
    std::optional<uint8_t> thread;  // Of the leader. Nodes before 0.4.0 do not tell.
  };
  std::vector<Node> nodes;
  std::vector<Shard> shards;  // In key order.
  std::string cluster;

  static Result<ClusterMap> parse(BytesView json);
  [[nodiscard]] const Shard* shard_at(Key key) const;
  [[nodiscard]] size_t hosts() const;  // The nodes' threads, or one for each if the shards name none.
};

// For further clients, so that none depends on the node that the user named.
ClientOptions with_every_node(ClientOptions options, const ClusterMap& map);

struct CallOptions {
  std::optional<Key> near;          // Send it to the leader of the shard that owns this key.
  bool repeatable = false;          // GETs, and requests with an Idempotency-Key, always are.
  std::optional<Duration> timeout;  // Of each try.
  std::string* token = nullptr;     // Of the caller's own session, instead of the client's.
  Answerer answerer{};
};

class Client {
 public:
  Client(boost::asio::io_context& io, ClientOptions options);

  // The first reply that is not 408, 429, 503 or (if the request is repeatable) 504. When patience runs out,
  // the last error: Errc::outcome_unknown if any try may have had an effect. Resends keep to a budget.
  Async<Result<HttpResponse>> send(HttpRequest request, CallOptions options = {});
  // As send(), but a status of 400 or above becomes an error, and a success gives just the body.
  Async<Result<Bytes>> fetch(HttpRequest request, CallOptions options = {});

  // Fetches all nodes and leaders at once, and fails if no node answers. send() learns them as it goes.
  Async<Status> refresh();
  [[nodiscard]] const ClusterMap& map() const { return map_; }  // As of the last refresh().
  [[nodiscard]] std::string new_retry_key();

 private:
  // Requests that go round a leader may all be passed on to it, so they share one allowance.
  // Searches that spill to a follower may wait there for a dead leader, and must not hold up the node's own.
  enum class Path : uint8_t { straight, round, spill };
  struct Turn {
    Routes::Trip trip;
    Chore chore;
    Allowance& allowance;  // Taken.
  };
  struct Race;
  class Wait;

  Allowance& allowance_for(const Routes::Trip& trip, Pursuit pursuit);
  Allowance& allowance_of(const Routes::Place& place, Path path, Pursuit pursuit);
  Async<Turn> await_turn(const CallOptions& options, Chore chore);
  // One try, which may be hedged.
  Async<Result<HttpResponse>> try_once(const HttpRequest& request, const CallOptions& options, Wait& wait);
  Async<> hedge(std::shared_ptr<Race> race, Turn turn);
  // One exchange, and what it shows about routes and nodes.
  Async<Result<HttpResponse>> exchange(Turn turn, const HttpRequest& request, const CallOptions& options,
                                       HttpClient::Leash* leash = nullptr);

  boost::asio::io_context& io_;
  ClientOptions options_;
  HttpClient http_;
  Random random_;
  ClusterMap map_;
  Routes routes_;
  Prober prober_;
  // Each of a node's threads has its own, or one that is swamped would hold up the requests for all.
  std::map<const Routes::Peer*, std::map<std::tuple<uint8_t, Path, Pursuit>, Allowance>> allowances_;
  std::string token_;
  ResendBudget budget_{io_};
};

// The error that a reply of 400 or above stands for, with its problem document's detail.
Error error_of(const HttpResponse& response);
// Otherwise the reply says nothing of an earlier try.
bool was_let_in(const HttpResponse& response);
HttpRequest json_request(std::string method, std::string target, Bytes body = {});

}  // namespace varde
