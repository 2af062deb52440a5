#include "client/prober.h"

#include <boost/asio/detached.hpp>

namespace varde {

Prober::Prober(boost::asio::io_context& io, const HttpOptions& options, Routes& routes)
    : io_(io), shared_(std::make_shared<Shared>(io, options, routes)) {}

void Prober::start_due(Instant now) {
  for (const Routes::Peer* peer : shared_->routes->begin_probes(now))
    boost::asio::co_spawn(io_, probe(shared_, peer->url), boost::asio::detached);
}

Async<> Prober::probe(std::shared_ptr<Shared> shared, std::string url) {
  const HttpRequest request{.method = "GET", .target = "/ready"};
  const Result<HttpResponse> reply = co_await shared->http.send(url, request, Routes::kProbeTimeout);
  if (Routes* routes = shared->routes)
    routes->end_probe(routes->peer_at(url), reply, std::chrono::steady_clock::now());
}

}  // namespace varde
