#include "coordinator/search/host_clocks.h"

#include "catalog/tests/test_cluster.h"
#include "shard/protocol/canvass.h"

namespace varde {
namespace {

using AskingHosts = catalog::TestCluster;

TEST_F(AskingHosts, ANodeThatWasNotAskedIsMissedWhateverItsId) {
  std::map<NodeId, HostClocks> clocks;
  const auto serve = [&](NodeId id) {
    clocks.try_emplace(id, nodes_.at(id)->rpc, nodes_.at(id)->member.router(), catalog(id));
    nodes_.at(id)->member.router().hosts().serve<TeamsRequest>(
        [](const TeamsRequest& /*request*/) -> Task<TeamsRequest::Reply> { co_return {}; });
  };
  const auto has_heard_all = [&] { return static_cast<bool>(run(5, clocks.at(5).fresh_time(soon(5)))); };
  found(3);
  start(5);
  for (const NodeId id : {1, 2, 3, 5}) serve(id);
  world_.run_for(5s);
  ASSERT_TRUE(has_heard_all());

  world_.isolate(5);
  start(4);
  serve(4);
  world_.isolate(5);  // From the newcomer too, or news would go round by it.
  world_.run_for(5s);
  ASSERT_EQ(catalog(5).hosts().size(), 4);
  world_.heal();
  EXPECT_FALSE(has_heard_all());
  world_.run_for(15s);
  EXPECT_TRUE(has_heard_all());
}

}  // namespace
}  // namespace varde
