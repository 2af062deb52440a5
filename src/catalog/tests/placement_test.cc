#include "catalog/placement/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>
#include <span>

namespace varde::catalog::placement {
namespace {

constexpr std::array kZones{"north", "south", "west"};

// A cluster in which every move is done by the next round.
class PlacementTest : public testing::Test {
 protected:
  void add_nodes(NodeId count, size_t zones = 3, uint8_t lanes = 1) {
    for (NodeId end = nodes_ + count; nodes_ < end;) {
      ++nodes_;
      for (uint8_t lane = 0; lane < lanes; ++lane)
        cluster_.hosts.push_back({host_id(nodes_, lane), kZones[nodes_ % zones]});
    }
  }
  void add_shards(size_t count, NodeId founders = 3) {
    for (size_t i = 0; i < count; ++i) {
      Group& group =
          cluster_.groups.emplace_back(Group{.id = cluster_.groups.size() + 1, .leader = host_id(1, 0)});
      for (NodeId node = 1; node <= founders; ++node) group.replicas.push_back(host_id(node, 0));
    }
  }
  Host& host(HostId id) { return *std::ranges::lower_bound(cluster_.hosts, id, {}, &Host::id); }

  size_t round() {
    for (Group& group : cluster_.groups) {
      if (!host(group.leader).up) {
        group.leader = *std::ranges::max_element(group.replicas, {}, [&](HostId id) { return host(id).up; });
      }
    }
    const auto moves = plan(cluster_).moves;
    for (const auto& [index, move, reason] : moves) {
      Group& group = cluster_.groups[index];
      EXPECT_EQ(std::ranges::count(move.replicas, move.leader), 1);
      for (const HostId id : move.replicas)
        copies_ +=
            std::ranges::count(group.replicas, id) + std::ranges::count(group.standbys, id) == 0 ? 1 : 0;
      group.standbys = move.standbys;
      group.replicas = move.replicas;
      group.leader = move.leader;
      group.has_learners = false;
    }
    return moves.size();
  }
  // Returns how many replicas were copied.
  size_t settle(int rounds = 200) {
    copies_ = 0;
    while (round() > 0) {
      if (--rounds > 0) continue;
      ADD_FAILURE() << "the cluster does not come to rest";
      break;
    }
    return copies_;
  }

  // The least and the most, over the hosts that stay.
  template <class Share>
  std::pair<double, double> spread(Share share) {
    std::map<HostId, double> totals;
    for (const Group& group : cluster_.groups) {
      for (const HostId id : group.replicas) totals[id] += share(group, id);
    }
    std::vector<double> staying;
    for (const Host& each : cluster_.hosts) {
      if (each.leaving)
        EXPECT_FALSE(totals.contains(each.id));
      else
        staying.push_back(totals[each.id]);
    }
    return {std::ranges::min(staying), std::ranges::max(staying)};
  }
  auto replicas() {
    return spread([](const Group&, HostId) { return 1; });
  }
  auto leaders() {
    return spread([](const Group& group, HostId id) { return group.leader == id ? 1 : 0; });
  }
  auto loads() {
    return spread([](const Group& group, HostId id) { return group.leader == id ? group.load : 0; });
  }

  void expect_apart(size_t zones) {
    for (const Group& group : cluster_.groups) {
      std::set<NodeId> nodes;
      std::set<std::string_view> used;
      for (const HostId id : group.replicas) {
        nodes.insert(node_of(id));
        used.insert(host(id).zone);
      }
      ASSERT_EQ(group.replicas.size(), cluster_.replicas);
      ASSERT_EQ(nodes.size(), cluster_.replicas);
      ASSERT_EQ(used.size(), zones);
    }
  }
  size_t most_peers() {
    std::map<HostId, std::set<HostId>> peers;
    for (const Group& group : cluster_.groups) {
      for (const HostId id : group.replicas) peers[id].insert(group.replicas.begin(), group.replicas.end());
    }
    size_t most = 0;
    for (const auto& [id, others] : peers) most = std::max(most, others.size() - 1);
    return most;
  }

  Cluster cluster_;
  NodeId nodes_ = 0;
  size_t copies_ = 0;
};

TEST_F(PlacementTest, AnImportSpreadsOverAThousandNodesThatKeepFewPeersAndSurviveAZone) {
  add_nodes(999);
  add_shards(25'000);
  EXPECT_LT(settle(500), 25'000 * 3 * 5 / 4);
  expect_apart(3);
  EXPECT_GE(replicas().first, 65);
  EXPECT_LE(replicas().second, 85);
  EXPECT_LE(leaders().second, 33);
  EXPECT_LE(most_peers(), 16);

  for (Host& each : cluster_.hosts) {
    each.leaving = each.zone == kZones[0];
    each.up = !each.leaving;
  }
  EXPECT_LT(settle(), 25'000 * 5 / 4);
  expect_apart(2);
  EXPECT_LE(replicas().second, 130);
}

TEST_F(PlacementTest, NeighboursOnTheMapAreLedAndHeldByDifferentHosts) {
  constexpr size_t kShards = 20'000, kTown = 16;
  add_nodes(120);
  add_shards(kShards);
  EXPECT_LT(settle(500), kShards * 3 * 5 / 4);
  expect_apart(3);
  size_t all_leaders = 0, all_holders = 0;
  for (size_t first = 0; first < kShards; first += kTown) {
    std::set<HostId> leaders, holders;
    for (const Group& group : std::span(cluster_.groups).subspan(first, kTown)) {
      leaders.insert(group.leader);
      holders.insert(group.replicas.begin(), group.replicas.end());
    }
    ASSERT_GE(leaders.size(), kTown - 1);
    all_leaders += leaders.size();
    all_holders += holders.size();
  }
  // At random, these would be 94% and 83%.
  EXPECT_GT(all_leaders, kShards * 995 / 1000);
  EXPECT_GT(all_holders, 3 * kShards * 9 / 10);
}

// A town is a square of shards.
class Towns : public PlacementTest {
 protected:
  static constexpr size_t kShards = 4096, kTown = 16, kCellBits = 20;

  Towns() {
    add_nodes(120);
    add_shards(kShards);
    for (Group& group : cluster_.groups) group.keys = {(group.id - 1) << kCellBits, group.id << kCellBits};
    settle(500);
  }
  [[nodiscard]] double hosts_to_a_town() const {
    double all = 0;
    for (size_t first = 0; first < kShards; first += kTown) {
      std::set<HostId> holders;
      for (const Group& group : std::span(cluster_.groups).subspan(first, kTown))
        holders.insert(group.replicas.begin(), group.replicas.end());
      all += static_cast<double>(holders.size());
    }
    return all * kTown / kShards;
  }
};

TEST_F(Towns, HaveNearlyEveryReplicaOnAHostOfItsOwn) {
  EXPECT_GT(hosts_to_a_town(), 0.9 * 3 * kTown);
  EXPECT_LE(most_peers(), 12);
}

TEST_F(Towns, SpreadInABusyClusterIfTheirShardsShareTeams) {
  std::ranges::sort(cluster_.groups, {}, &Group::replicas);
  for (size_t first = 0, other = 0; first < kShards; first += 2) {
    other = first + 2 * (Random(first).next() % ((kShards - first) / 2));
    std::swap_ranges(&cluster_.groups[first], &cluster_.groups[first] + 2, &cluster_.groups[other]);
  }
  for (Group& group : cluster_.groups) group.bytes = 1 << 20;
  for (Host& each : cluster_.hosts) each.other_load = 0.4;
  ASSERT_LT(hosts_to_a_town(), 0.5 * 3 * kTown);
  settle(500);
  EXPECT_GT(hosts_to_a_town(), 0.8 * 3 * kTown);
}

TEST_F(PlacementTest, ALeaderFollowsManyOfTheShardsThatAdjoinItsOwnAndKeepsFewPeers) {
  constexpr uint32_t kSide = 64, kCellBits = 20;
  add_nodes(60);
  add_shards(size_t{kSide} * kSide);
  for (Group& group : cluster_.groups) group.keys = {(group.id - 1) << kCellBits, group.id << kCellBits};
  settle();
  expect_apart(3);
  size_t sides = 0, led = 0, held = 0;
  for (const Group& group : cluster_.groups) {
    const auto [x, y] = point_of(group.id - 1);
    for (const GridPoint cell : {GridPoint{x + 1, y}, {x, y + 1}, {x - 1, y}, {x, y - 1}}) {
      if (cell.x >= kSide || cell.y >= kSide) continue;
      const Group& beside = cluster_.groups[key_of(cell)];
      ++sides;
      led += beside.leader == group.leader ? 1 : 0;
      held += std::ranges::count(beside.replicas, group.leader);
    }
  }
  EXPECT_GT(held, sides * 3 / 10);
  EXPECT_LT(led, sides / 50);
  EXPECT_LE(most_peers(), 12);
}

TEST_F(PlacementTest, ASlowHostHandsOverEverythingAtOnceAndMostlyWithoutCopying) {
  add_nodes(30);
  add_shards(900);
  settle();
  for (Group& group : cluster_.groups) group.load = group.id % 3 == 0 ? 0.03 : 0;
  settle();
  const HostId slow = host_id(7, 0);
  host(slow).slow = true;
  copies_ = 0;
  round();
  EXPECT_EQ(std::ranges::count(cluster_.groups, slow, &Group::leader), 0);
  EXPECT_LE(copies_, 10);  // It led 30, and holds 90.
  settle();
  EXPECT_EQ(std::ranges::count(cluster_.groups, slow, &Group::leader), 0);
  host(slow).slow = false;
  settle();
  EXPECT_GE(std::ranges::count(cluster_.groups, slow, &Group::leader), 20);
}

TEST_F(PlacementTest, ASlowThreadsShardsAreNotCopiedWithinItsNode) {
  cluster_.replicas = 1;
  add_nodes(1, 1, 4);
  add_shards(40);
  settle();
  host(host_id(1, 2)).slow = true;
  copies_ = 0;
  settle();
  EXPECT_EQ(copies_, 0);
}

TEST_F(PlacementTest, ASatedHostIsGivenNothingToLeadUntilItHasRested) {
  add_nodes(30);
  add_shards(900);
  settle();
  const HostId sated = host_id(7, 0);
  host(sated).slow = true;
  settle();
  host(sated).slow = false;
  host(sated).sated = true;
  settle();
  EXPECT_EQ(std::ranges::count(cluster_.groups, sated, &Group::leader), 0);
  host(sated).sated = false;
  settle();
  EXPECT_GE(std::ranges::count(cluster_.groups, sated, &Group::leader), 20);
}

TEST_F(PlacementTest, NewNodesTakeTheirShareAndGiveItBack) {
  add_nodes(6, 1);
  add_shards(120);
  settle();
  add_nodes(6, 1);
  EXPECT_LE(settle(), 180 * 5 / 4);
  EXPECT_GE(replicas().first, 27);
  EXPECT_GE(leaders().first, 8);
  for (NodeId node = 7; node <= 12; ++node) host(host_id(node, 0)).leaving = true;
  EXPECT_LE(settle(), 200);
  EXPECT_GE(replicas().first, 55);
  expect_apart(1);
}

TEST_F(PlacementTest, OneNewNodeAmongManyTakesItsShare) {
  add_nodes(120);
  add_shards(4000);
  settle();
  add_nodes(1);
  // Its neighbours give, and are refilled by theirs. Keeping teams apart takes some more.
  EXPECT_LE(settle(), 420);
  EXPECT_GE(replicas().first, 85);
}

TEST_F(PlacementTest, OneEmptyHostLiftsTheAllowanceOnlyForCopiesToIt) {
  add_nodes(120);
  add_shards(6000);
  settle();
  for (Group& group : cluster_.groups) {
    group.bytes = 1 << 20;
    group.leader = group.replicas.front();  // Which is untidy.
  }
  add_nodes(1);
  for (Host& each : cluster_.hosts) each.other_load = 0.3;
  cluster_.allowance = {0, 0, 0};
  const std::vector<Planned> moves = plan(cluster_).moves;
  EXPECT_FALSE(moves.empty());
  for (const Planned& each : moves) ASSERT_EQ(std::ranges::count(each.move.replicas, host_id(121, 0)), 1);
}

TEST_F(PlacementTest, AHuddledTownSpreadsSeveralTimesAsFastAsTheAllowance) {
  add_nodes(120);
  add_shards(3000);
  settle();
  for (size_t index = 0; index < 400; ++index) {
    const Group& first = cluster_.groups[index / 20 * 20];
    cluster_.groups[index].replicas = first.replicas;
    cluster_.groups[index].leader = first.leader;
  }
  for (Group& group : cluster_.groups) group.bytes = 100'000;
  cluster_.allowance = {.handovers = 0, .copies = 6};
  EXPECT_GE(plan(cluster_).moves.size(), 24);
  for (Host& each : cluster_.hosts) each.other_load = 0.3;
  EXPECT_GE(plan(cluster_).moves.size(), 6);
  EXPECT_LE(plan(cluster_).moves.size(), 24);
}

TEST_F(PlacementTest, ANewHostIsFilledBesideClients) {
  add_nodes(120);
  add_shards(6000);
  settle();
  for (Group& group : cluster_.groups) group.bytes = 1 << 20;
  add_nodes(1);
  for (Host& each : cluster_.hosts) each.other_load = 0.3;
  EXPECT_LE(settle(), 3 * 150);  // Most moves copy a whole team.
  EXPECT_GE(replicas().first, 0.84 * 150);
}

TEST_F(PlacementTest, TheCataloguesLeaderLeadsNoShardOfALargeCluster) {
  add_nodes(90);
  add_shards(3000);
  settle();
  for (Group& group : cluster_.groups) group.bytes = 1 << 20;
  for (Host& each : cluster_.hosts) each.other_load = 0.3;
  cluster_.groups.front().id = kCatalogGroup;
  settle();
  EXPECT_EQ(std::ranges::count(cluster_.groups, cluster_.groups.front().leader, &Group::leader), 1);
}

TEST_F(PlacementTest, NoHostStandsToInheritAFifthOfAnothersShards) {
  add_nodes(66);
  add_shards(13'200);
  settle(500);
  std::map<HostId, std::map<HostId, double>> chances;
  std::map<HostId, double> led;
  for (const Group& group : cluster_.groups) {
    ++led[group.leader];
    for (const HostId heir : group.replicas) chances[group.leader][heir] += heir == group.leader ? 0 : 0.5;
  }
  double largest = 0;
  for (const auto& [leader, heirs] : chances)
    largest = std::max(largest, std::ranges::max(std::views::values(heirs)) / led[leader]);
  EXPECT_LT(largest, 0.2);
}

TEST_F(PlacementTest, FewShardsOnManyHostsComeToRest) {
  add_nodes(400);
  add_shards(2);
  EXPECT_LE(settle(10), 3);
}

class LeadersZone : public PlacementTest {
 protected:
  LeadersZone() {
    add_nodes(12);
    add_shards(600);
    cluster_.groups.front().id = kCatalogGroup;
    settle();
    for (Group& group : cluster_.groups) group.bytes = 1 << 20;
    for (Host& each : cluster_.hosts) each.far = each.zone != kZones[0];
  }
  ptrdiff_t led_from_afar() {
    return std::ranges::count_if(cluster_.groups, [&](const Group& group) { return host(group.leader).far; });
  }
};

TEST_F(LeadersZone, LeadsEveryShardAndTheCatalogueEvenly) {
  for (Host& each : cluster_.hosts) each.other_load = 0.3;
  settle();
  EXPECT_EQ(led_from_afar(), 0);
  EXPECT_LE(leaders().second, 165);
  expect_apart(3);
}

TEST_F(LeadersZone, TakesOnlyWhatItHasRoomFor) {
  for (Group& group : cluster_.groups) group.load = 0.008;
  settle();
  EXPECT_GT(led_from_afar(), 0);
  EXPECT_LT(led_from_afar(), 400);
  EXPECT_LE(loads().second, 0.65);
}

TEST_F(LeadersZone, GivesUpTheShardsOfASlowHost) {
  settle();
  host(host_id(3, 0)).slow = true;
  settle();
  EXPECT_LE(std::ranges::count(cluster_.groups, host_id(3, 0), &Group::leader), 1);  // The catalogue stays.
}

TEST_F(PlacementTest, ASilentHostKeepsItsReplicasAndSoDoesADeadOneThatNoneCanReplace) {
  add_nodes(3);
  add_shards(30);
  settle();
  host(host_id(3, 0)) = {.id = host_id(3, 0), .up = false, .leaving = true};
  EXPECT_EQ(round(), 0);
  add_nodes(1);
  host(host_id(3, 0)).leaving = false;
  EXPECT_EQ(settle(), 0);
  host(host_id(3, 0)).leaving = true;
  EXPECT_EQ(settle(), 30);
}

TEST_F(PlacementTest, GrowsFromOneReplicaToFiveAndBackWithLanesOfANodeKeptApart) {
  add_nodes(1, 1, 4);
  add_shards(96, 1);
  cluster_.replicas = 1;
  settle();
  EXPECT_GE(replicas().first, 22);
  add_nodes(5, 3, 4);
  for (const uint32_t count : {3, 5, 3}) {
    cluster_.replicas = count;
    settle();
    expect_apart(3);
    EXPECT_GE(leaders().first, 2);
  }
}

TEST_F(PlacementTest, AHotCitySpreadsBeyondItsThreeNodes) {
  add_nodes(60);
  add_shards(600);
  settle();
  const Group city = cluster_.groups[0];
  for (GroupId id = 1000; id < 1016; ++id) {
    cluster_.groups.push_back({id, city.replicas, city.leader, false, 0, 0.4});
  }
  settle();
  EXPECT_LE(loads().second, 0.4);
  expect_apart(3);
}

TEST_F(PlacementTest, ThePiecesOnASaturatedHostScatterInOneRound) {
  add_nodes(120);
  add_shards(16);
  for (Group& piece : cluster_.groups) {
    piece.load = 1.0 / 16;
    piece.bytes = 2 << 20;
  }
  round();
  EXPECT_LE(loads().second, 2.0 / 16);
  expect_apart(3);
}

TEST_F(PlacementTest, AHotCityDoesNotWaitForASilentMembersGracePeriod) {
  add_nodes(18);
  add_shards(16);
  host(host_id(3, 0)).up = false;
  for (Group& piece : cluster_.groups) piece.load = 0.01;
  EXPECT_EQ(round(), 0);
  for (Group& piece : cluster_.groups) piece.load = 0.2;
  settle();
  EXPECT_LE(loads().second, 0.81);
  for (const Group& piece : cluster_.groups) EXPECT_TRUE(piece.standbys.empty());
  expect_apart(3);
}

TEST_F(PlacementTest, ABusyClusterIsEvenedOutClosely) {
  add_nodes(3);
  for (const auto& [node, shards] : {std::pair(1, 20), {2, 14}, {3, 14}}) {
    add_shards(shards);
    for (Group& group : std::span(cluster_.groups).last(shards)) {
      group.leader = host_id(node, 0);
      group.load = 0.05;
    }
  }
  settle();
  EXPECT_LT(loads().second, 0.9);
}

TEST_F(PlacementTest, NoisyLoadsDoNotKeepShardsMoving) {
  add_nodes(12);
  add_shards(240);
  Random random(1);
  size_t late_moves = 0;
  for (int second = 0; second < 300; ++second) {
    for (Group& group : cluster_.groups)
      group.load = 0.3 / static_cast<double>(group.id % 40 + 2) * (0.8 + 0.4 * random.unit());
    const size_t moves = round();
    if (second >= 100) late_moves += moves;
  }
  EXPECT_LE(late_moves, 10);
  EXPECT_LE(loads().second, 2 * loads().first);
}

TEST_F(PlacementTest, NearlyIdleShardsDoNotCirculateAroundABusyTown) {
  add_nodes(30);
  add_shards(400);
  settle();
  Random random(7);
  size_t moves = 0;
  for (int i = 0; i < 250; ++i) {
    for (Group& group : cluster_.groups) group.load = group.id <= 4 ? 0.25 : 0.001 + 0.002 * random.unit();
    const size_t moved = round();
    if (i >= 50) moves += moved;
  }
  EXPECT_LE(moves, 10);
}

TEST_F(PlacementTest, AShardLeavesFullDisksAlthoughNoHostHasMore) {
  add_nodes(6, 1, 4);
  add_shards(1);
  for (Host& each : cluster_.hosts) each.fit = node_of(each.id) > 3;
  settle();
  const Group& shard = cluster_.groups.front();
  EXPECT_GE(std::ranges::count_if(shard.replicas, [&](HostId id) { return host(id).fit; }), 2);
  EXPECT_TRUE(host(shard.leader).fit);
}

class OnlyReplicas : public PlacementTest {
 protected:
  void SetUp() override {
    cluster_.replicas = 1;
    add_nodes(1, 1, 2);
  }
  void leave_free(NodeId node, uint64_t megabytes) {
    for (Host& each : cluster_.hosts) {
      if (node_of(each.id) != node) continue;
      each.free_bytes = megabytes << 20;
      each.fit = megabytes >= 256;
    }
  }
  ptrdiff_t led_by(NodeId node) {
    return std::ranges::count(cluster_.groups, node, [](const Group& each) { return node_of(each.leader); });
  }
};

TEST_F(OnlyReplicas, LeaveAFullNodeForASecondAndNotForItsOwnThreads) {
  add_shards(1, 1);
  host(host_id(1, 0)).fit = false;
  host(host_id(1, 0)).free_bytes = 100 << 20;
  EXPECT_EQ(settle(), 0);
  leave_free(1, 100);
  add_nodes(1, 1, 2);
  settle();
  EXPECT_EQ(led_by(2), 1);
}

TEST_F(OnlyReplicas, StayOnANodeThatIsOnlyStopping) {
  add_shards(1, 1);
  for (Host& each : cluster_.hosts) each.fit = false;
  add_nodes(1, 1, 2);
  EXPECT_EQ(settle(), 0);
}

TEST_F(OnlyReplicas, FillNoOtherDiskAndDoNotReturnAtOnce) {
  add_shards(20, 1);
  for (Group& group : cluster_.groups) group.bytes = 10 << 20;
  add_nodes(1, 1, 2);
  leave_free(1, 60);
  leave_free(2, 290);
  EXPECT_EQ(settle(), 0);
  leave_free(2, 545);
  round();
  EXPECT_EQ(led_by(2), 3);
  leave_free(2, 515);
  add_nodes(1, 1, 2);
  settle();
  EXPECT_EQ(led_by(3), 17);
  leave_free(1, 260);
  settle();
  EXPECT_EQ(led_by(1), 0);
}

TEST_F(PlacementTest, OneFullDiskOfThreeLeadsNothing) {
  add_nodes(3, 1);
  add_shards(9);
  settle();
  host(host_id(1, 0)).fit = false;
  settle();
  for (const Group& group : cluster_.groups) EXPECT_TRUE(host(group.leader).fit);
}

TEST_F(PlacementTest, OneFullDiskOfThreeLeadsNothingWhileAnotherNodeIsDown) {
  add_nodes(3, 1);
  add_shards(9);
  host(host_id(1, 0)).fit = false;
  host(host_id(2, 0)).up = false;
  settle();
  for (const Group& group : cluster_.groups) EXPECT_EQ(group.leader, host_id(3, 0));
}

TEST_F(PlacementTest, LargeShardsAreCopiedFewAtATimeAndNeverToAFullDisk) {
  add_nodes(5, 1);
  add_shards(50);
  for (Group& group : cluster_.groups) group.bytes = 100 << 20;
  host(host_id(3, 0)).leaving = true;
  host(host_id(4, 0)).fit = false;
  const auto moves = plan(cluster_).moves;
  ASSERT_EQ(moves.size(), 6);
  for (const auto& [index, move, reason] : moves) {
    EXPECT_EQ(move.replicas, (std::vector{host_id(1, 0), host_id(2, 0), host_id(5, 0)}));
    cluster_.groups[index].moving = move;
  }
  EXPECT_TRUE(plan(cluster_).moves.empty());
}

TEST_F(PlacementTest, OnlyRepairsAndLeavingASlowHostGoBeyondTheAllowance) {
  add_nodes(12);
  add_shards(600);
  settle();
  for (Group& group : cluster_.groups) {
    group.bytes = 1 << 20;
    group.load = group.leader == host_id(1, 0) ? 0.03 : 0;
  }
  EXPECT_GT(plan(cluster_).moves.size(), 3);
  cluster_.allowance = {.handovers = 3, .copies = 0, .bytes = 0};
  EXPECT_EQ(plan(cluster_).moves.size(), 3);

  cluster_.allowance.handovers = 0;
  host(host_id(2, 0)).slow = true;
  host(host_id(3, 0)).leaving = true;
  settle();
  for (const Group& group : cluster_.groups) {
    EXPECT_NE(group.leader, host_id(2, 0));
    EXPECT_EQ(std::ranges::count(group.replicas, host_id(3, 0)), 0);
  }
}

TEST_F(PlacementTest, ShardsThatWereSplitInTheMiddleOfAMoveAreTrimmedAndSpreadTogether) {
  add_nodes(200);
  add_shards(5000, 4);
  for (int rounds = 0; rounds < 5000 / 256 + 4; ++rounds) round();
  EXPECT_LT(replicas().second, 200);
  expect_apart(3);
}

class Repair : public PlacementTest {
 protected:
  void spread_out(NodeId nodes, size_t shards) {
    add_nodes(nodes);
    add_shards(shards);
    settle();
    for (Group& group : cluster_.groups) group.bytes = 1 << 20;
  }
  void lose(NodeId node) {
    host(host_id(node, 0)).up = false;
    host(host_id(node, 0)).leaving = true;
  }
  std::map<NodeId, size_t> holdings() {
    std::map<NodeId, size_t> held;
    for (const Group& group : cluster_.groups) {
      for (const HostId id : group.replicas) ++held[node_of(id)];
    }
    return held;
  }
};

TEST_F(Repair, OfOneNodeSpreadsOverManyAndCopiesEachReplicaAboutOnce) {
  spread_out(120, 4000);
  std::map<NodeId, size_t> before = holdings();
  lose(7);
  EXPECT_LE(settle(), before[7] * 11 / 10);
  expect_apart(3);
  for (const auto& [node, held] : holdings()) EXPECT_LE(held, before[node] + before[7] / 6) << node;
  EXPECT_LE(most_peers(), 32);
}

TEST_F(Repair, IsUndoneWithFewCopiesWhenANodeOrAZoneReturns) {
  spread_out(30, 1000);
  for (const NodeId step : {30, 3}) {
    const std::vector<Host> all_up = cluster_.hosts;
    for (NodeId node = 3; node <= 30; node += step) {
      lose(node);
      host(host_id(node, 0)).awaited = true;
    }
    const size_t rebuilt = settle();
    EXPECT_LE(rebuilt, 3000 / step * 11 / 10);
    cluster_.hosts = all_up;
    EXPECT_LE(settle(), rebuilt / (step == 3 ? 10 : 6));  // For evenness.
    expect_apart(3);
    EXPECT_GE(replicas().first, 88);
  }
}

TEST_F(Repair, LeavesTheLeadWithAReplicaThatHasTheLogForTheStandby) {
  spread_out(30, 1000);
  const std::vector<Group> before = cluster_.groups;
  lose(3);
  host(host_id(3, 0)).awaited = true;
  ASSERT_GT(settle(), 0);
  for (const Group& group : cluster_.groups)
    EXPECT_TRUE(group.standbys.empty() ||
                std::ranges::count(before[group.id - 1].replicas, group.leader) == 1);
}

TEST_F(Repair, ForgetsAStandbyThatIsNoLongerAwaited) {
  spread_out(6, 60);
  lose(3);
  const auto standbys = [&] {
    return std::ranges::count(cluster_.groups, std::vector{host_id(3, 0)}, &Group::standbys);
  };
  for (const size_t kept : {holdings()[3], size_t{0}}) {
    host(host_id(3, 0)).awaited = kept > 0;
    settle();
    EXPECT_EQ(standbys(), kept);
  }
}

TEST_F(Repair, SlowsDownAsHostsHaveLessToSpareButNeverStops) {
  spread_out(12, 600);
  host(host_id(7, 0)).up = false;
  round();
  lose(7);
  size_t faster = SIZE_MAX;
  for (const double load : {0.0, 0.3, 0.6, 0.95}) {
    for (Host& each : cluster_.hosts) each.other_load = load;
    const size_t begun = plan(cluster_).moves.size();
    EXPECT_LT(begun, std::exchange(faster, begun)) << load;
  }
  EXPECT_GT(faster, 0);
}

TEST_F(Repair, OfAZoneGoesByWhatTheWholeMachinesCanSpare) {
  spread_out(120, 2400);
  for (NodeId node = 3; node <= 120; node += 3) host(host_id(node, 0)).up = false;
  round();
  for (NodeId node = 3; node <= 120; node += 3) lose(node);
  size_t faster = SIZE_MAX;
  for (const double overhead : {0.0, 0.2, 0.5}) {
    for (Host& each : cluster_.hosts) std::tie(each.other_load, each.overhead) = std::pair(0.45, overhead);
    const size_t begun = plan(cluster_).moves.size();
    EXPECT_LT(begun, std::exchange(faster, begun)) << overhead;
  }
  EXPECT_GT(faster, 0);
}

TEST_F(Repair, IsPacedAsSoonAsThereAreClients) {
  spread_out(18, 720);
  for (NodeId node = 3; node <= 18; node += 3) host(host_id(node, 0)).up = false;
  round();
  for (NodeId node = 3; node <= 18; node += 3) lose(node);
  EXPECT_GT(plan(cluster_).moves.size(), 500);
  for (Group& group : cluster_.groups) group.load = 0.002;
  EXPECT_LE(plan(cluster_).moves.size(), 4 * 12);
}

TEST_F(Repair, OfAZoneIsGentleOnBusyHostsAndGivesThemFewNewPeers) {
  spread_out(120, 12'000);
  for (NodeId node = 3; node <= 120; node += 3) host(host_id(node, 0)).up = false;
  round();
  for (NodeId node = 3; node <= 120; node += 3) lose(node);
  for (Host& each : cluster_.hosts) each.other_load = 0.45;
  const auto moves = plan(cluster_).moves;
  EXPECT_EQ(moves.size(), 27);
  EXPECT_EQ(moves.at(0).reason, "a node is dead");
  for (const auto& [index, move, reason] : moves) cluster_.groups[index].moving = move;
  EXPECT_TRUE(plan(cluster_).moves.empty());

  for (Group& group : cluster_.groups) group.moving.reset();
  for (Host& each : cluster_.hosts) each.other_load = 0;
  settle();
  EXPECT_LE(most_peers(), 16);
  EXPECT_LE(replicas().second, 500);
}

class LostZone : public Repair {
 protected:
  void SetUp() override {
    spread_out(120, 24'000);
    for (NodeId node = 3; node <= 120; node += 3) host(host_id(node, 0)).up = false;
    round();
  }
  void end_grace() {
    for (NodeId node = 3; node <= 120; node += 3) {
      lose(node);
      host(host_id(node, 0)).awaited = true;
    }
  }
  // Returns those that a plan takes to other hosts.
  size_t heat_one_team() {
    for (Host& each : cluster_.hosts) each.other_load = 0.3;
    const Group first = cluster_.groups.front();
    std::map<HostId, int> heated;
    for (Group& group : cluster_.groups) {
      if (group.replicas == first.replicas && heated[group.leader]++ < 3) group.load = 0.25;
    }
    return std::ranges::count_if(plan(cluster_).moves, [&](const Planned& each) {
      return each.reason == "its leader is saturated" && cluster_.groups[each.index].load > 0 &&
             std::ranges::count(first.replicas, each.move.leader) == 0;
    });
  }
};

TEST_F(LostZone, IsRebuiltWithinTenMinutesByMachinesThatHaveNothingToSpare) {
  constexpr Duration kMove = 1500ms;  // Until the planner has heard that it is done.
  end_grace();
  for (Host& each : cluster_.hosts) std::tie(each.other_load, each.overhead) = std::pair(0.5, 0.3);
  cluster_.allowance = {0, 0, 0};
  for (Duration passed{}; passed < 10min; passed += kMove) {
    cluster_.allowance.refill(kMove, cluster_.hosts.size());
    const Allowance left = plan(cluster_).left;
    ASSERT_LE(round(), 100);
    cluster_.allowance = left;
  }
  expect_apart(2);
}

TEST_F(LostZone, KeepsNoHotShardsOnASaturatedPairDuringItsGraceOrItsRebuilding) {
  EXPECT_GE(heat_one_team(), 2);
  end_grace();
  EXPECT_GE(heat_one_team(), 2);
}

TEST_F(PlacementTest, ThePiecesOfAQuietTownSpreadInABusyCluster) {
  add_nodes(30);
  add_shards(3000);
  settle();
  cluster_.groups.insert(cluster_.groups.begin(), 23, cluster_.groups.front());
  for (GroupId id = 0; Group & group : cluster_.groups) {
    group.id = ++id;
    group.bytes = 1 << 20;
  }
  for (Host& each : cluster_.hosts) each.other_load = 0.4;
  settle();
  const std::span town = std::span(cluster_.groups).first(24);
  for (const Group& piece : town) EXPECT_LE(std::ranges::count(town, piece.leader, &Group::leader), 4);
}

TEST_F(Repair, BeginsWithTheShardThatIsNearestToLosingItsMajority) {
  cluster_.replicas = 5;
  add_nodes(8, 1);
  add_shards(50, 5);
  for (Group& group : cluster_.groups) group.bytes = 600 << 20;
  cluster_.groups[40].replicas = {host_id(1, 0), host_id(2, 0), host_id(3, 0), host_id(5, 0), host_id(6, 0)};
  lose(5);
  lose(6);
  const auto moves = plan(cluster_).moves;
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].index, 40);
}

TEST_F(Repair, TakesEveryShardOffTwoSlowHostsInABusyCluster) {
  spread_out(12, 600);
  for (Host& each : cluster_.hosts) each.other_load = 0.5;
  cluster_.allowance = {0, 0, 0};
  for (const HostId id : std::span(cluster_.groups[0].replicas).first(2)) host(id).slow = true;
  const auto is_on_both = [&](const Group& group) {
    return std::ranges::count_if(group.replicas, [&](HostId id) { return host(id).slow; }) == 2;
  };
  const auto shared = std::ranges::count_if(cluster_.groups, is_on_both);
  EXPECT_EQ(settle(), shared);
  EXPECT_TRUE(std::ranges::none_of(cluster_.groups, is_on_both));
  expect_apart(3);
}

TEST_F(Repair, OfADrainWaitsForTheOtherNodeOfItsZoneToRestart) {
  spread_out(6, 60);
  host(host_id(6, 0)).up = false;
  host(host_id(3, 0)).leaving = true;
  EXPECT_EQ(settle(), 0);
  host(host_id(6, 0)).up = true;
  settle();
  EXPECT_EQ(holdings()[6], 60);
}

TEST_F(Repair, OfAHotSpotGivesUpNoZoneWhoseNodesAreUnfit) {
  add_nodes(18);
  add_shards(16);
  for (Host& each : cluster_.hosts) each.fit = each.zone != kZones[0];
  for (Group& piece : cluster_.groups) piece.load = 0.2;
  settle();
  expect_apart(3);
}

TEST_F(PlacementTest, LearnersLeftByAnAbandonedMoveAreDropped) {
  add_nodes(3);
  add_shards(1);
  cluster_.groups[0].has_learners = true;
  EXPECT_EQ(round(), 1);
  EXPECT_EQ(settle(), 0);
}

}  // namespace
}  // namespace varde::catalog::placement
