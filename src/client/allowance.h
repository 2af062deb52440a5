// How many requests a client has under way with one node. The rest wait in the client, where they cost the
// node nothing: a slow machine can be swamped by the packets alone of requests that it would refuse.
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
      : line_(io, Instant::max()), least_(std::min(least, most)), most_(most), size_(most) {}

  [[nodiscard]] size_t size() const { return size_; }
  void widen() { size_ = std::min(size_ + 1, most_); }
  void narrow() { size_ = std::max(size_ * 3 / 4, least_); }

  Async<> wait() { co_await line_.async_wait(boost::asio::as_tuple(boost::asio::use_awaitable)); }
  void wake_one() { line_.cancel_one(); }
  void wake_all() { line_.cancel(); }

 private:
  boost::asio::steady_timer line_;
  size_t least_, most_, size_;
};

}  // namespace varde
