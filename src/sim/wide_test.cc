// Commits on hundreds of shards, whose cost must be linear in them.
#include <gtest/gtest.h>

#include "shard/messages.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr size_t kShards = 200, kNodes = 5;

class WideCommit : public testing::Test {
 protected:
  explicit WideCommit(ClusterOptions options = {.nodes = kNodes}) : stage_(options) {
    std::vector<Key> cuts;
    for (int32_t index = 0; index < static_cast<int32_t>(kShards); ++index)
      cuts.push_back(key_at({index % 20 * 4, 2 + index / 20 * 4}));
    EXPECT_LT(stage_.ask(1, split_request(cuts)).status, 300);
    stage_.world.run_for(10s);
    const std::string everything = stage_.search(1, {0, 0, 80, 44}).document.receipt;
    commit_ = check::post("/transactions", check::transaction_body({everything}, {house_in(town(0))}));
    stage_.world.watch = [this](HostId, HostId, BytesView message) {
      const auto verb = Decoder(message).read<Verb>();
      ++sent_[verb];
      bytes_[verb] += message.size();
    };
  }

  std::map<Verb, size_t> sent_, bytes_;
  Stage stage_;
  HttpRequest commit_;
};

class WideCommitInLittleMemory : public WideCommit {
 protected:
  WideCommitInLittleMemory() : WideCommit({.nodes = 3, .memory_bytes = 32 << 10}) {}
};

TEST_F(WideCommitInLittleMemory, IsNotRefusedForTheRoomThatItsOwnPartsTake) {
  const Answered reply = stage_.ask(1, commit_);
  EXPECT_EQ(reply.status, 200) << reply.body;
}

TEST_F(WideCommit, DoesNotTellEachPartOfAllTheOthers) {
  ASSERT_EQ(stage_.ask(1, commit_).status, 200);
  ASSERT_GT(sent_[VoteRequest::kVerb], kShards / 2);
  EXPECT_LT(bytes_[VoteRequest::kVerb], 200 * kShards);
}

TEST_F(WideCommit, IsForgottenWithAFewQuestionsFromEachHost) {
  ASSERT_EQ(stage_.ask(1, commit_).status, 200);
  ASSERT_GT(sent_[VoteRequest::kVerb], kShards / 2);
  stage_.world.run_for(30s);
  EXPECT_GT(sent_[OldestPreparedRequest::kVerb], 0);
  EXPECT_LT(sent_[OldestPreparedRequest::kVerb], 2 * kNodes * kShards);
}

TEST_F(WideCommit, IsFinishedForItsCoordinatorByAFewOfItsParts) {
  Scope scope;
  start(stage_.cluster.clients(), scope, stage_.cluster.send(0, commit_, 1h));
  ASSERT_TRUE(stage_.world.run_until([&] { return sent_[VoteRequest::kVerb] > kShards / 2; }));
  stage_.world.run_for(150us);
  stage_.cluster.node(1).crash(Crash::process);
  EXPECT_LT(stage_.time_until_writable(2, {0, 0, 80, 44}), 3s);
  stage_.world.run_for(5s);
  EXPECT_GT(sent_[FinishRequest::kVerb], kShards / 2);
  EXPECT_LT(sent_[VoteRequest::kVerb], 2 * kNodes * kShards);
}

TEST_F(WideCommit, IsFinishedSoonThoughItsAnchorHasHeardTheOutcome) {
  for (NodeId victim = 1; victim <= 2; ++victim) {
    const std::string everything = stage_.search(3, {0, 0, 80, 44}).document.receipt;
    const HttpRequest commit =
        check::post("/transactions", check::transaction_body({everything}, {house_in(town(0))}));
    sent_.clear();
    Scope scope;
    start(stage_.cluster.clients(), scope, stage_.cluster.send(victim - 1, commit, 1h));
    ASSERT_TRUE(stage_.world.run_until([&] { return sent_[FinishRequest::kVerb] > 0; }));
    stage_.world.run_for(20us);
    stage_.cluster.node(victim).crash(Crash::process);
    EXPECT_LT(stage_.time_until_writable(3, {0, 0, 80, 44}), 5s);
    stage_.cluster.node(victim).start();
    stage_.world.run_for(10s);
  }
}

}  // namespace
}  // namespace varde::sim
