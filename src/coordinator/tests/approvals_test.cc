#include "coordinator/workspace/approvals.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

bool admin_may_approve(WorkspaceRecord record, Timestamp stamped_from) {
  CatalogView view;
  view.format = kFormat;
  view.history.stamped_from = stamped_from;
  note_unknown_authors(record, view);
  return bool(approve(record, {.user = "root"}, {record.about.id, record.content(), "root"}));
}

TEST(Approval, IsNotAnAdminsToGiveWhereFormat1MayHaveWritten) {
  constexpr Timestamp kUpgrade{1000};
  // Format 2 has written in it, and has moved its base.
  WorkspaceRecord record{
      .about = {.owner = "kari", .base = kUpgrade + 1s}, .edition = 3, .newest_collection = 1};
  EXPECT_FALSE(admin_may_approve(record, kUpgrade));
  EXPECT_TRUE(admin_may_approve(record, kNever));
  record.written_is_whole = true;
  EXPECT_TRUE(admin_may_approve(record, kUpgrade));
}

}  // namespace
}  // namespace varde
