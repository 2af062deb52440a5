// Node 3 has the only copy of a commit that an override under 0.4.0 gave up, and returns after the upgrade.
#include <gtest/gtest-spi.h>

#include "replication/group/replica.h"
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

class PassedOver : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.write());
    cluster_.crash(1);  // So that it does not lead, and knows the term of the lost commit.
    ASSERT_TRUE(cluster_.write());
    cluster_.start(1);
    ASSERT_TRUE(cluster_.catches_up(1));
    cluster_.world.run_for(2s);
    cluster_.crash(1);
    ASSERT_TRUE(cluster_.write());
    for (const NodeId node : {2, 3}) cluster_.crash(node);
    cluster_.oracle.applied[kGroup].pop_back();
    cluster_.oracle.acknowledged.clear();
    cluster_.oracle.leaders.clear();
    cluster_.start(1);
    cluster_.replace(2);
    // That release's override only ended doubts.
    for (const NodeId node : {1, 2}) {
      cluster_.world.run_for(3s);
      cluster_.replicas(node).for_each(
          [](Group& group, Machine* /*machine*/) { dynamic_cast<Replica&>(group).trust(); });
    }
    ASSERT_TRUE(cluster_.write());
    cluster_.format = kFormat;
    for (const NodeId node : {1, 2}) cluster_.crash(node);
    for (const NodeId node : {1, 2}) cluster_.start(node);
    ASSERT_TRUE(cluster_.write());
  }

  bool keeps_its_copy(Duration catalogue_takes) {
    cluster_.start(3);
    cluster_.rpc(3).serve<AskOverrides>([&](HostId /*from*/, AskOverrides /*request*/) {
      return name_an_old_override(cluster_.env(3), catalogue_takes);
    });
    EXPECT_TRUE(cluster_.catches_up(3));
    return std::ranges::any_of(*cluster_.disk(3).list(),
                               [](const std::string& name) { return AsideFile::id_in(name) != 0; });
  }

 private:
  static Task<Result<AskOverrides::Reply>> name_an_old_override(Env& env, Duration after) {
    co_await sleep(env, after);
    co_return AskOverrides::Reply{1};
  }

  Cluster cluster_{3, 3, 1, Cluster::small_limits(), /*format=*/4};
};

TEST_F(PassedOver, KeepsItsCopyIfTheCatalogueAnswers) { EXPECT_TRUE(keeps_its_copy(1s)); }

// A known issue.
using OpenPassedOver = PassedOver;

TEST_F(OpenPassedOver, KeepsItsCopyIfTheCatalogueIsSlow) {
  const bool is_kept = keeps_its_copy(8s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

}  // namespace
}  // namespace varde::replica::test
