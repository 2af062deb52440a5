// Compares indexed scans with plain ones, through a random life of writes, flushes, merges and splits.
#include "store/index/indexes.h"

#include <set>

#include "map/feature/filter.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

constexpr Layer kMap{.collection = 1}, kOther{.collection = 2};
constexpr uint64_t kIds = 2000, kCodes = 500;
const IndexFields kFields{"code"};

class Life {
 public:
  explicit Life(uint64_t seed, uint64_t cache_bytes = 64 << 20) : host_(seed, cache_bytes), random_(seed) {
    want(true);
  }

  void step() {
    const uint64_t roll = random_.below(100);
    if (roll < 35) {
      write(random_.below(600));
    } else if (roll < 45) {
      flush();
    } else if (roll < 50) {
      merge();
    } else if (roll < 53) {
      want(random_.chance(0.7));
    } else if (roll < 56) {
      const Key cut = id_of(random_.below(kIds)).home;
      store_.absorb(store_.split({0, cut}, {cut, kEndKey})->dump());
    } else if (roll < 70) {
      build();
    } else {
      check(random_.chance(0.5) ? kLatest : Timestamp{1 + random_.below(raw(now_))});
    }
  }

  void want(bool wanted) {
    WantedIndexes all;
    all[kMap.collection] = {kFields};
    indexes().keep(wanted ? std::make_shared<const WantedIndexes>(all) : nullptr);
  }
  void flush() { ASSERT_TRUE(host_.checkpoint(store_)); }
  void merge() { host_.settle(store_); }
  void build() {
    while (indexes().are_behind()) {
      Scope scope;
      scope.spawn(indexes().build_some());
      if (random_.chance(0.2)) write(10);
      host_.world.run_for(1s);
    }
  }

  void write(uint64_t count) {
    for (; count > 0; --count) {
      now_ = now_ + 1ns;
      const Layer layer = random_.chance(0.8) ? kMap : kOther;
      const uint64_t number = random_.below(kIds);
      const Bytes shape = shape_of(number, fmt::format(R"({{"code":"0{}"}})", random_.below(kCodes)));
      store_.erase(layer, id_of(number), now_);
      if (random_.chance(0.9))
        store_.insert(layer, Feature(with_id(Feature(shape), id_of(number), "")), now_);
    }
  }

  // Returns how many rows the indexed scan has visited in vain.
  size_t check(Timestamp at) {
    const Filter filter = *Filter::parse(
        fmt::format("code IN ({}, '0{}')", random_.below(kCodes), random_.below(kCodes)), FilterFrame{});
    const Sought sought = sought_by(filter, {&kFields, 1});
    size_t in_vain = 0;
    const auto scan = [&](const Sought* through) {
      std::multiset<FeatureId> found;
      in_vain = 0;
      const auto visit = [&](const Version& row) {
        filter.accepts(row.feature) ? void(found.insert(row.feature.id())) : void(++in_vain);
        return true;
      };
      store_.scan(kMap, kEverywhere, Lifetimes::visible_at(at), {}, visit, Form::plain, nullptr, through);
      return found;
    };
    const std::multiset<FeatureId> expected = scan(nullptr);
    EXPECT_TRUE(expected.empty() || indexes().may_have(kMap.collection, sought, Lifetimes::visible_at(at)));
    if (const auto filters = indexes().filters(kMap.collection, kFields); filters && !expected.empty()) {
      bool is_admitted = false;
      for (const uint64_t hash : first_value_hashes(sought.front())) {
        for (const BloomFilter& values : *filters) is_admitted |= values.may_have(hash);
      }
      EXPECT_TRUE(is_admitted);
    }
    EXPECT_EQ(scan(&sought), expected);
    return in_vain;
  }

  IndexProgress progress() { return indexes().progress(kMap.collection, kFields); }

 private:
  static Bytes shape_of(uint64_t number, BytesView properties) {
    return *make_feature(Geometry::point({static_cast<double>(number) / 100, 0}), properties);
  }
  static FeatureId id_of(uint64_t number) { return {Feature(shape_of(number, "null")).birthplace(), number}; }
  Indexes indexes() { return Indexes(store_); }

  TestHost host_;
  Random random_;
  Store store_{host_.context()};
  Timestamp now_{1};
};

TEST(Indexes, FindWhatAScanFinds) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Life life(seed);
    for (int step = 0; step < 200 && !HasFailure(); ++step) life.step();
  }
}

TEST(Indexes, SpareTheOtherRowsThroughFlushesAndMerges) {
  Life life(1);
  for (int file = 0; file < 4; ++file) {
    life.write(1000);
    EXPECT_GT(life.check(kLatest), 100);
    life.build();
    life.flush();
    EXPECT_EQ(life.check(kLatest), 0);
  }
  life.merge();
  EXPECT_EQ(life.check(kLatest), 0);
  EXPECT_EQ(life.check(Timestamp{2000}), 0);
  EXPECT_EQ(life.progress().indexed, life.progress().rows);
  life.want(false);
  EXPECT_EQ(life.progress().bytes, 0);
}

TEST(Indexes, StopAtHalfOfTheCache) {
  Life life(1, 16 << 10);
  for (int file = 0; file < 4; ++file) {
    life.write(1000);
    life.flush();
  }
  life.build();
  EXPECT_TRUE(life.progress().lacks_memory);
  EXPECT_GT(life.progress().bytes, 0);
  EXPECT_GT(life.check(kLatest), 0);
}

}  // namespace
}  // namespace varde
