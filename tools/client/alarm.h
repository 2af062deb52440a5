#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "base/types.h"

namespace varde {

// A timer whose callback never runs once it is out of scope, even if it was already due.
class Alarm {
 public:
  explicit Alarm(boost::asio::io_context& io) : io_(io) {}

  void set(Duration delay, std::function<void()> callback) {
    timer_ = std::make_shared<boost::asio::steady_timer>(io_, delay);
    timer_->async_wait(
        [timer = std::weak_ptr(timer_), callback = std::move(callback)](boost::system::error_code) {
          if (!timer.expired()) callback();
        });
  }

 private:
  boost::asio::io_context& io_;
  std::shared_ptr<boost::asio::steady_timer> timer_;
};

}  // namespace varde
