#pragma once

#include "runtime/loop.h"

namespace varde {

// Waits for a callback, beneath an Env. It must come later, on the waiter's thread, and may outlive the
// waiter.
class [[nodiscard]] CalledBack {
 public:
  explicit CalledBack(std::function<void(Loop::Callback)> ask) : ask_(std::move(ask)) {}
  CalledBack(const CalledBack&) = delete;
  CalledBack& operator=(const CalledBack&) = delete;
  ~CalledBack() { *waiter_ = {}; }

  [[nodiscard]] static bool await_ready() { return false; }
  void await_suspend(std::coroutine_handle<> waiter) {
    *waiter_ = waiter;
    ask_([held = waiter_] {
      if (const auto alive = *held) alive.resume();
    });
  }
  void await_resume() const {}

 private:
  std::function<void(Loop::Callback)> ask_;
  std::shared_ptr<std::coroutine_handle<>> waiter_ = std::make_shared<std::coroutine_handle<>>();
};

}  // namespace varde
