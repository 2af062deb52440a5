// A PATCH that meets another's check of rules takes nothing from that request, and nothing over from it.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

// The collection has a unique key on "ref". Its features all have the same "kind".
class BesideACheck : public testing::Test {
 protected:
  BesideACheck() {
    const Bytes wells = R"({"id":"wells","indexes":[{"fields":["ref"],"unique":true}]})";
    EXPECT_EQ(stage_.ask(1, check::post("/collections", wells)).status, 201);
    for (int count = 0; count < 2; ++count) EXPECT_EQ(add_a_well(), 201);
    stage_.world.run_for(10s);
    keeper_ = *stage_.cluster.run(stage_.cluster.survey(1, 10s)).value()->catalogue.begin();
  }

  int add_a_well() {
    const Bytes well =
        R"({"type":"Feature","geometry":{"type":"Point","coordinates":[1,1]},"properties":{"kind":1}})";
    return stage_.ask(1, check::post("/collections/wells/items", well)).status;
  }

  // The second request comes while the check of the first waits for a shard. Returns its status.
  int overlap(Bytes first, Bytes second) {
    stage_.world.isolate(keeper_);
    EXPECT_EQ(stage_.ask(keeper_, {"PATCH", "/collections/wells", {}, std::move(first)}).status, 202);
    stage_.world.after(100ms, [&] { stage_.world.heal(); });
    const int status = stage_.ask(keeper_, {"PATCH", "/collections/wells", {}, std::move(second)}).status;
    stage_.world.run_for(30s);
    return status;
  }
  void delete_during(Bytes change) {
    stage_.world.isolate(keeper_);
    ASSERT_EQ(stage_.ask(keeper_, {"PATCH", "/collections/wells", {}, std::move(change)}).status, 202);
    stage_.world.after(100ms, [&] { stage_.world.heal(); });
    ASSERT_EQ(stage_.ask(keeper_, {"DELETE", "/collections/wells"}).status, 204);
  }
  void undelete() {
    CollectionId id = 0;
    stage_.cluster.node(keeper_).for_each_catalogue(
        [&](const catalog::Editions& copy) { id = copy.state().view.shelved.begin()->first; });
    ASSERT_EQ(stage_.ask(keeper_, check::post(fmt::format("/cluster/deleted-collections/{}/undelete", id),
                                              R"({"as":"wells"})"))
                      .status /
                  100,
              2);
    stage_.world.run_for(30s);
  }
  std::string get(const std::string& part) {
    return stage_.ask(1, check::get("/collections/wells" + part)).body;
  }

 private:
  Stage stage_{{.settings = {.replicas = 1, .repair_after = 1h}}};
  NodeId keeper_ = 1;  // Of the catalogue.
};

TEST_F(BesideACheck, ATitleLeavesTheSchemaThatWaits) {
  EXPECT_EQ(
      overlap(R"({"schema":{"properties":{"depth":{}}},"addIndexes":[{"fields":["code"],"unique":true}]})",
              R"({"title":"renamed"})"),
      200);
  EXPECT_THAT(get(""), HasSubstr("renamed"));
  EXPECT_THAT(get("/schema"), HasSubstr("depth"));
}

TEST_F(BesideACheck, CallingItOffLeavesTheKeyThatItWouldHaveEnded) {
  EXPECT_EQ(overlap(R"({"indexes":[{"fields":["code"],"unique":true}]})",
                    R"({"dropIndexes":[{"fields":["code"]}]})"),
            200);
  EXPECT_THAT(get(""), HasSubstr(R"(["ref"])"));
  EXPECT_THAT(get(""), Not(HasSubstr(R"(["code"])")));
}

TEST_F(BesideACheck, ADeletionEndsItForGood) {
  delete_during(R"({"title":"renamed","indexes":[{"fields":["code"],"unique":true}]})");
  undelete();
  EXPECT_THAT(get(""), HasSubstr(R"(["ref"])"));
  EXPECT_THAT(get(""), Not(HasSubstr("renamed")));
}

TEST_F(BesideACheck, AnUnenforcedSchemaDoesNotShareItsFailure) {
  EXPECT_EQ(overlap(R"({"addIndexes":[{"fields":["kind"],"unique":true}]})",
                    R"({"schema":{"properties":{"depth":{}}}})"),
            200);
  EXPECT_THAT(get(""), HasSubstr("refused"));
  EXPECT_THAT(get("/schema"), HasSubstr("depth"));
}

TEST_F(BesideACheck, DroppingAKeyThatItDropsTooDoesNotShareItsFailure) {
  EXPECT_EQ(overlap(R"({"indexes":[{"fields":["kind"],"unique":true}]})",
                    R"({"title":"renamed","dropIndexes":[{"fields":["ref"]}]})"),
            200);
  EXPECT_EQ(add_a_well(), 201);
  EXPECT_THAT(get(""), HasSubstr("renamed"));
  EXPECT_THAT(get(""), Not(HasSubstr(R"(["ref"])")));
}

}  // namespace
}  // namespace varde::sim
