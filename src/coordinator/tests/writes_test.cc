#include "coordinator/commit/writes.h"

#include <gtest/gtest.h>

#include "base/env/sort.h"
#include "base/hash.h"
#include "simenv/world.h"

namespace varde {
namespace {

class WritesTest : public testing::Test {
 protected:
  sim::World world_{1};
  sim::SimEnv& env_ = world_.host(host_id(1, 0));
};

// Retry records that earlier versions stored go by the hash of the plain encoding.
TEST_F(WritesTest, PackingChangesNeitherTheWritesNorTheFingerprint) {
  for (const size_t count : {size_t{0}, size_t{1}, kLargestCommit, kLargestCommit + 1, 2 * kLargestCommit}) {
    Transaction packed{7, {"one", Bytes(100'000, 'r'), "three"}, {}, "key"};
    Transaction plain = packed;
    for (size_t index = 0; index < count; ++index) {
      Write write{Write::Op::replace, 3, FeatureId{index, 1}, Bytes(index % 1000 == 9 ? 300'000 : 90, 'f')};
      if (index % 7 == 0) write.if_none_match.emplace();
      plain.writes.push_back(write);
      packed.add(std::move(write));
    }
    ASSERT_EQ(packed.size(), count);
    Write scratch;
    for (size_t index = 0; index < count; ++index)
      ASSERT_EQ(encode(packed.at(index, scratch)), encode(plain.writes[index]));
    EXPECT_EQ(world_.run(env_, fingerprint(env_, packed, "ann")), hash128(encode(plain) + "ann"));
  }
}

TEST_F(WritesTest, SortingInSlicesSorts) {
  Meter meter(env_);
  for (const size_t count : {0, 1, 512, 513, 1025, 70'001}) {
    std::vector<uint64_t> items(count);
    for (uint64_t& item : items) item = world_.random().below(count);
    std::vector<uint64_t> expected = items;
    std::ranges::sort(expected);
    Scope scope;
    scope.spawn(sort_in_slices(meter, items));
    ASSERT_TRUE(world_.run_until([&] { return scope.size() == 0; }));
    EXPECT_EQ(items, expected);
  }
}

}  // namespace
}  // namespace varde
