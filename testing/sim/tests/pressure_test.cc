// Requests that are large, or many, or in each other's way.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "shard/protocol/changes.h"
#include "shard/protocol/messages.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;
using testing::SizeIs;

HttpRequest transaction(const std::string& root, const std::vector<Write>& writes) {
  return check::post(root + "/transactions", check::transaction_body({}, writes));
}

// Sends them at once, to the nodes in turn, and returns their statuses.
std::vector<int> ask_together(Stage& stage, const std::vector<HttpRequest>& requests) {
  std::vector<Task<Result<HttpResponse>>> calls;
  for (const HttpRequest& request : requests)
    calls.push_back(stage.cluster.send(calls.size() % stage.cluster.nodes(), request, 10s));
  std::vector<int> statuses;
  const auto replies = stage.cluster.run(all(stage.cluster.clients(), std::move(calls)));
  for (const Result<HttpResponse>& reply : *replies) statuses.push_back(reply ? reply->status : 0);
  return statuses;
}

TEST(Holds, TakenInTurnsDoNotStarveAFix) {
  Stage stage;
  const std::vector roots{stage.open_workspace(), stage.open_workspace(), stage.open_workspace()};
  for (const std::string& root : roots)
    ASSERT_EQ(stage.ask(1, check::get(root + check::items_target({.area = town(0)}, 10))).status, 200);
  ASSERT_EQ(stage.ask(1, check::post(roots[0] + "/hold")).status, 200);

  Scope scope;
  const auto fix =
      start(stage.cluster.clients(), scope, stage.cluster.send(1, transaction("", {house_in(town(0))}), 10s));
  for (const std::string& root : {roots[1], roots[2]}) {
    stage.world.run_for(2s);
    ASSERT_EQ(stage.ask(1, check::post(root + "/hold")).status, 200);
  }
  EXPECT_FALSE(fix.ready());
  EXPECT_EQ((*stage.world.run(fix))->status, 200);
}

TEST(Workspace, TakesAHundredWritersAtOnce) {
  Stage stage;
  const std::string root = stage.open_workspace();
  EXPECT_THAT(ask_together(stage, std::vector(100, transaction(root, {house_in(town(0)), river()}))),
              testing::Each(200));
  ASSERT_EQ(stage.ask(1, check::post(root + "/commit")).status, 200);
  EXPECT_THAT(stage.search(2, town(0)).document.features, SizeIs(200));
}

TEST(Workspace, ThatRevivesAFeatureClashesWithAnotherThatDid) {
  Stage stage;
  const check::Ref house{check::Layer::roads, stage.commit(1, {house_in(town(0))}).document.ids.at(0)};
  const std::vector roots{stage.open_workspace(), stage.open_workspace()};
  for (int32_t index = 0; index < 2; ++index) {
    const Write move{Write::Op::update, house, house_in(town(1 + 3 * index)).item, check::kShape};
    ASSERT_EQ(stage.ask(1, transaction(roots[index], {move})).status, 200);
  }
  ASSERT_EQ(stage.commit(1, {{Write::Op::erase, house}}).status, 200);
  for (const std::string& root : roots) {
    const std::string up_to = stage.ask(1, check::get(root + "/conflicts")).document.up_to;
    ASSERT_EQ(stage.ask(1, check::post(root + "/rebase", check::rebase_body(up_to, {}, "mine"))).status, 200);
    ASSERT_EQ(stage.ask(1, {"DELETE", root + "/dependencies"}).status, 204);
  }
  ASSERT_EQ(stage.ask(1, check::post(roots[0] + "/commit")).status, 200);
  EXPECT_THAT(stage.ask(1, check::post(roots[1] + "/commit")).document.conflicts, SizeIs(1));
}

TEST(Conflicts, AreReviewedOnceForAllTheirPages) {
  Stage stage;
  const std::string root = stage.open_workspace();
  ASSERT_EQ(stage.ask(1, check::get(root + check::items_target({.area = kValley}, 10))).status, 200);
  for (int32_t index = 0; index < kTowns; ++index) stage.commit(1, std::vector(4, house_in(town(index))));
  size_t reviews = 0;
  stage.world.watch = [&](HostId, HostId, BytesView message) {
    reviews += message.front() == ReviewRequest::kVerb;
  };
  check::Document page = stage.ask(1, check::get(root + "/conflicts?limit=3")).document;
  ASSERT_GT(std::exchange(reviews, 0), 0);
  std::map listed(page.conflicts.begin(), page.conflicts.end());
  while (!page.next.empty()) {
    page = stage.ask(1, check::get(page.next)).document;
    listed.insert(page.conflicts.begin(), page.conflicts.end());
  }
  EXPECT_THAT(listed, SizeIs(4 * kTowns));
  EXPECT_EQ(reviews, 0);
}

TEST(Feed, ReadsABacklogAheadOfItsPages) {
  Stage stage({.nodes = 4});
  const Timestamp since = stage.search(1, kValley).document.snapshot.value();
  std::vector<std::string> written, listed;
  for (int32_t round = 0; round < 40; ++round) {
    std::vector<Write> houses;
    for (int32_t index = 0; index < 1000; ++index)
      houses.push_back(house_in({index % 6, (index + round) % 7}));
    std::ranges::copy(stage.commit(1, houses).document.ids, std::back_inserter(written));
  }
  const NodeId node = stage.shard_of(0).leader % 4 + 1;
  size_t scans = 0;
  stage.world.watch = [&](HostId, HostId, BytesView message) {
    scans += message.front() == ChangesRequest::kVerb;
  };
  for (std::string next = check::changes_target({.area = town(0)}, since, 700); !next.empty();) {
    const Answered page = stage.ask(node, check::get(next));
    ASSERT_EQ(page.status, 200) << page.body;
    for (const check::FeedCommit& commit : page.document.commits) {
      for (const auto& [id, image] : commit.changes) listed.push_back(id);
    }
    next = page.document.next;
  }
  std::ranges::sort(written);
  std::ranges::sort(listed);
  EXPECT_THAT(written, SizeIs(40'000));
  EXPECT_TRUE(listed == written);
  EXPECT_THAT(scans, testing::AllOf(testing::Gt(1), testing::Le(5)));
}

TEST(Transaction, OfSmallPatchesToHugeFeaturesIsTooLarge) {
  Stage stage({.nodes = 1, .memory_bytes = 1 << 30});
  const std::string items = "/collections/" + check::collection_name("roads") + "/items";
  const std::string huge = fmt::format(R"({{"type":"Feature","geometry":null,"properties":{{"text":"{}"}}}})",
                                       Bytes(12 << 20, 'x'));
  std::vector<Write> patches;
  while (patches.size() < 12) {
    const std::string id = stage.ask(1, check::post(items, huge)).document.id;
    patches.push_back({Write::Op::update, {check::Layer::roads, id}, {.fields = {7}}, 1});
  }
  const Answered refusal = stage.commit(1, patches);
  EXPECT_EQ(refusal.status, 413) << refusal.body;
  EXPECT_EQ(stage.commit(1, {patches[0], patches[1]}).status, 200);
}

TEST(Search, ThatExaminesManyRowsLetsOthersIn) {
  Stage stage({.nodes = 1});
  for (int32_t x = 0; x < 6; ++x) {
    for (int32_t y = 0; y < 6; ++y) {
      std::vector houses(1800, house_in({x, y}));
      houses[300].item.fields[0] = 7;
      ASSERT_EQ(stage.commit(1, houses).status, 200);
    }
  }
  const auto turns_of = [&](int place, const std::string& filter, size_t expected) {
    const uint64_t before = stage.world.events();
    EXPECT_THAT(stage.search(1, town(place), filter).document.features, SizeIs(expected));
    return stage.world.events() - before;
  };
  turns_of(1, "", 0);
  const uint64_t at_once = turns_of(1, "", 0);
  EXPECT_GE(turns_of(0, "", 10'000), at_once + 20);
  stage.world.most_effort = 2ms;
  EXPECT_GE(turns_of(0, "&filter=a%3D7", 36), at_once + 20);
}

TEST(Searches, OfTheWholeMapShareTheirRounds) {
  Stage stage;
  for (int32_t index = 0; index < kTowns; ++index) stage.commit(1, std::vector(2, house_in(town(index))));
  size_t stamps = 0;
  stage.world.watch = [&](HostId, HostId, BytesView message) {
    stamps += message.front() == StampRequest::kVerb;
  };
  const HttpRequest request = check::get(check::items_target({}, 1));
  ASSERT_THAT(ask_together(stage, std::vector(3, request)), testing::Each(200));
  const size_t one_each = std::exchange(stamps, 0);
  ASSERT_THAT(ask_together(stage, std::vector(300, request)), testing::Each(200));
  EXPECT_LE(stamps, 3 * one_each);
}

// The pieces share their parent's unsaved rows, but each counts all of them until its own checkpoint.
TEST(OpenSplits, InABurstLeaveRoomForOtherWrites) {
  Stage stage;
  std::vector<Write> houses;
  std::vector<Key> keys;
  for (int32_t x = 0; x < 6; ++x) {
    for (int32_t y = 0; y < 6; ++y) {
      houses.insert(houses.end(), 14, house_in({x, y, x, y}));
      keys.push_back(key_at({x, y}));
    }
  }
  for (int round = 0; round < 40; ++round) ASSERT_EQ(stage.commit(1, houses).status, 200);
  stage.for_each_env([](SimEnv& env) { env.job_time = 20ms; });
  Scope scope;
  const auto split = start(stage.cluster.clients(), scope, stage.cluster.send(0, split_request(keys), 60s));
  std::set<int> statuses;
  while (!split.ready()) statuses.insert(stage.commit(1, {house_in(town(kTowns - 1))}).status);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(statuses, testing::ElementsAre(200)), "429");
}

}  // namespace
}  // namespace varde::sim
