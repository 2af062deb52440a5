#pragma once

#include <coroutine>
#include <list>
#include <optional>
#include <utility>

#include "base/types.h"

namespace varde {

// Holds back requests of low priority while a thread is short of time and has ordinary ones to serve. None is
// refused or waits over two seconds, so bulk work slows down and never fails. `Loop` is as for
// AdmissionQueue.
template <class Loop>
class Deference {
 public:
  class [[nodiscard]] Wait {
   public:
    Wait(Deference& owner, bool is_low) : owner_(owner), is_low_(is_low) {}
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() {
      if (request_) owner_.waiting_.erase(place_);
    }
    [[nodiscard]] bool await_ready() const {
      if (!is_low_) ++owner_.ordinary_;
      return !is_low_ || (owner_.waiting_.empty() && !owner_.is_pressed());
    }
    void await_suspend(std::coroutine_handle<> request) {
      request_ = request;
      due_ = owner_.loop_.now() + kLongestWait;
      place_ = owner_.waiting_.insert(owner_.waiting_.end(), this);
      owner_.schedule();
    }
    void await_resume() const {}

   private:
    friend Deference;
    Deference& owner_;
    bool is_low_;
    std::coroutine_handle<> request_;
    typename std::list<Wait*>::iterator place_;
    Instant due_;
  };

  explicit Deference(Loop& loop) : loop_(loop) {}  // It outlives those that wait.
  Deference(const Deference&) = delete;
  Deference& operator=(const Deference&) = delete;
  ~Deference() {
    if (timer_) loop_.cancel_timer(*timer_);
  }

  Wait wait(bool is_low) { return {*this, is_low}; }  // Every request passes here.

 private:
  static constexpr Duration kLongestWait = 2s, kGap = 20ms;
  // The load is averaged over about so long, since one bulk request can fill several turns.
  static constexpr Duration kMemory = 250ms;
  static constexpr double kBusy = 0.6, kOrdinaryASecond = 40;

  bool is_pressed() {
    const Instant now = loop_.now();
    if (const Duration passed = now - looked_at_; passed >= kGap) {
      const Duration busy_time = loop_.busy_time();
      const double weight = std::min(passed * 1.0 / kMemory, 1.0);
      busy_ += weight * ((busy_time - std::exchange(busy_time_, busy_time)) * 1.0 / passed - busy_);
      rate_ += weight * (std::exchange(ordinary_, 0) / (passed / 1.0s) - rate_);
      looked_at_ = now;
    }
    return busy_ > kBusy && rate_ > kOrdinaryASecond;
  }

  void schedule() {
    if (!timer_) timer_ = loop_.start_timer(kGap, [this] { release(); });
  }

  // One at a time while there are ordinary requests, so that what each costs shows before the next.
  void release() {
    timer_.reset();
    for (bool room = !is_pressed(); !waiting_.empty() && (room || waiting_.front()->due_ <= loop_.now());
         room &= rate_ <= kOrdinaryASecond) {
      Wait* const first = waiting_.front();
      waiting_.pop_front();
      std::exchange(first->request_, {}).resume();
    }
    if (!waiting_.empty()) schedule();
  }

  Loop& loop_;
  std::list<Wait*> waiting_;
  Instant looked_at_ = loop_.now();
  Duration busy_time_ = loop_.busy_time();
  double ordinary_ = 0;  // Since it last looked.
  double busy_ = 0, rate_ = 0;
  std::optional<typename Loop::TimerId> timer_;
};

}  // namespace varde
