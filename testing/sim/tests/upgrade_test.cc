// A cluster whose nodes run different releases.
#include <gmock/gmock.h>

#include "api/read/binary.h"
#include "check/timeline.h"
#include "replication/protocol.h"
#include "shard/protocol/messages.h"
#include "sim/backup.h"
#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Upgrade : public testing::Test {
 protected:
  explicit Upgrade(const Release& from = kOldRelease) : stage_({.nodes = 4, .release = from}) {}

  void run_release(NodeId id, const Release& release) {
    SimNode& node = stage_.cluster.node(id);
    node.retire();
    EXPECT_TRUE(stage_.world.run_until([&] { return !node.up(); }, 1min));
    node.install(release);
    node.start();
    stage_.world.run_for(3s);
  }

  Versions versions() { return stage_.cluster.run(ask_versions(stage_.cluster, 1))->value(); }

  // Of the shards' log entries, while a commit crosses them all.
  std::set<uint64_t> formats_written() {
    std::set<uint64_t> formats;
    stage_.world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView frame) {
      Decoder decoder(frame);
      if (decoder.read<FrameHead>().verb != replica::RaftMessage::kVerb) return;
      const auto sent = decoder.read<replica::RaftMessage>();
      const auto* append = std::get_if<raft::Append>(&sent.message.body);
      if (sent.group == kCatalogGroup || append == nullptr) return;
      for (const raft::EntryView& entry : append->entries) {
        if (entry.kind == raft::Kind::command) formats.insert(Decoder(entry.data).varint());
      }
    };
    EXPECT_EQ(stage_.commit(1, {river()}).status, 200);
    stage_.world.watch = nullptr;
    return formats;
  }

  Stage stage_;
};

// From a release that this one does not run beside.
class FullStop : public Upgrade {
 protected:
  explicit FullStop(const Release& from) : Upgrade(from) {}

  void restart_on_this_release(const std::vector<NodeId>& started = {1, 2, 3, 4}) {
    for (const NodeId id : {1, 2, 3, 4}) {
      stage_.cluster.node(id).crash(Crash::process);
      stage_.cluster.node(id).install(kNewRelease);
    }
    for (const NodeId id : started) stage_.cluster.node(id).start();
    stage_.world.run_for(10s);
  }
};

class FirstUpgrade : public FullStop {
 protected:
  FirstUpgrade() : FullStop(kFirstRelease) {}
};

class EarlyUpgrade : public testing::WithParamInterface<Format>, public FullStop {
 protected:
  EarlyUpgrade() : FullStop({"early", GetParam()}) {}
};

INSTANTIATE_TEST_SUITE_P(Formats, EarlyUpgrade, testing::Range(kFirstFormat, kOldestServedFormat));

TEST_F(Upgrade, TheNewFormatBeginsWhenTheLastNodeHasIt) {
  for (const NodeId id : {1, 2, 3}) {
    run_release(id, kNewRelease);
    EXPECT_EQ(versions().nodes.at(id), kNewRelease);
    EXPECT_EQ(versions().nodes.at(4), kOldRelease);
    EXPECT_EQ(versions().cluster, kOldRelease.format);
    EXPECT_THAT(formats_written(), ElementsAre(kOldRelease.format));
  }
  run_release(4, kNewRelease);
  EXPECT_EQ(versions().cluster, kNewRelease.format);
  EXPECT_THAT(formats_written(), ElementsAre(kNewRelease.format));
}

TEST_P(EarlyUpgrade, OfOneNodeIsRefusedByBothSidesAndHarmsNobody) {
  ASSERT_EQ(stage_.commit(1, {river()}).status, 200);
  run_release(1, kNewRelease);
  stage_.world.run_for(1min);
  const Answered refused = stage_.search(1, kValley);
  EXPECT_EQ(refused.status, 503);
  EXPECT_THAT(refused.body, HasSubstr("through 0.6.0, or stop all nodes"));
  const Versions seen = stage_.cluster.run(ask_versions(stage_.cluster, 2))->value();
  EXPECT_EQ(seen.nodes.at(1).format, GetParam()) << "its report has been heard";
  ASSERT_EQ(stage_.commit(2, {river()}).status, 200);

  restart_on_this_release();
  EXPECT_EQ(versions().cluster, kFormat);
  EXPECT_EQ(stage_.search(1, kValley).document.features.size(), 2);
}

TEST_P(EarlyUpgrade, ThatSkippedOneNodeAheadGoesOnThroughTheReleaseBefore) {
  ASSERT_EQ(stage_.commit(1, {river()}).status, 200);
  run_release(1, kNewRelease);
  for (const NodeId id : {2, 3, 4}) run_release(id, kOldRelease);
  stage_.world.run_for(10s);
  EXPECT_EQ(versions().cluster, kOldRelease.format);
  EXPECT_EQ(stage_.search(1, kValley).document.features.size(), 1);
}

TEST_P(EarlyUpgrade, TakesOnlyChangesOfNodesUntilEachHasReportedOrIsRemoved) {
  ASSERT_EQ(stage_.commit(1, {river()}).status, 200);
  restart_on_this_release({1, 2, 3});
  for (const Answered& refused :
       {stage_.search(1, kValley), stage_.commit(2, {river()}), stage_.ask(3, {"DELETE", "/cluster/archive"}),
        stage_.ask(3, {"DELETE", "/accounts/ann"})}) {
    EXPECT_EQ(refused.status, 503);
    EXPECT_THAT(refused.body, HasSubstr("once every node has reported"));
  }
  stage_.world.run_for(2min);
  ASSERT_EQ(stage_.ask(1, {"DELETE", "/cluster/nodes/4"}).status, 204);
  EXPECT_EQ(stage_.search(1, kValley).document.features.size(), 1);
  EXPECT_EQ(stage_.commit(2, {river()}).status, 200);
}

// It has no disk to tell it the format, so its first messages are like those of an older release.
TEST(Handshake, ANewNodeOfTheReleaseBeforeIsTaughtTheFormat) {
  World world(1);
  Rpc newer(world.host(host_id(1, 0)), host_id(1, 0));
  Rpc untaught(world.host(host_id(2, 0)), host_id(2, 0), kOldRelease.format);
  int heard = 0;
  std::vector<Format> answers;
  newer.on<replica::Diverged>([&](HostId /*from*/, const replica::Diverged& /*news*/) { ++heard; });
  world.watch = [&](HostId from, HostId /*to*/, BytesView frame) {
    if (from == newer.self()) answers.push_back(Decoder(frame).read<FrameHead>().format);
  };
  for (const Format format : {kFirstFormat, kOldestServedFormat}) {
    untaught.env().network().send(
        newer.self(), encode(FrameHead{replica::Diverged::kVerb, {}, format}) + encode(replica::Diverged{}));
    world.run_for(1s);
    EXPECT_EQ(heard, format == kFirstFormat ? 0 : 1);
    EXPECT_THAT(answers, ElementsAre(kOldestServedFormat));
  }
}

TEST(NewCluster, ServesThoughAFounderNeverReports) {
  World world(1);
  Cluster cluster(world, {});
  cluster.node(3).crash(Crash::power);
  world.run_for(5s);
  EXPECT_EQ(cluster.call(1, check::post("/collections", R"({"id":"plots","enforce":true})"))->status, 201);
}

TEST_F(FirstUpgrade, HistoryAndUndoWaitForIt) {
  const std::string roads = "/collections/" + check::collection_name(check::Layer::roads);
  HttpRequest keep = check::post(roads, R"({"historySeconds":3600})");
  keep.method = "PATCH";
  const auto revert = [&](const Answered& made) {
    return stage_.ask(1, check::post("/commits/" + check::describe(*made.document.commit) + "/revert"))
        .status;
  };
  const Answered older = stage_.commit(4, {river(), river()});
  restart_on_this_release({1, 2, 3});
  const HttpRequest history = check::get(roads + "/items/" + older.document.ids.at(0) + "/history");
  EXPECT_EQ(stage_.ask(1, keep).status, 503);
  EXPECT_EQ(stage_.ask(1, history).status, 503);
  EXPECT_EQ(revert(older), 503);

  stage_.cluster.node(4).start();
  stage_.world.run_for(3s);
  EXPECT_EQ(stage_.ask(1, keep).status, 200);
  EXPECT_EQ(stage_.ask(1, history).document.past.at(0).first, older.document.commit);
  EXPECT_EQ(revert(stage_.commit(4, {river(), river()})), 201);
  stage_.world.run_for(90s);
  EXPECT_EQ(revert(stage_.commit(4, {river()})), 201);
}

TEST_F(Upgrade, NoPlanOfANodeThatMissedItsEndIsAccepted) {
  for (const NodeId id : {4, 1, 2}) run_release(id, kNewRelease);
  stage_.cluster.node(4).crash(Crash::process);
  run_release(3, kNewRelease);
  ASSERT_EQ(versions().cluster, kFormat);
  std::vector<Format> planned;
  stage_.world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView frame) {
    Decoder decoder(frame);
    if (decoder.read<FrameHead>().verb != VoteRequest::kVerb) return;
    decoder.read<std::pair<uint64_t, uint64_t>>();  // The call and its errand.
    if (const auto vote = decoder.read<VoteRequest>(); vote.part) planned.push_back(vote.planned_under);
  };
  stage_.cluster.node(4).start();
  while (stage_.commit(4, {river()}).status != 200) stage_.world.run_for(1ms);
  stage_.world.watch = nullptr;
  ASSERT_FALSE(planned.empty());
  ASSERT_LT(planned.front(), kFormat) << "it has heard of the format too soon for this test";
  EXPECT_EQ(planned.back(), kFormat);
  EXPECT_EQ(stage_.search(1, kValley).document.features.size(), 1);
}

TEST(UpgradeThatEnds, LetsALargeRevertOpenThatHadBegun) {
  Stage stage({.nodes = 4, .largest_commit = 8, .release = kOldRelease});
  const auto upgrade = [&](NodeId id) {
    stage.cluster.node(id).crash(Crash::process);
    stage.cluster.node(id).install(kNewRelease);
    stage.cluster.node(id).start();
    stage.world.run_for(3s);
  };
  for (const NodeId id : {1, 2, 3}) upgrade(id);
  const Timestamp at = stage.commit(1, std::vector(2000, house_in(town(0)))).document.commit.value();
  stage.world.run_for(3s);
  stage.world.network = {40ms, 40ms};
  Scope scope;
  const auto reply =
      start(stage.cluster.clients(), scope,
            stage.cluster.send(0, check::post("/commits/" + check::describe(at) + "/revert"), 5min));
  stage.world.run_for(2s);
  upgrade(4);
  ASSERT_EQ(stage.cluster.run(ask_versions(stage.cluster, 1))->value().cluster, kFormat);
  ASSERT_FALSE(reply.ready());
  EXPECT_EQ(stage.world.run(reply).value()->status, 201);
}

TEST_F(Upgrade, ANodeThatIsDownHoldsItBackUntilItIsRemoved) {
  for (const NodeId id : {1, 2, 3}) run_release(id, kNewRelease);
  stage_.cluster.node(4).crash(Crash::power);
  stage_.world.run_for(2min);
  EXPECT_EQ(versions().cluster, kOldRelease.format);
  EXPECT_EQ(stage_.ask(1, {"DELETE", "/cluster/nodes/4"}).status, 204);
  EXPECT_EQ(versions().cluster, kNewRelease.format);
}

TEST_F(Upgrade, ANodeThatIsTooOldSaysSoAndHarmsNobody) {
  for (const NodeId id : {1, 2, 3, 4}) run_release(id, kNewRelease);
  SimNode& node = stage_.cluster.node(3);
  node.crash(Crash::power);
  node.replace_disks();
  node.install(kOldRelease);
  node.start();
  EXPECT_LT(stage_.time_until_writable(1, kValley), 10s);
  const Answered refused = stage_.search(3, kValley);
  EXPECT_EQ(refused.status, 503);
  EXPECT_THAT(refused.body, HasSubstr("node 3 is too old"));
  EXPECT_EQ(versions().cluster, kNewRelease.format);

  run_release(3, kNewRelease);
  EXPECT_LT(stage_.time_until_writable(3, kValley), 10s);
}

// The others have lost the last save of their cached catalogues, so only their logs know the new format.
TEST_F(Upgrade, ANodeOnAnImageOfTheOldReleaseIsNotSentWhatItCannotApply) {
  std::map<NodeId, SimNode::Image> before;
  for (const NodeId id : {1, 2, 3, 4}) before[id] = stage_.cluster.node(id).image();
  for (const NodeId id : {1, 2, 3, 4}) run_release(id, kNewRelease);
  ASSERT_THAT(formats_written(), ElementsAre(kNewRelease.format));
  stage_.world.run_for(1s);
  for (const NodeId id : {1, 2, 3, 4}) {
    SimNode& node = stage_.cluster.node(id);
    node.crash(Crash::process);
    SimNode::Image image = id == 3 ? before[id] : node.image();
    for (const auto& [name, contents] : before[id].disks.front()) {
      if (name.starts_with("catalog.")) image.disks.front()[name] = contents;
    }
    node.restore(image);
  }
  stage_.cluster.node(3).install(kOldRelease);
  std::set<Format> named;  // From the first message on, since a leader may send what it has not applied.
  stage_.world.watch = [&](HostId from, HostId /*to*/, BytesView message) {
    if (node_of(from) != 3) named.insert(Decoder(message).read<FrameHead>().format);
  };
  for (const NodeId id : {3, 1, 2, 4}) stage_.cluster.node(id).start();
  EXPECT_LT(stage_.time_until_writable(1, kValley), 10s);
  EXPECT_THAT(stage_.search(3, kValley).body, HasSubstr("node 3 is too old"));
  stage_.world.watch = nullptr;
  EXPECT_THAT(named, ElementsAre(kNewRelease.format));
}

TEST_F(Upgrade, ARestoreWaitsUntilEveryNodeKnowsTheFormatOfTheBackup) {
  Stage newer;
  const Manifest manifest = (*newer.cluster.run(take_backup(newer.cluster)))->manifest;
  World world(1);
  Cluster target(world, {.release = kOldRelease});
  const HttpRequest begin{
      "PUT", fmt::format("/cluster/restores/{:016x}", manifest.id), {}, binary::write(manifest)};
  for (const NodeId id : {1, 2, 3}) {
    target.node(id).crash(Crash::process);
    target.node(id).install(kNewRelease);
    target.node(id).start();
    world.run_for(5s);
    EXPECT_EQ(target.call(1, begin)->status, id < 3 ? 503 : 204);
  }
}

struct Later {
  uint32_t old = 0, added = 0;
  static constexpr std::tuple kAdded{Added{7, &Later::added}};
};

TEST(NewestFormat, IsFoundInsideOpaqueBytes) {
  EXPECT_EQ(newest_format_in(encode(std::pair(kForever, encode(Later{1, 0}))), 7), kFirstFormat);
  EXPECT_EQ(newest_format_in(encode(std::pair(kForever, encode(Later{1, 1}))), 7), 7);
  EXPECT_EQ(newest_format_in(encode(Later{1, 1}), 7), 7);
}

TEST(NewestFormat, IsNotOneThatAFlippedBitHasMade) {
  Bytes damaged = encode(Later{1, 1});
  damaged[codec::kStampFormatShift / 8] ^= 32;
  EXPECT_EQ(newest_format_in(damaged, 7), kFirstFormat);
  EXPECT_EQ(newest_format_in(damaged + encode(Later{1, 1}), 7), 7);
}

}  // namespace
}  // namespace varde::sim
