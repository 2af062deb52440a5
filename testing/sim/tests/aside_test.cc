// A machine goes back to an image with its memory, beside a node that was down. The third keeps what those
// two outvote, and says so.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

constexpr check::Area kEastEnd{10, 0, 14, 4};

struct Course {
  int lost = 3;
  bool splits = false;
  Duration idle{};            // Before the crash.
  bool compacts_log = false;  // So that the third node needs a snapshot.
  bool goes_back = true;
  int later_splits = 0;
  bool deletes_files = false;   // The operator does, as soon as they appear.
  bool fills_children = false;  // The lost time and the later one each have a house east of the split.
};

class Outvoted : public testing::TestWithParam<int> {
 protected:
  explicit Outvoted(Course course = {}) {
    build(1, 1);
    world_.run_for(2s);
    node(3).crash(Crash::process);
    world_.run_for(2s);
    SimNode::Image image = node(2).image();
    image.notes.emplace_back(machine(2).note().begin(), machine(2).note().end());
    if (course.splits) {
      stage_.split_at(town(0).east + 2, 0);
      world_.run_for(2s);
    }
    if (course.fills_children) EXPECT_EQ(stage_.commit(1, {house_in(kEastEnd)}).status, 200);
    build(course.lost, 1);
    if (course.idle > 0s) world_.run_for(course.idle);
    for (const NodeId id : {1, 2}) node(id).crash(Crash::process);
    if (course.goes_back) node(2).restore(image);
    for (const NodeId id : {2, 3}) node(id).start();
    world_.run_for(10s);
    build(GetParam(), 2);
    for (int count = 0; count < course.later_splits; ++count) {
      EXPECT_EQ(stage_.ask(2, split_request({key_at({town(0).east + 2 - count, 0})})).status, 204);
      world_.run_for(2s);
    }
    for (int count = 0; course.fills_children && count < 2; ++count)
      EXPECT_EQ(stage_.commit(2, {house_in(kEastEnd)}).status, 200);
    if (course.compacts_log) compact_logs();
    node(1).start();
    for (int step = 0; course.deletes_files && step < 50; ++step) {
      world_.run_for(100ms);
      for (const std::string& name : files_aside()) EXPECT_TRUE(machine(1).disk().remove(name));
    }
    world_.run_for(20s);
  }

  SimNode& node(NodeId id) { return stage_.cluster.node(id); }
  SimEnv& machine(NodeId id) { return world_.host(host_id(id, 0)); }
  void build(int houses, NodeId at) {
    for (int count = 0; count < houses; ++count)
      ASSERT_EQ(stage_.commit(at, {house_in(town(0))}).status, 200);
  }
  void compact_logs() {
    world_.run_for(2s);
    for (const NodeId id : {2, 3}) {
      // NOLINTNEXTLINE(*-const-cast)
      node(id).for_each_group([](const Group& group) { const_cast<Group&>(group).request_checkpoint(); });
    }
    world_.run_for(2s);
    for (const NodeId id : {2, 3}) node(id).crash(Crash::process);
    for (const NodeId id : {2, 3}) node(id).start();
    world_.run_for(10s);
  }
  std::string status() { return stage_.ask(2, check::get("/cluster")).body; }
  std::vector<std::string> files_aside() {
    std::vector<std::string> names = *machine(1).disk().list();
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".aside"); });
    return names;
  }

  Stage stage_{{.settings = {.repair_after = 24h}}, static_cast<uint64_t>(GetParam()) + 1};
  World& world_ = stage_.world;
};

// How many commits the other two make meanwhile.
INSTANTIATE_TEST_SUITE_P(Commits, Outvoted, testing::Values(0, 1, 20));

TEST_P(Outvoted, CommitsAreKeptAndNamedUntilTheOperatorGivesThemUp) {
  const std::vector<std::string> files = files_aside();
  ASSERT_THAT(files, Not(IsEmpty()));
  node(1).crash(Crash::power);
  node(1).start();
  world_.run_for(20s);
  EXPECT_EQ(files_aside(), files);
  EXPECT_THAT(status(), HasSubstr(files[0]));
  EXPECT_THAT(status(), HasSubstr("has commits that the other replicas have lost"));
  EXPECT_THAT(status(), Not(HasSubstr("damaged")));
  EXPECT_THAT(stage_.search(1, town(0)).document.features, SizeIs(1 + GetParam()));

  for (const std::string& name : files) ASSERT_TRUE(machine(1).disk().remove(name));
  world_.run_for(10s);
  EXPECT_THAT(status(), Not(HasSubstr("set aside")));
}

TEST_P(Outvoted, ADamagedCopyIsNamedAndStopsNothing) {
  const std::vector<std::string> files = files_aside();
  ASSERT_THAT(files, Not(IsEmpty()));
  node(1).crash(Crash::process);
  ASSERT_TRUE((*machine(1).disk().open(files[0]))->write(0, "garbage"));
  node(1).start();
  world_.run_for(20s);
  EXPECT_THAT(status(), HasSubstr(files[0] + ", which is damaged"));
  EXPECT_EQ(stage_.search(1, town(0)).status, 200);
}

// The copy that is set aside has a later epoch than the shard that went on.
class OutvotedSplit : public Outvoted {
 protected:
  OutvotedSplit() : Outvoted({.splits = true}) {}
};

INSTANTIATE_TEST_SUITE_P(Commits, OutvotedSplit, testing::Values(1, 20));

TEST_P(OutvotedSplit, IsNotRevivedByAnOverride) {
  const std::vector<std::string> files = files_aside();
  ASSERT_THAT(files, Not(IsEmpty()));
  build(7, 2);
  for (const NodeId id : {1, 2, 3})
    stage_.ask(2, check::post(fmt::format("/cluster/nodes/{}/trust-disk", id), R"({"acceptLoss":true})"));
  world_.run_for(30s);
  EXPECT_THAT(stage_.search(2, town(0)).document.features, SizeIs(8 + GetParam()));
  EXPECT_THAT(files_aside(), testing::IsSupersetOf(files));
}

// The child of the lost split has nobody to contradict it.
template <int kLaterSplits>
class OutvotedChildBeside : public Outvoted {
 protected:
  OutvotedChildBeside() : Outvoted({.splits = true, .later_splits = kLaterSplits, .fills_children = true}) {}

  void check() {
    world_.run_for(60s);
    for (const NodeId id : {1, 2, 3})
      EXPECT_THAT(stage_.search(id, kEastEnd).document.features, SizeIs(2)) << "at node " << id;
    EXPECT_EQ(stage_.commit(1, {house_in(kEastEnd)}).status, 200);
    EXPECT_THAT(stage_.search(1, town(0)).document.features, SizeIs(1 + GetParam()));
    EXPECT_THAT(files_aside(), SizeIs(testing::Ge(2)));
  }
};
using OutvotedChild = OutvotedChildBeside<0>;
using OutvotedChildOfTheSameEpoch = OutvotedChildBeside<1>;
using OutvotedChildOfAnEarlierEpoch = OutvotedChildBeside<2>;

INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChild, testing::Range(0, 20));
INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChildOfTheSameEpoch, testing::Range(0, 20));
INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChildOfAnEarlierEpoch, testing::Range(0, 20));

TEST_P(OutvotedChild, IsSetAsideAndLaterCommitsStay) { check(); }
TEST_P(OutvotedChildOfTheSameEpoch, IsSetAsideAndLaterCommitsStay) { check(); }
TEST_P(OutvotedChildOfAnEarlierEpoch, IsSetAsideAndLaterCommitsStay) { check(); }

// Its host no longer knows that it was outvoted, so the child wins in the end.
class VictoriousChild : public Outvoted {
 protected:
  VictoriousChild() : Outvoted({.splits = true, .deletes_files = true, .fills_children = true}) {
    world_.run_for(60s);
  }
};

INSTANTIATE_TEST_SUITE_P(Commits, VictoriousChild, testing::Values(0, 1, 20));

TEST_P(VictoriousChild, HasTheShardThatYieldsSetAside) {
  EXPECT_THAT(status(), HasSubstr("has commits that the other replicas have lost"));
  EXPECT_EQ(stage_.commit(1, {house_in(kEastEnd)}).status, 200);
}

class OutvotedWhenIdle : public Outvoted {
 protected:
  OutvotedWhenIdle() : Outvoted({.lost = 1, .idle = 1s}) {}
};

INSTANTIATE_TEST_SUITE_P(Commits, OutvotedWhenIdle, testing::Values(0, 1, 20));

TEST_P(OutvotedWhenIdle, TheLastCommitIsKept) { EXPECT_THAT(files_aside(), Not(IsEmpty())); }

class OutvotedByASnapshot : public Outvoted {
 protected:
  OutvotedByASnapshot() : Outvoted({.compacts_log = true}) {}
};

INSTANTIATE_TEST_SUITE_P(Commits, OutvotedByASnapshot, testing::Values(20, 21));

TEST_P(OutvotedByASnapshot, OfALaterTermAndIndexIsKept) {
  EXPECT_THAT(files_aside(), Not(IsEmpty()));
  EXPECT_THAT(stage_.search(1, town(0)).document.features, SizeIs(1 + GetParam()));
}

class NotOutvoted : public Outvoted {
 protected:
  NotOutvoted() : Outvoted({.idle = 1s, .compacts_log = true, .goes_back = false}) {}
};

INSTANTIATE_TEST_SUITE_P(Commits, NotOutvoted, testing::Values(0, 20));

TEST_P(NotOutvoted, ASnapshotOfLaterTermsSetsNothingAside) {
  EXPECT_THAT(files_aside(), IsEmpty());
  EXPECT_THAT(stage_.search(1, town(0)).document.features, SizeIs(4 + GetParam()));
}

// Known issues.
class OpenOutvoted : public Outvoted {
 protected:
  OpenOutvoted() : Outvoted({.lost = 1}) {}
};

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutvoted, testing::Values(1));

// It crashes before it has logged that the entry is committed, so its disk is that of a leader whose last
// entry reached nobody.
TEST_P(OpenOutvoted, TheLastCommitBeforeACrashIsKept) {
  const bool is_kept = !files_aside().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

using OpenBesideAnOutvotedCopy = Outvoted;

INSTANTIATE_TEST_SUITE_P(Commits, OpenBesideAnOutvotedCopy, testing::Values(1));

TEST_P(OpenBesideAnOutvotedCopy, ShardsThatMergeAreNotSetAside) {
  const size_t kept = files_aside().size(), shards = stage_.cluster.shards(2).size();
  node(1).crash(Crash::process);
  world_.run_for(10min);
  ASSERT_LT(stage_.cluster.shards(2).size(), shards);
  node(1).start();
  world_.run_for(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(files_aside().size(), kept), "kept");
}

using OpenOutvotedChild = VictoriousChild;

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutvotedChild, testing::Values(1));

TEST_P(OpenOutvotedChild, LeavesLaterCommitsInTheMap) {
  const bool are_there = stage_.search(2, kEastEnd).document.features.size() == 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_there), "are_there");
}

}  // namespace
}  // namespace varde::sim
