#include <gtest/gtest.h>

#include "catalog/state.h"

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
  ASSERT_TRUE(remember(state, 2, false));
  EXPECT_EQ(state.view.requests.size(), 1);
}

TEST(KeyedRequests, FrequentOnesCrowdOutOnlyEachOther) {
  CatalogState state;
  for (uint64_t number = 1; number <= kMostKeyedRequests + 1; ++number)
    state.view.requests[{number, 0}] = {
        .digest = {number, 0}, .at = Timestamp{number}, .frequent = number > 1};
  ASSERT_TRUE(remember(state, 2 * kMostKeyedRequests, true));
  EXPECT_NE(state.view.request_with({1, 0}), nullptr);
  EXPECT_EQ(state.view.request_with({2, 0}), nullptr);
  EXPECT_NE(state.view.request_with({3, 0}), nullptr);
}

TEST(KeyedRequests, ARefusalForAMissingCollectionComesBeforeItOrNever) {
  CatalogState state;
  ASSERT_TRUE(execute(state, command::CreateCollection{{.name = "roads"}}));
  EXPECT_TRUE(remember(state, 1, true, "roads").is(Errc::stale));
  EXPECT_TRUE(remember(state, 1, true, "rivers"));
}

}  // namespace
}  // namespace varde::catalog
