#pragma once

#include "client/http_client.h"
#include "client/routes.h"

namespace varde {

// Asks the nodes that Routes doubts for /ready, so that no user's request has to find out. It has no timer:
// an idle client sends nothing, and does not keep its io_context running.
class Prober {
 public:
  Prober(boost::asio::io_context& io, const HttpOptions& options, Routes& routes);
  ~Prober() { shared_->routes = nullptr; }

  void start_due(Instant now);  // They run in the background.

 private:
  struct Shared {  // A probe may outlast its client.
    Shared(boost::asio::io_context& io, const HttpOptions& options, Routes& routes)
        : http(io, options), routes(&routes) {}
    HttpClient http;
    Routes* routes;
  };
  static Async<> probe(std::shared_ptr<Shared> shared, std::string url);

  boost::asio::io_context& io_;
  std::shared_ptr<Shared> shared_;
};

}  // namespace varde
