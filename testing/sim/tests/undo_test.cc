// Nothing is left of an expired commit, so a revert must ask wherever one could have had the timestamp.
#include <gtest/gtest.h>

#include "check/timeline.h"
#include "shard/protocol/stamps.h"
#include "sim/backup.h"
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

TEST(LargeRevert, MayOutlastTheRecentWindow) {
  Stage stage({.settings = {.recent_window = 2s}, .largest_commit = 8});
  const std::string roads = "/collections/" + check::collection_name("roads") + "/items";
  const Bytes road =
      fmt::format(R"({{"type":"Feature","geometry":null,"properties":{{"text":"{}"}}}})", Bytes(20'000, 'x'));
  std::vector<std::string> made;
  while (made.size() < 6000) {
    const std::string place(
        find_header(stage.cluster.call(1, check::post(roads, road))->headers, "location"));
    made.push_back(place.substr(place.find(roads)));
  }
  const std::string workspace = stage.open_workspace();
  for (const std::string& path : made) ASSERT_EQ(stage.ask(1, {"DELETE", workspace + path}).status, 204);
  const Timestamp landed = stage.ask(1, check::post(workspace + "/commit")).document.commit.value();

  stage.world.network.latency = 40ms;
  const Duration began = stage.world.now();
  const HttpRequest revert = check::post("/commits/" + check::describe(landed) + "/revert");
  const Result<HttpResponse> reply = stage.cluster.run(stage.cluster.send(0, revert, 5min)).value();
  EXPECT_EQ(reply->status, 201) << reply->body;
  EXPECT_GT(stage.world.now() - began, 15s);
}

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

TEST_F(LoneCommit, NeedsNoPickForAWorkspaceThatTookBackItsFirstCollection) {
  const std::string id = stage_.commit(1, {house_in(town(0))}).document.ids.at(0),
                    root = stage_.open_workspace();
  const auto set_to = [&](const std::string& place, uint64_t value) {
    return stage_.ask(1, check::single_write(place, {check::Write::Op::update, {.id = id}, {{}, {value}}, 1}))
        .status;
  };
  ASSERT_EQ(set_to(root, 2), 204);
  ASSERT_EQ(set_to("", 3), 204);
  const Bytes feature = R"({"type":"Feature","geometry":null,"properties":{}})";
  ASSERT_EQ(stage_.ask(1, check::post(root + "/collections/c0/items", feature)).status, 201);
  const std::string listed = stage_.ask(1, check::get(root + "/conflicts")).document.up_to;
  ASSERT_EQ(stage_.ask(1, check::post(root + "/rebase", check::rebase_body(listed, {}, "theirs"))).status,
            200);
  const Timestamp landed = stage_.ask(1, check::post(root + "/commit")).document.commit.value();
  stage_.world.run_for(3 * kWindow);
  EXPECT_EQ(revert(landed), 201);
}

// Its timestamp speaks of a collection in which it has left no trace. No schedule makes two landings meet in
// one nanosecond, so the first is moved to the time of the second in a backup.
TEST_F(LoneCommit, MustBePickedBesideAnExpiredWorkspaceThatTookBackItsFirstCollection) {
  make_collections(1, 1);
  ASSERT_EQ(stage_.cluster.call(1, {"PATCH", "/cluster/settings", {}, R"({"undoSeconds":10})"})->status, 200);
  const auto add = [&](const std::string& root, const std::string& collection) {
    const HttpResponse reply =
        *stage_.cluster.call(1, check::post(root + "/collections/" + collection + "/items",
                                            R"({"type":"Feature","geometry":null,"properties":{}})"));
    const std::string made(find_header(reply.headers, "location"));
    return made.substr(made.find(root));
  };
  const auto land = [&](const std::string& root) {
    return stage_.ask(1, check::post(root + "/commit")).document.commit.value();
  };
  const std::string expiring = stage_.open_workspace(), lasting = stage_.open_workspace();
  ASSERT_EQ(stage_.cluster.call(1, {"DELETE", add(expiring, "c0")})->status, 204);
  add(expiring, "c1");
  add(lasting, "c0");
  const Timestamp first = land(expiring), second = land(lasting);
  stage_.world.run_for(3 * kWindow);
  ASSERT_EQ(revert(first), 410);
  ASSERT_EQ(revert(second), 201);

  Backup backup = *stage_.cluster.run(take_backup(stage_.cluster)).value();
  for (Bytes& page : backup.pages) {
    auto versions = decode_trusted<std::vector<LayerVersion>>(page);
    for (LayerVersion& version : versions) {
      if (version.begin == first && version.layer == kLandingsLayer)
        std::tie(version.begin, version.end) = std::pair(second, second + 1ns);
    }
    page = encode(versions);
  }
  World world(2);
  Cluster restored(world, {.nodes = 1});
  ASSERT_TRUE(restore_into(restored, backup));
  const auto revert_with = [&](const std::string& query) {
    return restored.call(1, check::post("/commits/" + check::describe(second) + "/revert" + query))->status;
  };
  EXPECT_EQ(revert_with(""), 409);
  EXPECT_EQ(revert_with("?pick=" + expiring.substr(expiring.rfind('/') + 1)), 410);
  EXPECT_EQ(revert_with("?pick=" + lasting.substr(lasting.rfind('/') + 1)), 201);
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
