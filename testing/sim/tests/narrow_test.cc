// Interleavings so narrow that random seeds hardly ever meet them, played by hand before the history checker.
#include "sim/narrow.h"

#include "check/timeline.h"
#include "replication/protocol.h"
#include "shard/protocol/messages.h"
#include "sim/backup.h"
#include "sim/half_faults.h"
#include "sim/leaps.h"
#include "sim/rolling_upgrade.h"

namespace varde::sim {
namespace {

// The first commit only reads the west, long after the ceiling there was last raised. A change in a western
// suburb makes that shard look for a place in the past for the second.
TEST_F(Narrow, WriteSkewAcrossAFailoverAboveTheCeiling) {
  constexpr check::Area kSuburb{8, 0, 12, 6};
  const NodeId leader = stage_.shard_of(0).leader, other = leader % 6 + 1;
  const check::Evidence west = search(other, town(0)), suburb = search(other, kSuburb);
  stage_.world.run_for(10s);
  const check::Evidence east = search(other, town(4));
  ASSERT_EQ(commit(other, {house_in(town(4))}, {west}), 200);
  ASSERT_EQ(commit(other, {house_in(kSuburb)}), 200);
  stage_.world.run_for(300ms);
  stage_.cluster.node(leader).crash(Crash::process);
  stage_.world.run_for(100ms);
  EXPECT_EQ(commit(other, {house_in(town(0))}, {east, suburb}), 409);
}

// One shard's fast clock sets the commit's timestamp. The other hears neither that clock nor the outcome.
TEST_F(Narrow, AFreshReadOfAShardThatHasNotHeardOfTheCommit) {
  const std::vector<ShardState> shards = stage_.cluster.shards(1);
  const auto holds = [&](int32_t index, NodeId node) {
    return std::ranges::count(shards[index].replicas, node) > 0;
  };
  int32_t fast = 0;
  const int32_t deaf = kTowns - 1;
  const auto outside = [&](NodeId node) { return !holds(deaf, node); };
  while (fast < deaf &&
         !(outside(shards[fast].leader) && std::ranges::count_if(shards[fast].replicas, outside) >= 2))
    ++fast;
  ASSERT_LT(fast, deaf) << "the placement has no two shards with separate majorities";
  const NodeId coordinator = *std::ranges::find_if(
      shards[fast].replicas, [&](NodeId node) { return outside(node) && node != shards[fast].leader; });
  search(coordinator, kValley);

  World& world = stage_.world;
  const auto deafen = [&](NodeId from) {
    for (const NodeId to : shards[deaf].replicas) world.cut(from, to);
  };
  deafen(shards[fast].leader);
  world.after(kClientLatency + 1us,
              [&] { set_both_clocks(world.host(host_id(shards[fast].leader, 0)), 1h); });
  world.after(kClientLatency + world.network.latency + world.network.jitter + 1us, [&] {
    for (NodeId node = 1; node <= 6; ++node) {
      if (outside(node)) deafen(node);
    }
  });
  ASSERT_EQ(commit(coordinator, {house_in(town(fast)), house_in(town(deaf))}), 200);
  world.after(200ms, [&] { world.heal(); });
  EXPECT_EQ(search(shards[deaf].leader, town(deaf)).read.answer.size(), 1);
}

NodeId follower_of(const ShardState& shard) {
  return *std::ranges::find_if(shard.replicas, [&](NodeId node) { return node != shard.leader; });
}

TEST_F(Narrow, AFreshReadThroughAFollowerNeedsNoRoundOfConfirmation) {
  const ShardState shard = stage_.shard_of(0);
  World& world = stage_.world;
  world.network.latency = 20ms;
  search(follower_of(shard), town(0));  // Raises the ceiling.
  const Duration began = world.now();
  search(follower_of(shard), town(0));
  EXPECT_LT(world.now() - began, 3 * world.network.latency);
}

class NarrowOfFive : public Narrow {
 protected:
  NarrowOfFive() : Narrow({.nodes = 5, .settings = {.replicas = 5}}) {}
};

// Only the majority is told that its connections have closed, so it commits before the old leader resigns.
TEST_F(NarrowOfFive, AFreshReadThroughAFollowerThatIsCutOffWithItsLeader) {
  const ShardState shard = stage_.shard_of(0);
  const NodeId follower = follower_of(shard);
  World& world = stage_.world;
  search(follower, town(0));
  NodeId outside = 0;
  for (const NodeId node : shard.replicas) {
    if (node == shard.leader || node == follower) continue;
    outside = node;
    for (const NodeId inside : {shard.leader, follower}) {
      world.cut(node, inside);
      world.close_connection(host_id(inside, 0), host_id(node, 0));
      world.after(world.network.latency + world.network.jitter + 1us,
                  [&world, inside, node] { world.cut(inside, node); });
    }
  }
  world.run_for(10ms);
  ASSERT_EQ(commit(outside, {house_in(town(0))}), 200);
  EXPECT_FALSE(try_search(follower, town(0)));
}

// It hears its followers' pings again, with their promises, but nothing of the election.
TEST_F(Narrow, AReadAtALeaderWhoseFollowersHaveElectedAnother) {
  const ShardState shard = stage_.shard_of(0);
  World& world = stage_.world;
  search(shard.leader, town(0));
  for (const NodeId node : shard.replicas) {
    if (node == shard.leader) continue;
    world.cut(node, shard.leader);
    world.close_connection(host_id(shard.leader, 0), host_id(node, 0));
  }
  world.after(world.network.latency + world.network.jitter + 1us, [&] { world.isolate(shard.leader); });
  world.run_for(10ms);
  ASSERT_EQ(commit(follower_of(shard), {house_in(town(0))}), 200);
  world.lost_kind = static_cast<char>(replica::RaftMessage::kVerb);
  world.heal();
  NodeId voter = 0;
  for (const NodeId node : shard.replicas) {
    stage_.cluster.node(node).for_each_group([&](const Group& group) {
      if (group.id() == shard.id && node_of(group.leader()) != node) voter = node;
    });
  }
  for (NodeId node = 1; node <= 6; ++node) {
    if (node != voter && node != shard.leader) world.cut(node, shard.leader);
  }
  world.after(3s, [&] {
    world.lost_kind.reset();
    world.heal();
  });
  check::Read read{.call = {.sent = world.now()}, .query = {.area = town(0)}};
  const Answered reply =
      stage_.search(shard.leader, town(0), "&snapshot=" + check::describe(history_.transactions.back().at));
  ASSERT_EQ(reply.status, 200);
  read.call.answered = world.now();
  read.snapshot = reply.document.snapshot;
  read.answer.insert(reply.document.features.begin(), reply.document.features.end());
  history_.reads.push_back(read);
}

// The house has left the first workspace's reach, so its review folds nothing of the second's landing.
TEST_F(Narrow, AnUnfoldedLandingChangesAFeatureThatHasLeftAWorkspacesReach) {
  using check::Write;
  ASSERT_EQ(commit(1, {house_in({0, 0, 2, 2})}), 200);
  const check::Ref house = history_.transactions[0].writes[0].ref;
  const auto open_with = [&](const Write& write) {
    const Answered opened = stage_.ask(1, check::post("/workspaces", R"({"name":"w"})"));
    const std::string path = "/workspaces/" + opened.document.id + "/transactions";
    EXPECT_EQ(stage_.ask(1, check::post(path, check::transaction_body({}, {write}))).status, 200);
    return opened.document;
  };
  const auto land = [&](const check::Document& workspace, const Write& write) {
    const Duration sent = stage_.world.now();
    const Answered landing = stage_.ask(1, check::post("/workspaces/" + workspace.id + "/commit"));
    const check::Call last{.sent = sent, .answered = stage_.world.now()};
    history_.edits.push_back({workspace.id, workspace.base.value(), {write}, last, landing.document.commit});
    return landing.status;
  };
  const Write mine{Write::Op::update, house, {.fields = {7}}, 1},
      theirs{Write::Op::update, house, {.fields = {8}}, 1};
  const check::Document first = open_with(mine);
  ASSERT_EQ(commit(1, {{Write::Op::update, house, house_in({10, 4, 12, 6}).item, check::kShape}}), 200);
  const check::Document second = open_with(theirs);
  stage_.world.routine_duties_wait = 1000h;
  ASSERT_EQ(land(second, theirs), 200);
  EXPECT_EQ(land(first, mine), 409);
}

// The house is in the east only inside the workspace, so no change to the live map touches that search.
TEST_F(Narrow, AChangeToAFeatureThatAWorkspaceMovedAndThenRead) {
  ASSERT_EQ(commit(1, {house_in(town(0))}), 200);
  const check::Ref house = history_.transactions[0].writes[0].ref;
  const check::Write move{check::Write::Op::update, house, house_in(town(4)).item, check::kShape};
  const Answered opened = stage_.ask(1, check::post("/workspaces", R"({"name":"w"})"));
  const std::string root = "/workspaces/" + opened.document.id;
  ASSERT_EQ(stage_.ask(1, check::post(root + "/transactions", check::transaction_body({}, {move}))).status,
            200);
  check::Read look{.query = {.area = town(4)}};
  const Answered seen = stage_.ask(1, check::get(root + check::items_target(look.query, 10)));
  look.answer.insert(seen.document.features.begin(), seen.document.features.end());
  ASSERT_EQ(commit(2, {{check::Write::Op::update, house, {.fields = {2}}, 1}}), 200);

  const Answered landing = stage_.ask(1, check::post(root + "/commit"));
  EXPECT_EQ(landing.status, 409);
  const check::Call last{.sent = stage_.world.now(), .answered = stage_.world.now()};
  history_.edits.push_back({opened.document.id,
                            opened.document.base.value(),
                            {move, check::Edit::Search{look}},
                            last,
                            landing.document.commit});
}

// The try that the client gave up on arrives last, when the cause of the refusal has been undone.
TEST_F(Narrow, ATryArrivesAfterItsRetryWasRefused) {
  HttpRequest request = check::post(
      "/transactions", check::transaction_body({search(1, town(0)).receipt}, {house_in(town(1))}));
  request.headers.emplace_back("idempotency-key", "only");
  ASSERT_EQ(commit(1, {house_in(town(0))}), 200);
  ASSERT_EQ(stage_.ask(1, request).status, 409);
  ASSERT_EQ(commit(1, {{check::Write::Op::erase, history_.transactions[0].writes[0].ref}}), 200);
  EXPECT_EQ(stage_.ask(2, request).status, 409);
  search(2, kValley);
}

// The client hears of the commit, and no shard on another node does.
TEST_F(Narrow, TheCoordinatorOfAWideCommitDiesAsItAnswers) {
  std::vector<Key> cuts;
  std::vector<check::Write> houses;
  for (int32_t x = 0; x < 16 * kTowns; x += 4) {
    cuts.push_back(key_at({x, 0}));
    houses.push_back(house_in({x, 0, x + 3, 3}));
  }
  ASSERT_LT(stage_.ask(1, split_request(cuts)).status, 300);
  World& world = stage_.world;
  world.run_for(10s);
  // Which part first tires of waiting depends on the moment.
  for (NodeId coordinator = 1; coordinator <= 6; ++coordinator) {
    search(coordinator, kValley);
    world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
      if (Decoder(message).read<Verb>() == FinishRequest::kVerb)
        world.after(0ns, [&] { world.isolate(coordinator); });
    };
    ASSERT_EQ(commit(coordinator, houses), 200);
    world.watch = nullptr;
    stage_.cluster.node(coordinator).crash(Crash::process);
    world.run_for(5s);
    EXPECT_EQ(search(coordinator % 6 + 1, kValley).read.answer.size(), coordinator * houses.size());
    world.heal();
    stage_.cluster.node(coordinator).start();
    world.run_for(10s + 83ms);
  }
}

// The eastern part stays prepared for longer than the west would otherwise remember the outcome.
TEST_F(Narrow, AShardHearsOfAnOutcomeAMinuteLate) {
  const std::vector<ShardState> shards = stage_.cluster.shards(1);
  ASSERT_GT(shards.size(), kTowns) << "the towns have merged";
  const ShardState& west = shards[0];
  const auto outside = [&](NodeId node) { return std::ranges::count(west.replicas, node) == 0; };
  int32_t east = 1;
  while (east < kTowns &&
         !(outside(shards[east].leader) && std::ranges::count_if(shards[east].replicas, outside) >= 2))
    ++east;
  ASSERT_LT(east, kTowns) << "the placement has no two shards with separate majorities";
  // The west forgets votes only when it has many: see shard/vote/old_votes.h.
  constexpr size_t kMore = 130;
  for (size_t more = 0; more < kMore; ++more)
    ASSERT_EQ(commit(west.leader, {house_in(town(0)), house_in(town(east))}), 200);
  search(west.leader, kValley);

  World& world = stage_.world;
  const auto deafen = [&] {
    world.run_for(kClientLatency + world.network.latency + world.network.jitter + 1us);
    for (const NodeId from : west.replicas) {
      for (const NodeId to : shards[east].replicas) {
        if (outside(to)) world.cut(from, to);
      }
    }
  };
  ASSERT_EQ(commit(west.leader, {house_in(town(0)), house_in(town(east))}, {}, deafen), 200);
  world.run_for(1min);
  world.heal();
  world.run_for(10s);
  EXPECT_EQ(search(1, kValley).read.answer.size(), 2 + 2 * kMore);
}

class NarrowAndStaged : public Narrow {
 protected:
  static constexpr Duration kWindow = 4s;
  NarrowAndStaged() : Narrow({.nodes = 6, .settings = {.recent_window = kWindow}, .largest_commit = 1}) {}

  // The last such node, since the first leads the catalogue.
  static NodeId stranger_to(const ShardState& shard) {
    NodeId node = 6;
    while (std::ranges::count(shard.replicas, node) > 0) --node;
    return node;
  }
};

// The clocks leap, so the horizon passes the rows well before the commit's deadline. Replies are lost twice,
// each time for less than the recent window, which a single request could not outlast.
TEST_F(NarrowAndStaged, RowsAreDroppedBeforeTheirCommit) {
  World& world = stage_.world;
  lose_what_goes_round(world);
  for (Duration outage = kWindow / 4; outage < kWindow; outage += kWindow / 8) {
    const ShardState shard = stage_.shard_of(0);
    const NodeId coordinator = stranger_to(shard);
    search(coordinator, town(0));
    const auto lose_replies_to = [&](Verb verb) {
      bool sent = false;
      world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
        sent |= Decoder(message).read<Verb>() == verb;
      };
      EXPECT_TRUE(world.run_until([&] { return sent; }));
      world.watch = nullptr;
      world.cut(shard.leader, coordinator);
      world.run_for(10ms);
      stage_.for_each_env([](SimEnv& env) { env.wall_clock_error += 1h; });
      world.run_for(outage);
      world.heal();
    };
    const int status = commit(coordinator, {house_in(town(0)), house_in(town(0))}, {}, [&] {
      lose_replies_to(VoteRequest::kVerb);
      lose_replies_to(ReviewRequest::kVerb);
    });
    EXPECT_TRUE(status == 200 || status == 429 || status == 503) << status;
    EXPECT_EQ(search(coordinator, town(0)).read.answer.size(), 2 * history_.transactions.size());
  }
  EXPECT_FALSE(history_.transactions.empty());
}

// The small commit comes between the other's review and its vote, so that there is room just before it.
TEST_F(NarrowAndStaged, WriteSkewWithASmallCommit) {
  constexpr check::Area kSuburb{8, 0, 12, 6};
  World& world = stage_.world;
  const ShardState shard = stage_.shard_of(0);
  const NodeId coordinator = stranger_to(shard);
  const check::Evidence suburb = search(coordinator, kSuburb);
  bool reviewed = false, voting = false;
  world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
    const Verb verb = Decoder(message).read<Verb>();
    reviewed |= verb == ReviewRequest::kVerb;
    voting |= reviewed && verb == VoteRequest::kVerb;
  };
  stage_.cluster.node(coordinator).for_each_env([](SimEnv& env) { env.send_delay = 20ms; });
  const auto overtake = [&] {
    ASSERT_TRUE(world.run_until([&] { return voting; }));
    EXPECT_EQ(commit(shard.leader, {house_in(kSuburb)}, {search(shard.leader, town(0))}), 200);
  };
  EXPECT_EQ(commit(coordinator, {house_in(town(0)), house_in(town(0))}, {suburb}, overtake), 409);
  world.watch = nullptr;
}

class NarrowAndForgetful : public Narrow {
 protected:
  static constexpr Duration kWindow = 2s;
  NarrowAndForgetful() : Narrow({.settings = {.recent_window = kWindow}}) {}
};

TEST_F(NarrowAndForgetful, AWorkspaceIsDiscardedDuringABackup) {
  for (const char* layer : {"buildings", "parcels"})
    stage_.ask(1,
               check::post("/collections", fmt::format(R"({{"id":"{}"}})", check::collection_name(layer))));
  const std::string name = fmt::format(R"({{"name":"{}"}})", check::kWorkspaceName);
  const check::Document opened = stage_.ask(1, check::post("/workspaces", name)).document;
  const std::string root = "/workspaces/" + opened.id;
  check::Edit& edit = history_.edits.emplace_back(opened.id, opened.base.value());
  for (int32_t index = 0; index < kTowns; ++index) {
    check::Write house = house_in(town(index));
    const Answered built =
        stage_.ask(1, check::post(root + "/transactions", check::transaction_body({}, {house})));
    house.ref.id = built.document.ids.at(0);
    edit.steps.emplace_back(house);
    edit.written_at.push_back(built.document.commit.value());
  }

  Cluster& cluster = stage_.cluster;
  Scope scope;
  const auto taking = start(cluster.clients(), scope, take_backup(cluster));
  stage_.world.run_for(10ms);
  ASSERT_EQ(stage_.ask(1, {"DELETE", root}).status, 204);
  for (const bool shunned : {true, false}) {
    for (NodeId node = 1; node <= cluster.nodes(); ++node) cluster.node(node).shunned = shunned;
    stage_.world.run_for(5 * kWindow);
  }
  const Result<Backup> backup = stage_.world.run(taking).value();
  ASSERT_TRUE(backup);
  restore_and_inspect(*backup, 1, {}, history_);
  EXPECT_EQ(history_.restores.at(0).workspaces.size(), 1);
}

class NarrowAndUnreplicated : public Narrow {
 protected:
  NarrowAndUnreplicated() : Narrow({.nodes = 1}) {}
};

// Shards are moving to node 2 when their only voter restarts twice, and cannot sync in between.
TEST_F(NarrowAndUnreplicated, ALoneVoterForgetsThatItWasElected) {
  World& world = stage_.world;
  SimNode& first = stage_.cluster.node(1);
  SimDisk& disk = world.host(host_id(1, 0)).disk();
  stage_.cluster.add_node();
  world.run_for(2s);
  std::vector<check::Write> houses;
  for (int32_t index = 0; index < kTowns; ++index) {
    if (stage_.shard_of(index).leader == 1) houses.push_back(house_in(town(index)));
  }
  bool copied = false;
  world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
    copied |= Decoder(message).read<Verb>() == replica::CloseSnapshot::kVerb;
  };
  ASSERT_EQ(stage_.ask(1, {"PUT", "/cluster/nodes/1/drain"}).status / 100, 2);
  ASSERT_TRUE(world.run_until([&] { return copied; }));
  world.watch = nullptr;
  // Only the disk loses power. Without its note, the node would wait for node 2 and never lead at all.
  const auto crash = [&] {
    first.crash(Crash::process);
    disk.lose_power();
  };
  crash();

  first.start();
  disk.faults.sync_failure = 1;
  world.run_for(2s);
  crash();
  disk.faults = {};

  world.isolate(2);
  first.start();
  ASSERT_EQ(commit(1, houses), 200);
  world.heal();
  world.run_for(30s);
  for (int32_t index = 0; index < kTowns; ++index) EXPECT_EQ(stage_.shard_of(index).leader, 2);
  EXPECT_EQ(search(2, kValley).read.answer.size(), houses.size());
}

}  // namespace
}  // namespace varde::sim
