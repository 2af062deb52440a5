// Hosts that cannot reach the catalogue's leader, or come back changed.
#include "catalog/test_cluster.h"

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
