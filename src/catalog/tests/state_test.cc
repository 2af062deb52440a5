#include <gtest/gtest.h>

#include "catalog/cache/editions.h"

namespace varde::catalog {
namespace {

using namespace command;

constexpr Timestamp kStart = kNever + 1000h;

class CatalogStateTest : public testing::Test {
 protected:
  CatalogStateTest() {
    EXPECT_TRUE(catalog_.accept({.image = image_of(founding_state({1, 2, 3}, {}, "secret"))}));
  }

  void pass(Duration time) {
    for (; time > 0s; time -= 10s) EXPECT_TRUE(catalog_.execute(Tick{10s, now_ = now_ + 10s}));
  }
  Result<uint64_t> pin(Pin pin) { return catalog_.execute(AddPin{pin}); }
  [[nodiscard]] const CatalogView& view() const { return catalog_.state().view; }

  Editions catalog_;
  Timestamp now_ = kStart;
};

TEST_F(CatalogStateTest, TheHorizonsTrailByTheirWindows) {
  pass(8 * 24h);
  EXPECT_EQ(view().horizon, now_ - 5min);
  EXPECT_LE(view().retries_horizon, now_ - 7 * 24h);
  EXPECT_GE(view().retries_horizon, now_ - 7 * 24h - 2h);
  EXPECT_LT(image_of(catalog_.state()).size(), 4096);
}

TEST_F(CatalogStateTest, AClockJumpMovesNoHorizonAndEndsNoPin) {
  pass(10min);
  const Timestamp before = now_;
  ASSERT_TRUE(pin({.owner = 1, .at = now_, .lifetime = 1h}));
  now_ = now_ + 1000h;
  pass(4min);
  EXPECT_LT(view().horizon, before);
  EXPECT_EQ(view().pins.size(), 1);
}

TEST_F(CatalogStateTest, ARestoredPinDoesNotAgeBeforeTheRestoreHasEnded) {
  for (const NodeId node : {1, 2, 3})
    ASSERT_TRUE(catalog_.execute(Observe{.nodes = {{.id = node, .release = {"", 3}}}}));
  ASSERT_TRUE(catalog_.execute(BeginRestore{7, now_, {{.owner = 1, .at = now_, .lifetime = 1min}}}));
  pass(10min);
  ASSERT_TRUE(catalog_.execute(FinishRestore{.backup = 7}));
  pass(1min);
  EXPECT_EQ(view().pins.size(), 1);
  pass(10s);
  EXPECT_TRUE(view().pins.empty());
}

TEST_F(CatalogStateTest, APinOutlivesItsLifetimeFromTheLastRenewal) {
  const Pin snapshot{.owner = 1, .at = now_, .lifetime = 10min};
  ASSERT_TRUE(pin(snapshot));
  pass(9min);
  ASSERT_TRUE(pin(snapshot));
  pass(10min);
  EXPECT_EQ(view().pins.size(), 1);
  pass(10s);
  EXPECT_TRUE(view().pins.empty());
  EXPECT_TRUE(pin(snapshot).is(Errc::history_gone));
}

TEST_F(CatalogStateTest, BelowTheHorizonOnlyWhatIsPinnedCanBePinned) {
  ASSERT_TRUE(pin({.owner = 1, .at = kStart, .area = GridBox{0, 0, 9, 9}}));
  pass(10min);
  EXPECT_TRUE(pin({.owner = 2, .at = kStart, .area = GridBox{1, 1, 9, 9}}));
  EXPECT_TRUE(pin({.owner = 3, .at = kStart, .area = GridBox{1, 1, 10, 9}}).is(Errc::history_gone));
  EXPECT_TRUE(pin({.owner = 3, .at = kStart}).is(Errc::history_gone));
  EXPECT_TRUE(pin({.owner = 3, .at = kStart + 1ns, .area = GridBox{1, 1, 9, 9}}).is(Errc::history_gone));
}

TEST_F(CatalogStateTest, ReviewPinsReplaceOlderOnesAndReleaseIsByKindOwnerAndTime) {
  for (const Duration later : {1s, 2s}) {
    ASSERT_TRUE(pin({Pin::Kind::review, 1, kStart + later}));
    ASSERT_TRUE(pin({Pin::Kind::workspace, 1, kStart + later}));
    ASSERT_TRUE(pin({Pin::Kind::workspace, 2, kStart + later}));
  }
  EXPECT_EQ(view().pins.count(kStart + 1s), 2);
  ASSERT_TRUE(catalog_.execute(ReleasePins{Pin::Kind::workspace, 1, kStart + 2s}));
  ASSERT_EQ(view().pins.count(kStart + 1s), 1);
  EXPECT_EQ(view().pins.begin()->second.owner, 2);
  EXPECT_EQ(view().pins.count(kStart + 2s), 3);
}

TEST_F(CatalogStateTest, SnapshotsCannotShutOutWorkspaces) {
  for (uint64_t i = 0; i < kMaxPins / 2; ++i) ASSERT_TRUE(pin({.owner = i, .at = kStart + Duration(i)}));
  EXPECT_TRUE(pin({.owner = kMaxPins, .at = kStart}).is(Errc::too_large));
  EXPECT_TRUE(pin({.owner = 0, .at = kStart}));
  EXPECT_TRUE(pin({Pin::Kind::workspace, 1, kStart}));
}

TEST_F(CatalogStateTest, ANodeLeavesOnlyWhenOthersCanTakeItsReplicas) {
  EXPECT_TRUE(catalog_.execute(DrainNode{3}).is(Errc::unprocessable));
  const auto added = static_cast<NodeId>(*catalog_.execute(AdmitNode{}));
  ASSERT_TRUE(catalog_.execute(Observe{.nodes = {{.id = added}}}));
  EXPECT_TRUE(catalog_.execute(DrainNode{3}));
  EXPECT_TRUE(catalog_.execute(RemoveNode{3}).is(Errc::conflict));
  ASSERT_TRUE(catalog_.execute(DrainNode{3, false}));
  ASSERT_TRUE(catalog_.execute(RemoveNode{added}));
  ASSERT_TRUE(catalog_.execute(Observe{.nodes = {{.id = added}}}));
  EXPECT_FALSE(catalog_.state().nodes.contains(added));
  EXPECT_EQ(*catalog_.execute(AdmitNode{}), added + 1);
}

TEST_F(CatalogStateTest, TheFormatIsTheLeastOfAllNodesAndNeverFalls) {
  const auto report = [&](NodeId node, Format format) {
    EXPECT_TRUE(catalog_.execute(Observe{.nodes = {{.id = node, .release = {"", format}}}}));
    return view().format;
  };
  EXPECT_EQ(report(1, 4), kFirstFormat);
  EXPECT_EQ(report(2, 3), kFirstFormat);
  EXPECT_EQ(report(2, 2), kFirstFormat);
  EXPECT_EQ(report(3, 4), 2);
  EXPECT_EQ(report(2, 4), 4);
  EXPECT_EQ(report(2, 3), 4);
  EXPECT_EQ(report(4, 3), 4);
  EXPECT_FALSE(catalog_.state().nodes.contains(4));
}

TEST_F(CatalogStateTest, ARefusedCommandChangesNothing) {
  ASSERT_TRUE(catalog_.execute(CreateCollection{{.name = "roads"}}));
  const Bytes before = image_of(catalog_.state());
  EXPECT_TRUE(catalog_.execute(CreateCollection{{.name = "roads"}}).is(Errc::exists));
  EXPECT_TRUE(
      catalog_.execute(DescribeCollection{1, Bytes(kMaxDescriptionBytes + 1, 'x')}).is(Errc::too_large));
  EXPECT_TRUE(catalog_.execute(ChangeSettings{{.replicas = 2}}).is(Errc::unprocessable));
  EXPECT_EQ(image_of(catalog_.state()), before);
}

TEST_F(CatalogStateTest, ACopyCatchesUpByCommandsOrByImage) {
  Editions copy;
  ASSERT_TRUE(copy.accept(catalog_.since(0)));
  for (const Duration gap : {Duration(1min), Duration(24h)}) {
    ASSERT_TRUE(pin({.owner = 1, .at = now_, .lifetime = 2min}));
    const CatalogUpdate early = catalog_.since(copy.edition());
    pass(gap);
    const CatalogUpdate late = catalog_.since(copy.edition());
    EXPECT_EQ(late.image.empty(), gap == 1min);
    for (const CatalogUpdate& update : {early, late, early, late}) ASSERT_TRUE(copy.accept(update));
    EXPECT_EQ(image_of(copy.state()), image_of(catalog_.state()));
  }
}

TEST_F(CatalogStateTest, AnUnknownFormatIsRefused) {
  Bytes image = image_of(catalog_.state());
  image[0] = 99;
  EXPECT_TRUE(Editions().accept({.image = image}).is(Errc::invalid));
}

}  // namespace
}  // namespace varde::catalog
