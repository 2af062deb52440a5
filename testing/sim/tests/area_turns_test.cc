// Fixes that crowd into a few small areas take turns there, and others do not wait for them.
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

class AreaTurns : public testing::Test {
 protected:
  AreaTurns() : leader_(stage_.shard_of(0).leader) { stage_.world.network = {3ms, 3ms}; }

  static HttpRequest read_for_a_fix(const check::Area& area) {
    HttpRequest request = check::get(check::items_target({.area = area}, 10'000));
    request.headers.emplace_back("varde-read", "leader");
    return request;
  }

  Task<> keep_fixing(check::Area area) {
    while (true) {
      const Result<HttpResponse> read = co_await stage_.cluster.send(leader_ - 1, read_for_a_fix(area), 11s);
      const Bytes body =
          check::transaction_body({check::parse_document(read->body)->receipt}, {house_in(area)});
      ++statuses_[(co_await stage_.cluster.send(leader_ - 1, check::post("/transactions", body), 11s))
                      ->status];
    }
  }

  void crowd_in() {
    for (int32_t fixer = 0; fixer < 12; ++fixer) fixers_.spawn(keep_fixing({fixer % 2, 0, fixer % 2, 0}));
    stage_.world.run_for(1s);
  }

  Duration time_to_read(const check::Area& area) {
    const Duration began = stage_.world.now();
    EXPECT_EQ(stage_.ask(leader_, read_for_a_fix(area)).status, 200);
    return stage_.world.now() - began;
  }

  Stage stage_{{.nodes = 3}};
  NodeId leader_;
  std::map<int, size_t> statuses_;
  Scope fixers_;
};

TEST_F(AreaTurns, ACrowdMeetsFewConflicts) {
  crowd_in();
  statuses_.clear();
  stage_.world.run_for(5s);
  EXPECT_GT(statuses_[200], 300);
  EXPECT_LT(statuses_[409], statuses_[200] / 10);
}

TEST_F(AreaTurns, OtherAreasDoNotWait) {
  const Duration alone = time_to_read({5, 5, 5, 5});
  crowd_in();
  EXPECT_LT(time_to_read({5, 5, 5, 5}), 2 * alone);
}

TEST_F(AreaTurns, ASearchWithoutACommitHoldsNobodyForLong) {
  crowd_in();
  time_to_read({5, 5, 5, 5});
  EXPECT_LT(time_to_read({5, 5, 5, 5}), 100ms);
}

}  // namespace
}  // namespace varde::sim
