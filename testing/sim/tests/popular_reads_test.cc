// Searches without a token that reach a follower of a much searched shard.
#include <gmock/gmock.h>

#include "shard/protocol/messages.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

HttpRequest search() { return check::get(check::items_target({.area = town(0)}, 100)); }

Task<> search_once(Cluster& cluster, NodeId node) {
  std::ignore = co_await cluster.send(node - 1, search(), 1s);
}

Task<> keep_searching(Cluster& cluster, NodeId node) {
  for (Scope searches;; co_await cluster.sleep(5ms)) searches.spawn(search_once(cluster, node));
}

TEST(PopularReads, AFollowerAnswersItselfAndMissesNoCommit) {
  Stage stage({.nodes = 3});
  const NodeId leader = stage.shard_of(0).leader, follower = leader % 3 + 1;
  size_t passed_on = 0;
  stage.world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
    passed_on += Decoder(message).read<Verb>() == SearchRequest::kVerb ? 1 : 0;
  };
  const auto houses_found = [&] {
    return check::parse_document(stage.cluster.call(follower, search())->body)->features.size();
  };
  EXPECT_EQ(houses_found(), 0);
  EXPECT_EQ(passed_on, 1);

  Scope crowd;
  crowd.spawn(keep_searching(stage.cluster, follower));
  stage.world.run_for(500ms);
  passed_on = 0;
  stage.world.run_for(5s);
  EXPECT_EQ(passed_on, 0);
  for (size_t houses = 1; houses <= 20; ++houses) {
    ASSERT_EQ(stage.commit(leader, {house_in(town(0))}).status, 200);
    EXPECT_EQ(houses_found(), houses);
  }
}

}  // namespace
}  // namespace varde::sim
