// Ways for a coroutine to wait. Waiters always resume from the event loop, never inside the call that
// woke them, and every wait may be cancelled by destroying the waiting task.
#pragma once

#include <memory>
#include <vector>

#include "base/effort.h"
#include "base/env/env.h"
#include "base/function_ref.h"
#include "base/task.h"

namespace varde {

// A timer that is cancelled when it goes out of scope.
class Timer {
 public:
  explicit Timer(Env& env) : env_(env) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  void start(Duration delay, Env::Callback callback) {
    cancel();
    id_ = env_.start_timer(delay, std::move(callback));
  }
  void cancel() {
    if (id_) env_.cancel_timer(*std::exchange(id_, std::nullopt));
  }

 private:
  Env& env_;
  std::optional<Env::TimerId> id_;
};

// A value that arrives later. Copies share it; the first set() wins; one coroutine awaits it.
template <class T>
class Future {
  struct State {
    Env& env;
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };

 public:
  explicit Future(Env& env) : state_(std::make_shared<State>(State{env})) {}

  [[nodiscard]] bool ready() const { return state_->value.has_value(); }
  void set(T value) const {
    if (ready()) return;
    state_->value.emplace(std::move(value));
    if (!state_->waiter) return;
    state_->env.post([state = state_] {
      effort.at_resumption = effort.total;
      if (auto waiter = std::exchange(state->waiter, {})) waiter.resume();
    });
  }

  auto operator co_await() const {
    struct Awaiter {
      std::shared_ptr<State> state;
      ~Awaiter() { state->waiter = {}; }
      [[nodiscard]] bool await_ready() const { return state->value.has_value(); }
      void await_suspend(std::coroutine_handle<> waiter) { state->waiter = waiter; }
      T await_resume() { return std::move(*state->value); }
    };
    return Awaiter{state_};
  }

 private:
  std::shared_ptr<State> state_;
};

// The future's value, or `otherwise` if the timeout comes first.
template <class T>
Task<T> within(Env& env, Duration timeout, Future<T> future, std::type_identity_t<T> otherwise) {
  Timer timer(env);
  if (!future.ready()) timer.start(timeout, [&] { future.set(std::move(otherwise)); });
  co_return co_await future;
}

Task<> sleep(Env& env, Duration delay);

// Waits until the loop has nothing more urgent to do. A Meter (meter.h) calls it between slices.
Task<> give_way(Env& env);
// Likewise, for work that has a share of a busy loop. See Env::when_due().
Task<> take_turn(Env& env, Duty kind);

// Wakes every coroutine that is waiting for something to change.
class Signal {
 public:
  explicit Signal(Env& env) : env_(env) {}
  Task<bool> wait_until(Instant deadline);  // False if the deadline came first.
  void notify();
  [[nodiscard]] bool awaited() const { return !waiters_.empty(); }  // Or it was, since the last notify().

 private:
  Env& env_;
  std::vector<Future<bool>> waiters_;
};

// Runs `job` on another thread. It must own, or share ownership of, all that it touches.
template <class Job, class T = std::invoke_result_t<Job&>>
Future<T> offload(Env& env, Work kind, Job job) {
  struct Shared {
    Job job;
    std::optional<T> result;
  };
  auto shared = std::make_shared<Shared>(Shared{std::move(job)});
  Future<T> future(env);
  env.offload(
      kind, [shared] { shared->result.emplace(shared->job()); },
      [shared, future] { future.set(*std::move(shared->result)); });
  return future;
}

namespace detail {
template <class T>
Task<> fulfil(Task<T> task, Future<T> future) {
  future.set(co_await task);
}
}  // namespace detail

// Starts a task that belongs to `scope`. If the scope dies first, the future is never set.
template <class T>
Future<T> start(Env& env, Scope& scope, Task<T> task) {
  Future<T> future(env);
  scope.spawn(detail::fulfil(std::move(task), future));
  return future;
}

// The task's value, or `otherwise` if the timeout comes first, which cancels the task.
template <class T>
Task<T> within(Env& env, Duration timeout, Task<T> task, std::type_identity_t<T> otherwise) {
  Scope scope;
  co_return co_await within(env, timeout, start(env, scope, std::move(task)), std::move(otherwise));
}

// Runs the tasks side by side, and returns their results in order.
template <class T>
Task<std::vector<T>> all(Env& env, std::vector<Task<T>> tasks) {
  std::vector<T> results;
  results.reserve(tasks.size());
  if (tasks.size() == 1) {
    results.push_back(co_await tasks.front());
    co_return results;
  }
  Scope scope;
  std::vector<Future<T>> futures;
  futures.reserve(tasks.size());
  for (Task<T>& task : tasks) futures.push_back(start(env, scope, std::move(task)));
  for (Future<T>& future : futures) results.push_back(co_await future);
  co_return results;
}

}  // namespace varde
