#include "runtime/loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include "base/task.h"
#include "runtime/posix.h"
#include "runtime/workers.h"

namespace varde {
namespace {

using testing::ElementsAre;

TEST(Loop, RunsATurnInOrder) {
  Loop loop;
  std::vector<std::string> ran;
  const auto note = [&](const char* what) { return [&ran, what] { ran.emplace_back(what); }; };
  loop.post([&] {
    loop.start_timer(0s, [&] {
      ran.emplace_back("next turn");
      loop.stop();
    });
    loop.at_flush(note("flush"));
    loop.at_turn_end([&] {
      ran.emplace_back("end");
      loop.at_turn_end(note("second end"));
      loop.post(note("late post"));
    });
    loop.post(note("post"));
  });
  loop.run();
  EXPECT_THAT(ran, ElementsAre("post", "end", "late post", "second end", "flush", "next turn"));
}

TEST(Loop, LetsWaitingWorkGoBetweenSlices) {
  Loop loop;
  std::vector<std::string> ran;
  loop.when_idle([&] {
    ran.emplace_back("slice");
    loop.post_from_any_thread([&] { ran.emplace_back("input"); });
  });
  loop.when_idle([&] {
    ran.emplace_back("second slice");
    loop.stop();
  });
  loop.run();
  EXPECT_THAT(ran, ElementsAre("slice", "input", "second slice"));
}

TEST(Loop, HearsAPeerInEachShortTurnBehindACrowdThatAllGetTheirTurns) {
  constexpr size_t kCrowd = 1100;  // More than one poll reports.
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  Loop loop;
  size_t served = 0, heard_after = 0, longest_gap = 0;
  const auto client = [&]() -> Task<> {
    const Fd ready(eventfd(1, 0));
    Watch watch(loop, ready.get());
    co_await watch.readable();
    std::this_thread::sleep_for(500us);
    if (++served == kCrowd) loop.stop();
  };
  const auto peer = [&]() -> Task<> {
    const Fd ready(eventfd(1, 0));
    Watch watch(loop, ready.get());
    watch.prefer();
    while (co_await watch.readable())
      longest_gap = std::max(longest_gap, served - std::exchange(heard_after, served));
  };
  Scope tasks;
  while (tasks.size() < kCrowd) tasks.spawn(client());
  tasks.spawn(peer());
  loop.run();
  EXPECT_LT(std::max(longest_gap, kCrowd - heard_after), kCrowd / 2);
}

TEST(Loop, RunsSlicesThoughItIsNeverIdle) {
  Loop loop;
  int turns = 0, slices = 0;
  Loop::Callback turn = [&] {
    ++turns;
    loop.post_from_any_thread(turn);
  };
  Loop::Callback slice = [&] { ++slices < 100 ? loop.when_idle(slice) : loop.stop(); };
  loop.post(turn);
  loop.when_idle(slice);
  loop.run();
  EXPECT_EQ(slices, 100);
  EXPECT_GT(turns, 0);
}

TEST(Loop, GivesDutiesTheirTurnsBehindAnyNumberOfSlices) {
  for (const Duty kind : {Duty::awaited, Duty::routine}) {
    for (const bool is_ever_idle : {false, true}) {
      constexpr int kSlices = 100'000;
      Loop loop;
      int slices = 0, duties = 0;
      Loop::Callback turn = [&] { loop.post_from_any_thread(turn); };
      Loop::Callback slice = [&] {
        ++slices;
        loop.when_idle(slice);
      };
      Loop::Callback duty = [&] { ++duties < 1000 ? loop.when_due(kind, duty) : loop.stop(); };
      if (!is_ever_idle) loop.post(turn);
      for (int i = 0; i < kSlices; ++i) loop.when_idle(slice);
      loop.when_due(kind, duty);
      loop.run();
      EXPECT_LT(slices, 100 * kSlices);  // In one line, each duty would wait for them all.
    }
  }
}

TEST(Loop, IsNotBusyWithAFewSlicesButIsWithMany) {
  const auto busy_share = [](int jobs) {
    Loop loop;
    const Instant began = Loop::now();
    int slices = 0;
    Loop::Callback slice = [&] {
      std::this_thread::sleep_for(10ms);
      ++slices < 20 ? loop.when_idle(slice) : loop.stop();
    };
    for (int job = 0; job < jobs; ++job) loop.when_idle(slice);
    loop.run();
    return loop.busy_time() * 1.0 / (Loop::now() - began);
  };
  EXPECT_LT(busy_share(1), 0.5);
  EXPECT_GT(busy_share(10), 0.5);
}

TEST(Loop, FiresTimersByDeadlineAndNeverEarly) {
  Loop loop;
  std::vector<int> fired;
  const Instant began = Loop::now();
  loop.start_timer(Duration::max(), [&] { fired.push_back(-1); });
  loop.start_timer(300ms, [&] { loop.stop(); });
  loop.start_timer(200ms, [&] { fired.push_back(2); });
  const Loop::TimerId cancelled = loop.start_timer(100ms, [&] { fired.push_back(-1); });
  loop.start_timer(-1s, [&] {
    fired.push_back(1);
    loop.cancel_timer(cancelled);
  });
  loop.run();
  EXPECT_THAT(fired, ElementsAre(1, 2));
  EXPECT_GE(Loop::now() - began, 300ms);
}

TEST(Workers, RunJobsInOrderAndDestroyThemOnTheLoop) {
  Loop loop;
  Workers workers("test", 1, Priority::usual);
  const std::thread::id home = std::this_thread::get_id();
  int started = 0, destroyed = 0;
  for (int i = 0; i < 1000; ++i) {
    std::shared_ptr<void> token(nullptr, [&](void*) {
      EXPECT_EQ(std::this_thread::get_id(), home);
      if (++destroyed == 1000) loop.stop();
    });
    const auto job = [&, i, token = std::move(token)] {
      EXPECT_NE(std::this_thread::get_id(), home);
      EXPECT_EQ(started++, i);
    };
    workers.submit(loop, job, [&] { EXPECT_EQ(std::this_thread::get_id(), home); });
  }
  loop.run();
  EXPECT_EQ(started, 1000);
}

}  // namespace
}  // namespace varde
