// The workload's way to real nodes.
#pragma once

#include <set>

#include "check/gateway.h"
#include "client/http_client.h"

namespace varde::check {

class HttpGateway final : public Gateway {
 public:
  explicit HttpGateway(std::vector<std::string> origins) : origins_(std::move(origins)) {}

  [[nodiscard]] size_t nodes() const override { return origins_.size(); }
  [[nodiscard]] Duration now() const override { return std::chrono::steady_clock::now() - began_; }
  Task<> sleep(Duration duration) override;
  Task<Result<HttpResponse>> send(size_t node, HttpRequest request, Duration timeout) override;

  // Drives every task until this one is done. Others stand still between calls.
  template <class T>
  T run(Task<T> task) {
    std::optional<T> result;
    Scope scope;
    const auto keep = [&]() -> Task<> { result.emplace(co_await task); };
    scope.spawn(keep());
    io_.restart();
    while (!result) io_.run_one();
    return *std::move(result);
  }

 private:
  Task<Result<HttpResponse>> dial(size_t node, HttpRequest request, Duration timeout);
  Task<> await_return(size_t node);

  std::vector<std::string> origins_;
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  boost::asio::io_context io_{1};
  HttpClient http_{io_};
  // Machines that ignore connections. Only a watcher dials each, and others' tries fail at once: users pick a
  // node for every page, so one dead machine would otherwise draw a long search out for minutes.
  std::set<size_t> unreachable_;
  Scope watchers_;
};

}  // namespace varde::check
