#pragma once

#include <concepts>

#include "base/task.h"

namespace varde {

// What a step returns that nearly always ends at once: its value, or else the task that will give it. Such a
// step is a plain function, so it costs no coroutine frame unless it has to wait. Await it as a Task.
//
// Unlike a Task's, its first part has run by the time that it is returned.
template <class T>
class [[nodiscard]] Soon {
 public:
  template <std::convertible_to<T> U = T>
  Soon(U&& value) : value_(std::in_place, std::forward<U>(value)) {}
  Soon(Task<T> rest) : rest_(std::move(rest)) {}

  [[nodiscard]] bool await_ready() const { return !rest_; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    return rest_->await_suspend(caller);
  }
  T await_resume() { return rest_ ? rest_->await_resume() : *std::move(value_); }

  // For a Scope, all() and within().
  Task<T> as_task() && { return rest_ ? *std::move(rest_) : just(*std::move(value_)); }

 private:
  static Task<T> just(T value) { co_return std::move(value); }

  std::optional<T> value_;
  std::optional<Task<T>> rest_;
};

}  // namespace varde
