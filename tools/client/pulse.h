#pragma once

#include "client/alarm.h"
#include "client/http_client.h"
#include "client/routes.h"

namespace varde {

// A frozen node keeps its connections open. While this exists and the peer answers nothing, it asks for
// /health now and then. If that gets no reply either, it fails all the exchanges with the peer.
class Pulse {
 public:
  Pulse(boost::asio::io_context& io, HttpClient& http, const HttpOptions& options, Routes::Peer& peer);

 private:
  void watch();
  static Async<> probe(std::weak_ptr<Pulse*> owner);

  boost::asio::io_context& io_;
  HttpClient& http_;
  const HttpOptions& options_;
  Routes::Peer& peer_;
  Alarm alarm_;
  std::shared_ptr<Pulse*> alive_;  // A probe may outlast this.
};

}  // namespace varde
