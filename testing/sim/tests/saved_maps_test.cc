// A restore gives the map that was saved, whatever became of its collections while that went on.
#include <gmock/gmock.h>

#include "coordinator/archive/restore_plan.h"
#include "sim/archive.h"
#include "sim/backup.h"
#include "sim/narrow.h"

namespace varde::sim {
namespace {

class NarrowSaving : public Narrow {
 protected:
  NarrowSaving() : Narrow({.settings = {.recent_window = 2s}}) {}

  void keep_history(Duration span) {
    HttpRequest request = check::post(roads_, fmt::format(R"({{"historySeconds":{}}})", span / 1s));
    request.method = "PATCH";
    EXPECT_EQ(stage_.ask(1, request).status, 200);
  }

  Cluster& cluster_ = stage_.cluster;
  const std::string roads_ = "/collections/" + check::collection_name("roads");
};

TEST_F(NarrowSaving, ABackupHasTheHistoryOfWhatIsPurgedMeanwhile) {
  keep_history(1h);
  const Answered built = stage_.commit(1, {house_in(town(0))});
  const std::string house = roads_ + "/items/" + built.document.ids.at(0);
  ASSERT_EQ(stage_.ask(1, {"DELETE", house}).status, 204);
  stage_.world.run_for(10s);
  const Manifest manifest = *cluster_.run(begin_backup(cluster_)).value();
  ASSERT_EQ(stage_.ask(1, {"DELETE", roads_}).status, 204);
  const std::string original = fmt::format("/cluster/deleted-collections/{}", manifest.collections.at(0).id);
  ASSERT_EQ(stage_.ask(1, {"DELETE", original}).status, 204);
  stage_.world.run_for(5s);
  const Backup backup = *cluster_.run(finish_backup(cluster_, manifest)).value();

  World world(2);
  Cluster restored(world, {});
  ASSERT_TRUE(restore_into(restored, backup));
  const std::string then = fmt::format("?snapshot={:016x}", raw(built.document.commit.value()));
  if (restored.call(1, check::get(house + then))->status != 200)
    history_.complaints.push_back({"backup", "it lacks a house that its history had"});
}

TEST_F(NarrowSaving, AMomentInsideALinkHasTheCollectionsOfThatMoment) {
  keep_history(1h);
  ASSERT_TRUE(cluster_.run(start_archive(cluster_, {.step = 1min})).value());
  stage_.world.run_for(10s);
  const Timestamp moment = stage_.commit(1, {house_in(town(0))}).document.commit.value();
  stage_.world.run_for(100ms);
  keep_history(2h);
  ASSERT_EQ(stage_.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  stage_.world.run_for(10s);

  SimObjects& objects = *stage_.world.objects;
  const Manifest saved = archive::plan_restore(objects, *archive::list_links(objects), moment)->manifest;
  if (saved.collections.size() != 1 || saved.collections.front().history != 1h)
    history_.complaints.push_back({"backup", "it has definitions that came after its moment"});
}

}  // namespace
}  // namespace varde::sim
