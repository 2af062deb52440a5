// Commits on hundreds of shards, whose cost must be linear in them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "shard/protocol/messages.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr size_t kShards = 200, kNodes = 5;

class WideCommit : public testing::Test {
 protected:
  explicit WideCommit(ClusterOptions options = {.nodes = kNodes}, bool with_changes = true)
      : stage_(options) {
    std::vector<Key> cuts;
    for (int32_t index = 0; index < static_cast<int32_t>(kShards); ++index)
      cuts.push_back(key_at({index % 20 * 4, 2 + index / 20 * 4}));
    EXPECT_LT(stage_.ask(1, split_request(cuts)).status, 300);
    stage_.world.run_for(10s);
    const std::string everything = receipt_of_everything(with_changes);
    commit_ = check::post("/transactions", check::transaction_body({everything}, {house_in(town(0))}));
    stage_.world.watch = [this](HostId, HostId, BytesView message) {
      const auto verb = Decoder(message).read<Verb>();
      ++sent_[verb];
      bytes_[verb] += message.size();
    };
  }

  // Each shard then has a change that leaves the answer as it is, since a commit would skip one that has
  // none.
  std::string receipt_of_everything(bool with_changes = true) {
    constexpr check::Area kAll{0, 0, 80, 44};
    if (!with_changes) return stage_.search(1, kAll).document.receipt;
    check::Write blanket = river();
    blanket.item.shape->bounds = kAll;
    blanket.ref.id = stage_.commit(1, {blanket}).document.ids.at(0);
    const std::string receipt = stage_.search(1, kAll, "&properties=").document.receipt;
    EXPECT_EQ(stage_.commit(1, {{check::Write::Op::update, blanket.ref, {.fields = {77}}, 1}}).status, 200);
    stage_.world.run_for(30s);  // Until their votes are forgotten.
    return receipt;
  }

  std::map<Verb, size_t> sent_, bytes_;
  Stage stage_;
  HttpRequest commit_;
};

// It has no room for a feature in every shard, so it keeps to the format in which each has a part anyway.
class WideCommitInLittleMemory : public WideCommit {
 protected:
  WideCommitInLittleMemory()
      : WideCommit({.nodes = 3, .memory_bytes = 32 << 10, .release = {"0.3.0", 3}}, /*with_changes=*/false) {}
};

TEST_F(WideCommitInLittleMemory, IsNotRefusedForTheRoomThatItsOwnPartsTake) {
  const Answered reply = stage_.ask(1, commit_);
  EXPECT_EQ(reply.status, 200) << reply.body;
}

class WideReadInLittleMemory : public WideCommit {
 protected:
  WideReadInLittleMemory() : WideCommit({.nodes = 3, .memory_bytes = 32 << 10}, /*with_changes=*/false) {}
};

TEST_F(WideReadInLittleMemory, IsNotRefusedInTheNewestFormatEither) {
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

// A hold makes the anchor refuse, so it has no recovery of its own to run.
TEST_F(WideCommit, IsUndoneSoonThoughItsAnchorHasRefused) {
  constexpr check::Area kCorner{0, 0, 1, 1};
  const std::string root = stage_.open_workspace();
  ASSERT_EQ(stage_.ask(1, check::get(root + check::items_target({.area = kCorner}, 10))).status, 200);
  const std::string everything = receipt_of_everything();
  ASSERT_EQ(stage_.ask(1, check::post(root + "/hold")).status, 200);
  sent_.clear();
  Scope scope;
  const HttpRequest commit =
      check::post("/transactions", check::transaction_body({everything}, {house_in(kCorner)}));
  start(stage_.cluster.clients(), scope, stage_.cluster.send(0, commit, 1h));
  ASSERT_TRUE(stage_.world.run_until([&] { return sent_[VoteRequest::kVerb] > kShards / 2; }));
  stage_.world.run_for(150us);
  stage_.cluster.node(1).crash(Crash::process);
  stage_.world.run_for(6s);
  uint64_t prepared = 0;
  for (const ShardState& shard : stage_.cluster.shards(2)) prepared += shard.prepared;
  EXPECT_EQ(prepared, 0);
}

using OpenWideCommit = WideCommit;

TEST_F(OpenWideCommit, OfVeryManyReceiptsLandsAmongChangesThatAlterNoAnswer) {
  std::string filter = "&filter=a%3D7";
  for (int other = 0; other < 20; ++other) filter += "+OR+a%3D'" + std::string(200, 'x') + "'";
  const Answered none = stage_.search(1, {0, 0, 80, 44}, filter);
  ASSERT_EQ(none.status, 200) << none.body;
  const std::vector receipts(200, none.document.receipt);
  stage_.for_each_env([](SimEnv& env) { env.send_delay = 20ms; });
  ASSERT_EQ(stage_.commit(1, {house_in(town(0))}, receipts).status, 200);

  const auto keep_building = [&]() -> Task<> {
    for (const HttpRequest build =
             check::post("/transactions", check::transaction_body({}, {house_in(town(1))}));
         ;)
      std::ignore = co_await stage_.cluster.send(1, build, 11s);
  };
  Scope builders;
  for (int builder = 0; builder < 8; ++builder) builders.spawn(keep_building());
  const Answered commit = stage_.commit(1, {house_in(town(0))}, receipts);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(commit.status, 200), "429");
}

void search_beside_a_write_on_thousands_of_shards(uint64_t seed, Duration& longest) {
  Stage stage({}, seed);
  for (int32_t y = 10; y < 50; ++y) {
    std::vector<Key> cuts(60);
    for (int32_t x = 0; x < 60; ++x) cuts[x] = key_at({x, y});
    ASSERT_LT(stage.ask(1, split_request(cuts)).status, 300);
  }
  stage.world.run_for(30s);
  stage.world.costs = CpuCosts{};
  const auto keep_searching = [&]() -> Task<> {
    for (const HttpRequest search = check::get(check::items_target({.area = town(0)}, 10));;) {
      const Duration asked = stage.world.now();
      std::ignore = co_await stage.cluster.send(0, search, 11s);
      longest = std::max(longest, stage.world.now() - asked);
    }
  };
  Scope bystander;
  bystander.spawn(keep_searching());
  stage.world.run_for(1s);
  ASSERT_LT(longest, 100ms);
  check::Write county = house_in(town(0));
  county.item.shape = {.kind = check::Shape::Kind::rectangle, .bounds = {0, 10, 60, 50}};
  ASSERT_EQ(stage.commit(1, {county}).status, 200);
  stage.world.run_for(1s);
}

TEST(OpenNeighbours, AreNotKeptWaitingByAWriteOnThousandsOfShards) {
  Duration longest{};
  for (uint64_t seed = 1; seed <= 20 && longest < 100ms; ++seed)
    ASSERT_NO_FATAL_FAILURE(search_beside_a_write_on_thousands_of_shards(seed, longest));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest, 100ms), "");
}

}  // namespace
}  // namespace varde::sim
