// HTTP/1.1 over kept-alive connections. A client belongs to one io_context, run by one thread.
#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <memory>

#include "api/http/http.h"
#include "base/result.h"

namespace varde {

template <class T = void>
using Async = boost::asio::awaitable<T>;

std::string environment_variable(const char* name);  // Trimmed. Empty if it is not set.

struct HttpOptions {
  Duration timeout = 15s;  // For a whole exchange. A node answers within 10 seconds.
  Duration connect_timeout = 2s;
  // For https:// only. Without a CA file, the system's authorities are trusted.
  std::string token = environment_variable("VARDE_TOKEN");
  std::string ca_file = environment_variable("VARDE_CA");
  // How many connections to an origin to open, and use in turn, before any is reused.
  size_t min_connections = 0;
  // Ask for compressed JSON. It takes a quarter of the bytes and a quarter more CPU, so it is for
  // slow or costly networks (journal/plain-clients.md).
  bool gzip = false;
  // For load tests: each request says that a proxy has passed it on; each GET has a connection to itself.
  bool as_a_proxy = false, reconnects = false;
  // Whether each piece of a request or reply begins the timeout anew, so that a slow link can carry a large
  // one.
  bool awaits_slow_replies = false;

  [[nodiscard]] HttpOptions for_slow_links() const {
    HttpOptions patient = *this;
    patient.awaits_slow_replies = true;
    return patient;
  }
};

class HttpClient {
  class Connection;

 public:
  // Lets another coroutine fail one exchange. That closes its connection: at once, or with TLS if no reply
  // comes within a second.
  class Leash {
   public:
    void pull();
    [[nodiscard]] bool pulled() const { return pulled_; }

   private:
    friend HttpClient;
    Connection* const* connection_ = nullptr;    // While the exchange is under way.
    boost::asio::steady_timer* wait_ = nullptr;  // In its place, with TLS.
    bool pulled_ = false;
  };

  explicit HttpClient(boost::asio::io_context& io, HttpOptions options = {});
  ~HttpClient();  // Requires that no exchange is under way, or that `io` will not run again.

  // `origin` is like "http://127.0.0.1:7400". Every status is a success here, and header names come in
  // lower case. Errc::unavailable: nothing was sent. Errc::outcome_unknown: no complete reply came.
  // A connection moves to the server's `thread`, and is then kept for that thread's requests.
  Async<Result<HttpResponse>> send(std::string origin, const HttpRequest& request,
                                   std::optional<Duration> timeout = {}, std::optional<uint8_t> thread = {},
                                   Leash* leash = nullptr);
  // Fails every exchange that is under way with the origin. With `awaits_slow_replies` it can spare those
  // that have moved within the last seconds.
  void abandon(std::string_view origin, bool spares_the_stalled = false);

 private:
  struct Origin;

  boost::asio::io_context& io_;
  HttpOptions options_;
  std::map<std::string, std::shared_ptr<Origin>, std::less<>> origins_;
};

// Runs `io` until `work` is done. Other work on it may remain.
template <class T>
T block_on(boost::asio::io_context& io, Async<T> work) {
  std::optional<T> result;
  auto keep = [&]() -> Async<> { result.emplace(co_await std::move(work)); };
  boost::asio::co_spawn(io, keep, [](const std::exception_ptr& thrown) {
    if (thrown) std::rethrow_exception(thrown);
  });
  io.restart();
  while (!result) io.run_one();
  return *std::move(result);
}

// One blocking exchange on a connection of its own.
Result<HttpResponse> http_call(const std::string& origin, const HttpRequest& request,
                               HttpOptions options = {});

Async<> sleep_for(Duration duration);

}  // namespace varde
