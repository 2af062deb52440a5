// A colleague writes between a merging commit's review and its votes.
#include <gtest/gtest.h>

#include "replication/protocol.h"
#include "shard/protocol/messages.h"
#include "shard/state/ledger.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr check::Parts kFirstField = 1, kSecondField = 2;

// The workspace has patched three houses, and a colleague has moved them to the farthest town. The parameter
// is the largest commit that is not staged.
class MergingCommit : public testing::TestWithParam<size_t> {
 protected:
  static constexpr check::Area kFar = town(kTowns - 1);

  MergingCommit() : stage_({.nodes = 6, .largest_commit = GetParam()}) {
    ids_ = stage_.commit(1, std::vector(3, house_in(town(0)))).document.ids;
    root_ = stage_.open_workspace();
    base_ = base();
    for (const std::string& id : ids_) {
      EXPECT_EQ(stage_.ask(1, check::single_write(root_, patch(id, kFirstField, 5))).status, 204);
      EXPECT_EQ(stage_.commit(1, {patch(id, check::kShape, 0)}).status, 200);
    }
  }

  static check::Write patch(const std::string& id, check::Parts parts, uint64_t value) {
    return {check::Write::Op::update,
            {check::Layer::roads, id},
            {house_in(kFar).item.shape, {value, value, value}},
            parts};
  }

  std::optional<Timestamp> base() { return stage_.ask(1, check::get(root_)).document.base; }

  // The coordinator has no replica there, and is slow, so the write overtakes its votes.
  int commit_overtaken_by(const check::Write& write) {
    const ShardState home = stage_.shard_of(0);
    NodeId coordinator = 6;
    while (std::ranges::count(home.replicas, coordinator) > 0) --coordinator;
    bool voting = false;
    stage_.world.watch = [&](HostId from, HostId /*to*/, BytesView message) {
      voting |= node_of(from) == coordinator && Decoder(message).read<Verb>() == VoteRequest::kVerb;
    };
    stage_.cluster.node(coordinator).for_each_env([](SimEnv& env) { env.send_delay = 50ms; });
    const auto overtake = [&] {
      ASSERT_TRUE(stage_.world.run_until([&] { return voting; }));
      EXPECT_EQ(stage_.commit(home.leader, {write}).status, 200);
    };
    const int status = stage_.ask(coordinator, check::post(root_ + "/commit"), overtake).status;
    stage_.world.watch = nullptr;
    return status;
  }

  std::map<std::string, check::Item> houses_in(const check::Area& area) {
    const auto found = stage_.search(1, area).document.features;
    return {found.begin(), found.end()};
  }

  Stage stage_;
  std::vector<std::string> ids_;
  std::string root_;
  std::optional<Timestamp> base_;
};

TEST_P(MergingCommit, IsRefusedForALateClashAndLeavesItsBase) {
  EXPECT_EQ(commit_overtaken_by(patch(ids_[0], kFirstField, 7)), 409);
  EXPECT_EQ(houses_in(kFar).at(ids_[0]).fields[0], 7);
  EXPECT_EQ(base(), base_);
}

TEST_P(MergingCommit, KeepsALateChangeToAnotherField) {
  ASSERT_EQ(commit_overtaken_by(patch(ids_[0], kSecondField, 7)), 200);
  for (const Duration wait : {0s, 5s}) {
    stage_.world.run_for(wait);
    EXPECT_TRUE(houses_in(town(0)).empty());
    const auto houses = houses_in(kFar);
    for (const std::string& id : ids_) {
      EXPECT_EQ(houses.at(id).fields[0], 5);
      EXPECT_EQ(houses.at(id).fields[1], id == ids_[0] ? 7 : 1);
    }
  }
  EXPECT_EQ(base(), base_);
}

TEST_P(MergingCommit, WritesNothingBetweenWhereAFeatureWasAndIs) {
  const GroupId between = stage_.shard_of(kTowns / 2).id;
  bool written = false;
  stage_.world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView frame) {
    Decoder decoder(frame);
    if (decoder.read<FrameHead>().verb != replica::RaftMessage::kVerb) return;
    const auto sent = decoder.read<replica::RaftMessage>();
    const auto* append = std::get_if<raft::Append>(&sent.message.body);
    if (sent.group != between || append == nullptr) return;
    for (const raft::EntryView& entry : append->entries) {
      written |= entry.kind == raft::Kind::command &&
                 std::holds_alternative<command::Accept>(decode_command(entry.data, kFormat));
    }
  };
  EXPECT_EQ(stage_.ask(1, check::post(root_ + "/commit")).status, 200);
  stage_.world.watch = nullptr;
  EXPECT_FALSE(written);
}

TEST(StagedMerges, AreAllFoundBeforeTheyAreFolded) {
  constexpr size_t kHouses = 8000;
  Stage stage({.nodes = 3, .largest_commit = 2000});
  const std::vector<std::string> ids = stage.commit(1, std::vector(kHouses, house_in(town(0)))).document.ids;
  const std::string root = stage.open_workspace();
  for (const auto& [place, field] : {std::pair(root, kFirstField), std::pair(std::string(), kSecondField)}) {
    std::vector<check::Write> patches;
    for (const std::string& id : ids)
      patches.push_back({check::Write::Op::update, {check::Layer::roads, id}, {{}, {5, 5, 5}}, field});
    ASSERT_EQ(stage.ask(1, check::post(place + "/transactions", check::transaction_body({}, patches))).status,
              200);
  }
  ASSERT_EQ(stage.ask(1, check::post(root + "/commit")).status, 200);
  EXPECT_EQ(stage.search(1, town(0)).document.features.size(), kHouses);
}

TEST(LargeRebase, HasAsMuchTimeAsItsCommit) {
  Stage stage({.nodes = 3});
  const std::string id = stage.commit(1, {house_in(town(0))}).document.ids.at(0);
  const std::string root = stage.open_workspace();
  const std::string houses = check::transaction_body({}, std::vector(8000, house_in(town(1))));
  for (int batch = 0; batch < 6; ++batch)
    ASSERT_EQ(stage.ask(1, check::post(root + "/transactions", houses)).status, 200);
  for (const auto& [place, value] : {std::pair(root, 5U), std::pair(std::string(), 6U)}) {
    const check::Write patch{check::Write::Op::update, {check::Layer::roads, id}, {{}, {value}}, kFirstField};
    ASSERT_EQ(stage.ask(1, check::single_write(place, patch)).status, 204);
  }
  const std::string up_to = stage.ask(1, check::get(root + "/conflicts")).document.up_to;

  // Work takes no time here, so slow messages stand in for it.
  stage.for_each_env([](SimEnv& env) { env.send_delay = 200ms; });
  const Duration began = stage.world.now();
  const HttpRequest rebase = check::post(root + "/rebase", check::rebase_body(up_to, {}, "mine"));
  const Result<HttpResponse> reply = *stage.cluster.run(stage.cluster.send(0, rebase, 1min));
  EXPECT_EQ(reply->status, 200) << reply->body;
  EXPECT_GT(stage.world.now() - began, 8s);
}

TEST(LargeRebase, HasTimeForALargeImportIntoWhatItRead) {
  Stage stage({.nodes = 3});
  const std::string root = stage.open_workspace();
  ASSERT_EQ(stage.ask(1, check::get(root + check::items_target({.area = town(1)}, 10))).status, 200);
  for (int batch = 0; batch < 6; ++batch)
    ASSERT_EQ(stage.commit(1, std::vector(8000, house_in(town(1)))).status, 200);
  const std::string up_to = stage.ask(1, check::get(root + "/conflicts?limit=1")).document.up_to;
  const NodeId far = stage.shard_of(1).leader % 3 + 1;
  const auto rebase = [&] {
    const HttpRequest request = check::post(root + "/rebase", check::rebase_body(up_to, {}, "mine"));
    return (*stage.cluster.run(stage.cluster.send(far - 1, request, 1min)))->status;
  };

  stage.for_each_env([](SimEnv& env) { env.send_delay = 100ms; });
  EXPECT_EQ(rebase(), 200);
}

TEST(OldListing, IsNotKeptByThePinOfAFeedElsewhere) {
  constexpr Duration kWindow = 30s;
  Stage stage({.nodes = 3, .settings = {.recent_window = kWindow}});
  const Timestamp since = stage.search(1, town(4)).document.snapshot.value();
  for (int i = 0; i < 3; ++i) ASSERT_EQ(stage.commit(1, {house_in(town(4))}).status, 200);
  const std::string root = stage.open_workspace();
  ASSERT_EQ(stage.ask(1, check::get(root + check::items_target({.area = town(0)}, 10))).status, 200);
  ASSERT_EQ(stage.commit(1, std::vector(3, house_in(town(0)))).status, 200);
  const auto second_page = [&] {
    return stage.ask(1, check::get(root + "/conflicts?limit=1")).document.next;
  };
  const std::string replaced = second_page(), newest = second_page();

  stage.world.run_for(kWindow * 9 / 10);
  ASSERT_NE(stage.ask(1, check::get(check::changes_target({.area = town(4)}, since, 1))).document.next, "");
  ASSERT_EQ(stage.ask(1, check::get(replaced)).status, 200);
  stage.world.run_for(kWindow * 8 / 10);
  for (const NodeId node : {1, 2}) {
    EXPECT_EQ(stage.ask(node, check::get(replaced)).status, 410);
    EXPECT_EQ(stage.ask(node, check::get(newest)).document.conflicts.size(), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(WrittenOrStaged, MergingCommit, testing::Values(kLargestCommit, 1));

}  // namespace
}  // namespace varde::sim
