// A commit takes several steps between its coordinator and its leaders. Where one zone has the leaders, a
// node in another passes the whole request there, and so crosses between zones once. journal/far-zones.md has
// the measurements.
//
// Only a write with a retry key goes that way. So if the other node falls silent, this one can serve it as a
// repeat, and to the cluster it is as if a client had given up at one node and asked another.
#pragma once

#include "api/http/http.h"
#include "catalog/cache/client.h"
#include "catalog/routing/router.h"

namespace varde {

class Forwarder {
 public:
  // Serves a request on this host. Its time counts from `began`.
  using Serve = std::function<Task<HttpResponse>(const HttpRequest&, Instant began)>;

  Forwarder(Rpc& rpc, Router& router, catalog::CatalogClient& catalog, Serve serve);

  HostId destination(const HttpRequest& request);  // kNoHost if it is better served here.
  Task<HttpResponse> forward(HostId to, const HttpRequest& request);

 private:
  struct Forwarded {
    static constexpr Verb kVerb = 204;
    struct Answer {
      uint32_t status = 0;
      Headers headers;
      Bytes body;
      uint8_t kind = 0;  // As in RequestTrace.
    };
    using Reply = std::optional<Answer>;  // Nothing if it was not begun.
    uint64_t id = 0;
    Timestamp sent_at{};  // By its client, as far as the first node can tell.
    std::string method, target;
    Headers headers;
    Bytes body;
    bool secure = false;
  };
  // Without these, the request's client counts as gone.
  struct StillAwaited {
    static constexpr Verb kVerb = 205;
    using Reply = bool;  // Whether it is being served.
    uint64_t id = 0;
  };

  Task<Result<Forwarded::Reply>> serve(Forwarded forwarded);
  Task<Result<Forwarded::Reply>> until_lost(HostId to, uint64_t id, const HttpRequest& request);

  Rpc& rpc_;
  Env& env_;
  Router& router_;
  catalog::CatalogClient& catalog_;
  Serve serve_;
  std::map<uint64_t, std::shared_ptr<Instant>> awaited_at_;  // Of those that this host serves.
  std::map<NodeId, Instant> shunned_until_;
};

}  // namespace varde
