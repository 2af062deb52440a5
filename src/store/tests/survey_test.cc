// Compares surveys with a plain scan, through a random life of writes, flushes, merges and splits.
#include "store/summary/survey.h"

#include <set>

#include "store/tests/test_host.h"

namespace varde {
namespace {

constexpr Layer kMap{.collection = 1}, kOther{.collection = 2}, kImages{.space = 7, .collection = 1};
constexpr Layer kEdits{.space = 7, .kind = Layer::Kind::edits, .collection = 1};
constexpr uint64_t kIds = 600;

using Found = std::set<std::pair<Bytes, uint8_t>>;

class Life {
 public:
  explicit Life(uint64_t seed) : host_(seed), random_(seed) {}

  void step() {
    const uint64_t roll = random_.below(100);
    if (roll < 45) {
      write_stretch();
    } else if (roll < 55) {
      ASSERT_TRUE(host_.checkpoint(store_));
    } else if (roll < 60) {
      host_.settle(store_);
    } else if (roll < 62) {
      store_.forget(kImages.space);
    } else if (roll < 64) {
      const Key cut = id_of(random_.below(kIds)).home;
      const std::unique_ptr<Store> upper = store_.split({0, cut}, {cut, kEndKey});
      check({{kMap, kLatest}});
      store_.absorb(upper->dump());
    } else if (roll < 80) {
      check({{kMap, kLatest}});
    } else {
      const Timestamp base{1 + random_.below(raw(now_))};
      check({{kMap, base}, Surveyor::Level{kEdits, now_}, Surveyor::Level{kImages, now_}});
    }
  }

 private:
  static Bytes shape_of(uint64_t number, BytesView properties) {
    const double x = static_cast<double>(number) / 100;
    return *make_feature(Geometry::line({{x, 0}, {x, 0.001}}), properties);
  }
  static FeatureId id_of(uint64_t number) { return {Feature(shape_of(number, "null")).birthplace(), number}; }

  // Most of a stretch is replaced, so that a trait often survives in a few rows that are not its examples.
  void write_stretch() {
    constexpr std::array kValues{"1", "2.5", "null", R"("a")"};
    const Layer layer = std::array{kMap, kMap, kMap, kOther, kImages}[random_.below(5)];
    const Bytes properties =
        fmt::format(R"({{"k{}":{}}})", random_.below(6), kValues[random_.below(kValues.size())]);
    const bool removes = random_.chance(0.2);
    const double spared = random_.chance(0.5) ? 0.03 : 0;
    const uint64_t first = random_.below(kIds), end = std::min(kIds, first + 1 + random_.below(kIds));
    for (uint64_t number = random_.chance(0.2) ? 0 : first; number < end; ++number) {
      if (random_.chance(spared)) continue;
      now_ = now_ + 1ns;
      const FeatureId id = id_of(number);
      if (layer == kImages) store_.put(kEdits, Feature(make_note(id, box_of(id.home), "")), now_);
      store_.erase(layer, id, now_);
      if (!removes)
        store_.insert(layer, Feature(with_id(Feature(shape_of(number, properties)), id, "")), now_);
    }
  }

  Found scan(const Surveyor::View& view) const {
    Found found;
    const auto add = [&](Surveyor::Level level, std::optional<Surveyor::Level> edits) {
      store_.scan(level.layer, kEverywhere, Lifetimes::visible_at(level.at), {}, [&](const Version& row) {
        if (edits && store_.find(edits->layer, row.feature.id(), edits->at)) return true;
        for_each_trait(row.feature, [&](BytesView key, uint8_t kind, uint32_t) { found.emplace(key, kind); });
        return true;
      });
    };
    add(view.base, view.edits);
    if (view.images) add(*view.images, std::nullopt);
    return found;
  }

  // The store goes on changing while the survey waits.
  void check(const Surveyor::View& view) {
    const Found expected = scan(view);
    Scope scope;
    const auto survey = start(host_.env, scope, surveyor_.survey(store_, view));
    if (random_.chance(0.3)) write_stretch();
    const Traits traits = *host_.world.run(survey).value();
    Found found;
    for (const auto& [key, field] : traits.fields) {
      for (uint32_t kinds = field.kinds; kinds != 0; kinds &= kinds - 1)
        found.emplace(key, std::countr_zero(kinds));
    }
    ASSERT_EQ(found, expected);
  }

  TestHost host_;
  Random random_;
  Store store_{host_.context()};
  Surveyor surveyor_{host_.env};
  Timestamp now_{1};
};

TEST(Survey, FindsExactlyWhatAScanFinds) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    Life life(seed);
    for (int step = 0; step < 200; ++step) ASSERT_NO_FATAL_FAILURE(life.step());
  }
}

// Reading a file through takes many reads.
TEST(Survey, ReadsOnlyTheSummaryOfAFileThatHasOne) {
  for (const Format format : {3, 4}) {
    TestHost host;
    host.files.format = [format] { return format; };
    Store store(host.context());
    for (uint64_t number = 0; number < 50'000; ++number) {
      const Bytes properties = fmt::format(R"({{"{}":"{:0200}"}})", number == 777 ? "rare" : "name", number);
      const Bytes point = *make_feature(Geometry::point({static_cast<double>(number) / 1000, 0}), properties);
      store.insert(kMap, Feature(with_id(Feature(point), {Feature(point).birthplace(), number}, "")),
                   Timestamp{1});
    }
    ASSERT_TRUE(host.checkpoint(store));
    host.env.disk().faults.reads_before_failure = 6;
    Surveyor surveyor(host.env);
    const auto fields = [&]() -> Task<size_t> {
      try {
        co_return (co_await surveyor.survey(store, {{kMap, kLatest}}))->fields.size();
      } catch (const Damaged&) {
        co_return 0;
      }
    };
    EXPECT_EQ(host.world.run(host.env, fields()), format == 4 ? 3 : 0);
  }
}

}  // namespace
}  // namespace varde
