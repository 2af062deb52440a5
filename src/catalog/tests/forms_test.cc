// Every form in which the catalogue is stored or sent gives back all of it.
#include <gtest/gtest.h>

#include "catalog/cache/catch_up.h"
#include "catalog/cache/view_file.h"
#include "catalog/state/piece_file.h"
#include "catalog/state/resumption.h"
#include "catalog/tests/filled.h"
#include "simenv/world.h"

namespace varde {

void fill_by_hand(ShardMap& map, Random& random) {
  for (uint64_t epoch = 1; epoch <= 12; ++epoch) {
    ShardInfo shard;
    fill(shard, random);
    shard.id = 1 + random.below(3);
    shard.epoch = epoch * 5 % 13;  // Claims come in any order.
    shard.keys.end += shard.keys.begin;
    map.learn(shard);
  }
}

namespace catalog {
namespace {

class Forms : public testing::TestWithParam<uint64_t> {
 protected:
  Forms() {
    Random random(GetParam());
    fill(state_, random);
    state_.view.edition = 10;
    // A host would have the whole process follow these.
    for (auto& [name, collection] : state_.view.collections) collection.conversion->recipe = {};
  }

  void expect_whole(const Result<CatalogState>& copy) {
    ASSERT_TRUE(copy);
    EXPECT_TRUE(encode(*copy) == encode(state_));
    EXPECT_TRUE(encode(copy->shards.cells()) == encode(state_.shards.cells()));
  }

  CatalogState state_;
  sim::World world_{1};
  sim::SimEnv& env_ = world_.host(host_id(1, 0));
};

TEST_P(Forms, OneImage) { expect_whole(state_of(image_of(state_))); }

TEST_P(Forms, PiecesInAFile) {
  const std::shared_ptr<File> file = *env_.disk().create("pieces");
  ASSERT_TRUE(write_pieces(*file, pieces_of(state_)));
  Pieces read;
  ASSERT_TRUE(read_pieces(*file, read));
  expect_whole(state_of(read));
}

TEST_P(Forms, ACachesFile) {
  ViewFile file(env_, state_);
  for (int round = 0; round < 2; ++round) {  // The second keeps the file of descriptions.
    ++state_.view.edition;
    state_.view.collections.begin()->second.proposal->terms->description = std::to_string(round);
    file.save_within(0s);
    world_.run_for(10s);
    expect_whole(ViewFile(env_, state_).load()->value());
  }
}

TEST_P(Forms, AnUpdateAndABacklog) {
  Editions holder, taker;
  holder.replace(state_);
  ASSERT_TRUE(taker.accept(decode_trusted<CatalogUpdate>(encode(holder.since(0)))));
  expect_whole(taker.state());

  Rpc rpc(env_, env_.id());
  const CatchUp server(rpc, {.cache = holder, .replica = [] { return nullptr; }});
  expect_whole(world_.run(env_, fetch_step(rpc, env_.id(), 0)).value()->state.value());
}

TEST_P(Forms, TheCommandAfterAnOverride) {
  const auto logged = decode_trusted<command::Resume>(encode(plan_resumption({}, {}, state_)));
  expect_whole(state_of(logged.newest));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Forms, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace catalog
}  // namespace varde
