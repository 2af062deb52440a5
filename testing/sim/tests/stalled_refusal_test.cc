// A refusal is recorded under its retry key before it is told, and that shard may stand still for a while.
#include <gtest/gtest.h>

#include "base/env/promises.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

class StalledRefusal : public testing::Test {
 protected:
  // With node 2 paused and node 3 gone in order, no shard has a majority.
  HttpResponse ask_during_a_stall_of(Duration stall) {
    stage_.cluster.node(3).retire();
    while (stage_.cluster.node(3).up()) stage_.world.run_for(10ms);
    stage_.cluster.node(2).pause(true);
    stage_.world.after(stall, [this] { stage_.cluster.node(2).pause(false); });
    const Duration began = stage_.world.now();
    const HttpResponse reply = **stage_.cluster.run(stage_.cluster.send(0, request_, 1min));
    EXPECT_LT(stage_.world.now() - began, kAnswerWithin);
    return reply;
  }

  Stage stage_{{.nodes = 3}};
  HttpRequest request_ =
      check::with_retry_key(check::post("/transactions", R"({"writes":[{"op":"paint"}]})"), 1);
};

TEST_F(StalledRefusal, WaitsAsLongAsACommitWould) {
  const HttpResponse refusal = ask_during_a_stall_of(4s);
  EXPECT_EQ(refusal.status, 400) << refusal.body;
  EXPECT_EQ(stage_.ask(2, request_).body, refusal.body);
}

TEST_F(StalledRefusal, IsInDoubtInTimeIfTheStallLasts) {
  const HttpResponse reply = ask_during_a_stall_of(30s);
  EXPECT_EQ(reply.status, 504);
  EXPECT_NE(reply.body.find("majority"), std::string::npos) << reply.body;
}

}  // namespace
}  // namespace varde::sim
