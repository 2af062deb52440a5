// Nothing is left of an expired commit, so a revert must ask wherever one could have had the timestamp.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "check/timeline.h"
#include "shard/kept.h"
#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

class LoneCommit : public testing::Test {
 protected:
  static constexpr Duration kWindow = 10s;
  static constexpr int kApart = 511;

  explicit LoneCommit(const Release& release = kNewRelease)
      : stage_({.nodes = 1, .settings = {.recent_window = kWindow}, .release = release}) {
    EXPECT_EQ(stage_.ask(1, check::post("/collections", R"({"id":"c0","historySeconds":3600})")).status, 201);
  }

  void make_collections(int first, int last) {
    for (int i = first; i <= last; ++i)
      ASSERT_EQ(stage_.ask(1, check::post("/collections", fmt::format(R"({{"id":"c{}"}})", i))).status, 201);
  }
  void drop(int collection) {
    ASSERT_EQ(stage_.ask(1, {"DELETE", fmt::format("/collections/c{}", collection)}).status, 204);
  }
  Timestamp commit() {
    const std::string body = R"({"writes":[{"op":"insert","collection":"c0","feature":)"
                             R"({"type":"Feature","geometry":null,"properties":{}}}]})";
    return stage_.ask(1, check::post("/transactions", body)).document.commit.value();
  }
  int revert(Timestamp at) {
    return stage_.cluster.call(1, check::post("/commits/" + check::describe(at) + "/revert"))->status;
  }

  Stage stage_;
};

TEST_F(LoneCommit, MustBePickedOnceACollectionWithItsResidueHasExpired) {
  make_collections(1, kApart - 1);
  const Timestamp older = commit();
  stage_.world.run_for(3 * kWindow);
  EXPECT_EQ(revert(older), 201);
  make_collections(kApart, kApart);
  const Timestamp newer = commit();
  EXPECT_EQ(revert(newer), 201);
  stage_.world.run_for(3 * kWindow);
  EXPECT_EQ(revert(newer), 409);
}

TEST_F(LoneCommit, MustBePickedIfACollectionWithItsResidueHasBeenDeletedSince) {
  make_collections(1, kApart);
  const Timestamp before = commit();
  drop(kApart - 1);
  EXPECT_EQ(revert(before), 201);
  drop(kApart);
  EXPECT_EQ(revert(before), 409);
  stage_.world.run_for(3s);
  const Timestamp after = commit();
  stage_.world.run_for(3 * kWindow);
  EXPECT_EQ(revert(after), 201);
}

class OpenLoneCommit : public LoneCommit {};

// Otherwise it can share its timestamp with a commit in whose collections it leaves no trace.
TEST_F(OpenLoneCommit, OfAWorkspaceNamesACollectionThatItChanged) {
  constexpr CollectionId kChanged = 3;  // After the stage's roads and c0.
  make_collections(1, 1);
  const auto land = [&](bool takes_one_back) {
    const std::string root = stage_.open_workspace();
    const auto add_to = [&](const std::string& collection) {
      return *stage_.cluster.call(1, check::post(root + "/collections/" + collection + "/items",
                                                 R"({"type":"Feature","geometry":null,"properties":{}})"));
    };
    if (takes_one_back) {
      const std::string made(find_header(add_to("c0").headers, "location"));
      EXPECT_EQ(stage_.cluster.call(1, {"DELETE", made.substr(made.find(root))})->status, 204);
    }
    EXPECT_EQ(add_to("c1").status, 201);
    return raw(stage_.ask(1, check::post(root + "/commit")).document.commit.value()) % kResidues;
  };
  ASSERT_EQ(land(false), residue_of(kChanged, true));
  const uint64_t residue = land(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(residue, residue_of(kChanged, true)), "");
}

class OlderLoneCommit : public LoneCommit {
 protected:
  OlderLoneCommit() : LoneCommit(kSecondRelease) {}
};

TEST_F(OlderLoneCommit, MustBePickedEvenIfItsTimestampLooksNew) {
  constexpr CollectionId kId = 2;  // After the stage's roads.
  stage_.world.run_for(90s);       // Until every node is known to stamp its commits.
  Timestamp older = commit();
  while (raw(older) % kResidues != residue_of(kId, false)) older = commit();
  EXPECT_EQ(revert(older), 201);

  SimNode& node = stage_.cluster.node(1);
  node.retire();
  ASSERT_TRUE(stage_.world.run_until([&] { return !node.up(); }, 1min));
  node.install(kNewRelease);
  node.start();
  stage_.world.run_for(90s);
  const Timestamp newer = commit();
  ASSERT_EQ(raw(newer) % kResidues, raw(older) % kResidues);
  stage_.world.run_for(3 * kWindow);
  EXPECT_EQ(revert(older), 409);
  EXPECT_EQ(revert(newer), 201);
}

}  // namespace
}  // namespace varde::sim
