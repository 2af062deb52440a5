// A machine goes back to an image with its memory, beside a node that was down. The third keeps what those
// two outvote, and says so.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "replication/restart/aside_file.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

constexpr check::Area kEastEnd{10, 0, 14, 4};
constexpr size_t kCrowd = 60;  // Too many to merge, in shards of a hundred.

struct Course {
  int lost = 3;
  bool splits = false;
  Duration idle{};            // Before the crash.
  bool compacts_log = false;  // So that the third node needs a snapshot.
  bool goes_back = true;
  int later_splits = 0;
  bool deletes_files = false;   // The operator does, as soon as they appear.
  bool fills_children = false;  // The lost time and the later one each have a house east of the split.
  bool loses_power = false;     // The other two do, and so need the third.
  Duration pause{};             // Of the third, as it returns.
  bool only_pauses = false;     // The third does not crash, and wakes as the leader that it was.
  bool lost_in_last_town = false;
  bool splits_twice = false;  // In the lost time.
  int32_t later_split_at = town(0).east + 2;
  Duration merging{};    // How long the other two are left to merge shards.
  bool moves = false;    // The shard that went on leaves the hosts that know the lost child.
  bool searches = true;  // A client does, in the children, as the third returns.
  uint8_t lanes = 1;
  Crash cut = Crash::power;        // What `loses_power` does.
  bool was_overruled = false;      // Long before.
  bool merges_and_splits = false;  // In the lost time the towns merge, and part again before the second.
  uint64_t other_seed = 0;
};

class Outvoted : public testing::TestWithParam<int> {
 protected:
  explicit Outvoted(Course course = {})
      : lanes_(course.lanes),
        stage_({.lanes = lanes_, .settings = {.repair_after = 24h}},
               static_cast<uint64_t>(GetParam()) + 1 + course.other_seed) {
    if (course.was_overruled) lose_two_disks();
    if (course.loses_power) change_members();
    if (course.merges_and_splits) crowd_second_town();
    build(1, 1);
    world_.run_for(2s);
    node(3).crash(Crash::process);
    world_.run_for(2s);
    SimNode::Image image = node(2).image();
    for (uint8_t lane = 0; lane < lanes_; ++lane)
      image.notes.emplace_back(machine(2, lane).note().begin(), machine(2, lane).note().end());
    if (course.merges_and_splits) merge_and_split();
    if (course.splits) {
      if (course.splits_twice) stage_.split_at(kEastEnd.east + 1, 0);
      stage_.split_at(town(0).east + 2, 0);
      world_.run_for(2s);
    }
    if (course.fills_children) EXPECT_EQ(stage_.commit(1, {house_in(kEastEnd)}).status, 200);
    if (course.lost_in_last_town) EXPECT_EQ(stage_.commit(1, {house_in(town(kTowns - 1))}).status, 200);
    build(course.lost, 1);
    if (course.idle > 0s) world_.run_for(course.idle);
    course.only_pauses ? node(1).pause(true) : node(1).crash(Crash::process);
    node(2).crash(Crash::process);
    if (course.goes_back) node(2).restore(image);
    for (const NodeId id : {2, 3}) node(id).start();
    world_.run_for(10s);
    build(GetParam(), 2);
    for (int count = 0; count < course.later_splits; ++count) {
      EXPECT_EQ(stage_.ask(2, split_request({key_at({course.later_split_at - count, 0})})).status, 204);
      world_.run_for(2s);
    }
    if (course.later_splits > 0) later_child_ = stage_.shard_of(1, 2).id;
    if (course.merges_and_splits) EXPECT_EQ(stage_.commit(2, {house_in(town(1))}).status, 200);
    for (int count = 0; course.fills_children && count < 2; ++count)
      EXPECT_EQ(stage_.commit(2, {house_in(kEastEnd)}).status, 200);
    if (course.compacts_log) compact_logs();
    if (course.moves) move_to_new_nodes();
    if (course.merging > 0s) world_.run_for(course.merging);
    if (course.loses_power) {
      for (const NodeId id : {2, 3}) node(id).crash(course.cut);
      for (const NodeId id : {2, 3}) node(id).start();
    }
    course.only_pauses ? node(1).pause(false) : node(1).start();
    Scope client;
    if (course.fills_children && course.searches) client.spawn(keep_searching());
    if (course.pause > 0s) {
      world_.run_for(200ms * GetParam());
      node(1).pause(true);
      world_.run_for(course.pause);
      node(1).pause(false);
    }
    for (int step = 0; course.deletes_files && step < 50; ++step) {
      world_.run_for(100ms);
      for (const std::string& name : files_aside()) EXPECT_TRUE(machine(1).disk().remove(name));
    }
    world_.run_for(20s);
  }

  SimNode& node(NodeId id) { return stage_.cluster.node(id); }
  SimEnv& machine(NodeId id, uint8_t lane = 0) { return world_.host(host_id(id, lane)); }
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
  void limit_shards_to(int features) {
    const std::string body = fmt::format(R"({{"shardFeatures":{}}})", features);
    ASSERT_EQ(stage_.ask(1, {"PATCH", "/cluster/settings", {}, body}).status, 200);
  }
  void crowd_second_town() {
    limit_shards_to(100);
    ASSERT_EQ(stage_.commit(1, std::vector(kCrowd, house_in(town(1)))).status, 200);
  }
  void merge_and_split() {
    limit_shards_to(10'000);
    world_.run_for(15min);
    ASSERT_THAT(stage_.cluster.shards(1), SizeIs(2));
    stage_.split_at(town(1).west, town(1).south);
    world_.run_for(1s);
  }
  void lose_two_disks() {
    for (const NodeId id : {2, 3}) {
      node(id).crash(Crash::power);
      node(id).replace_disks();
    }
    for (const NodeId id : {2, 3}) node(id).start();
    world_.run_for(10s);
    for (const NodeId id : {1, 2, 3})
      stage_.ask(1, check::post(fmt::format("/cluster/nodes/{}/trust-disk", id), R"({"acceptLoss":true})"));
    world_.run_for(20s);
  }
  // After a restart, the other two then ask the third for later members, and are told of its forks.
  void change_members() {
    for (const int replicas : {1, 3}) {
      const std::string body = fmt::format(R"({{"replicas":{}}})", replicas);
      ASSERT_EQ(stage_.ask(1, {"PATCH", "/cluster/settings", {}, body}).status, 200);
      world_.run_for(5s);
    }
  }
  // That is how the others hear of a lost split.
  Task<> keep_searching() {
    const HttpRequest search = check::get(check::items_target({.area = kEastEnd}, 10));
    for (size_t count = 0;; co_await stage_.cluster.sleep(50ms))
      std::ignore = co_await stage_.cluster.send(count++ % 3, search, 200ms);
  }
  void move_to_new_nodes() {
    for (int count = 0; count < 3; ++count) stage_.cluster.add_node();
    world_.run_for(10s);
    for (const NodeId id : {2, 3}) {
      ASSERT_EQ(stage_.ask(2, {"PUT", fmt::format("/cluster/nodes/{}/drain", id)}).status, 204);
      world_.run_for(20s);
      ASSERT_EQ(node(id).replicas(), 0);
    }
  }
  std::string status() { return stage_.ask(2, check::get("/cluster")).body; }
  std::vector<std::string> files_aside(NodeId at = 1) {
    std::vector<std::string> names = *machine(at).disk().list();
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".aside"); });
    return names;
  }
  bool has_set_aside(NodeId at, GroupId group) {
    for (uint8_t lane = 0; lane < lanes_; ++lane) {
      Disk& disk = machine(at, lane).disk();
      const std::vector<std::string> names = *disk.list();
      for (const std::string& name : names) {
        const GroupId id = replica::AsideFile::id_in(name);
        if (id != 0 && replica::AsideFile::load(disk, id)->label.group == group) return true;
      }
    }
    return false;
  }
  bool keeps_second_town() {
    const Answered found = stage_.search(2, town(1));
    EXPECT_EQ(found.status, 200);
    return found.document.features.size() == kCrowd + 1 || has_set_aside(2, second_town_) ||
           has_set_aside(3, second_town_);
  }

  const uint8_t lanes_;
  Stage stage_;
  GroupId later_child_ = 0;
  World& world_ = stage_.world;
  const GroupId second_town_ = stage_.shard_of(1).id;
  const GroupId last_town_ = stage_.shard_of(kTowns - 1).id;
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
template <int kLaterSplits, bool kLosesPower = false, int kPauseSeconds = 0, bool kDeletesFiles = false,
          bool kSearches = true>
class OutvotedChildBeside : public Outvoted {
 protected:
  OutvotedChildBeside()
      : Outvoted({.splits = true,
                  .later_splits = kLaterSplits,
                  .deletes_files = kDeletesFiles,
                  .fills_children = true,
                  .loses_power = kLosesPower,
                  .pause = 1s * kPauseSeconds,
                  .splits_twice = kLosesPower && kLaterSplits == 0,
                  .searches = kSearches}) {}

  void check() {
    world_.run_for(60s);
    for (const NodeId id : {1, 2, 3})
      EXPECT_THAT(stage_.search(id, kEastEnd).document.features, SizeIs(2)) << "at node " << id;
    EXPECT_EQ(stage_.commit(1, {house_in(kEastEnd)}).status, 200);
    EXPECT_THAT(stage_.search(1, town(0)).document.features, SizeIs(1 + GetParam()));
    if (!kDeletesFiles) EXPECT_THAT(files_aside(), SizeIs(testing::Ge(2)));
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

template <int kLaterSplits>
using IdleOutvotedChildBeside = OutvotedChildBeside<kLaterSplits, false, 0, false, /*kSearches=*/false>;

using IdleOutvotedChild = IdleOutvotedChildBeside<0>;
INSTANTIATE_TEST_SUITE_P(Commits, IdleOutvotedChild, testing::Range(0, 20));
TEST_P(IdleOutvotedChild, IsSetAsideAndLaterCommitsStay) { check(); }

using IdleOutvotedChildOfTheSameEpoch = IdleOutvotedChildBeside<1>;
INSTANTIATE_TEST_SUITE_P(Commits, IdleOutvotedChildOfTheSameEpoch, testing::Range(0, 20));
TEST_P(IdleOutvotedChildOfTheSameEpoch, IsSetAsideAndLaterCommitsStay) { check(); }

using IdleOutvotedChildOfAnEarlierEpoch = IdleOutvotedChildBeside<2>;
INSTANTIATE_TEST_SUITE_P(Commits, IdleOutvotedChildOfAnEarlierEpoch, testing::Range(0, 20));
TEST_P(IdleOutvotedChildOfAnEarlierEpoch, IsSetAsideAndLaterCommitsStay) { check(); }

using OutvotedChildAfterAPowerCut = OutvotedChildBeside<0, true>;
INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChildAfterAPowerCut, testing::Range(0, 20));
TEST_P(OutvotedChildAfterAPowerCut, LeavesLaterCommits) { check(); }

using OutvotedChildOfTheSameEpochAfterAPowerCut = OutvotedChildBeside<1, true>;
INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChildOfTheSameEpochAfterAPowerCut, testing::Range(0, 20));
TEST_P(OutvotedChildOfTheSameEpochAfterAPowerCut, LeavesLaterCommits) { check(); }

using OutvotedChildOfAnEarlierEpochAfterAPowerCut = OutvotedChildBeside<2, true>;
INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChildOfAnEarlierEpochAfterAPowerCut, testing::Range(0, 20));
TEST_P(OutvotedChildOfAnEarlierEpochAfterAPowerCut, LeavesLaterCommits) { check(); }

using OutvotedChildThatPauses = OutvotedChildBeside<0, false, 40>;
INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChildThatPauses, testing::Range(0, 20));
TEST_P(OutvotedChildThatPauses, LeavesLaterCommits) { check(); }

using OutvotedChildThatPausesAfterAPowerCut = OutvotedChildBeside<0, true, 40>;
INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChildThatPausesAfterAPowerCut, testing::Range(0, 20));
TEST_P(OutvotedChildThatPausesAfterAPowerCut, LeavesLaterCommits) { check(); }

using OutvotedChildWhoseFilesAreDeleted = OutvotedChildBeside<0, false, 0, true>;
INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChildWhoseFilesAreDeleted, testing::Range(0, 20));
TEST_P(OutvotedChildWhoseFilesAreDeleted, LeavesLaterCommits) { check(); }

class OutvotedChildThatWakes : public Outvoted {
 protected:
  OutvotedChildThatWakes() : Outvoted({.splits = true, .fills_children = true, .only_pauses = true}) {}
};

INSTANTIATE_TEST_SUITE_P(Commits, OutvotedChildThatWakes, testing::Range(0, 20));

TEST_P(OutvotedChildThatWakes, LeavesLaterCommits) {
  world_.run_for(60s);
  EXPECT_THAT(stage_.search(2, kEastEnd).document.features, SizeIs(2));
}

// Both histories have split, and the lost one to a later epoch. After a power cut, the child that went on
// takes itself for a leftover, and does not stand.
class OutrankedChild : public Outvoted {
 protected:
  explicit OutrankedChild(int32_t split_at = town(0).east + 2, bool was_overruled = false)
      : Outvoted({.splits = true,
                  .later_splits = 1,
                  .fills_children = true,
                  .loses_power = true,
                  .splits_twice = true,
                  .later_split_at = split_at,
                  .was_overruled = was_overruled}) {
    world_.run_for(60s);
  }
};

INSTANTIATE_TEST_SUITE_P(Commits, OutrankedChild, testing::Range(0, 5));

TEST_P(OutrankedChild, IsSetAside) {
  EXPECT_EQ(stage_.commit(1, {house_in(kEastEnd)}).status, 200);
  for (const NodeId id : {2, 3}) EXPECT_THAT(files_aside(id), SizeIs(1));
}

// The shard before it need not be on the same thread.
template <Crash kCut>
class OutrankedChildAmongThreads : public Outvoted {
 protected:
  OutrankedChildAmongThreads()
      : Outvoted({.splits = true,
                  .later_splits = 1,
                  .fills_children = true,
                  .loses_power = true,
                  .splits_twice = true,
                  .lanes = 4,
                  .cut = kCut}) {
    world_.run_for(60s);
  }

  void check() {
    const Answered found = stage_.search(2, kEastEnd);
    ASSERT_EQ(found.status, 200);
    if (found.document.features.size() == 2) return;
    EXPECT_TRUE(has_set_aside(2, later_child_) || has_set_aside(3, later_child_));
  }
};

using OutrankedChildAfterAPowerCut = OutrankedChildAmongThreads<Crash::power>;
INSTANTIATE_TEST_SUITE_P(Commits, OutrankedChildAfterAPowerCut, testing::Range(0, 10));
TEST_P(OutrankedChildAfterAPowerCut, StaysOrIsSetAside) { check(); }

using OutrankedChildAfterKills = OutrankedChildAmongThreads<Crash::process>;
INSTANTIATE_TEST_SUITE_P(Commits, OutrankedChildAfterKills, testing::Range(0, 10));
TEST_P(OutrankedChildAfterKills, StaysOrIsSetAside) { check(); }

// It begins within a lost child that the parent disowns.
class OutrankedByNothing : public OutrankedChild {
 protected:
  OutrankedByNothing() : OutrankedChild(town(0).east + 3) {}
};

INSTANTIATE_TEST_SUITE_P(Commits, OutrankedByNothing, testing::Range(0, 5));

TEST_P(OutrankedByNothing, GoesOnAfterAnOverride) {
  for (const NodeId id : {1, 2, 3})
    stage_.ask(2, check::post(fmt::format("/cluster/nodes/{}/trust-disk", id), R"({"acceptLoss":true})"));
  world_.run_for(30s);
  EXPECT_THAT(stage_.search(2, kEastEnd).document.features, SizeIs(2));
}

// None of the child's voters has its parent any more, so it is elected.
class VictoriousChild : public Outvoted {
 protected:
  VictoriousChild() : Outvoted({.splits = true, .fills_children = true, .moves = true}) {
    world_.run_for(60s);
  }
};

INSTANTIATE_TEST_SUITE_P(Commits, VictoriousChild, testing::Values(0, 1, 20));

TEST_P(VictoriousChild, HasTheShardThatYieldsSetAside) {
  EXPECT_THAT(status(), HasSubstr("has commits that the other replicas have lost"));
  EXPECT_GT(files_aside(4).size() + files_aside(5).size() + files_aside(6).size(), 0);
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

using BesideAnOutvotedCopy = Outvoted;

INSTANTIATE_TEST_SUITE_P(Commits, BesideAnOutvotedCopy, testing::Values(1, 2, 3));

TEST_P(BesideAnOutvotedCopy, ShardsThatMergeAreNotSetAside) {
  const size_t kept = files_aside().size(), shards = stage_.cluster.shards(2).size();
  node(1).crash(Crash::process);
  world_.run_for(10min);
  ASSERT_LT(stage_.cluster.shards(2).size(), shards);
  node(1).start();
  world_.run_for(60s);
  EXPECT_EQ(files_aside().size(), kept);
}

// No leader is left to contradict its log.
class OutvotedAndMergedAway : public Outvoted {
 protected:
  OutvotedAndMergedAway() : Outvoted({.lost_in_last_town = true, .merging = 10min}) {}
};

INSTANTIATE_TEST_SUITE_P(Commits, OutvotedAndMergedAway, testing::Values(1, 2, 3));

TEST_P(OutvotedAndMergedAway, IsKept) {
  ASSERT_THAT(stage_.cluster.shards(2), SizeIs(2));
  EXPECT_TRUE(has_set_aside(1, last_town_));
}

// In the lost time the towns merge and split again, so the third node has tombstones of living shards.
class OutvotedMerge : public Outvoted {
 protected:
  OutvotedMerge() : Outvoted({.lanes = 4, .merges_and_splits = true}) { world_.run_for(60s); }
};

INSTANTIATE_TEST_SUITE_P(Commits, OutvotedMerge, testing::Range(0, 5));

TEST_P(OutvotedMerge, LeavesTheTrueShardOrSetsItAside) { EXPECT_TRUE(keeps_second_town()); }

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

using OpenOutrankedChild = OutrankedChild;

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutrankedChild, testing::Values(1));

TEST_P(OpenOutrankedChild, KeepsItsKeys) {
  const bool are_there = stage_.search(2, kEastEnd).document.features.size() == 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_there), "are_there");
}

class OpenOutrankedChildAfterAnOverride : public OutrankedChild {
 protected:
  OpenOutrankedChildAfterAnOverride() : OutrankedChild(town(0).east + 2, /*was_overruled=*/true) {}
};

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutrankedChildAfterAnOverride, testing::Values(1));

TEST_P(OpenOutrankedChildAfterAnOverride, StaysOrIsSetAside) {
  const Answered found = stage_.search(2, kEastEnd);
  ASSERT_EQ(found.status, 200);
  const bool is_kept =
      found.document.features.size() == 2 || has_set_aside(2, later_child_) || has_set_aside(3, later_child_);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

using OpenOutvotedMerge = OutvotedMerge;

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutvotedMerge, testing::Values(1));

TEST_P(OpenOutvotedMerge, LeavesLaterCommitsInTheMap) {
  const bool are_there = stage_.search(2, town(1)).document.features.size() == kCrowd + 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_there), "are_there");
}

// Both histories also split the first town's shard, and the others lose power.
class OpenOutvotedMergeAfterAPowerCut : public Outvoted {
 protected:
  OpenOutvotedMergeAfterAPowerCut()
      : Outvoted({.splits = true,
                  .later_splits = 1,
                  .loses_power = true,
                  .splits_twice = true,
                  .lanes = 4,
                  .merges_and_splits = true}) {
    world_.run_for(60s);
  }
};

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutvotedMergeAfterAPowerCut, testing::Values(1));

TEST_P(OpenOutvotedMergeAfterAPowerCut, LeavesTheTrueShardOrSetsItAside) {
  const bool is_kept = keeps_second_town();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

class OpenOutvotedMergeAfterAnOverride : public Outvoted {
 protected:
  OpenOutvotedMergeAfterAnOverride()
      : Outvoted({.lanes = 4, .was_overruled = true, .merges_and_splits = true}) {
    world_.run_for(60s);
  }
};

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutvotedMergeAfterAnOverride, testing::Values(1));

TEST_P(OpenOutvotedMergeAfterAnOverride, LeavesTheTrueShardOrSetsItAside) {
  const bool is_kept = keeps_second_town();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

using OpenOutvotedMergeInSomeSeed = testing::TestWithParam<int>;

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutvotedMergeInSomeSeed, testing::Values(8));

TEST_P(OpenOutvotedMergeInSomeSeed, StillAnswers) {
  struct Run final : Outvoted {
    explicit Run(uint64_t seed) : Outvoted({.lanes = 4, .merges_and_splits = true, .other_seed = seed}) {
      world_.run_for(60s);
      status = stage_.search(2, town(1)).status;
    }
    void TestBody() override {}
    int status = 0;
  };
  int status = 200;
  for (uint64_t seed = 0; seed < 150 && status == 200; ++seed) status = Run(seed).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 200), "503");
}

using OpenOutrankedByNothing = OutrankedByNothing;

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutrankedByNothing, testing::Values(1));

TEST_P(OpenOutrankedByNothing, GoesOnByItself) {
  const int status = stage_.search(2, kEastEnd).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 200), "503");
}

using OpenOutvotedChild = VictoriousChild;

INSTANTIATE_TEST_SUITE_P(Commits, OpenOutvotedChild, testing::Values(1));

TEST_P(OpenOutvotedChild, LeavesLaterCommitsInTheMap) {
  const bool are_there = stage_.search(2, kEastEnd).document.features.size() == 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_there), "are_there");
}

}  // namespace
}  // namespace varde::sim
