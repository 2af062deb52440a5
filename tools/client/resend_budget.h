// Keeps a client's resends from multiplying an overload. Those that fail again are held to a tenth of its
// successes, and a trickle. One that succeeds costs nothing, so a backlog drains once the cluster is back.
#pragma once

#include <algorithm>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "client/http_client.h"

namespace varde {

class ResendBudget {
 public:
  explicit ResendBudget(boost::asio::io_context& io) : line_(io, Instant::max()), trickle_(io) {}

  // Waits in line for leave to send a request again. False if its turn comes after `deadline`.
  Async<bool> take(Instant deadline) {
    const auto quietly = boost::asio::as_tuple(boost::asio::use_awaitable);
    if (has_head_) {
      ++behind_;
      co_await line_.async_wait(quietly);
    }
    has_head_ = true;
    bool taken = false;
    for (Instant now = std::chrono::steady_clock::now();; now = std::chrono::steady_clock::now()) {
      const double trickled = (now - std::exchange(trickled_at_, now)) / (1.0 * kTrickleGap);
      saved_ = std::max(saved_, std::min(saved_ + trickled, kAtRest));
      taken = saved_ >= 1;
      if (taken || now >= deadline) break;
      trickle_.expires_after(kTrickleGap);
      co_await trickle_.async_wait(quietly);
    }
    if (taken) --saved_;
    has_head_ = behind_ > 0;
    behind_ -= line_.cancel_one();
    co_return taken;
  }

  void note_success(bool of_a_resend) {
    saved_ = std::min(saved_ + kEarned + (of_a_resend ? 1 : 0), kMostSaved);
    if (has_head_ && saved_ >= 1) trickle_.cancel();
  }

 private:
  static constexpr double kEarned = 0.1, kAtRest = 32, kMostSaved = 512;
  static constexpr Duration kTrickleGap = 50ms;

  boost::asio::steady_timer line_, trickle_;  // Only the head of the line waits for the second.
  bool has_head_ = false;
  size_t behind_ = 0;
  double saved_ = kAtRest;
  Instant trickled_at_ = std::chrono::steady_clock::now();
};

}  // namespace varde
