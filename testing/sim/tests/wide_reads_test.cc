// Pins, workspaces and commits that rest on the whole map, and yet visit few of its shards.
#include "shard/protocol/canvass.h"
#include "sim/narrow.h"

namespace varde::sim {
namespace {

const std::string kRoads = "/collections/" + check::collection_name("roads");

class NarrowWideReads : public Narrow {
 protected:
  NarrowWideReads() : Narrow({.nodes = 3}) {
    std::vector<Key> cuts;
    for (int32_t x = 1; x < kValley.east; ++x) cuts.push_back(key_at({x, 0}));
    EXPECT_EQ(stage_.ask(1, split_request(cuts)).status, 204);
    world_.run_for(10s);
  }

  size_t visits_of(HttpRequest request, Answered* answered = nullptr) {
    size_t visits = 0;
    world_.watch = [&](HostId, HostId, BytesView message) {
      visits +=
          std::set{StampRequest::kVerb, VoteRequest::kVerb, ReviewRequest::kVerb, FenceRequest::kVerb}.count(
              Decoder(message).read<Verb>());
    };
    const Answered reply = stage_.ask(1, std::move(request));
    world_.watch = {};
    EXPECT_LT(reply.status, 300) << reply.body;
    if (answered != nullptr) *answered = reply;
    return visits;
  }

  // It rests on there being no road in the valley, and adds one.
  check::Edit open_edit() {
    const Answered opened = stage_.ask(1, check::post("/workspaces", R"({"name":"w"})"));
    check::Edit edit{.id = opened.document.id, .base = *opened.document.base};
    const std::string root = "/workspaces/" + edit.id;
    EXPECT_EQ(stage_.ask(1, check::get(root + check::items_target({.area = kValley}, 10))).status, 200);
    edit.steps.emplace_back(check::Edit::Search{{.query = {.area = kValley}, .snapshot = edit.base}, true});
    check::Write write = house_in(town(0));
    const Answered wrote =
        stage_.ask(1, check::post(root + "/transactions", check::transaction_body({}, {write})));
    write.ref.id = wrote.document.ids.at(0);
    edit.steps.emplace_back(write);
    edit.written_at.push_back(*wrote.document.commit);
    return edit;
  }

  World& world_ = stage_.world;
};

TEST_F(NarrowWideReads, NoStepOfAnEditWithoutABoxVisitsEveryShard) {
  constexpr size_t kFew = 8;
  Answered reply;
  EXPECT_LT(visits_of({"PATCH", kRoads, {}, R"({"title":"Roads"})"}), kFew);
  EXPECT_LT(visits_of(check::post("/snapshots", "{}")), kFew);
  EXPECT_LT(visits_of(check::post("/workspaces", R"({"name":"w"})"), &reply), kFew);
  const std::string root = "/workspaces/" + reply.document.id;
  const Bytes insert = check::transaction_body({}, {house_in(town(2))});
  EXPECT_LT(visits_of(check::get(root + kRoads + "/items")), kFew);
  EXPECT_LT(visits_of(check::post(root + "/transactions", insert)), kFew);
  EXPECT_LT(visits_of(check::get(root + "/conflicts"), &reply), kFew);
  EXPECT_LT(visits_of(check::post(root + "/rebase", check::rebase_body(reply.document.up_to, {}, ""))), kFew);
  EXPECT_LT(visits_of(check::post(root + "/commit")), kFew);
  EXPECT_LT(visits_of(check::get(kRoads + "/items"), &reply), kFew);
  EXPECT_LT(visits_of(check::post("/transactions",
                                  check::transaction_body({reply.document.receipt}, {house_in(town(1))}))),
            kFew);
}

TEST_F(NarrowWideReads, AreListedAndDroppedAndClashLikeAnyOther) {
  const std::string root = "/workspaces/" + open_edit().id;
  ASSERT_EQ(commit(2, {house_in(town(4))}), 200);
  EXPECT_EQ(stage_.ask(1, check::post(root + "/commit")).document.conflicts.size(), 1);
  EXPECT_NE(stage_.ask(1, check::get(root + "/dependencies")).body.find(R"("search")"), std::string::npos);
  EXPECT_EQ(stage_.ask(1, {"DELETE", root + "/dependencies"}).status, 204);
  EXPECT_TRUE(stage_.ask(1, check::get(root + "/conflicts")).document.conflicts.empty());
}

TEST_F(NarrowWideReads, AreHeldToo) {
  ASSERT_EQ(stage_.ask(1, check::post("/workspaces/" + open_edit().id + "/hold")).status, 200);
  const Duration began = world_.now();
  EXPECT_EQ(commit(2, {house_in(town(4))}), 200);
  EXPECT_GT(world_.now() - began, 4s);
}

// Each finds the valley empty, and builds in a shard of which the other has no part.
TEST_F(NarrowWideReads, OfTwoTransactionsKeepThemApart) {
  const check::Evidence empty = search(1, kValley);
  int second = 0;
  const int first =
      commit(1, {house_in(town(1))}, {empty}, [&] { second = commit(2, {house_in(town(4))}, {empty}); });
  EXPECT_EQ(std::set({first, second}), std::set({200, 409}));
}

TEST_F(NarrowWideReads, OfAWorkspaceClashWithACommitJustAfterItsLastReview) {
  check::Edit edit = open_edit();
  bool reviewing = false;
  edit.commit_call.sent = world_.now();
  int second = 0;
  const Answered landed = stage_.ask(1, check::post("/workspaces/" + edit.id + "/commit"), [&] {
    world_.watch = [&](HostId, HostId, BytesView message) {
      reviewing |= Decoder(message).read<Verb>() == Question::kVerbOfTree;
    };
    ASSERT_TRUE(world_.run_until([&] { return reviewing; }, 1s));
    world_.watch = {};
    second = commit(2, {house_in(town(4))});
  });
  edit.commit_call.answered = world_.now();
  edit.commit = landed.document.commit;
  history_.edits.push_back(edit);
  EXPECT_EQ(second, 200);
  EXPECT_EQ(landed.status, 409);
}

}  // namespace
}  // namespace varde::sim
