// Histories written by hand: each anomaly is caught under its own name, and its innocent twin passes.
#include "check/checker.h"

#include <gmock/gmock.h>

namespace varde::check {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Area kWest{0, 0, 9, 9}, kEast{20, 0, 29, 9};

Item point_in(const Area& area, uint64_t a = 1, uint64_t b = 1) {
  return {Shape{.bounds = {area.west, area.south, area.west, area.south}}, {a, b, 1}};
}
Write insert(const std::string& id, const Item& item) {
  return {Write::Op::insert, {Layer::roads, id}, item};
}
Write update(const std::string& id, const Item& item, Parts parts) {
  return {Write::Op::update, {Layer::roads, id}, item, parts};
}

class Checker : public testing::Test {
 protected:
  // Each call ends before the next begins.
  Call call(uint32_t client = 1, bool token = false) {
    now_ += 2s;
    return {1, client, token, now_, now_ + 1s};
  }
  Read search(Call call, const Area& area, uint64_t at, Answer answer) {
    return history_.reads.emplace_back(
        Read{call, {.area = area}, Timestamp{at}, false, true, std::move(answer)});
  }
  Transaction& commit(uint64_t at, std::vector<Write> writes, std::vector<Read> reads = {}) {
    return history_.transactions.emplace_back(Transaction{call(9), std::move(reads), std::move(writes),
                                                          Transaction::Outcome::committed, Timestamp{at}});
  }
  void refuse(const Read& read, const std::string& listed) {
    history_.transactions.push_back(
        {call(), {read}, {}, Transaction::Outcome::conflict, {}, {{Layer::roads, listed}}});
  }
  Edit& edit(uint64_t base, std::vector<Edit::Step> steps, uint64_t commit) {
    return history_.edits.emplace_back(
        Edit{"w", Timestamp{base}, std::move(steps), call(8), Timestamp{commit}});
  }
  [[nodiscard]] std::set<std::string> broken() const {
    std::set<std::string> promises;
    for (const Violation& violation : find_violations(history_)) promises.insert(violation.promise);
    return promises;
  }

  History history_{.settled = true};
  Duration now_{};
};

TEST_F(Checker, WriteSkewOnEmptyAreas) {
  const Read west = search(call(1), kWest, 1, {}), east = search(call(2), kEast, 1, {});
  commit(10, {insert("e", point_in(kEast))}, {west});
  EXPECT_THAT(broken(), IsEmpty());
  for (const uint64_t at : {5, 10, 15}) {  // No timestamp can excuse the second.
    commit(at, {insert("w", point_in(kWest))}, {east});
    EXPECT_THAT(broken(), ElementsAre("serializable"));
    history_.transactions.pop_back();
  }
}

TEST_F(Checker, ACommitBeneathTheStartOfAFeed) {
  commit(5, {insert("early", point_in(kWest))});
  history_.feed_starts.push_back({call(), {.area = kWest}, Timestamp{10}});
  commit(8, {insert("elsewhere", point_in(kEast))});
  commit(11, {insert("later", point_in(kWest))});
  EXPECT_THAT(broken(), IsEmpty());
  commit(10, {insert("missed", point_in(kWest))});
  EXPECT_THAT(broken(), ElementsAre("feed"));
}

TEST_F(Checker, ACommitInThePastIsFineUntilSomeoneHasReadThere) {
  const Read west = search(call(1), kWest, 1, {});
  commit(10, {insert("w", point_in(kWest))});
  const Call between = call(2);
  commit(5, {insert("e", point_in(kEast))}, {west});
  EXPECT_THAT(broken(), IsEmpty());
  search(between, {0, 0, 29, 9}, 10, {{"w", point_in(kWest)}});
  EXPECT_THAT(broken(), ElementsAre("snapshot"));
}

TEST_F(Checker, HalfACommitOrARefusedOne) {
  commit(10, {insert("w", point_in(kWest)), insert("e", point_in(kEast))});
  search(call(), {0, 0, 29, 9}, 10, {{"w", point_in(kWest)}});
  EXPECT_THAT(broken(), ElementsAre("snapshot"));
  history_.transactions[0].outcome = Transaction::Outcome::not_applied;
  EXPECT_THAT(broken(), ElementsAre("snapshot"));
}

TEST_F(Checker, AnOldSnapshotNeedsAToken) {
  commit(10, {insert("w", point_in(kWest))});
  search(call(1, true), kWest, 5, {});
  search(call(2), kEast, 5, {});
  EXPECT_THAT(broken(), IsEmpty());
  search(call(3), kWest, 5, {});
  EXPECT_THAT(broken(), ElementsAre("fresh"));
}

TEST_F(Checker, GoingBackwards) {
  commit(10, {insert("w", point_in(kWest))}).call.answered = 1h;
  for (const bool token : {false, true}) {
    history_.reads.clear();
    search(call(1, token), kWest, 10, {{"w", point_in(kWest)}});
    search(call(2, token), kWest, 5, {});
    EXPECT_THAT(broken(), IsEmpty());
    history_.reads.push_back({call(1, token), {.id = "w"}, Timestamp{5}});
    EXPECT_THAT(broken(), ElementsAre("session"));
  }
}

TEST_F(Checker, ConflictListsAreExact) {
  const Read west = search(call(), kWest, 1, {});
  commit(10, {insert("w", point_in(kWest)), insert("e", point_in(kEast))});
  refuse(west, "w");
  EXPECT_THAT(broken(), IsEmpty());
  history_.transactions.back().conflicts.insert({Layer::roads, "e"});
  EXPECT_THAT(broken(), ElementsAre("conflicts"));
  history_.transactions.pop_back();
  commit(11, {insert("w2", point_in(kWest))});
  refuse(west, "w");
  EXPECT_THAT(broken(), ElementsAre("conflicts"));
}

TEST_F(Checker, WorkspacesMergeFieldsThatTheyDidNotRead) {
  commit(1, {insert("w", point_in(kWest))});
  commit(5, {update("w", point_in(kWest, 2), 0b01)});
  Edit& landed = edit(1, {update("w", point_in(kWest, 0, 3), 0b10)}, 10);
  search(call(), kWest, 10, {{"w", point_in(kWest, 2, 3)}});
  EXPECT_THAT(broken(), IsEmpty());
  landed.steps.insert(landed.steps.begin(),
                      Edit::Search{{.query = {.area = kWest}, .answer = {{"w", point_in(kWest)}}}});
  EXPECT_THAT(broken(), ElementsAre("serializable"));
}

TEST_F(Checker, ARebaseMustShowEveryClash) {
  commit(5, {insert("w", point_in(kWest))});
  Edit& landed = edit(1,
                      {Edit::Search{{.query = {.area = kWest}}}, insert("e", point_in(kEast)),
                       Edit::Rebase{.base = Timestamp{6}}},
                      10);
  EXPECT_THAT(broken(), ElementsAre("conflicts"));
  std::get<Edit::Rebase>(landed.steps.back()).listed[{Layer::roads, "w"}] = {
      .change = "inserted", .theirs = point_in(kWest), .merged = point_in(kWest)};
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, ANameThatWasMadeAndDeletedClashesAlsoAfterARebase) {
  const Write make{Write::Op::insert, {Layer::parcels, "p"}, point_in(kWest)};
  commit(5, {make});
  Edit& landed = edit(1, {make, Write{Write::Op::erase, make.ref}}, 10);
  EXPECT_THAT(broken(), ElementsAre("serializable"));
  landed.steps.emplace_back(Edit::Rebase{.base = Timestamp{3}});
  EXPECT_THAT(broken(), ElementsAre("serializable"));
  landed.steps.emplace_back(Edit::Rebase{.base = Timestamp{6}});
  EXPECT_THAT(broken(), ElementsAre("conflicts"));
  std::get<Edit::Rebase>(landed.steps.back()).listed[make.ref] = {
      .change = "inserted", .theirs = make.item, .merged = make.item};
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, ANullForAnAbsentFieldGivesWayToTheirValue) {
  const Write mine = insert("w", point_in(kWest, 2, kNull)), theirs = insert("w", point_in(kWest, 3, 4));
  commit(5, {theirs});
  Edit& landed = edit(1, {mine, Edit::Rebase{.base = Timestamp{6}}}, 10);
  Clash& clash = std::get<Edit::Rebase>(landed.steps.back()).listed[mine.ref] = {
      .change = "inserted", .mine = mine.item, .theirs = theirs.item, .merged = mine.item, .contested = true};
  EXPECT_THAT(broken(), ElementsAre("conflicts"));
  clash.merged = point_in(kWest, 2, 4);
  search(call(), kWest, 10, {{"w", *clash.merged}});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, ARevertMustListANullThatItBringsBack) {
  const Item with_null = point_in(kWest, kNull), without = point_in(kWest, 0);
  commit(1, {insert("w", with_null)});
  commit(5, {{Write::Op::replace, {Layer::roads, "w"}, without}});
  Undo& undo = history_.undos.emplace_back(Undo{call(), Timestamp{5}, Timestamp{6}});
  EXPECT_THAT(broken(), ElementsAre("undo"));
  undo.changes[{Layer::roads, "w"}] = {.base = without, .mine = with_null};
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, AVersionIsTheTimestampOfTheLastCommit) {
  commit(10, {insert("w", point_in(kWest))});
  search(call(), kWest, 12, {{"w", point_in(kWest)}});
  history_.reads.back().versions["w"] = Timestamp{10};
  EXPECT_THAT(broken(), IsEmpty());
  history_.reads.back().versions["w"] = Timestamp{11};
  EXPECT_THAT(broken(), ElementsAre("snapshot"));
}

TEST_F(Checker, ABackupHoldsAWorkspaceAsItWasThen) {
  edit(1, {insert("w", point_in(kWest)), insert("w2", point_in(kWest))}, 10).written_at = {Timestamp{2},
                                                                                           Timestamp{6}};
  Restored& restored = history_.restores.emplace_back(Timestamp{5});
  EXPECT_THAT(broken(), ElementsAre("backup"));
  restored.workspaces["w"] = {Timestamp{1}, {{.answer = {{"w", point_in(kWest)}}}}};
  EXPECT_THAT(broken(), IsEmpty());
  restored.at = Timestamp{7};
  EXPECT_THAT(broken(), ElementsAre("backup"));
}

TEST_F(Checker, AReceiptInAWorkspaceIsOutdatedOnlyByAStepThatAltersItsAnswer) {
  const Edit::Search nothing{{.query = {.area = kWest}}, /*tracked=*/false};
  commit(2, {insert("far", point_in(kEast))});
  commit(4, {insert("near", point_in(kWest))});
  Edit::Step& between = edit(1, {nothing, Edit::DropDependencies{}, Edit::Outdated{0}}, 10).steps[1];
  for (const Edit::Step& harmless :
       {Edit::Step(insert("w", point_in(kEast))), Edit::Step(Edit::Rebase{.base = Timestamp{3}})}) {
    between = harmless;
    EXPECT_THAT(broken(), ElementsAre("conflicts"));
  }
  for (const Edit::Step& cause :
       {Edit::Step(insert("w", point_in(kWest))), Edit::Step(Edit::Rebase{.base = Timestamp{5}})}) {
    between = cause;
    EXPECT_THAT(broken(), IsEmpty());
  }
}

TEST_F(Checker, ARevertAsksForAPickOnlyAmongSeveralCommits) {
  commit(10, {insert("w", point_in(kWest))});
  history_.ambiguities.push_back({call(), Timestamp{10}});
  EXPECT_THAT(broken(), ElementsAre("undo"));
  commit(10, {insert("e", point_in(kEast))});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, AHistorySurvivesItsFileAndDamageIsNoticed) {
  commit(10, {insert("w", point_in(kWest))});
  search(call(), kWest, 10, {});
  Bytes bytes = to_bytes(history_);
  history_ = history_from(bytes).value();
  EXPECT_THAT(broken(), ElementsAre("snapshot"));
  bytes.back() ^= 1;
  EXPECT_FALSE(history_from(bytes));
}

TEST(Shape, ALineTouchesOnlyWhatItCrosses) {
  const Shape line{Shape::Kind::falling_line, {0, 0, 10, 10}};
  EXPECT_TRUE(line.touches({5, 5, 6, 6}));
  EXPECT_FALSE(line.touches({6, 6, 7, 7}));
  EXPECT_FALSE(line.touches({11, -2, 12, -1}));
}

}  // namespace
}  // namespace varde::check
