// How many requests a client has under way on one path. The rest wait in the client, where they cost the
// cluster nothing: a slow machine can be swamped by the packets alone of requests that it would refuse.
#pragma once

#include <algorithm>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "client/http_client.h"

namespace varde {

class Allowance {
 public:
  Allowance(boost::asio::io_context& io, size_t least, size_t most)
      : line_(io, Instant::max()),
        least_(std::min(least, most)),
        most_(most),
        size_(std::min(4 * least, most)) {}

  [[nodiscard]] bool has_room() const { return taken_ < size_; }
  void take() { ++taken_; }
  // It grows only while it is used, so a node that is suddenly wanted does not get a flood from each client.
  void adjust(bool prompt) {
    size_ = prompt ? std::min(size_ + (2 * taken_ >= size_ ? 1 : 0), most_) : std::max(size_ * 3 / 4, least_);
  }
  void give_back() {
    --taken_;
    wake_if_room();
  }

  // Whoever wakes calls wake_if_room() after taking, here or elsewhere.
  Async<> wait() { co_await line_.async_wait(boost::asio::as_tuple(boost::asio::use_awaitable)); }
  void wake_if_room() {
    if (has_room()) line_.cancel_one();
  }
  void wake_all() { line_.cancel(); }

 private:
  boost::asio::steady_timer line_;
  size_t least_, most_, size_, taken_ = 0;
};

}  // namespace varde
