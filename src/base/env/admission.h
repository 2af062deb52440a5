#pragma once

#include <algorithm>
#include <coroutine>
#include <functional>
#include <list>
#include <optional>
#include <utility>

#include "base/fair_line.h"
#include "base/function_ref.h"

namespace varde {

struct AdmissionRules {
  Duration slice;  // Of each turn.
  // Refusing is work too. Beyond this rate a request waits longer for its refusal, which slows its client.
  double refusals_per_start;
  Duration long_wait = 100ms;  // From then on, a long queue is taken for an overload.
  // The slice grows to so many times what the loop's other work took meanwhile, up to a limit. Peers'
  // messages take what time they need, so a fixed slice would be a smaller share the busier the loop is.
  double weight = 0;
  Duration longest_slice = slice;
  // So much of that work earns nothing. A round of commits takes it now and then on any busy loop.
  Duration ordinary{};
};

// A read does nearly all its work in its slice, and a write little of it. See journal/floods.md.
inline constexpr AdmissionRules kReadAdmission{
    .slice = 1ms, .refusals_per_start = 0.1, .weight = 2, .longest_slice = 20ms, .ordinary = 4ms};
inline constexpr AdmissionRules kWriteAdmission{
    .slice = 1ms, .refusals_per_start = 0.1, .weight = 0.25, .longest_slice = 5ms};
// A fix's commit goes before new reads, since its own read grows stale. Those reads are what limits their
// number.
inline constexpr AdmissionRules kFixAdmission{
    .slice = 4ms, .refusals_per_start = 0.1, .weight = 2, .longest_slice = 20ms, .ordinary = 4ms};
// For requests that come all at once and then not for hours, so that a long queue of them is no overload.
inline constexpr AdmissionRules kBurstAdmission{.slice = 1ms, .refusals_per_start = 0.25, .long_wait = 2s};

// Lets requests take only a slice of each turn, so that however many are ready, replication and pings are
// never far behind. Shares take turns, so only those that ask for more than their part wait long. A share's
// requests start in order until its oldest has waited a tenth of a second. Then the oldest
// are refused and the newest start, so those that are served are still served promptly. Those between
// wait, which keeps their clients from sending more. They get what time is left, but none starts after two
// seconds or waits over seven, unless few wait. `Loop` is an Env, or the real loop beneath one.
template <class Loop>
class AdmissionQueue {
 public:
  // Yields whether the request may start.
  class [[nodiscard]] Wait {
   public:
    Wait(AdmissionQueue& queue, std::optional<Share> share) : queue_(queue), share_(share) {}
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() {
      if (request_) leave();
    }
    [[nodiscard]] bool await_ready() const { return !share_; }
    void await_suspend(std::coroutine_handle<> request) {
      request_ = request;
      since_ = queue_.loop_.now();
      place_ = queue_.waiting_.insert(queue_.waiting_.end(), this);
      if (std::exchange(queue_.last_share_, *share_) != *share_) queue_.shared_at_ = since_;
      in_line_ = queue_.lines_.join(*share_, this);
      queue_.schedule(0s);
    }
    [[nodiscard]] bool await_resume() const { return admitted_; }

   private:
    friend AdmissionQueue;
    void leave() {
      queue_.waiting_.erase(place_);
      queue_.lines_.leave(in_line_);
    }
    void end(bool admitted) {
      admitted_ = admitted;
      leave();
      std::exchange(request_, {}).resume();
    }

    AdmissionQueue& queue_;
    std::optional<Share> share_;  // Absent if it need not wait.
    std::coroutine_handle<> request_;
    typename std::list<Wait*>::iterator place_;
    typename FairLine<Wait*>::Place in_line_;
    Instant since_;
    bool admitted_ = true;
  };

  // `full` says that no request may start, whatever time there is. The queue outlives those that wait.
  AdmissionQueue(Loop& loop, AdmissionRules rules, std::function<bool()> full = {})
      : loop_(loop), rules_(rules), full_(std::move(full)) {}
  AdmissionQueue(const AdmissionQueue&) = delete;
  AdmissionQueue& operator=(const AdmissionQueue&) = delete;
  ~AdmissionQueue() {
    if (timer_) loop_.cancel_timer(*timer_);
  }

  // Await it at once. Its share is worked out only if it has to wait.
  Wait wait(FunctionRef<Share()> share) {
    return {*this, has_room() ? std::nullopt : std::optional(share())};
  }
  Wait wait() {
    return wait([] { return Share{}; });
  }
  // What its requests take outside their slice counts toward their share. If it passed for other work, each
  // slice would earn a longer one, and a commit takes several turns (journal/floods.md).
  void note_own_work(Duration took) { own_work_ += took; }

 private:
  static constexpr Duration kLatestStart = 2s, kLongestWait = 7s, kSliceOfAShare = 2ms;
  static constexpr size_t kShortQueue = 64;  // A few clients with heavy requests are slow, but no overload.
  static constexpr double kMostSavedRefusals = 4096;

  [[nodiscard]] bool is_full() const { return full_ && full_(); }
  [[nodiscard]] bool has_room() const {
    return waiting_.empty() && loop_.now() - loop_.turn_began() < rules_.slice && !is_full();
  }

  void schedule(Duration delay) {
    if (timer_) return;
    own_work_ = {};
    timer_ = loop_.start_timer(delay, [this, due = loop_.now() + delay] { run_slice(due); });
  }

  // A crowd's later work passes for other work, and would earn it slices that every other share waits behind,
  // at each of its steps.
  [[nodiscard]] Duration longest_slice(Instant now) const {
    if (now >= shared_at_ + 1s) return rules_.longest_slice;
    return std::max(rules_.slice, kSliceOfAShare * static_cast<int64_t>(lines_.shares()));
  }

  void run_slice(Instant due) {
    timer_.reset();
    const Instant began = loop_.now();
    const auto share =
        std::chrono::duration_cast<Duration>((began - due - own_work_ - rules_.ordinary) * rules_.weight);
    const Duration slice = std::clamp(share - own_work_, rules_.slice, rules_.longest_slice);
    // A backlog gets one start a turn, so that it yields to the loop's newer work.
    bool served_backlog = false;
    size_t passed_over = 0;
    for (Instant now = began; !waiting_.empty() && now - began < std::min(slice, longest_slice(now));
         now = loop_.now()) {
      const Duration waited = now - waiting_.front()->since_;
      const bool full = is_full(), standing = waiting_.size() > kShortQueue && waited > rules_.long_wait;
      if (full) last_full_ = now;
      // Those in progress may only have met a stall, after which the queue will soon be gone.
      const bool hopeless = waited > kLatestStart || waiting_.front()->since_ > last_full_;
      // One share's refusals must leave time for the others.
      const bool may_refuse = full || lines_.shares() == 1 || 2 * (now - began) < rules_.slice;
      if (standing ? may_refuse && ((hopeless && refusals_ >= 1) || waited > kLongestWait)
                   : full && hopeless) {
        refusals_ = std::max(refusals_ - 1, 0.0);
        waiting_.front()->end(false);
        continue;
      }
      if (full) return schedule(rules_.slice);
      const std::list<Wait*>& line = lines_.take_turn();
      const auto is_late = [&](const Wait* one) { return standing && now - one->since_ > rules_.long_wait; };
      if (!is_late(line.back())) {
        passed_over = 0;
        refusals_ = std::min(refusals_ + rules_.refusals_per_start, kMostSavedRefusals);
        (is_late(line.front()) ? line.back() : line.front())->end(true);
      } else if (!std::exchange(served_backlog, true)) {
        line.back()->end(now - line.back()->since_ <= kLatestStart);
      } else if (++passed_over >= lines_.shares()) {
        break;
      }
    }
    if (!waiting_.empty()) schedule(0s);
  }

  Loop& loop_;
  AdmissionRules rules_;
  std::function<bool()> full_;
  std::list<Wait*> waiting_;              // Oldest first.
  FairLine<Wait*> lines_;                 // The same ones.
  double refusals_ = kMostSavedRefusals;  // That may be given early.
  Duration own_work_{};                   // Since the next slice was scheduled.
  Share last_share_ = 0;
  Instant shared_at_ = Instant::min();  // When a request of another share than the last had to wait.
  Instant last_full_ = Instant::min();
  std::optional<typename Loop::TimerId> timer_;
};

}  // namespace varde
