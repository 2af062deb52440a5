// A single-threaded event loop that works in turns. One turn takes in all the input that is ready, runs
// the timers that are due and everything that those post, then the turn-end callbacks, and last the
// flushes. So work batches by itself: the busier the loop, the more each turn carries.
// Clients' input is the exception: what does not fit in its share of a turn waits for the next, so that a
// crowd cannot keep a node from hearing and answering its peers.
// Slices of bulky work run between turns, each like a turn of its own.
#pragma once

#include <array>
#include <coroutine>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "base/env/duty.h"
#include "base/types.h"

namespace varde {

struct WatchState;

// Only the thread that runs it may call it, except where stated.
class Loop {
 public:
  using Callback = std::function<void()>;
  using TimerId = uint64_t;

  Loop();
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop();

  static Instant now() { return std::chrono::steady_clock::now(); }

  void run();
  void stop() { stopped_ = true; }  // run() returns after this turn.

  void post(Callback callback) { posted_.push_back(std::move(callback)); }
  void post_from_any_thread(Callback callback);
  void at_turn_end(Callback callback) { turn_end_.push_back(std::move(callback)); }
  void at_flush(Callback callback) { flushes_.push_back(std::move(callback)); }
  void when_idle(Callback slice) { lines_[kOfRequests].slices.push_back(std::move(slice)); }
  void when_due(Duty kind, Callback slice) {
    lines_[kind == Duty::awaited ? kAwaited : kRoutine].slices.push_back(std::move(slice));
  }
  TimerId start_timer(Duration delay, Callback callback);
  void cancel_timer(TimerId timer) { timers_.erase(timer); }

  [[nodiscard]] Instant turn_began() const { return turn_began_; }
  // Without the slices of a bulky request or two that only filled idle time. Those hold nobody up, and are no
  // reason to batch writes for longer or to move shards.
  [[nodiscard]] Duration busy_time() const {
    return (filling_ ? turn_began_ : now()) - started_ - idle_time_;
  }
  // Called after each turn with the time that it took.
  void observe_turns(std::function<void(Duration)> observer) { observer_ = std::move(observer); }

 private:
  friend class Watch;
  friend WatchState;
  struct Reactor;
  struct Line {
    int others_time_per_own;  // While both are waiting.
    std::deque<Callback> slices;
    Duration owed{};
  };
  enum : uint8_t { kAwaited, kOfRequests, kRoutine };  // The order in which they get idle time.

  void wait_for_input();
  void take_input();
  void take_mail();
  [[nodiscard]] bool has_work(Instant at) const;
  Duration finish_turn();
  [[nodiscard]] size_t waiting_slices() const;
  void fill_idle_time();
  void credit_lines(Duration took, const Line* except);
  Duration run_slice(Line& line);
  void run_timers(Instant until);
  void run_all(std::vector<Callback>& queue);
  [[nodiscard]] Instant due(TimerId timer) const;

  std::unique_ptr<Reactor> reactor_;
  const Instant started_ = now();
  Instant turn_began_ = started_, turn_ended_ = started_;
  // A sweep is as many polls as it takes to report all that was ready at its start. These are the starts of
  // the last whole one, and of the present one.
  Instant last_sweep_ = Instant::min(), sweep_ = started_;
  size_t watches_ = 0, reported_in_sweep_ = 0;
  Duration idle_time_{};
  bool stopped_ = false, filling_ = false;
  std::vector<Callback> posted_, turn_end_, flushes_, input_, running_;
  std::vector<Callback> ordinary_input_;  // Those that are not run are reported again.
  std::set<WatchState*> preferred_;
  std::vector<std::unique_ptr<WatchState>> unwatched_;  // This turn's callbacks may still point to them.
  std::array<Line, 3> lines_{{{3}, {9}, {9}}};
  // An id is its deadline followed by a serial number, so the map is also the queue.
  std::map<TimerId, Callback> timers_;
  uint64_t timers_started_ = 0;
  std::function<void(Duration)> observer_;

  std::mutex mailbox_mutex_;
  std::vector<Callback> mailbox_;
};

// Lets one coroutine wait to read a descriptor, and another to write it. The descriptor outlives it, and
// it outlives the waiting coroutines.
class Watch {
  using State = WatchState;

 public:
  // Yields false if the deadline came first. A deadline costs nothing unless it is earlier than the last.
  class [[nodiscard]] Wait {
   public:
    Wait(State& state, bool write, Instant deadline) : state_(state), write_(write), deadline_(deadline) {}
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait();
    [[nodiscard]] bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> waiter);
    bool await_resume() const;  // NOLINT(modernize-use-nodiscard)

   private:
    State& state_;
    bool write_;
    Instant deadline_;
  };

  Watch(Loop& loop, int fd);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  Wait readable(Instant deadline = Instant::max()) { return {*state_, false, deadline}; }
  Wait writable(Instant deadline = Instant::max()) { return {*state_, true, deadline}; }
  // Its input is taken in every turn, however much other input there is. Its reader may be woken for nothing.
  void prefer();
  void observe();  // Keeps last_empty() up to date while nobody waits.
  // A time at which it had no input, shortly before the input that was last reported. That holds however long
  // the process was paused, or the reader was busy.
  [[nodiscard]] Instant last_empty() const;
  // The writer waits for this turn's flushes.
  Wait flush() { return {*state_, true, kFlush}; }

 private:
  static constexpr Instant kFlush = Instant::min();

  std::unique_ptr<State> state_;
};

}  // namespace varde
