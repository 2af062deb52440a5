// The catalogue of a cluster that is too large for its leader to talk to every host.
#include <gtest/gtest.h>
#include <simdjson.h>

#include "catalog/protocol.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr uint32_t kNodes = 140;

class ManyHosts : public testing::Test {
 protected:
  ManyHosts() { world_.run_for(20s); }

  // A thousand a second, at the nodes from `first` on. Gives how many opened.
  int open_workspaces(int count, NodeId first) {
    int opened = 0;
    const auto open = [&](int index) -> Task<> {
      co_await cluster_.sleep(index * 1ms);
      const auto reply =
          co_await cluster_.send(first - 1 + index % (kNodes - first + 1),
                                 check::post("/workspaces", R"({"name":"w","bbox":[9,47,10,48]})"), 10s);
      opened += reply && reply->status == 201;
    };
    Scope opening;
    for (int index = 0; index < count; ++index) opening.spawn(open(index));
    world_.run_until([&] { return opening.size() == 0; });
    return opened;
  }

  NodeId catalogue_leader() {
    simdjson::dom::parser parser;
    return static_cast<NodeId>(
        uint64_t(parser.parse(cluster_.call(kNodes, check::get("/cluster"))->body)["catalogue"]["leader"]));
  }

  World world_{1};
  Cluster cluster_{world_, {.nodes = kNodes}};
};

TEST_F(ManyHosts, OpenWorkspacesWithFewerRequestsToTheCatalogueThanThereAreOfThem) {
  using namespace catalog;
  constexpr int kWorkspaces = 2000;
  const NodeId leader = catalogue_leader();
  int requests = 0;
  world_.watch = [&](HostId /*from*/, HostId to, BytesView message) {
    const std::set verbs{Refresh::kVerb, Submit::kVerb, CatchUpStep::kVerb, DeliverParcel::kVerb};
    requests += node_of(to) == leader && verbs.contains(Decoder(message).read<Verb>());
  };
  EXPECT_EQ(open_workspaces(kWorkspaces, 20), kWorkspaces);
  EXPECT_LT(requests, kWorkspaces / 4);
  world_.watch = {};
}

TEST_F(ManyHosts, OpenWorkspacesPastARelayThatHasStopped) {
  std::optional<NodeId> relay;
  world_.watch = [&](HostId /*from*/, HostId to, BytesView message) {
    if (Decoder(message).read<Verb>() == catalog::PassParcel::kVerb) relay = node_of(to);
  };
  ASSERT_EQ(open_workspaces(1, kNodes), 1);
  world_.watch = {};
  ASSERT_TRUE(relay);
  world_.after(100ms, [&] { cluster_.node(*relay).pause(true); });
  EXPECT_EQ(open_workspaces(300, 20), 300);
}

TEST_F(ManyHosts, OpenWorkspacesOnceEachAtASlowCatalogue) {
  constexpr int kWorkspaces = 1000;
  const NodeId leader = catalogue_leader();
  // Its replicas keep stalling, each time for too short to be taken for dead.
  const std::set<NodeId> replicas = cluster_.run(cluster_.survey(kNodes, 10s))->value().catalogue;
  const auto stall = [&]() -> Task<> {
    for (;; co_await cluster_.sleep(1ms)) {
      for (const NodeId node : replicas) cluster_.node(node).pause(true);
      co_await cluster_.sleep(450ms);
      for (const NodeId node : replicas) cluster_.node(node).pause(false);
    }
  };
  Scope stalls;
  stalls.spawn(stall());
  const auto entries = [&] {
    uint64_t index = 0;
    cluster_.node(leader).for_each_group([&](const Group& group) {
      if (group.id() == kCatalogGroup) index = group.applied_index();
    });
    return index;
  };
  const uint64_t before = entries();
  int alone = 0;
  world_.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
    alone += Decoder(message).read<Verb>() == catalog::Submit::kVerb;
  };
  EXPECT_EQ(open_workspaces(kWorkspaces, 20), kWorkspaces);
  world_.watch = {};
  world_.run_for(5s);
  EXPECT_LT(entries() - before, kWorkspaces * 105 / 100);
  EXPECT_LT(alone, kWorkspaces / 100);
}

TEST(Opening, ThatIsRepeatedAfterAFailedTryHasEveryAcknowledgedCommit) {
  Stage stage({.nodes = 5});
  const std::set<NodeId> catalogue = stage.cluster.run(stage.cluster.survey(1, 10s))->value().catalogue;
  NodeId doomed = 1;
  while (catalogue.contains(doomed)) ++doomed;
  const NodeId other = *catalogue.begin();
  HttpRequest request = check::post("/workspaces", R"({"name":"w"})");
  request.headers.emplace_back("idempotency-key", "again");
  const auto has_pin = [&] {
    bool is_pinned = false;
    for (const NodeId node : catalogue) {
      stage.cluster.node(node).for_each_catalogue(
          [&](const catalog::Editions& copy) { is_pinned |= !copy.state().view.pins.empty(); });
    }
    return is_pinned;
  };
  const auto crash_once_pinned = [&] {
    ASSERT_TRUE(stage.world.run_until(has_pin, 5s));
    stage.cluster.node(doomed).crash(Crash::process);
  };
  ASSERT_EQ(stage.ask(doomed, request, crash_once_pinned).status, 0);
  stage.world.run_for(3s);
  ASSERT_EQ(stage.commit(other, {house_in(town(0))}).status, 200);
  const Answered opened = stage.ask(other, request);
  ASSERT_EQ(opened.status, 201);
  const std::string path = "/workspaces/" + opened.document.id + check::items_target({.area = town(0)}, 10);
  EXPECT_EQ(stage.ask(other, check::get(path)).document.features.size(), 1);
}

TEST(Opening, MakesOnePinHoweverOftenItIsSent) {
  Stage stage;
  HttpRequest request = check::post("/workspaces", R"({"name":"w"})");
  request.headers.emplace_back("idempotency-key", "once");
  const auto edition = [&] {
    uint64_t newest = 0;
    stage.cluster.node(1).for_each_catalogue(
        [&](const catalog::Editions& copy) { newest = std::max(newest, copy.edition()); });
    return newest;
  };
  const Answered first = stage.ask(1, request);
  ASSERT_EQ(first.status, 201);
  const uint64_t before = edition();
  for (NodeId repeat = 0; repeat < 30; ++repeat) EXPECT_EQ(stage.ask(1, request).body, first.body);
  stage.world.run_for(100ms);
  EXPECT_LT(edition() - before, 5);
}

TEST_F(ManyHosts, AreAllCountedJustAfterTheCatalogueHasChangedItsLeader) {
  cluster_.node(catalogue_leader()).crash(Crash::process);
  const Survey survey = cluster_.run(cluster_.survey(kNodes, 10s))->value();
  EXPECT_TRUE(survey.from_the_catalogue);
  EXPECT_EQ(survey.up.size(), kNodes - 1);
}

}  // namespace
}  // namespace varde::sim
