// A workspace's commit that its client gave up on may still be running, or arrive at any later time.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;
using testing::SizeIs;

// A workspace that built in town 4 because town 0 was empty, which it no longer is.
struct Clash {
  explicit Clash(ClusterOptions options = {}) : stage(options) {
    stage.ask(1, check::get(root + check::items_target({.area = town(0)}, 10)));
    stage.ask(1, check::post(root + "/transactions", check::transaction_body({}, {house_in(town(4))})));
    intruder.id = stage.commit(1, {house_in(town(0))}).document.ids.at(0);
  }

  [[nodiscard]] HttpRequest commit(uint64_t key) const {
    return check::with_retry_key(check::post(root + "/commit"), key);
  }
  int rebase(const std::string& up_to) {
    return stage.ask(1, check::post(root + "/rebase", check::rebase_body(up_to, {}, "mine"))).status;
  }
  size_t landed() { return stage.search(1, town(4)).document.features.size(); }

  Stage stage;
  std::string root = stage.open_workspace();
  check::Ref intruder{check::Layer::roads};
};

TEST(RefusedLanding, IsRefusedAgainAfterARebase) {
  Clash clash({.settings = {.recent_window = 5s}});
  const Answered refusal = clash.stage.ask(1, clash.commit(1));
  ASSERT_THAT(refusal.document.conflicts, SizeIs(1));
  ASSERT_EQ(clash.rebase(refusal.document.up_to), 200);
  EXPECT_EQ(clash.stage.ask(2, clash.commit(1)).body, refusal.body);

  const std::string up_to = clash.stage.ask(1, check::get(clash.root + "/conflicts")).document.up_to;
  clash.stage.world.run_for(20s);
  EXPECT_EQ(clash.stage.ask(3, clash.commit(1)).status, 409) << "once the refusal's history is gone";
  EXPECT_EQ(clash.landed(), 0);
  EXPECT_EQ(clash.rebase(up_to), 200) << "the editor's listing is still pinned";

  EXPECT_EQ(clash.stage.ask(1, clash.commit(2)).status, 200);
  EXPECT_EQ(clash.landed(), 1);
}

TEST(RefusedRebase, LeavesTheEditorsListingPinnedWhenAnAbandonedTryArrives) {
  Clash clash({.settings = {.recent_window = 5s}});
  const auto list = [&] { return clash.stage.ask(1, check::get(clash.root + "/conflicts")).document.up_to; };
  HttpRequest unanswered = check::with_retry_key(
      check::post(clash.root + "/rebase", fmt::format(R"({{"upTo":"{}"}})", list())), 1);
  ASSERT_EQ(clash.stage.ask(1, unanswered).status, 409);
  const std::string up_to = list();
  unanswered.gone = [] { return true; };
  EXPECT_EQ(clash.stage.ask(2, unanswered).status, 409);
  clash.stage.world.run_for(20s);
  EXPECT_EQ(clash.rebase(up_to), 200);
}

TEST(RefusedLanding, AndATryThatFindsTheClashUndoneAgree) {
  std::set<int> verdicts;
  for (Duration delay = 0ms; delay < 8ms; delay += 200us) {
    SCOPED_TRACE(fmt::format("the clash is undone {} microseconds after the first try", delay / 1us));
    Clash clash;
    Stage& stage = clash.stage;
    Scope scope;
    const auto first = start(stage.cluster.clients(), scope, stage.cluster.send(0, clash.commit(1), 10s));
    stage.world.run_for(delay);
    stage.cluster.node(1).pause(true);
    ASSERT_EQ(stage.commit(2, {{Write::Op::erase, clash.intruder}}).status, 200);
    const int verdict = stage.ask(2, clash.commit(1)).status;
    stage.cluster.node(1).pause(false);

    EXPECT_EQ((*stage.world.run(first))->status, verdict);
    EXPECT_EQ(clash.landed(), verdict == 200 ? 1 : 0);
    verdicts.insert(verdict);
  }
  EXPECT_THAT(verdicts, testing::ElementsAre(200, 409));
}

// Their node stalls at one moment after another, while a commit lands the workspace and releases its base.
TEST(Landing, DoesNotMakeOtherRequestsLookRefusedOrExpired) {
  const std::vector<Write> writes{river()};
  for (Duration delay = 0ms; delay < 3ms; delay += 100us) {
    SCOPED_TRACE(fmt::format("the node stalls {} microseconds after the requests", delay / 1us));
    Stage stage({.nodes = 6, .settings = {.recent_window = 2s}});
    const std::string root = stage.open_workspace();
    const HttpRequest search = check::get(root + check::items_target({.area = kValley}, 10));
    const HttpRequest commit = check::post(root + "/commit");
    ASSERT_EQ(stage.ask(1, search).status, 200);
    const check::Ref ref{
        check::Layer::roads,
        stage.ask(1, check::post(root + "/transactions", check::transaction_body({}, writes)))
            .document.ids.at(0)};
    stage.world.run_for(1900ms);

    Scope scope;
    const auto send = [&](HttpRequest request) {
      return start(stage.cluster.clients(), scope, stage.cluster.send(5, std::move(request), 10s));
    };
    const auto again = send(commit), read = send(search);
    const auto write = send(check::single_write(root, {Write::Op::update, ref, {.fields = {2}}, 1}));
    stage.world.run_for(delay);
    stage.cluster.node(6).pause(true);
    ASSERT_EQ(stage.ask(1, commit).status, 200);
    stage.world.run_for(900ms);
    stage.cluster.node(6).pause(false);

    EXPECT_EQ((*stage.world.run(again))->status, 200);
    EXPECT_THAT((*stage.world.run(read))->status, testing::AnyOf(200, 404));
    EXPECT_THAT((*stage.world.run(write))->status, testing::AnyOf(204, 404));
  }
}

}  // namespace
}  // namespace varde::sim
