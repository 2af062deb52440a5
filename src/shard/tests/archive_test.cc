#include "shard/protocol/archive.h"

#include <gtest/gtest.h>

#include "shard/protocol/overlay.h"
#include "shard/state/state.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

class Archive : public testing::Test, protected TestHost {};

TEST_F(Archive, LeavesOutAnOldStubThatAMergeBroughtHome) {
  const Bytes made = *make_feature(Geometry::point({1, 2}), "{}");
  const Bytes whole = with_id(Feature(made), {first_key(Feature(made).box()), 1}, {});
  const Bytes stub = *stub_for(Feature(whole), 0);
  const std::vector pinned{Timestamp{15}, Timestamp{30}};
  ShardState state = *ShardState::restore(context(), ShardState::first_checkpoint({}));
  state.store().adopt(std::vector<LayerVersion>{{live_layer(1), Timestamp{10}, Timestamp{20}, stub},
                                                {live_layer(1), Timestamp{20}, kForever, whole}});

  const ArchiveRequest::Reply page = archive_page(state.store(), {}, {.at = pinned.back()}, pinned);
  const auto versions = decode_trusted<std::vector<LayerVersion>>(page.versions);
  ASSERT_EQ(versions.size(), 1);
  EXPECT_EQ(versions[0].feature, whole);
}

}  // namespace
}  // namespace varde
