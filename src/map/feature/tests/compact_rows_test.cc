#include "map/feature/compact_rows.h"

#include <gtest/gtest.h>

#include "map/feature/json.h"
#include "map/feature/samples.h"
#include "map/feature/uncovered_rows.h"

namespace varde {
namespace {

using namespace std::string_literals;

// Keys and values of every kind, some frequent and some not. `dialect` gives other keys and values.
Bytes any_properties(Random& random, uint64_t dialect) {
  if (random.chance(0.05)) return "null";
  const std::vector<Bytes> values{"0",
                                  "-1.5",
                                  "true",
                                  "null",
                                  R"("")",
                                  R"(":")",
                                  R"("a\":")",
                                  R"("\\")",
                                  R"("å,}")",
                                  "[]",
                                  R"(["a","b"])",
                                  R"({"a":{"b":"}"}})",
                                  json::quote(Bytes(120, 'v')),
                                  json::quote(Bytes(300, '"'))};
  const std::vector<Bytes> stems{"k", "", "a\":", Bytes(122, 'k'), Bytes(200, 'k')};
  json::ObjectWriter object;
  for (uint64_t key = 0, keys = random.below(random.chance(0.02) ? 400 : 8); key < keys; ++key) {
    const Bytes name = json::quote(fmt::format("{}{}", stems[key % stems.size()], key + 1000 * dialect));
    object.add({name, random.chance(0.3) ? fmt::format("{}", random.below(1000))
                                         : values[random.below(values.size())]});
  }
  return object.finish();
}

Bytes any_feature(samples::Shapes& shapes, uint64_t dialect) {
  Random& random = shapes.random;
  const Bytes made =
      *make_feature(random.chance(0.1) ? Geometry{} : shapes.any(), any_properties(random, dialect));
  const Feature feature(made);
  const Key home =
      feature.has_geometry() && random.chance(0.7) ? feature.birthplace() : off_map_key(random.next());
  return with_id(feature, {home, random.next()}, random.chance(0.2) ? R"("name")" : "");
}

TEST(Coder, GivesEveryFeatureBackThroughRenewalsAndSavedDictionaries) {
  samples::Shapes shapes{Random(1), 9, 1e7};
  Coder coder;
  Expander expander;
  for (uint64_t i = 0; i < 10'000; ++i) {
    const Bytes feature = i % 100 == 0 ? make_note({1, i}, {}, "note") : any_feature(shapes, i / 1000);
    coder.renew_if_crowded();
    Bytes coded;
    coder.code(Feature(feature), coded);
    ASSERT_EQ(Feature(coded).id(), Feature(feature).id());
    ASSERT_EQ(Feature(coded).geometry(), Feature(feature).geometry());
    const Dictionary& dictionary = coder.dictionaries().back();
    ASSERT_EQ(
        expander.expand(Feature(coded), i % 64 == 0 ? Dictionary(dictionary.entries()) : dictionary).bytes(),
        feature);
  }
  EXPECT_GT(coder.dictionaries().size(), 1);
}

TEST(CompactRows, MixDictionariesAndJoinEndToEnd) {
  samples::Shapes shapes{Random(2), -70, 1e3};
  std::array<Coder, 3> coders;
  Bytes rows, compact;
  for (int series = 0; series < 20; ++series) {
    CompactWriter writer(compact, 0);
    for (int i = 0; i < 100; ++i) {
      const size_t dialect = shapes.random.below(coders.size() + 1);
      const Bytes feature = any_feature(shapes, dialect);
      const Timestamp version{shapes.random.below(3)};
      append_row(rows, Feature(feature), version);
      if (dialect == coders.size()) {
        writer.add(Feature(feature), version);
        continue;
      }
      Bytes coded;
      coders[dialect].code(Feature(feature), coded);
      writer.add(Feature(coded), version, &coders[dialect].dictionaries().back());
    }
  }
  EXPECT_TRUE(*expand_rows(compact) == rows);
}

TEST(CompactRows, ExpandWithoutCoversToTheSameFeatures) {
  samples::Shapes shapes{Random(4), -70, 1e3};
  Bytes rows;
  for (uint64_t i = 0; i < 2000; ++i) append_row(rows, Feature(any_feature(shapes, 0)), Timestamp{i % 3});
  const Bytes compact = compact_rows(rows), uncovered = *uncovered_rows(compact);
  BytesView rest = uncovered;
  for_each_row(rows, [&](Feature whole, Timestamp version) {
    const auto [feature, its_version] = take_row(rest);
    EXPECT_EQ(std::tuple(feature.id(), feature.box(), feature.client_id(), feature.properties(), its_version),
              std::tuple(whole.id(), whole.box(), whole.client_id(), whole.properties(), version));
    EXPECT_EQ(feature.geometry(), whole.geometry());
    EXPECT_EQ(feature.has_geometry(), whole.has_geometry());
  });
  EXPECT_TRUE(rest.empty());
  rest = uncovered;
  take_row(rest);
  EXPECT_EQ(*uncovered_rows(compact, 1) + Bytes(rest), uncovered);
}

TEST(CompactRows, TakeManyRowsAtOnceUntilFull) {
  samples::Shapes shapes{Random(3), -70, 1e3};
  std::array<Coder, 3> coders;
  std::deque<Bytes> coded;
  std::vector<Version> versions;
  Bytes rows;
  for (size_t dialect = 0; versions.size() < 2000;) {
    if (shapes.random.chance(0.02)) dialect = shapes.random.below(coders.size());
    const Bytes feature = any_feature(shapes, dialect);
    const Timestamp begin{shapes.random.below(3)};
    append_row(rows, Feature(feature), begin);
    coders[dialect].code(Feature(feature), coded.emplace_back());
    versions.push_back({Feature(coded.back()), begin, kForever, 0, &coders[dialect].dictionaries().back()});
  }
  for (const size_t full_at : {size_t{1}, size_t{5000}, SIZE_MAX}) {
    Bytes expanded;
    size_t pages = 0;
    for (std::span<const Version> left = versions; !left.empty(); ++pages) {
      Bytes page;
      left = left.subspan(CompactWriter(page, 0).add(left, full_at));
      ASSERT_TRUE(left.empty() || page.size() >= full_at);
      expanded += *expand_rows(page);
    }
    EXPECT_TRUE(expanded == rows);
    EXPECT_EQ(pages == versions.size(), full_at == 1);
  }
}

TEST(CompactRows, ReadAsTheManualSays) {
  const Bytes rows = "\x69\x07\"kind\":\"road\""s + "\x39\x09\"name\":" + "\x6e" + "\x05\0\0\0\0\0\0\0"s +
                     "\x03\0\0\0\0\0\0\0\x04\0\0\0\0\0\0\0"s + "\0\x07\x02\x07\x09\x07"s + "Eik" +
                     "\0\xfe\0\0"s;
  const Bytes made = *make_feature({}, R"({"kind":"road","name":"Eik"})");
  Bytes expected;
  append_row(expected, Feature(with_id(Feature(made), {3, 4}, "")), Timestamp{5});
  EXPECT_EQ(*expand_rows(rows), expected);
  EXPECT_FALSE(expand_rows(rows.substr(0, rows.size() - 1)));
  EXPECT_FALSE(expand_rows(rows.substr(15)));  // Without the first entry.
}

}  // namespace
}  // namespace varde
