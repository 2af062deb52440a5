// Requests that ask hosts instead of shards: what they cost, and that a shard which they skip stays as they
// took it to be.
#include <gmock/gmock.h>

#include "shard/protocol/changes.h"
#include "shard/protocol/messages.h"
#include "shard/protocol/past.h"
#include "sim/leaps.h"
#include "sim/narrow.h"

namespace varde::sim {
namespace {

// The last town is alone in the last of many shards, beside a suburb that is outside the wide area.
class NarrowCanvass : public Narrow {
 protected:
  static constexpr check::Area kLastTown = town(kTowns - 1), kWide{0, 0, kLastTown.east, 10},
                               kSuburb{kLastTown.east + 4, 0, kLastTown.east + 8, 6};

  NarrowCanvass() : Narrow({.nodes = 3, .settings = {.repair_after = 1h}}) {}

  void cut_between(int32_t west, int32_t east) {
    std::vector<Key> cuts;
    for (int32_t x = west + 1; x < east; ++x) cuts.push_back(key_at({x, 0}));
    ASSERT_EQ(stage_.ask(1, split_request(cuts)).status, 204);
  }
  NodeId cut_finely() {  // Returns the leader of the last town.
    cut_between(0, kLastTown.west);
    world_.run_for(10s);
    const std::vector<ShardState> shards = stage_.cluster.shards(1);
    return std::prev(std::ranges::find(shards, false, &ShardState::on_map))->leader;
  }

  // A count of none says as much as an empty page.
  std::optional<uint64_t> count(NodeId node, const check::Area& area, Headers headers = {}) {
    world_.run_for(1us);
    check::Read read{.call = {.sent = world_.now()}, .query = {.area = area}};
    HttpRequest request = check::get(check::items_target({.area = area, .counted = true}, 1));
    request.headers = std::move(headers);
    const Answered reply = stage_.ask(node, request);
    read.call.answered = world_.now();
    EXPECT_TRUE(reply.status == 200 || reply.status == 503) << reply.body;
    read.snapshot = reply.document.snapshot;
    if (reply.document.count == 0) history_.reads.push_back(read);
    return reply.document.count;
  }

  World& world_ = stage_.world;
};

TEST_F(NarrowCanvass, NoRequestWithoutABoxVisitsEveryShard) {
  cut_finely();
  const std::string since = fmt::format("{:016x}", raw(search(1, town(0)).read.snapshot.value()));
  ASSERT_EQ(commit(1, {house_in(kLastTown)}), 200);
  const std::string space = stage_.open_workspace(),
                    roads = "/collections/" + check::collection_name("roads");
  ASSERT_EQ(
      stage_.ask(1, check::post(space + "/transactions", check::transaction_body({}, {house_in(town(2))})))
          .status,
      200);
  size_t visits = 0;
  world_.watch = [&](HostId, HostId, BytesView message) {
    visits +=
        std::set{SearchRequest::kVerb, SummaryRequest::kVerb, SurveyRequest::kVerb, ChangesRequest::kVerb}
            .count(Decoder(message).read<Verb>());
  };
  for (const auto& [target, expected] : std::map<std::string, std::string>{
           {"/collections", R"("approximateCount":1)"},
           {roads + "/schema", R"("a":)"},
           {roads + "/items", R"("numberReturned":1)"},
           {roads + "/count", R"("count":1)"},
           {"/changes?collections=" + check::collection_name("roads") + "&since=" + since, R"("Point")"},
           {space + roads + "/schema", R"("a":)"},
           {space + roads + "/items?track=false", R"("numberReturned":2)"}}) {
    const Answered reply = stage_.ask(2, check::get(target));
    EXPECT_NE(reply.body.find(expected), std::string::npos) << target << ": " << reply.body;
    EXPECT_LT(std::exchange(visits, 0), 8) << target;
  }
}

TEST_F(NarrowCanvass, TracesACommitOnlyInTheShardsThatHaveChangedSince) {
  cut_finely();
  const Bytes houses = check::transaction_body({}, {house_in(town(1)), house_in(kLastTown)});
  const Timestamp at = stage_.ask(1, check::post("/transactions", houses)).document.commit.value();
  const auto path_of = [](Timestamp commit) { return fmt::format("/commits/{:016x}", raw(commit)); };
  size_t visits = 0;
  world_.watch = [&](HostId, HostId, BytesView message) {
    visits += std::set{AuthorsRequest::kVerb, CommitRequest::kVerb}.count(Decoder(message).read<Verb>());
  };
  const Answered reverted = stage_.ask(2, check::post(path_of(at) + "/revert", "{}"));
  ASSERT_EQ(reverted.status, 201) << reverted.body;
  const Answered landed =
      stage_.ask(2, check::post("/workspaces/" + reverted.document.id + "/commit", R"({"message":"Undo"})"));
  const Answered told = stage_.ask(3, check::get(path_of(landed.document.commit.value())));
  EXPECT_THAT(told.body, testing::HasSubstr("Undo"));
  EXPECT_LT(visits, 12);
  world_.watch = {};
  EXPECT_TRUE(search(3, kWide).read.answer.empty());
}

// The change in the suburb makes the last commit look for a place in the past.
TEST_F(NarrowCanvass, ASkippedShardCommitsNothingBeneathTheRead) {
  cut_finely();
  const check::Evidence suburb = search(1, kSuburb);
  ASSERT_EQ(commit(1, {house_in(kSuburb)}), 200);
  search(1, kWide);
  EXPECT_EQ(commit(1, {house_in(kLastTown)}, {suburb}), 409);
}

TEST_F(NarrowCanvass, ItsReceiptIsRefusedAfterAnInsertInASkippedShard) {
  cut_finely();
  const check::Evidence nothing = search(1, kWide);
  ASSERT_EQ(commit(2, {house_in(kLastTown)}, {search(2, town(0))}), 200);
  EXPECT_EQ(commit(1, {house_in(town(0))}, {nothing}), 409);
}

TEST_F(NarrowCanvass, AnEmptyShardWithACommitOnItsWayIsAsked) {
  const NodeId leader = cut_finely();
  search(leader, kWide);
  stage_.for_each_env([](SimEnv& env) { env.job_time = 200ms; });
  EXPECT_EQ(commit(leader, {house_in(kLastTown)}, {},
                   [&] {
                     world_.run_for(20ms);
                     EXPECT_EQ(search(leader, kWide).read.answer.size(), 1);
                   }),
            200);
}

TEST_F(NarrowCanvass, TheKeysOfASilentHostAreAskedOneByOne) {
  const NodeId leader = cut_finely();
  ASSERT_EQ(commit(leader, {house_in(kLastTown)}), 200);
  world_.isolate(leader);
  EXPECT_EQ(count(leader % 3 + 1, kWide), 1);
}

// One node leads every shard of the first town, and does not know that the others have gone on without it.
class NarrowDeposedHost : public NarrowCanvass {
 protected:
  NarrowDeposedHost() {
    std::vector<Key> cuts;
    for (int32_t x = town(0).west + 1; x < town(0).east; ++x) cuts.push_back(key_at({x, 0}));
    EXPECT_EQ(stage_.ask(leader_, split_request(cuts)).status, 204);
    const HttpResponse first =
        *stage_.cluster.call(leader_, check::get(check::items_target({.area = town(0)}, 1)));
    token_ = find_header(first.headers, "varde-session");
    world_.isolate(leader_);
    world_.reset_connections(host_id(leader_, 0));
    world_.run_for(20ms);
    EXPECT_EQ(commit(leader_ % 3 + 1, {house_in(town(0))}), 200);
  }

  NodeId leader_ = stage_.shard_of(0).leader;
  std::string token_;
};

TEST_F(NarrowDeposedHost, VouchesForNothingAboveItsCeiling) {
  set_both_clocks(world_.host(host_id(leader_, 0)), 1500ms);
  EXPECT_EQ(count(leader_, town(0), {{"varde-session", token_}}), std::nullopt);
}

TEST_F(NarrowDeposedHost, FindsNoFreshTime) { EXPECT_EQ(count(leader_, town(0)), std::nullopt); }

// Two nodes are cut off with a shard and a clock that is ahead, until well after the others have answered.
class NarrowLateMajority : public Narrow {
 protected:
  NarrowLateMajority() : Narrow({.nodes = 9, .settings = {.repair_after = 1h}}) {}
};

TEST_F(NarrowLateMajority, IsWaitedFor) {
  World& world = stage_.world;
  std::vector<Key> cuts;
  for (int32_t x = 1; x < town(kTowns - 1).west; ++x) cuts.push_back(key_at({x, 0}));
  ASSERT_EQ(stage_.ask(1, split_request(cuts)).status, 204);
  world.run_for(20s);
  const std::vector<ShardState> shards = stage_.cluster.shards(1);
  const ShardState last = *std::prev(std::ranges::find(shards, false, &ShardState::on_map));
  const std::set<NodeId> late{last.leader, last.replicas[last.replicas[0] == last.leader ? 1 : 0]};
  NodeId asked = 0;
  for (NodeId node = 1; node <= 9; ++node) {
    if (late.contains(node)) continue;
    asked = node;
    for (const NodeId other : late) {
      world.cut(node, other);
      world.cut(other, node);
    }
  }
  set_both_clocks(world.host(host_id(last.leader, 0)), 20s);
  ASSERT_EQ(commit(last.leader, {house_in(town(kTowns - 1))}), 200);
  world.after(200ms, [&] { world.heal(); });
  EXPECT_EQ(search(asked, kValley).read.answer.size(), 1);
}

// What a node sends takes 250 ms. A request that needs one of its shards still waits, and so does a schema.
TEST(Office, DoesNotWaitForTheSlowestOfManyHosts) {
  constexpr NodeId kNodes = 36;
  Stage stage({.nodes = kNodes, .settings = {.recent_window = 24h, .repair_after = 1h}});
  std::vector<Key> cuts;
  for (int32_t x = 1; x < kValley.east; ++x) cuts.push_back(key_at({x, 0}));
  ASSERT_EQ(stage.ask(1, split_request(cuts)).status, 204);
  stage.world.run_for(30s);
  std::vector<check::Write> houses;
  for (int32_t x = 0; x < kValley.east; ++x) houses.push_back(house_in({x, 0, x, 0}));
  const Timestamp acknowledged = stage.commit(1, houses).document.commit.value();
  stage.world.run_for(1s);
  const std::string roads = "/collections/" + check::collection_name("roads");
  const std::string whole = fmt::format(R"("approximateCount":{})", houses.size());
  ASSERT_THAT(stage.ask(1, check::get(roads)).body, testing::HasSubstr(whole));
  stage.world.run_for(1s);

  const Survey survey = *stage.cluster.run(stage.cluster.survey(1, 10s)).value();
  std::set<NodeId> needed = survey.catalogue;
  for (const ShardState& shard : std::span(survey.shards).first(3)) needed.insert(shard.leader);
  const auto slow = std::ranges::find_if(survey.shards, [&](const ShardState& shard) {
    return shard.leader > kNodes / 2 && !needed.contains(shard.leader);
  });
  ASSERT_NE(slow, survey.shards.end());
  stage.world.host(host_id(slow->leader, 0)).send_delay = 250ms;
  std::map<std::string, std::vector<Duration>> times;
  const auto timed = [&](NodeId node, const HttpRequest& request) {
    const Duration began = stage.world.now();
    Answered reply = stage.ask(node, request);
    times[request.target].push_back(stage.world.now() - began);
    return reply;
  };
  for (NodeId node = 2; node <= kNodes / 2; ++node) {
    EXPECT_THAT(timed(node, check::get(roads)).body, testing::HasSubstr(whole));
    EXPECT_GE(timed(node, check::get(roads + "/items?limit=1")).document.snapshot, acknowledged);
    EXPECT_EQ(timed(node, check::post("/workspaces", R"({"name":"office"})")).status, 201);
  }
  for (auto& [target, each] : times) {
    std::ranges::sort(each);
    EXPECT_LT(each[each.size() * 3 / 4], 200ms) << target;
  }
}

// Two of the last town's three nodes die, and that leaves the catalogue and the first shards a majority.
TEST(StrandedShard, LetsGdalOpenALayerButLoseNoField) {
  Stage stage({.nodes = 9, .settings = {.repair_after = 1h}});
  std::vector<Key> cuts;
  for (int32_t x = 1; x < kValley.east; ++x) cuts.push_back(key_at({x, 0}));
  ASSERT_EQ(stage.ask(1, split_request(cuts)).status, 204);
  stage.world.run_for(10s);
  const Survey survey = *stage.cluster.run(stage.cluster.survey(1, 10s)).value();
  const auto spare_nodes_of = [&](const ShardState& shard) {
    std::vector<NodeId> nodes = shard.replicas;
    std::erase_if(nodes, [&](NodeId node) { return survey.catalogue.contains(node); });
    return nodes;
  };
  int32_t far = kValley.east - 2;
  std::vector<NodeId> victims;
  for (; far > 8; --far) {
    victims = spare_nodes_of(survey.shards[far]);
    victims.resize(std::min<size_t>(victims.size(), 2));
    const auto survives = [&](const ShardState& shard) {
      return std::ranges::any_of(victims,
                                 [&](NodeId node) { return std::ranges::count(shard.replicas, node) == 0; });
    };
    if (victims.size() == 2 && std::ranges::all_of(std::span(survey.shards).first(3), survives)) break;
  }
  ASSERT_GT(far, 8);
  check::Write bare = house_in(town(0));
  bare.item.fields = {};
  ASSERT_EQ(stage.commit(1, {bare, bare, house_in({far, 0, far, 0})}).status, 200);
  stage.world.run_for(2s);
  // The survivor misses the only feature with this field.
  for (const NodeId node : survey.shards[far].replicas) {
    if (std::ranges::count(victims, node) == 0) stage.world.isolate(node);
  }
  stage.world.run_for(3s);
  std::string late = check::transaction_body({}, {house_in({far, 0, far, 0})});
  late.replace(late.find(R"("a":)"), 3, R"("late")");
  ASSERT_EQ(stage.ask(victims[0], check::post("/transactions", late)).status, 200);
  for (const NodeId node : victims) stage.cluster.node(node).crash(Crash::power);
  stage.world.run_for(1s);
  stage.world.heal();
  stage.world.run_for(3s);

  const NodeId asked = *survey.catalogue.begin();
  const std::string roads = "/collections/" + check::collection_name("roads");
  ASSERT_EQ(stage.search(asked, {far, 0, far, 0}).status, 503);
  EXPECT_EQ(stage.ask(asked, check::get(roads + "/schema")).status, 503);
  const std::string described = stage.ask(asked, check::get("/gdal" + roads)).body;
  const size_t link = described.find("/gdal/opened/");
  const std::string opened = described.substr(link, described.find('"', link) - link);
  const std::string schema = stage.ask(asked, check::get(opened + "/schema?profile=geojson")).body;
  EXPECT_THAT(schema, testing::AllOf(testing::HasSubstr(R"("a":)"), testing::HasSubstr("partial")));
  const Answered sample = stage.ask(asked, check::get(opened + "/items?limit=10"));
  ASSERT_EQ(sample.document.features.size(), 2);
  EXPECT_EQ(stage.ask(asked, check::get(sample.document.next)).status, 503);
  EXPECT_EQ(stage.ask(asked, check::get(roads + "/items?limit=1")).status, 503);

  for (const NodeId node : victims) stage.cluster.node(node).start();
  stage.world.run_for(5s);
  EXPECT_THAT(stage.ask(asked, check::get(opened + "/items?limit=10")).body,
              testing::HasSubstr("open it again"));
}

// With fewer shards than nodes, or more. Notes of an opening's steps lie in the shard off the map.
class StrandedOffTheMap : public testing::TestWithParam<int32_t> {};

TEST_P(StrandedOffTheMap, LetsGdalReadABox) {
  Stage stage({.nodes = 9, .settings = {.repair_after = 1h}});
  for (int32_t x = 1; x <= GetParam(); ++x) stage.split_at(kValley.east + x, 0);
  for (int32_t index = 0; index < kTowns; ++index)
    ASSERT_EQ(stage.commit(1, {house_in(town(index))}).status, 200);
  stage.world.run_for(30s);
  const std::vector<NodeId> team = stage.cluster.shards(1).back().replicas;
  for (const NodeId node : {team[1], team[2]}) stage.cluster.node(node).crash(Crash::process);
  stage.world.run_for(3s);

  const auto ask = [&](const std::string& target) { return stage.ask(team[0], check::get(target)); };
  const std::string roads = "/collections/" + check::collection_name("roads");
  int served = 0;
  for (int32_t index = 0; index < kTowns; ++index) {
    if (stage.search(team[0], town(index)).status != 200) continue;
    ++served;
    const std::string described = ask("/gdal" + roads).body;
    const size_t link = described.find("/gdal/opened/");
    const std::string opened = described.substr(link, described.find('"', link) - link);
    ASSERT_EQ(ask(opened + "/schema?profile=geojson").status, 200);
    ASSERT_EQ(ask(opened + "/items?limit=10").status, 200);
    const Answered box = ask(opened + check::items_target({.area = town(index)}, 10).substr(roads.size()));
    ASSERT_EQ(box.status, 200) << box.body;
    EXPECT_THAT(box.body, testing::HasSubstr(R"("numberReturned":1)"));
  }
  EXPECT_GT(served, 0);
}

INSTANTIATE_TEST_SUITE_P(MoreShards, StrandedOffTheMap, testing::Values(0, 10));

}  // namespace
}  // namespace varde::sim
