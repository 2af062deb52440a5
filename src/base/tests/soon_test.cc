#include "base/soon.h"

#include <gmock/gmock.h>

#include "base/result.h"

namespace varde {
namespace {

using Text = Result<std::unique_ptr<std::string>>;

struct Park : std::suspend_always {
  std::coroutine_handle<>& parked;
  void await_suspend(std::coroutine_handle<> waiter) { parked = waiter; }
};

Task<Text> later(std::coroutine_handle<>& parked) {
  co_await Park{{}, parked};
  co_return std::make_unique<std::string>("later");
}

Task<> note(auto step, std::vector<std::string>& notes) {
  const Text text = co_await step;
  notes.push_back(text ? **text : text.error().detail);
}

TEST(Soon, WaitsOnlyForATask) {
  std::vector<std::string> notes;
  std::coroutine_handle<> parked;
  Scope scope;
  scope.spawn(note(Soon<Text>(later(parked)), notes));
  scope.spawn(note(Soon<Text>(std::make_unique<std::string>("now")), notes));
  scope.spawn(note(Soon<Text>(Error{Errc::invalid, "never"}).as_task(), notes));
  EXPECT_THAT(notes, testing::ElementsAre("now", "never"));
  parked.resume();
  EXPECT_THAT(notes, testing::ElementsAre("now", "never", "later"));
}

}  // namespace
}  // namespace varde
