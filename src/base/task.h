// Coroutines for one thread. A Task does nothing until it is awaited or given to a Scope. Destroying a
// suspended Task or its Scope cancels it: its locals are destroyed, and it never resumes.
//
// A coroutine outlives the expression that called it unless it is awaited there, so take parameters by
// value, and do not capture in a coroutine lambda that is not kept alive.
#pragma once

#include <concepts>
#include <coroutine>
#include <exception>
#include <list>
#include <optional>
#include <utility>

namespace varde {

namespace detail {
template <class T>
struct TaskValue {
  std::optional<T> value;
  void return_value(T&& result) { value.emplace(std::move(result)); }
  template <std::convertible_to<T> U>
  void return_value(U&& result) {
    value.emplace(std::forward<U>(result));
  }
  T take() { return *std::move(value); }
};
template <>
struct TaskValue<void> {
  void return_void() {}
  void take() {}
};
}  // namespace detail

template <class T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskValue<T> {
    std::coroutine_handle<> caller;
    std::exception_ptr exception;

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    auto final_suspend() noexcept {
      struct ResumeCaller : std::suspend_always {
        std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
          return self.promise().caller;
        }
      };
      return ResumeCaller{};
    }
    void unhandled_exception() { exception = std::current_exception(); }
  };

  Task(Task&& other) noexcept : frame_(std::exchange(other.frame_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(frame_, other.frame_);
    return *this;
  }
  ~Task() {
    if (frame_) frame_.destroy();
  }

  [[nodiscard]] bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    frame_.promise().caller = caller;
    return frame_;
  }
  T await_resume() {
    if (frame_.promise().exception) std::rethrow_exception(frame_.promise().exception);
    return frame_.promise().take();
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> frame) : frame_(frame) {}
  std::coroutine_handle<promise_type> frame_;
};

// Owns tasks that nobody awaits. Declare it after the members that they use, and never destroy it from
// inside one of them.
class Scope {
 public:
  Scope() = default;
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  ~Scope() {
    while (!frames_.empty()) frames_.back().destroy();
  }

  // Runs the task up to its first suspension before returning. It must not throw.
  void spawn(Task<> task) { run(*this, std::move(task)); }
  // Likewise. Until the task has ended, destroying the handle cancels it.
  std::coroutine_handle<> spawn_with_handle(Task<> task) { return run(*this, std::move(task)).frame; }
  [[nodiscard]] size_t size() const { return frames_.size(); }

 private:
  using Frames = std::list<std::coroutine_handle<>>;

  struct Root {
    struct promise_type {
      Frames& frames;
      Frames::iterator self;

      promise_type(Scope& scope, Task<>& /*task*/)
          : frames(scope.frames_),
            self(frames.insert(frames.end(), std::coroutine_handle<promise_type>::from_promise(*this))) {}
      ~promise_type() { frames.erase(self); }
      Root get_return_object() { return {*self}; }
      std::suspend_never initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }
    };
    std::coroutine_handle<> frame;
  };
  static Root run(Scope& /*scope*/, Task<> task) { co_await task; }

  Frames frames_;
};

}  // namespace varde
