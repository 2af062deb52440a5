#include "base/env/admission.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/env/deference.h"
#include "base/task.h"

namespace varde {
namespace {

// A loop whose time passes only when a request works.
struct CountedLoop {
  using TimerId = int;
  [[nodiscard]] Instant now() const { return time; }
  [[nodiscard]] Instant turn_began() const { return began; }
  [[nodiscard]] Duration busy_time() const { return busy; }
  TimerId start_timer(Duration /*delay*/, std::function<void()> callback) {
    timer = std::move(callback);
    return 0;
  }
  void cancel_timer(TimerId /*id*/) { timer = nullptr; }

  Instant time, began;
  Duration busy{};
  std::function<void()> timer;
};

class AdmissionTest : public testing::Test {
 protected:
  static constexpr Duration kWork = 100us, kRefusal = 25us;

  explicit AdmissionTest(AdmissionRules rules = {.slice = 1ms, .refusals_per_start = 0.5})
      : queue_(loop_, rules) {}

  Task<> request() {
    const Instant arrived = loop_.time;
    const bool admitted = co_await queue_.wait();
    (admitted ? served_ : refused_).push_back(loop_.time - arrived);
    loop_.time += admitted ? kWork : kRefusal;
  }

  // Requests arrive at `load` times the capacity, from clients that each wait for their reply.
  void offer(double load, Duration span, size_t clients = 4000) {
    const Instant end = loop_.time + span;
    for (Instant due = loop_.time; loop_.time < end; loop_.time += 10us) {
      loop_.began = loop_.time;
      for (; due <= loop_.began; due += std::chrono::duration_cast<Duration>(kWork / load)) {
        if (requests_.size() < clients) requests_.spawn(request());
      }
      loop_.time += other_work_;
      const size_t before = served_.size();
      if (loop_.timer) std::exchange(loop_.timer, nullptr)();
      const Duration replying = reply_work_ * static_cast<int64_t>(served_.size() - before);
      loop_.time += replying;
      queue_.note_own_work(replying);
      longest_turn_ = std::max(longest_turn_, loop_.time - loop_.began);
    }
  }

  CountedLoop loop_;
  AdmissionQueue<CountedLoop> queue_;
  Duration other_work_{};  // In each turn.
  Duration reply_work_{};  // For each request of a slice, after it.
  std::vector<Duration> served_, refused_;
  Duration longest_turn_{};
  Scope requests_;
};

TEST_F(AdmissionTest, ABurstIsServedInOrder) {
  for (int i = 0; i < 900; ++i) requests_.spawn(request());
  offer(0.01, 200ms);
  EXPECT_TRUE(refused_.empty());
  EXPECT_TRUE(std::ranges::is_sorted(served_.begin() + 10, served_.begin() + 900));
}

TEST_F(AdmissionTest, AModerateOverloadIsRefusedEarly) {
  offer(1.3, 10s);
  ASSERT_FALSE(refused_.empty());
  EXPECT_LT(std::ranges::max(refused_), 110ms);
  EXPECT_LT(std::ranges::max(served_), 110ms);
}

TEST_F(AdmissionTest, TenTimesTheCapacityLeavesMostOfItForWorkAndTurnsShort) {
  offer(10, 10s);
  EXPECT_GT(served_.size() * kWork, 8s);
  EXPECT_LT(std::ranges::max(refused_), 2100ms);
  EXPECT_LT(longest_turn_, 3ms);
}

TEST_F(AdmissionTest, AShareThatAsksForLittleHardlyWaitsBesideACrowd) {
  std::vector<Duration> waits;
  const auto bystander = [&](Share share) -> Task<> {
    const Instant arrived = loop_.time;
    EXPECT_TRUE(co_await queue_.wait([&] { return share; }));
    waits.push_back(loop_.time - arrived);
  };
  Scope bystanders;
  for (Share round = 0; round < 100; ++round) {
    offer(10, 50ms);
    for (int i = 0; i < 3; ++i) bystanders.spawn(bystander(1 + round % 7));
  }
  offer(0.01, 5ms);
  ASSERT_EQ(waits.size(), 300);
  EXPECT_LT(std::ranges::max(waits), 5ms);
}

TEST_F(AdmissionTest, AWaitingRequestMayBeDestroyed) {
  loop_.time += 1s;
  Scope().spawn(request());
  offer(0.5, 1ms);
  EXPECT_EQ(served_.size(), 5);
}

class ReadAdmissionTest : public AdmissionTest {
 protected:
  ReadAdmissionTest() : AdmissionTest(kReadAdmission) {}
};

TEST_F(ReadAdmissionTest, LongTurnsOfOtherWorkStarveNoRead) {
  other_work_ = 10ms;
  offer(0.5, 10s);
  EXPECT_TRUE(refused_.empty());
  EXPECT_LT(std::ranges::max(served_), 30ms);
}

TEST_F(ReadAdmissionTest, ABacklogOfReadsDoesNotLengthenItsOwnSlices) {
  reply_work_ = 5 * kWork;
  offer(2, 2s, /*clients=*/50);
  EXPECT_LT(longest_turn_, 8ms);
}

TEST_F(ReadAdmissionTest, ARoundOfCommitsLeavesTurnsShort) {
  other_work_ = 3ms;
  offer(2, 2s, /*clients=*/500);
  EXPECT_LT(longest_turn_, 6ms);
}

TEST_F(ReadAdmissionTest, ACrowdAddsLittleToATurnThatIsLongAlready) {
  other_work_ = 200ms;
  offer(10, 10s);
  EXPECT_LT(longest_turn_, 225ms);
}

class DeferenceTest : public testing::Test {
 protected:
  // How long a request of low priority waits on a loop that is so busy, with so many others a second.
  Duration wait_beside(double busy, int others) {
    std::optional<Duration> waited;
    const auto ask = [&](bool is_low) -> Task<> {
      const Instant arrived = loop_.time;
      co_await deference_.wait(is_low);
      if (is_low) waited = loop_.time - arrived;
      EXPECT_TRUE(is_low || loop_.time == arrived);
    };
    Scope requests;
    for (int step = 0; !waited; ++step) {
      loop_.time += 20ms;
      loop_.busy += std::chrono::duration_cast<Duration>(20ms * busy);
      for (int i = 0; i < others / 50; ++i) requests.spawn(ask(false));
      if (loop_.timer) std::exchange(loop_.timer, nullptr)();
      if (step == 100) requests.spawn(ask(true));
    }
    return *waited;
  }

  CountedLoop loop_;
  Deference<CountedLoop> deference_{loop_};
};

TEST_F(DeferenceTest, BulkWorkWaitsOnlyOnABusyLoopWithOtherRequestsAndNeverLong) {
  EXPECT_EQ(wait_beside(1, 0), 0s);
  EXPECT_EQ(wait_beside(0.4, 1000), 0s);
  EXPECT_EQ(wait_beside(0.9, 1000), 2s);
}

}  // namespace
}  // namespace varde
