#include "shard/state/coded_part.h"

#include <gtest/gtest.h>

#include "map/geo/geometry.h"
#include "shard/protocol/overlay.h"
#include "shard/state/state.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

constexpr Timestamp kAt{10};

class CodedPart : public testing::Test, protected TestHost {
 protected:
  // Among the features are a removal and one that is too large to code. A record of Varde's own follows them.
  static std::shared_ptr<const Part> plain_part() {
    Part part{.others = {kOffMap}};
    for (uint64_t tag = 0; tag < 3000; ++tag) {
      const Bytes properties = fmt::format(R"({{"kind":"building","floors":{},"name":"{}","n":{}}})", tag % 5,
                                           Bytes(tag == 7 ? 20'000 : 3, 'a'), tag);
      const Bytes feature =
          *make_feature(Geometry::line({{1, 1}, {1.0001, 1}}), tag % 100 == 1 ? "null" : properties);
      const FeatureId id{Feature(feature).birthplace(), tag};
      part.writes.push_back({{live_layer(1), id}, RowWrite::Expect::new_id});
      if (tag != 9) part.writes.back().image = with_id(Feature(feature), id, "");
    }
    part.writes.push_back({{{.kind = Layer::Kind::retries}, {1, 1}},
                           RowWrite::Expect::absent,
                           {},
                           make_note({1, 1}, box_of(1), "x")});
    return std::make_shared<const Part>(std::move(part));
  }

  template <class T>
  T run(Task<T> task) {
    Scope scope;
    return world.run(start(env, scope, std::move(task))).value();
  }

  ShardState restarted(ShardState& state) {
    return *ShardState::restore(context(), *run(state.checkpoint(CheckpointPurpose::routine)));
  }

  void expect_rows(const ShardState& state) const {
    for (const RowWrite& write : plain->writes) {
      const std::optional<Version> found = state.store().find(write.row.layer, write.row.id, kAt);
      ASSERT_EQ(found ? std::optional(Bytes(found->feature.bytes())) : std::nullopt, write.image);
    }
  }

  std::shared_ptr<const Part> plain = plain_part();
};

TEST_F(CodedPart, IsSmallerAndLosesNothing) {
  const auto coded = run(with_coded_images(env, plain));
  EXPECT_LT(encoded_size(coded), encoded_size(plain) * 4 / 5);
  EXPECT_EQ(encode(with_plain_images(decode_trusted<std::shared_ptr<const Part>>(encode(coded)))),
            encode(plain));
}

TEST_F(CodedPart, CommitsAfterARestartWhilePreparedAndSurvivesAnother) {
  ShardState prepared = *ShardState::restore(context(), ShardState::first_checkpoint({}));
  prepared.apply(command::Accept{{kAt}, {kAt}, run(with_coded_images(env, plain))});
  ShardState state = restarted(prepared);
  state.apply(command::Finish{{kAt}, kAt});
  expect_rows(state);
  expect_rows(restarted(state));
}

TEST_F(CodedPart, LeavesTheRestPlainWhenItsSlicesComeTooSlowly) {
  Scope scope;
  const auto coding = start(env, scope, with_coded_images(env, plain));
  env.pause(true);
  world.run_for(1s);
  env.pause(false);
  const auto coded = world.run(coding).value();
  EXPECT_FALSE(coded->writes[2999].is_coded());
  EXPECT_EQ(encode(with_plain_images(coded)), encode(plain));
}

}  // namespace
}  // namespace varde
