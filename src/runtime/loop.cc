#include "runtime/loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <span>

#include "runtime/posix.h"

namespace varde {
namespace {

constexpr int kSerialBits = 12;
constexpr size_t kFewSlices = 4;
// Ordinary input has as long as the other input took, within these bounds.
constexpr Duration kLeastTimeForInput = 20ms, kMostTimeForInput = 100ms;
constexpr Duration kLongestDelay = 24h * 365 * 10;
constexpr Duration kLongestSleep = 100ms;  // So that a pause can be told from a quiet time.

}  // namespace

// Only reports what is ready, and runs none of our code, so that a turn has an end.
struct Loop::Reactor {
  Reactor() {
    VARDE_CHECK(epoll && bell && alarm);
    // Edge-triggered, so neither is ever read.
    for (Fd* fd : {&bell, &alarm}) control(EPOLL_CTL_ADD, fd->get(), {EPOLLIN | EPOLLET, {fd}});
  }

  void control(int operation, int fd, epoll_event event) const {
    VARDE_CHECK(epoll_ctl(epoll.get(), operation, fd, &event) == 0);
  }

  void ring_at(Instant deadline) {
    if (deadline == alarm_at) return;
    alarm_at = deadline;
    const Duration since_boot = deadline.time_since_epoch();
    const itimerspec when{.it_value = {since_boot / 1s, (since_boot % 1s).count()}};
    VARDE_CHECK(timerfd_settime(alarm.get(), TFD_TIMER_ABSTIME, &when, nullptr) == 0);
  }

  std::span<const epoll_event> poll(bool wait) {
    const int count = epoll_wait(epoll.get(), events.data(), static_cast<int>(events.size()), wait ? -1 : 0);
    return std::span(events).first(std::max(count, 0));
  }

  Fd epoll{epoll_create1(EPOLL_CLOEXEC)};
  Fd bell{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};  // For the mailbox.
  Fd alarm{timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)};
  Instant alarm_at = Instant::max();
  std::array<epoll_event, 1024> events{};
};

struct WatchState {
  struct Side {
    std::coroutine_handle<> waiter;
    Instant deadline;
    bool armed = false, ready = false;
  };

  WatchState(Loop& loop, int fd) : loop(loop), fd(fd) {}

  void control(int operation) {
    const uint32_t wanted = (sides[0].armed ? EPOLLIN : 0U) | (sides[1].armed ? EPOLLOUT : 0U);
    // A hang-up is reported even unasked, and once is enough.
    loop.reactor_->control(operation, fd, {wanted == 0 ? EPOLLONESHOT : wanted, {this}});
  }

  void wake(bool write, bool ready) {
    Side& side = sides[write];
    side.ready = ready;
    if (const auto waiter = std::exchange(side.waiter, {})) waiter.resume();
  }

  void arm(bool write) {
    if (std::exchange(sides[write].armed, true)) return;
    if (!write) unreported_after = loop.turn_began_;
    control(std::exchange(added, true) ? EPOLL_CTL_MOD : EPOLL_CTL_ADD);
  }

  void wake_from(std::vector<Loop::Callback>& queue, bool write) {
    queue.emplace_back([this, write] { wake(write, true); });
  }

  // A side stays armed between waits, until an event finds nobody waiting.
  void report(uint32_t events) {
    for (const bool write : {false, true}) {
      Side& side = sides[write];
      if (!side.armed || (events & ((write ? EPOLLOUT : EPOLLIN) | EPOLLERR | EPOLLHUP)) == 0) continue;
      if (!write && std::exchange(unreported_after, loop.turn_ended_) < loop.last_sweep_)
        last_empty = loop.last_sweep_;
      if (side.waiter) {
        wake_from(preferred || write ? loop.input_ : loop.ordinary_input_, write);
      } else {
        side.armed = false;
        control(EPOLL_CTL_MOD);
      }
    }
  }

  void check_by(Instant deadline) {
    if (deadline >= check_at) return;
    loop.cancel_timer(timer);
    check_at = deadline;
    timer = loop.start_timer(deadline - Loop::now(), [this] {
      check_at = Instant::max();
      for (const bool write : {false, true}) {
        const Side& side = sides[write];
        if (!side.waiter) continue;
        side.deadline <= Loop::now() ? wake(write, false) : check_by(side.deadline);
      }
    });
  }

  Loop& loop;
  int fd;
  bool added = false, preferred = false;
  std::array<Side, 2> sides;
  Instant unreported_after = Instant::max(), last_empty = Instant::min();  // Of its input.
  Instant check_at = Instant::max();
  Loop::TimerId timer = 0;
};

Loop::Loop() : reactor_(std::make_unique<Reactor>()) {}
Loop::~Loop() {
  // Destroying one callback may cancel a timer or post another.
  while (!timers_.empty()) timers_.extract(timers_.begin());
  for (auto* queue : {&mailbox_, &input_, &ordinary_input_, &turn_end_, &flushes_, &posted_})
    std::exchange(*queue, {});
  for (Line& line : lines_) std::exchange(line.slices, {});
}

void Loop::run() {
  while (!stopped_) {
    wait_for_input();
    if (waiting_slices() > 0 && !has_work(turn_began_)) {
      fill_idle_time();
      continue;
    }
    take_input();
    run_timers(turn_began_);
    credit_lines(finish_turn(), nullptr);
    for (Line& line : lines_) {
      while (!line.slices.empty() && line.owed > 0ns && !stopped_) line.owed -= run_slice(line);
    }
  }
  stopped_ = false;
}

size_t Loop::waiting_slices() const {
  size_t count = 0;
  for (const Line& line : lines_) count += line.slices.size();
  return count;
}

// The first line could fill it for good, so one that is owed time goes ahead of that.
void Loop::fill_idle_time() {
  const auto is_waiting = [](const Line& line) { return !line.slices.empty(); };
  auto* line =
      std::ranges::find_if(lines_, [&](const Line& each) { return is_waiting(each) && each.owed > 0ns; });
  const bool is_owed = line != lines_.end();
  if (!is_owed) line = std::ranges::find_if(lines_, is_waiting);
  filling_ = waiting_slices() <= kFewSlices;
  const Duration took = run_slice(*line);
  if (std::exchange(filling_, false)) idle_time_ += took;
  if (is_owed) line->owed -= took;
  credit_lines(took, line);
}

void Loop::credit_lines(Duration took, const Line* except) {
  for (Line& line : lines_) {
    if (&line != except) line.owed += took / line.others_time_per_own;
    if (line.slices.empty()) line.owed = std::min(line.owed, 0ns);
  }
}

void Loop::take_input() {
  run_all(input_);
  if (ordinary_input_.empty()) return;
  const Instant began = now(),
                end = began + std::clamp(began - turn_began_, kLeastTimeForInput, kMostTimeForInput);
  for (size_t taken = 0; taken < ordinary_input_.size() && (taken == 0 || now() < end); ++taken)
    ordinary_input_[taken]();
  ordinary_input_.clear();
}

Duration Loop::finish_turn() {
  while (!posted_.empty() || !turn_end_.empty() || !flushes_.empty()) {
    run_all(!posted_.empty() ? posted_ : !turn_end_.empty() ? turn_end_ : flushes_);
  }
  unwatched_.clear();
  turn_ended_ = now();
  const Duration took = turn_ended_ - turn_began_;
  if (observer_) observer_(took);
  return took;
}

Duration Loop::run_slice(Line& line) {
  turn_began_ = now();
  post(std::move(line.slices.front()));
  line.slices.pop_front();
  return finish_turn();
}

bool Loop::has_work(Instant at) const {
  return !input_.empty() || !ordinary_input_.empty() || !posted_.empty() || !turn_end_.empty() ||
         !flushes_.empty() || (!timers_.empty() && due(timers_.begin()->first) <= at);
}

void Loop::run_all(std::vector<Callback>& queue) {
  running_.swap(queue);
  for (Callback& callback : running_) std::exchange(callback, nullptr)();
  running_.clear();
}

void Loop::run_timers(Instant until) {
  while (!timers_.empty() && due(timers_.begin()->first) <= until)
    timers_.extract(timers_.begin()).mapped()();
}

Instant Loop::due(TimerId timer) const { return started_ + std::chrono::microseconds(timer >> kSerialBits); }

Loop::TimerId Loop::start_timer(Duration delay, Callback callback) {
  const uint64_t micros = (now() - started_ + std::clamp(delay, 0ns, kLongestDelay)) / 1us + 1;
  TimerId id = micros << kSerialBits | (timers_started_++ & ((1 << kSerialBits) - 1));
  auto [timer, fresh] = timers_.try_emplace(id);
  while (!fresh) std::tie(timer, fresh) = timers_.try_emplace(++id);
  timer->second = std::move(callback);
  return id;
}

void Loop::post_from_any_thread(Callback callback) {
  {
    const std::lock_guard lock(mailbox_mutex_);
    mailbox_.push_back(std::move(callback));
    if (mailbox_.size() > 1) return;
  }
  eventfd_write(reactor_->bell.get(), 1);
}

void Loop::take_mail() {
  const std::lock_guard lock(mailbox_mutex_);
  std::ranges::move(mailbox_, std::back_inserter(input_));
  mailbox_.clear();
}

void Loop::wait_for_input() {
  const bool idle = waiting_slices() == 0 && !has_work(turn_ended_);
  if (idle && (timers_.empty() || due(timers_.begin()->first) > turn_ended_ + kLongestSleep))
    start_timer(kLongestSleep, [] {});
  if (idle) reactor_->ring_at(due(timers_.begin()->first));
  if (reported_in_sweep_ == 0) sweep_ = turn_ended_;
  const std::span<const epoll_event> events = reactor_->poll(idle);
  // The kernel reports a crowd in turn, and may come to the others only many turns later.
  if (events.size() == reactor_->events.size()) {
    take_mail();
    for (WatchState* watch : preferred_) watch->wake_from(input_, /*write=*/false);
  }
  for (const epoll_event& event : events) {
    if (event.data.ptr == &reactor_->alarm) {
      reactor_->alarm_at = Instant::max();
    } else if (event.data.ptr == &reactor_->bell) {
      take_mail();
    } else {
      static_cast<WatchState*>(event.data.ptr)->report(event.events);
    }
  }
  reported_in_sweep_ += events.size();
  if (events.size() < reactor_->events.size() || reported_in_sweep_ >= watches_ + 2) {
    last_sweep_ = sweep_;
    reported_in_sweep_ = 0;
  }
  turn_began_ = now();
  if (idle) idle_time_ += turn_began_ - turn_ended_;
}

Watch::Watch(Loop& loop, int fd) : state_(std::make_unique<State>(loop, fd)) { ++loop.watches_; }

Instant Watch::last_empty() const { return state_->last_empty; }

void Watch::prefer() {
  state_->preferred = true;
  state_->loop.preferred_.insert(state_.get());
}

void Watch::observe() { state_->arm(false); }

Watch::~Watch() {
  --state_->loop.watches_;
  if (state_->preferred) state_->loop.preferred_.erase(state_.get());
  state_->loop.cancel_timer(state_->timer);
  if (state_->added) state_->control(EPOLL_CTL_DEL);
  state_->loop.unwatched_.push_back(std::move(state_));
}

Watch::Wait::~Wait() { state_.sides[write_].waiter = {}; }

void Watch::Wait::await_suspend(std::coroutine_handle<> waiter) {
  state_.sides[write_].waiter = waiter;
  state_.sides[write_].deadline = deadline_;
  if (deadline_ == kFlush) return state_.wake_from(state_.loop.flushes_, write_);
  state_.arm(write_);
  state_.check_by(deadline_);
}

bool Watch::Wait::await_resume() const { return state_.sides[write_].ready; }

}  // namespace varde
