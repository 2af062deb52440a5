// Races that were once merged wrongly, each at its smallest.
#include <gmock/gmock.h>

#include "check/rehearsal.h"
#include "sim/stage.h"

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

class Races : public testing::Test {
 protected:
  Races() { stage_.cluster.run(layer_.create(user_)); }

  Finale play(const Rehearsal& rehearsal, Way way) {
    return stage_.cluster.run(rehearse(user_, layer_, rehearsal, way)).value().value();
  }

  std::string verdict() {
    std::string all;
    for (const auto& some : {recorder_.history.complaints, layer_.find_violations()}) {
      for (const auto& [promise, detail] : some) all += detail;
    }
    return all;
  }

  Stage stage_;
  Recorder recorder_{stage_.cluster};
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
  stage_.cluster.run(rehearse_revert(user_, layer_, race));
  EXPECT_EQ(verdict(), "");
}

TEST_F(Races, MineGivesOneMapByEveryWay) {
  const Rehearsal race{{just({Kind::split, 0, 9}), fix(0, 4)}, fix(0, 5), {just({Kind::border, 0, 9, 2})}};
  EXPECT_TRUE(agree(play(race, Way::workspace), play(race, Way::sync)));
}

}  // namespace
}  // namespace varde::sim
