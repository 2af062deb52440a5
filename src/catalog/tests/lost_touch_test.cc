// Hosts that cannot reach the catalogue's leader, or come back changed.
#include "catalog/tests/test_cluster.h"

namespace varde::catalog {
namespace {

using LostTouch = TestCluster;

TEST_F(LostTouch, ARevocationGoesRoundACutLink) {
  found(3);
  ASSERT_TRUE(run(1, admin(1).set_account("kari", Account{}, soon(1))));
  world_.run_for(3s);
  const NodeId leader = node_of(status().catalog_leader), apart = leader % 3 + 1;
  ASSERT_TRUE(catalog(apart).view().accounts.contains("kari"));
  world_.cut(leader, apart);
  world_.cut(apart, leader);
  ASSERT_TRUE(run(leader, admin(leader).set_account("kari", std::nullopt, soon(leader))));
  world_.run_for(5s);
  EXPECT_FALSE(catalog(apart).view().accounts.contains("kari"));
}

class Revocation : public TestCluster {
 protected:
  // Node 4 has the catalogue only as a cache. It is large, so the cache rests long after each save.
  void SetUp() override {
    found(4);
    ASSERT_TRUE(run(1, admin(1).set_account(std::string(1 << 20, 'x'), Account{}, soon(1))));
    ASSERT_TRUE(run(1, admin(1).set_account("kari", Account{}, soon(1))));
    world_.run_for(60s);
    ASSERT_TRUE(run(1, admin(1).set_account("ola", Account{}, soon(1))));
    world_.run_for(3s);
  }

  std::vector<NodeId> revoke_and_name_the_unconfirmed() {
    EXPECT_TRUE(run(1, admin(1).set_account("kari", std::nullopt, soon(1))));
    return *run(1, admin(1).announce(soon(1)));
  }
};

TEST_F(Revocation, ThatANodeHasConfirmedOutlastsItsRestart) {
  ASSERT_TRUE(revoke_and_name_the_unconfirmed().empty());
  crash(4, sim::Crash::power);
  world_.isolate(4);
  start(4);
  EXPECT_TRUE(catalog(4).view().accounts.contains("ola"));
  EXPECT_FALSE(catalog(4).view().accounts.contains("kari"));
}

TEST_F(Revocation, IsNotConfirmedByANodeThatCannotSaveIt) {
  nodes_.at(4)->env.disk().faults.sync_failure = 1;
  EXPECT_EQ(revoke_and_name_the_unconfirmed(), std::vector<NodeId>{4});
}

TEST_F(LostTouch, AStartWithoutACertificateRevokesNone) {
  certificate_ = 7;
  found(1);
  world_.run_for(3s);
  crash(1);
  certificate_ = 0;
  start(1);
  world_.run_for(5s);
  ASSERT_TRUE(catalog(1).has_answered());
  EXPECT_TRUE(catalog(1).view().barred.certificates.empty());
}

}  // namespace
}  // namespace varde::catalog
