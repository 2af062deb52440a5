// Whoever becomes sound in a group has its bulletin.
#include "replication/bulletin.h"

#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

class PostedBulletin : public testing::Test {
 protected:
  void SetUp() override {
    for (const NodeId node : {1, 2, 3}) cluster_.rpc(node).learn_format(kFormat);
    ASSERT_TRUE(cluster_.write());
    cluster_.world.run_for(2s);
    for (const NodeId node : {1, 2, 3}) {
      images_.push_back(cluster_.disk(node).image());
      cluster_.replicas(node).bulletin().post(posted_);
      ASSERT_TRUE(cluster_.world.run(cluster_.replicas(node).bulletin().durable()));
    }
  }
  bool has_it(NodeId node) { return cluster_.replicas(node).bulletin().newest() == posted_; }

  const BulletinRecord posted_{7, "roads"};
  Cluster cluster_{3, 4};
  std::vector<sim::SimDisk::Image> images_;
};

TEST_F(PostedBulletin, ReachesANewMember) {
  Group& group = *cluster_.replicas(cluster_.leader()).find(kGroup);
  ASSERT_TRUE(cluster_.finish(group.reconfigure({host(1), host(2), host(3), host(4)})));
  EXPECT_TRUE(has_it(4));
}

TEST_F(PostedBulletin, OutlivesPowerCutsThatRollBackEachDiskInTurn) {
  for (const NodeId old : {1, 2, 3}) {
    for (const NodeId node : {1, 2, 3}) cluster_.crash(node, sim::Crash::power);
    cluster_.disk(old).restore(images_[old - 1]);
    for (const NodeId node : {1, 2, 3}) cluster_.start(node);
    ASSERT_FALSE(has_it(old));
    EXPECT_TRUE(has_it(cluster_.await_leader()));
    cluster_.world.run_for(2s);
    EXPECT_TRUE(has_it(old));
  }
}

}  // namespace
}  // namespace varde::replica::test
