#include "check/http_gateway.h"

#include <boost/asio/post.hpp>

namespace varde::check {
namespace {

constexpr Duration kLongDial = 200ms;

// Whether an attempt to connect was neither accepted nor refused.
bool was_ignored(const Result<HttpResponse>& response, Duration waited) {
  return response.is(Errc::unavailable) && waited >= kLongDial;
}

// Lets a Task await Asio's kind of coroutine. `complete` receives its result, if it has one.
template <class T, class Complete>
struct Spawned : std::suspend_always {
  boost::asio::io_context& io;
  Async<T> work;
  Complete complete;

  void await_suspend(std::coroutine_handle<> waiter) {
    boost::asio::co_spawn(io, std::move(work),
                          [this, waiter](const std::exception_ptr& thrown, auto... result) {
                            if (thrown) std::rethrow_exception(thrown);
                            complete(std::move(result)...);
                            boost::asio::post(io, [waiter] { waiter.resume(); });
                          });
  }
};

template <class T, class Complete>
Spawned<T, Complete> spawned(boost::asio::io_context& io, Async<T> work, Complete complete) {
  return {{}, io, std::move(work), std::move(complete)};
}

Async<std::optional<Result<HttpResponse>>> exchange(HttpClient& http, std::string origin, HttpRequest request,
                                                    Duration timeout) {
  co_return co_await http.send(std::move(origin), request, timeout);
}

}  // namespace

Task<> HttpGateway::sleep(Duration duration) {
  co_await spawned(io_, sleep_for(duration), [] {});
}

Task<Result<HttpResponse>> HttpGateway::send(size_t node, HttpRequest request, Duration timeout) {
  if (unreachable_.contains(node)) co_return fail(Errc::unavailable, "{} is unreachable", origins_[node]);
  const Duration began = now();
  Result<HttpResponse> response = co_await dial(node, std::move(request), timeout);
  if (was_ignored(response, now() - began) && unreachable_.insert(node).second)
    watchers_.spawn(await_return(node));
  co_return response;
}

Task<> HttpGateway::await_return(size_t node) {
  for (bool ignored = true; ignored;) {
    const Duration began = now();
    const Result<HttpResponse> response = co_await dial(node, {"GET", "/health"}, 2 * kLongDial);
    ignored = was_ignored(response, now() - began);
  }
  unreachable_.erase(node);
}

Task<Result<HttpResponse>> HttpGateway::dial(size_t node, HttpRequest request, Duration timeout) {
  std::optional<Result<HttpResponse>> response;
  co_await spawned(io_, exchange(http_, origins_[node], std::move(request), timeout),
                   [&](std::optional<Result<HttpResponse>> result) { response = std::move(result); });
  co_return *std::move(response);
}

}  // namespace varde::check
