#include <gtest/gtest.h>

#include "catalog/state/state.h"

namespace varde::catalog {
namespace {

Result<uint64_t> remember(CatalogState& state, uint64_t number, bool frequent, std::string absent = {}) {
  const KeyedRequest request{.digest = {number, 0}, .at = Timestamp{number}, .frequent = frequent};
  return execute(state, command::Remember{request, std::move(absent)});
}

TEST(KeyedRequests, AreRecordedOnceWithinTheRetryWindow) {
  CatalogState state;
  ASSERT_TRUE(remember(state, 1, false));
  EXPECT_FALSE(remember(state, 1, false));
  state.view.retries_horizon = Timestamp{1};
  EXPECT_EQ(state.view.request_with({1, 0}), nullptr);
  for (const uint64_t now : {1, 2})
    ASSERT_TRUE(execute(state, command::Tick{state.view.settings.retry_window, Timestamp{now + 1}}));
  EXPECT_TRUE(state.view.requests.empty());
}

TEST(KeyedRequests, AreRefusedRatherThanForgotten) {
  CatalogState state;
  uint64_t number = 1;
  while (number <= kMostKeyedRequests - kReservedKeyedRequests) ASSERT_TRUE(remember(state, number++, true));
  EXPECT_TRUE(remember(state, number, true).is(Errc::overloaded));
  EXPECT_TRUE(remember(state, number, false));
  EXPECT_NE(state.view.request_with({1, 0}), nullptr);
}

TEST(KeyedRequests, ATryThatMayHaveMissedAStoredRecordIsRefused) {
  CatalogState state;
  ASSERT_TRUE(remember(state, 1, false));
  ASSERT_TRUE(execute(state, command::DropStoredRequests{{{{1, 0}, 0}}, Timestamp{5}}));
  EXPECT_TRUE(remember(state, 1, false).is(Errc::unavailable));
  EXPECT_TRUE(execute(state, command::Remember{{.digest = {2, 0}, .edition = state.view.edition}}));
}

TEST(Tombstones, LastForTheRetryWindow) {
  CatalogState state{.view = {.format = kKeyedRequestsFormat}};
  const auto make_and_delete = [&](size_t number) {
    const auto id = execute(state, command::CreateCollection{{.name = std::to_string(number)}});
    ASSERT_TRUE(execute(state, command::DeleteCollection{static_cast<CollectionId>(*id)}));
    state.view.tombstones.back().fenced = Timestamp{1};
  };
  for (size_t number = 0; number <= kMaxCollections; ++number) make_and_delete(number);
  EXPECT_NE(state.view.last_tombstone("0"), nullptr);
  state.view.retries_horizon = Timestamp{2};
  make_and_delete(kMaxCollections + 1);
  EXPECT_EQ(state.view.tombstones.size(), kMaxCollections);
}

TEST(KeyedRequests, ARefusalForAMissingCollectionComesBeforeItOrNever) {
  CatalogState state;
  ASSERT_TRUE(execute(state, command::CreateCollection{{.name = "roads"}}));
  EXPECT_TRUE(remember(state, 1, true, "roads").is(Errc::stale));
  EXPECT_TRUE(remember(state, 1, true, "rivers"));
}

}  // namespace
}  // namespace varde::catalog
