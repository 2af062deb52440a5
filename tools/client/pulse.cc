#include "client/pulse.h"

#include <boost/asio/detached.hpp>

namespace varde {
namespace {

constexpr Duration kLookEvery = 1s, kSuspectAfter = 4s, kProbeTimeout = 6s;

}  // namespace

Pulse::Pulse(boost::asio::io_context& io, HttpClient& http, const HttpOptions& options, Routes::Peer& peer)
    : io_(io), http_(http), options_(options), peer_(peer), alarm_(io) {
  watch();
}

void Pulse::watch() {
  alarm_.set(kLookEvery, [this] {
    const Instant now = std::chrono::steady_clock::now();
    if (now > peer_.owes_since + kSuspectAfter && now > peer_.probed_at + kProbeTimeout) {
      peer_.probed_at = now;
      if (!alive_) alive_ = std::make_shared<Pulse*>(this);
      boost::asio::co_spawn(io_, probe(alive_), boost::asio::detached);
    }
    watch();
  });
}

Async<> Pulse::probe(std::weak_ptr<Pulse*> owner) {
  if (owner.expired()) co_return;
  const Pulse& pulse = **owner.lock();
  const Instant silent_since = pulse.peer_.owes_since;
  HttpClient own(pulse.io_, pulse.options_);
  const HttpRequest request{.method = "GET", .target = "/health"};
  const Result<HttpResponse> reply = co_await own.send(pulse.peer_.url, request, kProbeTimeout);
  if (!reply && !owner.expired() && pulse.peer_.owes_since == silent_since)
    pulse.http_.abandon(pulse.peer_.url, /*spares_the_stalled=*/true);
}

}  // namespace varde
