// Merges written by hand: each is right as it stands, and breaks one invariant once it is spoilt.
#include "check/merge_checker.h"

#include <gmock/gmock.h>

#include "check/rehearsal.h"

namespace varde::check {
namespace {

using testing::HasSubstr;

Stretch road(int from, int to, uint64_t a = 1, uint64_t b = 1) { return {{0, from, to}, {a, b}}; }

// It lists just what lands.
Merge answered(Merge merge, std::set<std::string> contested, Choice choice = Choice::mine) {
  ListedClash& clash = merge.clashes.emplace_back("x");
  for (const Stretches* side : {&merge.base, &merge.mine, &merge.theirs}) {
    for (const auto& [id, one] : *side)
      clash.members[id] = {find_in(merge.theirs, id), find_in(merge.result, id)};
  }
  clash.contested = std::move(contested);
  clash.answer = choice;
  return merge;
}

std::string verdict(const Merge& merge) { return find_breach(merge, {{"p", "x"}, {"q", "x"}}).value_or(""); }

const Stretches kWhole{{"x", road(0, 8)}}, kMySplit{{"x", road(0, 4)}, {"p", road(4, 8)}},
    kTheirSplit{{"x", road(0, 6)}, {"q", road(6, 8)}}, kPair{{"x", road(0, 4)}, {"y", road(4, 8, 2)}};

TEST(MergeChecker, AFixReachesEveryPiece) {
  Merge merge{kWhole, kMySplit, {{"x", road(0, 8, 5)}}, {{"x", road(0, 4, 5)}, {"p", road(4, 8, 5)}}};
  EXPECT_EQ(verdict(merge), "");
  merge.result["p"] = road(4, 8);
  EXPECT_THAT(verdict(merge), HasSubstr("invariant 1: unasked, cell 4"));
}

TEST(MergeChecker, AFixDoesNotSpreadOverAJoinUnasked) {
  const Merge merge{kPair, kWhole, {{"x", road(0, 4, 5)}, {"y", road(4, 8, 2)}}, {{"x", road(0, 8, 5)}}};
  EXPECT_THAT(verdict(merge), HasSubstr("invariant 1: unasked, cell 4"));
  EXPECT_THAT(verdict(answered(merge, {"/properties/b"})), HasSubstr("invariant 1"));
  EXPECT_EQ(verdict(answered(merge, {"/properties/a"})), "");
}

TEST(MergeChecker, AJoinTakesAValueThatAllItsSourcesWereGiven) {
  Merge merge{kPair, kWhole, {{"x", road(0, 4, 5)}, {"y", road(4, 8, 5)}}, {{"x", road(0, 8, 5)}}};
  EXPECT_EQ(verdict(merge), "");
  merge.result = kWhole;
  EXPECT_THAT(verdict(merge), HasSubstr("invariant 1"));
}

TEST(MergeChecker, RivalShapesAreNotMergedUnasked) {
  const Merge merge{kWhole, kMySplit, kTheirSplit, kMySplit};
  EXPECT_THAT(verdict(merge), HasSubstr("got a shape"));
  EXPECT_EQ(verdict(answered(merge, {"/geometry"})), "");
}

TEST(MergeChecker, AReplacementDoesNotInheritAFix) {
  const Stretches fixed{{"x", road(0, 8, 1, 7)}};
  EXPECT_THAT(verdict({kWhole, fixed, {{"z", road(0, 8, 3)}}, {{"z", road(0, 8, 3, 7)}}}),
              HasSubstr("two different things"));
  EXPECT_EQ(verdict({kWhole, fixed, {{"q", road(0, 8, 3)}}, {{"q", road(0, 8, 3, 7)}}}), "");
}

TEST(MergeChecker, WhatComesBackHasNoValueOfItsReplacement) {
  Merge merge{kWhole, kMySplit, {{"z", road(0, 8, 3)}}, kMySplit};
  EXPECT_EQ(verdict(answered(merge, {""})), "");
  merge.result["x"] = road(0, 4, 3);
  EXPECT_THAT(verdict(answered(merge, {""})), HasSubstr("invariant 3: x got a value"));
}

TEST(MergeChecker, AnAnswerTakesOneSidesShapes) {
  Merge merge{kWhole, kMySplit, kTheirSplit, {{"x", road(0, 4)}, {"p", road(4, 6)}, {"q", road(6, 8)}}};
  EXPECT_THAT(verdict(answered(merge, {"/geometry"})), HasSubstr("invariant 2"));
  merge.result = kTheirSplit;
  EXPECT_THAT(verdict(answered(merge, {"/geometry"})), HasSubstr("invariant 2"));
  EXPECT_EQ(verdict(answered(merge, {"/geometry"}, Choice::theirs)), "");
}

TEST(MergeChecker, WhatLandsIsWhatWasListed) {
  Merge merge = answered({kWhole, kMySplit, kTheirSplit, kMySplit}, {"/geometry", "/properties/a"});
  EXPECT_EQ(verdict(merge), "");
  merge.result["p"] = road(4, 8, 9);
  EXPECT_THAT(verdict(merge), HasSubstr("invariant 3: p did not become"));
}

TEST(MergeChecker, AnAnswerLeavesWhatWasNotListed) {
  Merge merge = answered({kWhole, kMySplit, kTheirSplit, kMySplit}, {"/geometry"});
  merge.base["y"] = merge.mine["y"] = merge.result["y"] = road(8, 9);
  merge.theirs["y"] = road(8, 9, 5);
  EXPECT_THAT(verdict(merge), HasSubstr("cell 8"));
}

TEST(MergeChecker, MineUndoesNoFixThatWasNotContested) {
  Merge merge{kWhole, kMySplit, {{"x", road(0, 6, 5)}, {"q", road(6, 8)}}, kMySplit};
  EXPECT_THAT(verdict(answered(merge, {"/geometry"})), HasSubstr("invariant 3: their a of x was undone"));
  merge.result["x"] = road(0, 4, 5);
  EXPECT_EQ(verdict(answered(merge, {"/geometry"})), "");
}

TEST(MergeChecker, MineKeepsMyValue) {
  Merge merge{kWhole, {{"x", road(0, 8, 4)}}, {{"x", road(0, 8, 5)}}, {{"x", road(0, 8, 4)}}};
  EXPECT_EQ(verdict(answered(merge, {"/properties/a"})), "");
  merge.result = merge.theirs;
  EXPECT_THAT(verdict(answered(merge, {"/properties/a"})), HasSubstr("kept none of my values"));
}

// The rebase drops the revert, so a later commit may set the value again.
TEST(MergeChecker, ARevertThatARebaseFindsDoneHasNothingLeftToDo) {
  const Stretches fixed{{"x", road(0, 8, 5)}};
  EXPECT_EQ(verdict({fixed, kWhole, kWhole, kWhole}), "");
  EXPECT_EQ(verdict({kWhole, kWhole, fixed, fixed}), "");
  EXPECT_THAT(verdict({fixed, kWhole, fixed, fixed}), HasSubstr("invariant 1"));
}

TEST(MergeChecker, ASplitAndAFixAreRivalsOnlyInOneField) {
  Merge merge = answered({kWhole, kMySplit, {{"x", road(0, 8, 5)}}}, {"/geometry"});
  merge.mine["p"] = road(4, 8, 1, 7);
  EXPECT_FALSE(has_rival_changes(merge, merge.clashes[0]));
  merge.mine["p"] = road(4, 8, 7);
  EXPECT_TRUE(has_rival_changes(merge, merge.clashes[0]));
}

TEST(MergeChecker, EveryWayInGivesOneMap) {
  const Finale first{{.is_done = true}, kMySplit};
  Finale second{{.is_done = true}, {{"x", road(0, 4)}, {"q", road(4, 8)}}};
  EXPECT_TRUE(agree(first, second));
  second.map["q"] = road(4, 8, 5);
  EXPECT_FALSE(agree(first, second));
}

}  // namespace
}  // namespace varde::check
