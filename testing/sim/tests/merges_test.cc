// Races of splits, joins and fixes, each at its smallest, and across a restore.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "check/rehearsal.h"
#include "sim/backup.h"

namespace varde::sim {
namespace {

using namespace check;
using Kind = Stroke::Kind;

Rehearsal::Drawing just(Stroke stroke) {
  return [stroke](const Stretches& /*map*/) { return stroke; };
}
Rehearsal::Drawing fix(int cell, uint64_t value, int track = 0) {
  return just({.track = track, .fix = {{cell, 0, value}}});
}

// It runs the world until each request is answered, so its clients never wait, and can be moved to another.
class Restorable final : public Gateway {
 public:
  [[nodiscard]] size_t nodes() const override { return site_->cluster.nodes(); }
  [[nodiscard]] Duration now() const override { return elapsed_ + site_->world.now(); }
  Task<> sleep(Duration duration) override { co_return site_->world.run_for(duration); }
  Task<Result<HttpResponse>> send(size_t node, HttpRequest request, Duration /*timeout*/) override {
    co_return site_->cluster.call(static_cast<NodeId>(node + 1), std::move(request));
  }

  void back_up() { backup_ = *site_->cluster.run(take_backup(site_->cluster)).value(); }
  void restore() {
    elapsed_ = now();
    site_.reset();
    site_.emplace(static_cast<uint64_t>(elapsed_.count()));
    VARDE_CHECK(restore_into(site_->cluster, backup_));
  }

 private:
  struct Site {
    explicit Site(uint64_t seed) : world(seed) { world.run_for(2s); }
    World world;
    Cluster cluster{world, {}};
  };
  std::optional<Site> site_{std::in_place, 1};
  Duration elapsed_{};
  Backup backup_;
};

template <class T>
T run(Task<T> task) {
  std::optional<T> result;
  Scope scope;
  scope.spawn([](Task<T> task, std::optional<T>& result) -> Task<> { result = co_await std::move(task); }(
                                                             std::move(task), result));
  return std::move(result).value();
}

class Races : public testing::Test {
 protected:
  Races() { run(layer_.create(user_)); }

  Finale play(const Rehearsal& rehearsal, Way way) {
    return run(rehearse(user_, layer_, rehearsal, way)).value();
  }

  std::string verdict() {
    std::string all;
    for (const auto& some : {recorder_.history.complaints, layer_.find_violations()}) {
      for (const auto& [promise, detail] : some) all += detail;
    }
    return all;
  }

  Restorable cluster_;
  Recorder recorder_{cluster_};
  User user_{recorder_, 1, /*uses_token=*/false};
  TrackLayer layer_{"races", recorder_.options};
};

TEST_F(Races, APlainSplitAndAFixMergeUnaskedByEveryWay) {
  const Rehearsal::Drawing split = just({Kind::split, 0, 4});
  for (const Way way : {Way::workspace, Way::sync, Way::import}) {
    for (const Rehearsal& race : {Rehearsal{{}, split, {fix(0, 5)}}, Rehearsal{{}, fix(0, 5), {split}}}) {
      const Outcome outcome = play(race, way).outcome;
      EXPECT_TRUE(outcome.is_done && !outcome.was_asked);
    }
  }
  EXPECT_EQ(verdict(), "");
}

TEST_F(Races, AnAdjustedSplitDoesNotLoseAFix) {
  const Stroke split{
      .kind = Kind::split, .track = kWindingTrack, .place = 1, .renames = true, .is_adjusted = true};
  play({{}, fix(0, 5, kWindingTrack), {just(split)}}, Way::sync);
  EXPECT_EQ(verdict(), "");
}

TEST_F(Races, AReplacementDoesNotInheritAFix) {
  play({{}, fix(0, 5), {just({.kind = Kind::replacement, .fix = {{0, 1, 7}}})}}, Way::workspace);
  EXPECT_EQ(verdict(), "");
}

TEST_F(Races, ARevertOfAFixStaysOffAStretchThatWasJoinedAndMovedSince) {
  const Rehearsal race{{just({Kind::split, kWindingTrack, 4})},
                       fix(0, 5, kWindingTrack),
                       {just({Kind::border, kWindingTrack, 4, 5}), just({Kind::move, kWindingTrack, 5})}};
  run(rehearse_revert(user_, layer_, race));
  EXPECT_EQ(verdict(), "");
}

TEST_F(Races, MineGivesOneMapByEveryWay) {
  const Rehearsal race{{just({Kind::split, 0, 9}), fix(0, 4)}, fix(0, 5), {just({Kind::border, 0, 9, 2})}};
  EXPECT_TRUE(agree(play(race, Way::workspace), play(race, Way::sync)));
}

TEST_F(Races, EndAsTheyWouldHaveWithoutARestoreThatLosesNothing) {
  Random random(1);
  for (int round = 0; round < 60; ++round) {
    const Way way = std::array{Way::workspace, Way::sync, Way::import}[round % 3];
    Rehearsal race = draw_rehearsal(random, recorder_, way, round % 2);
    const Finale plain = play(race, way);
    race.interlude = [&] {
      cluster_.back_up();
      cluster_.restore();
    };
    const Finale restored = play(race, way);
    EXPECT_EQ(restored.outcome.is_done, plain.outcome.is_done) << round;
    EXPECT_EQ(restored.outcome.was_asked, plain.outcome.was_asked) << round;
    EXPECT_TRUE(agree(restored, plain)) << round;
  }
  EXPECT_EQ(verdict(), "");
}

TEST_F(Races, AFixOfAPieceThatARestoreHasLostStaysOffTheRest) {
  const auto split_after_a_backup = [&](const Stretches& /*map*/) {
    cluster_.back_up();
    return Stroke{Kind::split, 0, 4};
  };
  play({.before = {split_after_a_backup}, .mine = fix(0, 5), .interlude = [&] { cluster_.restore(); }},
       Way::sync);
  EXPECT_EQ(verdict(), "");
}

}  // namespace
}  // namespace varde::sim
