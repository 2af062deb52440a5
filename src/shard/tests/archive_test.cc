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

// One link has the end of a feature's first version, and three later ones. Shards that merge
// during a restore have each had only their own share of it, so these can come in any order.
TEST_F(Archive, IsRestoredAlikeInWhateverOrderALinksVersionsCome) {
  constexpr FeatureId kId{7, 1};
  const Layer layer = live_layer(1);
  const Bytes made = *make_feature(Geometry::point({1, 2}), "{}"), row = with_id(Feature(made), kId, {});
  using Life = std::pair<Timestamp, Timestamp>;
  const std::multiset<Life> lives{{Timestamp{10}, Timestamp{20}},
                                  {Timestamp{25}, Timestamp{30}},
                                  {Timestamp{30}, Timestamp{40}},
                                  {Timestamp{50}, kForever}};
  std::vector link(lives.begin(), lives.end());
  link.front().first = kNever;
  const auto load = [&](Store& store, std::span<const Life> some) {
    for (const auto& [begin, end] : some)
      restore_page(store, {}, encode(std::vector<LayerVersion>{{layer, begin, end, row}}), 1 << 16, true);
  };
  do {
    // The shard with the first version has had none of the link, and the other so much.
    for (size_t before = 0; before < link.size(); ++before) {
      for (const bool keeps_first : {true, false}) {
        Store behind(context()), ahead(context());
        load(behind, std::array{Life{Timestamp{10}, kForever}});
        load(ahead, std::span(link).first(before));
        Store& merged = keeps_first ? behind : ahead;
        merged.absorb((keeps_first ? ahead : behind).dump());
        load(merged, std::span(link).subspan(before));
        load(merged, std::array{Life{kNever, Timestamp{20}}});

        std::multiset<Life> found;
        merged.scan(layer, kEverywhere, {}, {}, [&](const Version& version) {
          found.emplace(version.begin, version.end);
          return true;
        });
        ASSERT_EQ(found, lives) << testing::PrintToString(link) << before << keeps_first;
      }
    }
  } while (std::ranges::next_permutation(link).found);
}

}  // namespace
}  // namespace varde
