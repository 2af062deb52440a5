#include "runtime/loop.h"

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace varde {
namespace {

namespace asio = boost::asio;

constexpr int kSerialBits = 12;
constexpr int kTurnTimePerSliceTime = 4;  // While both are waiting.
constexpr Duration kLongestDelay = 24h * 365 * 10;

}  // namespace

// Asio only reports what is ready. Its handlers run none of our code, so that a turn has an end.
struct Loop::Reactor {
  asio::io_context io{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{io.get_executor()};
  asio::steady_timer alarm{io};
  Instant alarm_at = Instant::max();

  // Most timers are cancelled, so the alarm is only ever moved forward when it rings.
  void ring_by(Instant deadline) {
    if (deadline >= alarm_at) return;
    alarm_at = deadline;
    alarm.expires_at(deadline);
    alarm.async_wait([this](boost::system::error_code cancelled) {
      if (!cancelled) alarm_at = Instant::max();
    });
  }
};

Loop::Loop() : reactor_(std::make_unique<Reactor>()) {}
Loop::~Loop() {
  // Destroying one callback may cancel a timer or post another.
  while (!timers_.empty()) timers_.extract(timers_.begin());
  for (auto* queue : {&mailbox_, &input_, &turn_end_, &flushes_, &posted_}) std::exchange(*queue, {});
  std::exchange(slices_, {});
}

void Loop::run() {
  while (!stopped_) {
    wait_for_input();
    if (!slices_.empty() && !has_work()) {
      run_slice();
      continue;
    }
    turn_began_ = now();
    run_all(input_);
    run_timers(turn_began_);
    const Duration took = finish_turn();
    owed_to_slices_ += took / kTurnTimePerSliceTime;
    while (!slices_.empty() && owed_to_slices_ > 0ns && !stopped_) owed_to_slices_ -= run_slice();
    if (slices_.empty()) owed_to_slices_ = std::min(owed_to_slices_, 0ns);
  }
  stopped_ = false;
}

Duration Loop::finish_turn() {
  while (!posted_.empty() || !turn_end_.empty() || !flushes_.empty()) {
    run_all(!posted_.empty() ? posted_ : !turn_end_.empty() ? turn_end_ : flushes_);
  }
  const Duration took = now() - turn_began_;
  if (observer_) observer_(took);
  return took;
}

Duration Loop::run_slice() {
  turn_began_ = now();
  post(std::move(slices_.front()));
  slices_.pop_front();
  return finish_turn();
}

bool Loop::has_work() const {
  return !input_.empty() || !posted_.empty() || !turn_end_.empty() || !flushes_.empty() ||
         (!timers_.empty() && due(timers_.begin()->first) <= now());
}

void Loop::wait_for_input() {
  if (slices_.empty() && !has_work()) {
    const Instant idle_from = now();
    reactor_->ring_by(timers_.empty() ? Instant::max() : due(timers_.begin()->first));
    reactor_->io.run_one();
    idle_time_ += now() - idle_from;
  }
  reactor_->io.poll();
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
  asio::post(reactor_->io, [this] {
    const std::lock_guard lock(mailbox_mutex_);
    std::ranges::move(mailbox_, std::back_inserter(input_));
    mailbox_.clear();
  });
}

struct Watch::State : std::enable_shared_from_this<State> {
  struct Side {
    std::coroutine_handle<> waiter;
    Instant deadline;
    bool armed = false, ready = false;
  };

  State(Loop& loop, int fd) : loop(loop), descriptor(loop.reactor_->io.get_executor(), fd) {}

  void wake(bool write, bool ready) {
    Side& side = sides[write];
    side.ready = ready;
    if (const auto waiter = std::exchange(side.waiter, {})) waiter.resume();
  }

  void arm(bool write) {
    if (std::exchange(sides[write].armed, true)) return;
    descriptor.async_wait(write ? Descriptor::wait_write : Descriptor::wait_read,
                          [self = shared_from_this(), write](boost::system::error_code) {
                            self->loop.input_.emplace_back([self, write] {
                              self->sides[write].armed = false;
                              self->wake(write, true);
                            });
                          });
  }

  void check_by(Instant deadline) {
    if (deadline >= check_at) return;
    loop.cancel_timer(timer);
    check_at = deadline;
    timer = loop.start_timer(deadline - Loop::now(), [self = shared_from_this()] {
      self->check_at = Instant::max();
      for (const bool write : {false, true}) {
        const Side& side = self->sides[write];
        if (!side.waiter) continue;
        side.deadline <= Loop::now() ? self->wake(write, false) : self->check_by(side.deadline);
      }
    });
  }

  using Descriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;
  Loop& loop;
  Descriptor descriptor;
  std::array<Side, 2> sides;
  Instant check_at = Instant::max();
  Loop::TimerId timer = 0;
};

Watch::Watch(Loop& loop, int fd) : state_(std::make_shared<State>(loop, fd)) {}

Watch::~Watch() {
  state_->loop.cancel_timer(state_->timer);
  state_->descriptor.release();
}

Watch::Wait::~Wait() { state_.sides[write_].waiter = {}; }

void Watch::Wait::await_suspend(std::coroutine_handle<> waiter) {
  state_.sides[write_].waiter = waiter;
  state_.sides[write_].deadline = deadline_;
  state_.arm(write_);
  state_.check_by(deadline_);
}

bool Watch::Wait::await_resume() const { return state_.sides[write_].ready; }

}  // namespace varde
