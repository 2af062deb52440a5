#include "catalog/state/arrivals.h"

#include <gtest/gtest.h>

#include "catalog/state/state.h"

namespace varde::catalog {
namespace {

constexpr uint64_t kAsked = 0x1234567;

class Arrivals : public testing::Test {
 protected:
  Arrivals() {
    state_.view.format = kArrivalsFormat;
    original_ = create("roads");
    remove(original_);
  }

  CollectionId create(const char* name) {
    return *execute(state_, command::CreateCollection{{.name = name}});
  }
  void remove(CollectionId id) {
    EXPECT_TRUE(execute(state_, command::DeleteCollection{id}));
    EXPECT_TRUE(execute(state_, command::ConfirmFence{view_.definitions.revision, Timestamp{1}}));
  }
  bool take(decltype(command::Safekeep::step) step) {
    return bool(execute(state_, command::Safekeep{std::move(step)}));
  }
  uint64_t begin(CollectionId original, uint64_t asked = kAsked) {
    EXPECT_TRUE(take(
        command::BeginArrival{{.collection = {.name = "back"}, .restore = asked, .original = original}}));
    return arrival_for(view_, asked)->restore;
  }
  bool finish(uint64_t number) { return take(command::FinishArrival{number, Timestamp{2}}); }
  bool purge(uint64_t number) { return take(command::Purge{static_cast<CollectionId>(number)}); }
  void overrule() {
    EXPECT_TRUE(execute(state_, command::Observe{.overrides = {7}}));
    EXPECT_TRUE(execute(state_, command::ConfirmMended{{7}}));
    EXPECT_TRUE(execute(state_, command::Tick{}));
  }

  CatalogState state_ = founding_state({1}, {}, "secret");
  const CatalogView& view_ = state_.view;
  CollectionId original_ = 0;
};

TEST_F(Arrivals, InheritTheLostAreasOfTheirOriginal) {
  const Tear lost = tear_of_lost_keys(original_, {0, 100}, Timestamp{9});
  ASSERT_TRUE(execute(state_, command::ConfirmMended{{}, std::vector{lost}}));
  const auto heir = static_cast<CollectionId>(begin(original_));
  ASSERT_TRUE(finish(heir));
  EXPECT_FALSE(check_untorn(view_.history.tears, {kLiveMap, heir, Timestamp{5}}, Key{50}));
}

TEST_F(Arrivals, TheFinishOfATryThatWasCalledOffDoesNotNameTheNext) {
  const uint64_t first = begin(original_);
  EXPECT_EQ(begin(original_), first);
  ASSERT_TRUE(purge(first));
  const uint64_t second = begin(original_);
  EXPECT_FALSE(finish(first));
  EXPECT_TRUE(view_.collections.empty());
  EXPECT_TRUE(finish(second));
  EXPECT_TRUE(finish(second));
  EXPECT_FALSE(finish(first));
  EXPECT_FALSE(purge(second));
}

TEST_F(Arrivals, ATryEndsWhenItsNameIsTakenAndItsKeysAreTold) {
  const uint64_t number = begin(original_);
  const KeyedRequest request{.digest = {1, 2}, .at = Timestamp{1}, .proposal = kAsked};
  ASSERT_TRUE(execute(state_, command::Remember{request}));
  remove(create("back"));
  EXPECT_FALSE(finish(number));
  EXPECT_TRUE(finish(begin(original_)));
  EXPECT_EQ(view_.request_with(request.digest)->refusal.value().code, Errc::exists);
}

TEST_F(Arrivals, AnOverrideEndsARestoreAndStartsAnUndeletionAgain) {
  const uint64_t undeletion = begin(original_), restore = begin(0, kAsked + 1);
  overrule();
  EXPECT_FALSE(finish(undeletion));
  EXPECT_FALSE(finish(restore));
  EXPECT_EQ(arrival_for(view_, kAsked + 1), nullptr);
  EXPECT_TRUE(finish(arrival_for(view_, kAsked)->restore));
}

TEST_F(Arrivals, AnUndeletionOfTheLastFormatStartsAgain) {
  state_.view.format = kArchiveFormat;
  ASSERT_EQ(begin(original_), kAsked);
  state_.view.format = kArrivalsFormat;
  EXPECT_FALSE(finish(kAsked));
  ASSERT_TRUE(execute(state_, command::Tick{}));
  EXPECT_TRUE(finish(arrival_for(view_, kAsked)->restore));
}

TEST_F(Arrivals, AnOriginalCanBeUndeletedAgainOnlyAfterAnOverride) {
  ASSERT_TRUE(finish(begin(original_)));
  EXPECT_FALSE(find_deleted(view_, original_));
  overrule();
  EXPECT_TRUE(find_deleted(view_, original_));
}

TEST_F(Arrivals, APurgeTakesEveryEarlierOriginalToo) {
  CollectionId last = original_;
  for (const uint64_t asked : {kAsked, kAsked + 1}) {
    last = begin(last, asked);
    ASSERT_TRUE(finish(last));
    remove(last);
  }
  EXPECT_EQ(view_.shelved.size(), 3);
  ASSERT_TRUE(purge(last));
  EXPECT_TRUE(view_.shelved.empty());
}

}  // namespace
}  // namespace varde::catalog
