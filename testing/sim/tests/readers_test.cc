// Standing readers: that they answer, what they cost, and that whatever happens to a shard reaches or
// dismisses them.
#include <gmock/gmock.h>
#include <simdjson.h>

#include "base/numbers.h"
#include "replication/protocol.h"
#include "shard/protocol/standing_grants.h"
#include "shard/readers/messages.h"
#include "sim/narrow.h"
#include "sim/rolling_upgrade.h"

namespace varde::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

class StandingReaders : public Narrow {
 protected:
  explicit StandingReaders(ClusterOptions options = {.nodes = 7, .settings = {.fewest_readers = 2}})
      : Narrow(options) {
    stage_.world.watch = [this](HostId from, HostId /*to*/, BytesView message) {
      constexpr Verb kByWayOfAFollower = 130;
      Decoder decoder(message);
      Verb verb = decoder.read<FrameHead>().verb;
      if (verb == kByWayOfAFollower) {
        decoder.read<std::pair<GroupId, HostId>>();
        verb = Decoder(decoder.read<BytesView>()).read<Verb>();
      }
      ++sent_[{node_of(from), verb}];
    };
    stage_.world.run_for(3s);
    shard_ = stage_.shard_of(0);
    if (const std::vector<NodeId> readers = all_readers().front(); !readers.empty())
      reader_ = readers.front();
  }

  // Of each shard on the map.
  std::vector<std::vector<NodeId>> all_readers(NodeId asking = 1) {
    simdjson::dom::parser parser;
    std::vector<std::vector<NodeId>> all;
    const std::string body = stage_.ask(asking, check::get("/cluster")).body;
    for (const simdjson::dom::element shard : parser.parse(body)["shards"].get_array()) {
      if (shard["bbox"].is_null()) continue;
      all.emplace_back();
      for (const uint64_t node : shard["readers"].get_array()) all.back().push_back(node);
    }
    return all;
  }

  size_t sent(Verb verb) const {
    size_t count = 0;
    for (const auto& [by, times] : sent_) count += by.second == verb ? times : 0;
    return count;
  }

  struct Found {
    int status = 0;
    size_t houses = 0;
    bool by_itself = false;  // It passed the search to nobody.
    std::string receipt;
  };
  // The checker judges it too.
  Found search_at(NodeId node, check::Area area = town(0)) {
    HttpRequest request = check::get(check::items_target({.area = area}, 1000));
    request.headers.emplace_back("varde-read", "here");
    if (!token_.empty()) request.headers.emplace_back("varde-session", token_);
    const size_t before = sent_[{node, SearchRequest::kVerb}];
    stage_.world.run_for(1us);
    check::Read read{.call = {1, 1, !token_.empty(), stage_.world.now()}, .query = {.area = area}};
    const HttpResponse reply = *stage_.cluster.call(node, std::move(request));
    if (reply.status != 200) return {reply.status};
    token_ = find_header(reply.headers, "varde-session");
    const check::Document document = *check::parse_document(reply.body);
    read.call.answered = stage_.world.now();
    read.snapshot = document.snapshot;
    read.answer.insert(document.features.begin(), document.features.end());
    history_.reads.push_back(read);
    return {200, document.features.size(), sent_[{node, SearchRequest::kVerb}] == before, document.receipt};
  }
  Found search_afresh_at(NodeId node, check::Area area = town(0)) {
    token_.clear();
    return search_at(node, area);
  }
  void build(check::Area area = town(0)) { ASSERT_EQ(commit(shard_.leader, {house_in(area)}), 200); }
  void expect_answer(NodeId node, size_t houses, check::Area area = town(0)) {
    const Found found = search_afresh_at(node, area);
    EXPECT_EQ(found.houses, houses);
    EXPECT_TRUE(found.by_itself) << "node " << node;
  }
  // Builds between searches, which come often enough for standing grants.
  void build_and_search(int times, check::Area built, std::initializer_list<check::Area> searched) {
    for (int i = 0; i < times; ++i) {
      build(built);
      for (const check::Area& area : searched) EXPECT_EQ(search_at(reader_, area).status, 200);
      stage_.world.run_for(20ms);
    }
  }
  int change_settings(const std::string& patch) {
    return stage_.ask(1, {"PATCH", "/cluster/settings", {{"content-type", "application/json"}}, patch})
        .status;
  }

  ShardState shard_;
  NodeId reader_ = 0;  // Of the first town.
  std::string token_;
  std::map<std::pair<NodeId, Verb>, size_t> sent_;
};
using NarrowReaders = StandingReaders;

constexpr check::Area kWest{0, 0, 1, 1}, kEast{5, 5, 6, 6};  // Of the first town.

TEST_F(StandingReaders, StandBesideTheVotersAndLackNoAcknowledgedCommit) {
  EXPECT_THAT(all_readers(), Each(SizeIs(2)));
  EXPECT_THAT(shard_.replicas, Not(Contains(reader_)));
  for (size_t houses = 1; houses <= 3; ++houses) {
    build();
    for (const std::vector<NodeId> readers = all_readers().front(); const NodeId node : readers)
      expect_answer(node, houses);
  }
}

TEST_F(StandingReaders, GiveReceiptsThatGuardAgainstPhantoms) {
  const Found empty = search_at(reader_);
  ASSERT_TRUE(empty.by_itself);
  build();
  EXPECT_EQ(stage_.commit(reader_, {house_in(town(1))}, {empty.receipt}).status, 409);
}

TEST_F(StandingReaders, CostNextToNothingUntilTheyAreSearched) {
  sent_.clear();
  stage_.world.run_for(30s);
  EXPECT_EQ(sent(ReaderFeeds::kVerb), 0);
  EXPECT_LE(sent(ReaderSubscriptions::kVerb), 2 * kTowns);
  for (int i = 0; i < 160; ++i) {
    build();
    stage_.world.run_for(100ms);
  }
  EXPECT_THAT(sent(ReaderFeeds::kVerb), testing::AllOf(testing::Ge(2), testing::Le(6)));
  EXPECT_EQ(sent(ReaderRequest::kVerb), 0);
  expect_answer(reader_, 160);
}

TEST_F(NarrowReaders, InUseGetLogAndGrantInOneMessageAndAskForNothing) {
  build_and_search(10, town(0), {town(0)});
  sent_.clear();
  const Duration began = stage_.world.now();
  build_and_search(50, town(0), {town(0)});
  EXPECT_LE(sent(ReaderFeeds::kVerb), (stage_.world.now() - began) / kGrantGap + 8);
  EXPECT_EQ(sent(ReaderRequest::kVerb) + sent(SearchRequest::kVerb), 0);
}

TEST_F(NarrowReaders, FollowASplitAndGoOnWithBothParts) {
  ASSERT_EQ(change_settings(R"({"fewestReaders":4})"), 200);
  stage_.world.run_for(5s);
  for (const std::vector<NodeId> readers = all_readers().front(); const NodeId node : readers) {
    reader_ = node;
    build_and_search(10, kEast, {kWest, kEast});
  }
  stage_.split_at(4, 4);
  build_and_search(5, kEast, {kWest});
  stage_.world.run_for(2s);
  // The parts have moved apart, and some readers have come to vote.
  const std::vector<std::vector<NodeId>> readers = all_readers();
  const auto reads_both = [&](NodeId node) {
    return std::ranges::count(readers[1], node) > 0 && std::ranges::count(shard_.replicas, node) == 0;
  };
  const auto both = std::ranges::find_if(readers[0], reads_both);
  ASSERT_NE(both, readers[0].end());
  reader_ = *both;
  build_and_search(30, kEast, {kWest});
  build_and_search(30, kEast, {kWest, kEast});
  expect_answer(reader_, 105, kEast);
  expect_answer(reader_, 105);
}

TEST_F(NarrowReaders, MakeUpForFeedsThatAreLost) {
  build_and_search(10, town(0), {town(0)});
  stage_.world.cut(shard_.leader, reader_);
  build();
  stage_.world.run_for(120ms);
  stage_.world.heal();
  stage_.world.run_for(60ms);
  build_and_search(10, town(0), {town(0)});
  expect_answer(reader_, 21);
}

TEST_F(StandingReaders, StopAnsweringWithoutALeader) {
  build_and_search(10, town(0), {town(0)});
  for (const NodeId voter : shard_.replicas) stage_.cluster.node(voter).pause(true);
  stage_.world.run_for(250ms);
  EXPECT_NE(search_at(reader_).status, 200);
}

TEST_F(StandingReaders, CountForNoMajorityAndHoldUpNoCommit) {
  const std::vector<NodeId> readers = all_readers().front();
  for (const NodeId node : readers) stage_.cluster.node(node).pause(true);
  const Duration began = stage_.world.now();
  build();
  EXPECT_LT(stage_.world.now() - began, 20ms);
  for (const NodeId node : readers) stage_.cluster.node(node).pause(false);
  for (const NodeId voter : shard_.replicas) stage_.cluster.node(voter).pause(voter != shard_.leader);
  EXPECT_NE(stage_.commit(shard_.leader, {house_in(town(0))}).status, 200);
}

TEST_F(StandingReaders, GoOnFromTheNextLeadersLog) {
  build_and_search(10, town(0), {town(0)});
  stage_.world.run_for(3s);
  build();
  sent_.clear();
  stage_.cluster.node(shard_.leader).crash(Crash::process);
  stage_.world.run_for(3s);
  ASSERT_EQ(commit(reader_, {house_in(town(0))}), 200);
  expect_answer(reader_, 12);
  EXPECT_EQ(sent(replica::ReadSnapshot::kVerb), 0);
}

TEST_F(StandingReaders, AreCopiedAgainAfterARestartOnAnyDisk) {
  SimNode& node = stage_.cluster.node(reader_);
  const SimNode::Image old = node.image();
  size_t houses = 0;
  for (const std::function<void()>& meanwhile : std::initializer_list<std::function<void()>>{
           [] {}, [&] { node.restore(old); }, [&] { node.replace_disks(); }}) {
    node.crash(Crash::process);
    stage_.world.run_for(2s);
    build();
    meanwhile();
    node.start();
    stage_.world.run_for(8s);
    expect_answer(all_readers().front().front(), ++houses);
  }
}

TEST_F(StandingReaders, AreReplacedWhenTheirNodeDiesOrIsDrained) {
  const NodeId drained = all_readers().front().back();
  ASSERT_LT(stage_.ask(1, {"PUT", fmt::format("/cluster/nodes/{}/drain", drained)}).status, 300);
  stage_.cluster.node(reader_).crash(Crash::process);
  stage_.world.run_for(40s);
  const std::vector<std::vector<NodeId>> readers = all_readers(shard_.leader);
  EXPECT_THAT(readers, Each(testing::AllOf(SizeIs(2), Not(Contains(reader_)), Not(Contains(drained)))));
  build();
  expect_answer(readers.front().front(), 1);
}

TEST_F(StandingReaders, AreDismissedByTheSettings) {
  EXPECT_EQ(change_settings(R"({"mostReaders":1})"), 422);
  EXPECT_EQ(change_settings(R"({"mostReaders":25})"), 422);
  ASSERT_EQ(change_settings(R"({"fewestReaders":0})"), 200);
  stage_.world.run_for(5s);
  EXPECT_THAT(all_readers(), Each(IsEmpty()));
  sent_.clear();
  build();
  EXPECT_FALSE(search_at(reader_).by_itself);
  stage_.world.run_for(2min);
  EXPECT_EQ(sent(ReaderFeeds::kVerb) + sent(ReaderSubscriptions::kVerb), 0);
}

TEST_F(StandingReaders, FollowMerges) {
  for (int32_t index = 0; index < kTowns; ++index) build(town(index));
  stage_.world.run_for(5min);
  const std::vector<std::vector<NodeId>> readers = all_readers();
  ASSERT_LT(readers.size(), kTowns);
  for (const NodeId node : readers.front()) expect_answer(node, 1);
  for (const NodeId node : readers.back()) expect_answer(node, 1, town(kTowns - 1));
}

TEST_F(StandingReaders, ForgetWhatAnOverrideHasLost) {
  std::vector<NodeId> lost = shard_.replicas;
  const NodeId survivor = lost[lost[0] == shard_.leader ? 1 : 0];
  std::erase(lost, survivor);
  stage_.cluster.node(survivor).crash(Crash::process);
  stage_.world.run_for(3s);
  for (int i = 0; i < 3; ++i) build();
  expect_answer(reader_, 3);
  for (const NodeId node : lost) {
    stage_.cluster.node(node).crash(Crash::process);
    stage_.cluster.node(node).replace_disks();
  }
  for (const NodeId node : shard_.replicas) stage_.cluster.node(node).start();
  stage_.world.run_for(5s);
  for (const NodeId node : shard_.replicas)
    stage_.ask(reader_,
               check::post(fmt::format("/cluster/nodes/{}/trust-disk", node), R"({"acceptLoss":true})"));
  ASSERT_LT(stage_.time_until_writable(survivor, town(0)), 1min);
  history_.reads.clear();
  history_.transactions.clear();
  for (size_t houses = 2; houses < 12; ++houses) {
    ASSERT_EQ(stage_.commit(survivor, {house_in(town(0))}).status, 200);
    EXPECT_EQ(search_afresh_at(reader_).houses, houses);
    stage_.world.run_for(1s);
  }
  expect_answer(all_readers().front().front(), 11);
  history_.reads.clear();
}

// Nobody counts on a reader's having heard of it, as on a voter's.
TEST_F(StandingReaders, ShowNothingOfACollectionThatWasDeletedBehindTheirBacks) {
  build_and_search(10, town(0), {town(0)});
  for (NodeId node = 1; node <= stage_.cluster.nodes(); ++node) {
    if (node != shard_.leader && node != reader_) stage_.world.cut(node, reader_);
  }
  stage_.world.cut(shard_.leader, reader_);
  stage_.world.run_for(3s);
  ASSERT_EQ(stage_.ask(shard_.leader, {"DELETE", "/collections/" + check::collection_name("roads")}).status,
            204);
  stage_.world.heal();
  EXPECT_NE(search_afresh_at(reader_).status, 200);
}

TEST_F(StandingReaders, AreNamedInTheRoutesOfAPopularShard) {
  const auto standing = [&] {
    HttpRequest request = check::get(check::items_target({.area = town(0)}, 100));
    request.headers = {{"varde-near", format_hex(key_at({1, 1}))}, {"varde-readers", "?"}};
    const HttpResponse reply = *stage_.cluster.call(shard_.leader, std::move(request));
    return std::string(find_header(reply.headers, "varde-readers"));
  };
  EXPECT_EQ(standing(), "");
  for (int i = 0; i < 50; ++i) standing();
  EXPECT_THAT(standing(), testing::HasSubstr(fmt::format("http://node{}.test:7400 0", reader_)));
}

struct ReadersInASmallCluster : StandingReaders {
  ReadersInASmallCluster() : StandingReaders({.nodes = 7}) {}
};

TEST_F(ReadersInASmallCluster, AreNotKeptUnasked) { EXPECT_THAT(all_readers(), Each(IsEmpty())); }

}  // namespace
}  // namespace varde::sim
