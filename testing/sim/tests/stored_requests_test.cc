// The catalogue keeps only the newest records of keyed requests, and shards have the others.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/backup.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::with_retry_key;

// Sends so many keyed requests that are refused that the older records leave the catalogue.
void flood(Cluster& cluster, const std::string& missing) {
  constexpr uint64_t kAtOnce = 100;
  for (uint64_t sent = 0; sent <= kKeptKeyedRequests; sent += kAtOnce) {
    std::vector<Task<Result<HttpResponse>>> calls;
    for (uint64_t key = sent; key < sent + kAtOnce; ++key)
      calls.push_back(cluster.send(0, with_retry_key({"DELETE", missing}, 1000 + key), 10s));
    const auto replies = cluster.run(all(cluster.clients(), std::move(calls))).value();
    for (const Result<HttpResponse>& reply : replies) ASSERT_EQ(reply->status, 404);
  }
  cluster.world().run_for(8s);
}

// Returns a node that still runs.
NodeId crash_all_but_the_catalogue(Stage& stage) {
  const Survey survey = *stage.cluster.run(stage.cluster.survey(1, 10s)).value();
  for (NodeId id = 1; id <= stage.cluster.nodes(); ++id) {
    if (!survey.catalogue.contains(id)) stage.cluster.node(id).crash(Crash::process);
  }
  stage.world.run_for(3s);
  return *survey.catalogue.begin();
}

TEST(StoredRequests, KeepARepeatedDeletionFromASuccessorAlsoAfterARestore) {
  Stage stage;
  const HttpRequest deletion = with_retry_key({"DELETE", "/collections/wells"}, 1);
  ASSERT_EQ(stage.ask(1, deletion).status, 404);
  flood(stage.cluster, "/collections/none");
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  EXPECT_EQ(stage.cluster.call(2, deletion)->status, 404);

  const Backup backup = *stage.cluster.run(take_backup(stage.cluster)).value();
  EXPECT_LE(backup.manifest.requests.size(), kKeptKeyedRequests);
  World world(2);
  Cluster restored(world, {});
  ASSERT_TRUE(restore_into(restored, backup));
  EXPECT_EQ(restored.call(2, deletion)->status, 404);
  EXPECT_EQ(restored.call(2, with_retry_key({"DELETE", "/collections/wells"}, 2))->status, 204);
}

TEST(StoredRequests, GiveAReleasedPinsFirstAnswer) {
  Stage stage;
  const HttpRequest pinning = with_retry_key(check::post("/snapshots", "{}"), 1);
  const Answered pin = stage.ask(1, pinning);
  const HttpRequest release = with_retry_key({"DELETE", "/snapshots/" + pin.document.id}, 2);
  ASSERT_EQ(stage.cluster.call(1, release)->status, 204);
  flood(stage.cluster, "/snapshots/0000000000000001");
  EXPECT_EQ(stage.ask(2, pinning).body, pin.body);
  EXPECT_EQ(stage.cluster.call(3, release)->status, 204);
  EXPECT_EQ(stage.ask(1, check::get("/snapshots/" + pin.document.id)).status, 404);
}

TEST(StoredRequests, KeepAWriteToAMissingCollectionRefused) {
  Stage stage;
  const HttpRequest write = with_retry_key(
      check::post("/collections/wells/items", R"({"type":"Feature","geometry":null,"properties":{}})"), 1);
  ASSERT_EQ(stage.ask(1, write).status, 404);
  flood(stage.cluster, "/collections/none/items/a");
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  EXPECT_EQ(stage.ask(2, write).status, 404);
  EXPECT_EQ(stage.ask(2, with_retry_key(check::post(write.target, write.body), 2)).status, 201);
}

// The catalogue cannot tell this request from that of the next test.
TEST(StoredRequests, AnOldOneIsNotTakenForNewWhileItsShardIsDown) {
  Stage stage({.nodes = 9, .settings = {.repair_after = 1h}});
  const HttpRequest deletion = with_retry_key({"DELETE", "/collections/wells"}, 1);
  ASSERT_EQ(stage.ask(1, deletion).status, 404);
  flood(stage.cluster, "/collections/none");
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  const NodeId asked = crash_all_but_the_catalogue(stage);
  EXPECT_THAT(stage.ask(asked, deletion).status, testing::AnyOf(503, 504));
  for (NodeId id = 1; id <= stage.cluster.nodes(); ++id) stage.cluster.node(id).start();
  stage.world.run_for(10s);
  EXPECT_EQ(stage.ask(asked, check::get("/collections/wells/items")).status, 200);
}

TEST(OpenStoredRequests, ANewOneNeedsOnlyTheCatalogue) {
  Stage stage({.nodes = 9, .settings = {.repair_after = 1h}});
  flood(stage.cluster, "/collections/none");
  const NodeId asked = crash_all_but_the_catalogue(stage);
  const HttpRequest deletion{"DELETE", "/collections/none"};
  ASSERT_EQ(stage.ask(asked, deletion).status, 404);
  const int status = stage.ask(asked, with_retry_key(deletion, 1)).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 404), "503");
}

}  // namespace
}  // namespace varde::sim
