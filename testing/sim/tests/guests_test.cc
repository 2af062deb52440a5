// Searches of a replica by the other threads of its node.
#include "api/read/binary.h"
#include "base/thread_stats.h"
#include "check/binary_wire.h"
#include "sim/narrow.h"
#include "sim/scenario.h"

namespace varde::sim {
namespace {

// Tablets search beside fixers and editors, whose workspaces are folded slowly where slices are short.
class NarrowGuests : public Narrow {
 protected:
  NarrowGuests() : Narrow({.nodes = 1}) {}

  void play_with(uint64_t seed, uint32_t nodes, uint32_t shard_features, std::vector<Fault> faults) {
    const uint64_t before = thread_stats.guest_searches;
    const Verdict verdict =
        play({.seed = seed,
              .cluster = {.nodes = nodes, .lanes = 3, .settings = {.shard_features = shard_features}},
              .workload = {.seed = seed, .editors = 3, .map_size = 16, .think_time = 10ms},
              .plan = {.faults = std::move(faults), .mean_gap = 1s, .longest = 500ms},
              .duration = 4s,
              .tablets = true});
    for (const auto& [promise, detail] : verdict.violations)
      ADD_FAILURE() << "broke \"" << promise << "\": " << detail;
    EXPECT_GT(thread_stats.guest_searches - before, 30);
  }
};

TEST_F(NarrowGuests, OfOneNode) { play_with(4, 1, 100'000, {}); }
TEST_F(NarrowGuests, OfLeadersAndFollowersThatFail) {
  play_with(8, 3, 100'000, {Fault::kill, Fault::pause, Fault::isolation});
}
TEST_F(NarrowGuests, OfShardsThatSplitAndMerge) { play_with(12, 3, 100'000, {Fault::split}); }

class Guests : public testing::Test {
 protected:
  Guests() {
    EXPECT_EQ(stage_.commit(1, {house_in(town(0))}).status, 200);
    search(0, "leader");
    stage_.world.run_for(100ms);
  }

  // Every search has the same old token.
  HttpResponse search(uint8_t lane, std::string read = "here") {
    HttpRequest request = check::get(check::items_target({.area = town(0)}, 100));
    request.headers = {{"accept", std::string(binary::kCompactMediaType)},
                       {"varde-read", std::move(read)},
                       {"varde-thread", std::to_string(lane)}};
    if (!token_.empty()) request.headers.emplace_back("varde-session", token_);
    const HttpResponse response = *stage_.cluster.call(1, request);
    if (token_.empty()) token_ = find_header(response.headers, "varde-session");
    if (response.status == 200) houses_ = check::parse_reply(request, response)->features.size();
    return response;
  }
  // How many of so many searches at every thread in turn were answered by guests.
  uint64_t rush(int searches, const std::string& read = "here", Duration gap = 2ms) {
    const uint64_t before = thread_stats.guest_searches;
    for (int i = 0; i < searches; ++i, stage_.world.run_for(gap)) EXPECT_EQ(search(i % 4, read).status, 200);
    return thread_stats.guest_searches - before;
  }

  Stage stage_{{.nodes = 1, .lanes = 4}};
  std::string token_;
  size_t houses_ = 0;
};

TEST_F(Guests, AnswerForAPopularShardIfTheClientLetsThem) {
  EXPECT_EQ(rush(20, "here", 100ms), 0);
  rush(100);
  EXPECT_EQ(rush(2000), 1500);
  EXPECT_EQ(rush(20, "any"), 0);
  EXPECT_EQ(rush(20, "leader"), 0);
  rush(20, "here", 500ms);
  EXPECT_EQ(rush(20, "here", 100ms), 0);
}

TEST_F(Guests, SoonShowWhatOthersCommit) {
  rush(100);
  for (size_t houses = 2; houses < 100; ++houses) {
    ASSERT_EQ(stage_.commit(1, {house_in(town(0))}).status, 200);
    rush(12);
    for (uint8_t lane = 0; lane < 4; ++lane) {
      search(lane);
      ASSERT_EQ(houses_, houses);
    }
  }
}

TEST_F(Guests, RefuseADeletedCollection) {
  ASSERT_GT(rush(100), 0);
  ASSERT_EQ(stage_.ask(1, {"DELETE", "/collections/" + check::collection_name("roads")}).status, 204);
  for (uint8_t lane = 0; lane < 4; ++lane) EXPECT_EQ(search(lane).status, 404);
}

}  // namespace
}  // namespace varde::sim
