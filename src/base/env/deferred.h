// A step that cannot be cut, for code that cannot wait where it stands: it asks again after wait().
#pragma once

#include "base/env/meter.h"

namespace varde {

// Copies share the value. A job that nobody wants any more is not begun, or ends at its next spend().
// If T has kSlowToFree, a value that another thread has made is also freed by one.
template <class T>
class Deferred {
  struct State {
    Env& env;
    Signal done{env};
    std::optional<T> value;
  };

 public:
  // Runs `job` at once, or on another thread if its cost is too long for the loop.
  template <class Job>
  Deferred(Env& env, Duration cost, Job job) : state_(std::make_shared<State>(env)) {
    if (!is_too_long(env, cost)) {
      state_->value.emplace(job());
      return;
    }
    const auto result = std::make_shared<std::optional<T>>();
    const std::weak_ptr wanted = state_;
    env.offload(
        Work::costly,
        [wanted, result, job = std::move(job)]() mutable {
          if (std::optional<T> value = while_held(wanted, job)) result->emplace(*std::move(value));
        },
        [wanted, result] {
          if (const auto state = wanted.lock()) {
            state->value.emplace(std::move(**result));
            state->done.notify();
            if constexpr (requires { T::kSlowToFree; }) free_when_unused(state, kFirstLook);
          }
        });
  }

  [[nodiscard]] std::shared_ptr<const T> get() const {  // Null until it is there.
    return state_->value ? std::shared_ptr<const T>(state_, &*state_->value) : nullptr;
  }
  // Ends early enough for the caller to keep its own deadline.
  [[nodiscard]] Task<> wait() const { return wait_for(state_); }

 private:
  static constexpr Duration kFirstLook = 20ms, kLongestLook = 5s;

  // Not from a destructor, which may run when the Env is gone.
  static void free_when_unused(std::shared_ptr<State> state, Duration delay) {
    Env& env = state->env;
    env.start_timer(delay, [&env, state = std::move(state), delay]() mutable {
      if (state.use_count() > 1) return free_when_unused(std::move(state), std::min(2 * delay, kLongestLook));
      env.offload(
          Work::costly, [last = std::make_shared<T>(*std::move(state->value))]() mutable { last.reset(); },
          [] {});
    });
  }

  static Task<> wait_for(std::shared_ptr<State> state) {
    if (!state->value) co_await state->done.wait_until(state->env.now() + 100ms);
  }

  std::shared_ptr<State> state_;
};

}  // namespace varde
