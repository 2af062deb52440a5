// A workspace whose review or whose rules take longer than a request has. A slow processor, or slow messages,
// stand in for millions of features.
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/env/planned_stop.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr size_t kImported = 48'000;

const std::string kPlots = R"({"id":"plots","enforce":true,"noOverlap":true})";

std::string inserts(int count, FunctionRef<std::string(int)> feature) {
  std::vector<std::string> writes(count);
  for (int i = 0; i < count; ++i)
    writes[i] = fmt::format(R"({{"op":"insert","collection":"plots","feature":{}}})", feature(i));
  return fmt::format(R"({{"writes":[{}]}})", fmt::join(writes, ","));
}

// They lie aslant, so their boxes all meet.
std::string strips(int count = 800) {
  return inserts(count, [](int i) {
    return fmt::format(
        R"({{"type":"Feature","properties":{{}},"geometry":{{"type":"Polygon","coordinates":)"
        "[[[10.{0:04}0,60],[10.{0:04}5,60],[11.{0:04}5,61],[11.{0:04}0,61],[10.{0:04}0,60]]]}}}}",
        i);
  });
}

class LongReview : public testing::Test {
 protected:
  explicit LongReview(uint32_t nodes = 1) : stage_({.nodes = nodes}), root_(stage_.open_workspace()) {}

  void read(const std::string& more_query = {}) {
    ASSERT_EQ(
        stage_.ask(1, check::get(root_ + check::items_target({.area = town(1)}, 10) + more_query)).status,
        200);
  }
  void insert_into(const std::string& definition, const std::string& writes) {
    ASSERT_EQ(stage_.ask(1, check::post("/collections", definition)).status, 201);
    ASSERT_EQ(stage_.ask(1, check::post(root_ + "/transactions", writes)).status, 200);
  }
  // Over the whole town.
  void import() {
    for (int32_t y = 0; y < 6; ++y) {
      std::vector<check::Write> houses;
      for (size_t i = 0; i < kImported / 6; ++i)
        houses.push_back(house_in({town(1).west + static_cast<int32_t>(i % 6), y}));
      ASSERT_EQ(stage_.commit(1, houses).status, 200);
    }
  }
  Answered ask_slowly(const HttpRequest& request) {
    stage_.world.costs = CpuCosts{.turn = 50ms};
    const Duration began = stage_.world.now();
    const HttpResponse reply = **stage_.cluster.run(stage_.cluster.send(0, request, 10min));
    stage_.world.costs.reset();
    EXPECT_GT(stage_.world.now() - began, 10s);
    return {reply.status, *check::parse_document(reply.body), reply.body};
  }

  Stage stage_;
  std::string root_;
};

TEST_F(LongReview, ListsAndRebases) {
  read();
  import();
  const Answered listing = ask_slowly(check::get(root_ + "/conflicts?limit=1"));
  ASSERT_EQ(listing.status, 200) << listing.body;
  const Answered rebased =
      ask_slowly(check::post(root_ + "/rebase", check::rebase_body(listing.document.up_to, {}, "mine")));
  EXPECT_EQ(rebased.status, 200) << rebased.body;
  EXPECT_EQ(stage_.ask(1, check::post(root_ + "/commit")).status, 200);
}

TEST_F(LongReview, LandsIfNothingClashes) {
  read("&filter=a%3D7");
  ASSERT_EQ(stage_.ask(1, check::single_write(root_, house_in(town(0)))).status, 201);
  import();
  const Answered landed = ask_slowly(check::post(root_ + "/commit"));
  EXPECT_EQ(landed.status, 200) << landed.body;
  EXPECT_EQ(stage_.search(1, town(0)).document.features.size(), 1);
}

TEST_F(LongReview, LandsPolygonsWhoseBoxesAllMeet) {
  insert_into(kPlots, strips());
  const Answered landed = ask_slowly(check::post(root_ + "/commit"));
  EXPECT_EQ(landed.status, 200) << landed.body;
}

struct AtAStop {
  int status = 0;
  Duration took;  // Since the stop began.
};

AtAStop stop_during(Stage& stage, const HttpRequest& request, Duration turn) {
  stage.world.costs = CpuCosts{.turn = turn};
  Scope scope;
  const auto asked = start(stage.cluster.clients(), scope, stage.cluster.send(0, request, 10min));
  stage.world.run_for(2s);
  stage.cluster.node(1).retire();
  const Duration began = stage.world.now();
  const Result<HttpResponse> reply = *stage.world.run(asked);
  return {reply ? reply->status : 0, stage.world.now() - began};
}

TEST_F(LongReview, LandsAtANodeThatStops) {
  insert_into(kPlots, strips());
  const AtAStop landing = stop_during(stage_, check::post(root_ + "/commit"), 30ms);
  EXPECT_EQ(landing.status, 200);
  EXPECT_GT(landing.took, kAnswerWithin);
}

TEST_F(LongReview, IsAnsweredByANodeThatStops) {
  insert_into(kPlots, strips());
  const AtAStop landing = stop_during(stage_, check::post(root_ + "/commit"), 100ms);
  EXPECT_EQ(landing.status, 503);
  EXPECT_LT(landing.took, kLongestStop);
}

using OpenLongReview = LongReview;

// The stop must end within 20 s.
TEST_F(OpenLongReview, LandsThoughItOutlastsAStop) {
  insert_into(kPlots, strips());
  const int status = stop_during(stage_, check::post(root_ + "/commit"), 100ms).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 200), "503");
}

TEST(LongCheck, OfAKeyedTransactionEndsAtANodeThatStops) {
  Stage stage({.nodes = 1});
  ASSERT_EQ(stage.ask(1, check::post("/collections", kPlots)).status, 201);
  const AtAStop commit =
      stop_during(stage, check::with_retry_key(check::post("/transactions", strips()), 1), 30ms);
  EXPECT_EQ(commit.status, 200);
  EXPECT_GT(commit.took, kAnswerWithin);
}

int status_of_slow(const HttpRequest& transaction) {
  Stage stage({.nodes = 1});
  EXPECT_EQ(stage.ask(1, check::post("/collections", kPlots)).status, 201);
  stage.world.costs = CpuCosts{.turn = 50ms};
  return (*stage.cluster.run(stage.cluster.send(0, transaction, 10min)))->status;
}

TEST(LongCheck, OfAKeyedTransactionsPolygonsEnds) {
  EXPECT_EQ(status_of_slow(check::with_retry_key(check::post("/transactions", strips()), 1)), 200);
}

// Without a key it must be decided within 10 s.
TEST(OpenLongCheck, OfATransactionsPolygonsEnds) {
  const int status = status_of_slow(check::post("/transactions", strips()));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 200), "429");
}

// Waiting behind the others' batches earns no time.
TEST(OpenLongCheck, OfManyLandingsAtOnceEnds) {
  constexpr size_t kLandings = 40;
  Stage stage({.nodes = 1});
  std::vector<HttpRequest> commits;
  while (commits.size() <= kLandings) {
    const std::string name = fmt::format("plots{}", commits.size()), root = stage.open_workspace();
    const auto post = [&](const std::string& target, const std::string& body) {
      return stage.ask(1, check::post(target, boost::replace_all_copy(body, "plots", name))).status;
    };
    ASSERT_EQ(post("/collections", kPlots), 201);
    ASSERT_EQ(post(root + "/transactions", strips(100)), 200);
    commits.push_back(check::post(root + "/commit"));
  }
  stage.for_each_env([](SimEnv& env) { env.job_time = 300ms; });
  ASSERT_EQ((*stage.cluster.run(stage.cluster.send(0, commits.back(), 10min)))->status, 200);
  commits.pop_back();

  Scope scope;
  std::vector<Future<Result<HttpResponse>>> landings;
  for (const HttpRequest& commit : commits)
    landings.push_back(start(stage.cluster.clients(), scope, stage.cluster.send(0, commit, 10min)));
  size_t refused = 0;
  for (const auto& landing : landings) {
    const Result<HttpResponse> reply = *stage.world.run(landing);
    ASSERT_TRUE(reply) << reply.error().detail;
    if (reply->status == 200) continue;
    ASSERT_THAT(reply->body, testing::HasSubstr("its rules take too long to check"));
    ++refused;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "");
}

enum class Upset { nothing, split, failover };

class LongReviewOnThreeNodes : public LongReview {
 protected:
  LongReviewOnThreeNodes() : LongReview(3) {}
};

class LongReviewInParts : public LongReviewOnThreeNodes, public testing::WithParamInterface<Upset> {};

TEST_P(LongReviewInParts, MissesNoClash) {
  read();
  import();
  const NodeId leader = stage_.shard_of(1).leader, asked = leader % 3 + 1;
  Scope scope;
  stage_.world.costs = CpuCosts{.turn = 25ms};
  const auto first =
      start(stage_.cluster.clients(), scope,
            stage_.cluster.send(asked - 1, check::get(root_ + "/conflicts?limit=1000"), 10min));
  stage_.world.run_for(2500ms);
  ASSERT_FALSE(first.ready());
  if (GetParam() == Upset::split) stage_.split_at(town(1).west + 3, 3);
  if (GetParam() == Upset::failover) stage_.cluster.node(leader).crash(Crash::process);
  const HttpResponse reply = **stage_.world.run(first);
  ASSERT_EQ(reply.status, 200) << reply.body;
  stage_.world.costs.reset();

  // The later pages come from the first one's review, which that node has kept.
  check::Document page = *check::parse_document(reply.body);
  size_t clashes = page.conflicts.size();
  while (!page.next.empty())
    clashes += (page = stage_.ask(asked, check::get(page.next)).document).conflicts.size();
  EXPECT_EQ(clashes, kImported);
}

INSTANTIATE_TEST_SUITE_P(, LongReviewInParts, testing::Values(Upset::nothing, Upset::split, Upset::failover));

TEST_F(LongReviewOnThreeNodes, EndsSoonIfItsShardIsLost) {
  read();
  import();
  const NodeId leader = stage_.shard_of(1).leader, asked = leader % 3 + 1;
  Scope scope;
  stage_.world.costs = CpuCosts{.turn = 25ms};
  const auto listing = start(stage_.cluster.clients(), scope,
                             stage_.cluster.send(asked - 1, check::get(root_ + "/conflicts"), 10min));
  stage_.world.run_for(2500ms);
  for (const NodeId node : {leader, asked % 3 + 1}) stage_.cluster.node(node).crash(Crash::process);
  stage_.world.run_for(10s);
  ASSERT_TRUE(listing.ready());
  EXPECT_EQ((*stage_.world.run(listing))->status, 503);
}

// Long keys fill a search with fewer of them.
TEST_F(LongReviewOnThreeNodes, LandsKeysThatTakeManySearches) {
  insert_into(R"({"id":"plots","indexes":[{"fields":["code"],"unique":true}]})", inserts(2000, [](int i) {
                return fmt::format(
                    R"({{"type":"Feature","geometry":null,"properties":{{"code":"{:01000}"}}}})", i);
              }));
  stage_.for_each_env([](SimEnv& env) { env.send_delay = 100ms; });
  const Duration began = stage_.world.now();
  const HttpResponse landed =
      **stage_.cluster.run(stage_.cluster.send(0, check::post(root_ + "/commit"), 10min));
  EXPECT_EQ(landed.status, 200) << landed.body;
  EXPECT_GT(stage_.world.now() - began, 10s);
}

TEST(ShortCheck, OfKeysEarnsNoTimeByWaiting) {
  for (Duration delay = 200ms; delay < 900ms; delay += 100ms) {
    Stage stage({.nodes = 6});
    for (int32_t x = 0; x < 40; ++x) stage.split_at(town(0).west + x, town(0).south);
    const std::string unique = R"({"id":"plots","indexes":[{"fields":["code"],"unique":true}]})";
    ASSERT_EQ(stage.ask(1, check::post("/collections", unique)).status, 201);
    const std::string root = stage.open_workspace();
    const std::string plot = inserts(1, [](int) {
      return std::string(R"({"type":"Feature","geometry":null,"properties":{"code":"a"}})");
    });
    ASSERT_EQ(stage.ask(1, check::post(root + "/transactions", plot)).status, 200);
    stage.for_each_env([&](SimEnv& env) { env.send_delay = delay / 2; });
    const Duration began = stage.world.now();
    ASSERT_TRUE(*stage.cluster.run(stage.cluster.send(0, check::post(root + "/commit"), 1min)));
    EXPECT_LT(stage.world.now() - began, 10s + delay) << delay / 1ms;
  }
}

}  // namespace
}  // namespace varde::sim
