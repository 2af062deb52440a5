// The index against a plain comparison of every query with every feature.
#include "map/feature/query_set.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace varde {
namespace {

// The same few values in each type that they can pass for.
const std::vector<std::string> kLiterals{"0",
                                         "-0.0",
                                         "1",
                                         "7",
                                         "7.0",
                                         "7.5",
                                         "-3",
                                         "1e30",
                                         "TRUE",
                                         "FALSE",
                                         "'7'",
                                         "'07'",
                                         "' 7'",
                                         "'7.5'",
                                         "'true'",
                                         "''",
                                         "'road'",
                                         "'ROAD'",
                                         "'roa'",
                                         "'Åsen'",
                                         "'railroad crossing'",
                                         "9007199254740993",
                                         "'2024-03-01'",
                                         "DATE('2024-03-01')",
                                         "TIMESTAMP('2024-03-01T00:00:00.5Z')",
                                         "CASEI('Road')"};
const std::vector<std::string> kStored{"0",
                                       "-0.0",
                                       "1",
                                       "7",
                                       "7.5",
                                       "-3",
                                       "1e+30",
                                       "true",
                                       "false",
                                       "null",
                                       "[7]",
                                       R"("7")",
                                       R"("07")",
                                       R"("1")",
                                       R"("true")",
                                       R"("")",
                                       R"("road")",
                                       R"("Road")",
                                       R"("åsen")",
                                       R"("railroad crossing")",
                                       R"("a%b")",
                                       "9007199254740993",
                                       R"("2024-03-01")",
                                       R"("2024-03-01T00:00:00.7Z")",
                                       R"("2024-02-29T23:00:00-01:00")"};
const std::vector<std::string> kPatterns{"'%oad%'", "'r_ad'", "'7%'",    "'%.5'",           "'%'",   "'tru_'",
                                         "'å%'",    "'_'",    "'a\\%b'", "'%road cross%g'", "'ROAD'"};

class Draw {
 public:
  explicit Draw(uint64_t seed) : random_(seed) {}

  Query query() {
    Query query{.collection = static_cast<CollectionId>(random_.below(2))};
    if (random_.chance(0.05)) {
      query.id = FeatureId{0, random_.below(4)};
      return query;
    }
    if (random_.chance(0.9)) query.filter = filter(2);
    if (random_.chance(0.9)) query.filter_frame = FilterFrame{.from_qgis = random_.chance(0.2)};
    const double x = place(), y = place();
    if (random_.chance(0.3)) query.bbox = Box{x, y, random_.chance(0.9) ? x + 9 : x - 9, y + 9};
    return query;
  }

  Bytes feature() {
    const std::string properties = fmt::format(R"({{"a":{},"b":{}}})", pick(kStored), pick(kStored));
    const double x = place(), y = place();
    const Geometry shape = random_.chance(0.1) ? Geometry() : Geometry::rectangle({x, y, x + 3, y + 1});
    return with_id(Feature(*make_feature(shape, properties)), {0, random_.below(4)}, {});
  }

 private:
  std::string pick(const std::vector<std::string>& choices) { return choices[random_.below(choices.size())]; }
  double place() { return static_cast<double>(random_.below(20)) - 10; }

  std::string filter(int depth) {
    const std::string name = pick({"a", "a", "b", "CASEI(a)", "absent"});
    const std::string order = pick({"=", "=", "<", "<=", ">", ">=", "<>"});
    switch (random_.below(depth > 0 ? 9 : 5)) {
      case 0:
        return fmt::format("{} {} {}", name, order, pick(kLiterals));
      case 1:
        return fmt::format("{} {} {}", pick(kLiterals), order, name);
      case 2:
        return fmt::format("{} BETWEEN {} AND {}", name, pick(kLiterals), pick(kLiterals));
      case 3:
        return fmt::format("{} LIKE {}", name, pick(kPatterns));
      case 4: {
        std::string list = pick(kLiterals);
        for (uint64_t more = random_.below(12); more > 0; --more) list += "," + pick(kLiterals);
        return fmt::format("{} IN ({})", name, list);
      }
      case 5:
        return fmt::format("NOT ({})", filter(depth - 1));
      default:
        const std::string left = filter(depth - 1);
        return fmt::format("({}) {} ({})", left, pick({"AND", "OR"}), filter(depth - 1));
    }
  }

  Random random_;
};

TEST(QuerySet, NamesEveryQueryThatMatches) {
  size_t matches = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Draw draw(seed);
    std::vector<Query> queries(500);
    std::ranges::generate(queries, [&] { return draw.query(); });
    std::vector<Predicate> reads;
    for (const Query& query : queries) reads.push_back(*Predicate::compile(query));
    const QuerySet set(queries);
    for (int round = 0; round < 200; ++round) {
      const Bytes bytes = draw.feature();
      const Feature feature(bytes);
      const QuerySet::Members candidates = set.candidates(1, std::nullopt, feature);
      for (uint32_t member = 0; member < queries.size(); ++member) {
        if (queries[member].collection != 1 || !reads[member].matches(feature)) continue;
        ++matches;
        ASSERT_TRUE(std::ranges::binary_search(candidates, member))
            << queries[member].filter << " on " << feature.properties();
      }
    }
  }
  EXPECT_GT(matches, 100'000);
}

TEST(QuerySet, NamesFewOthers) {
  for (const std::string_view pattern :
       {"v = {0}", "kind = 'road' AND v IN ({0}, -{0})", "v > {0}.0 - 1 AND v BETWEEN {0} AND {0}.5",
        "name LIKE 'parcel %no. {0}%'", "CASEI(name) = CASEI('PARCEL NO. {0}')", "v = {0} OR w = {0}"}) {
    std::vector<Query> queries;
    for (int v = 1000; v < 9000; ++v)
      queries.push_back({.filter = fmt::format(fmt::runtime(pattern), v), .filter_frame = FilterFrame{}});
    const Bytes feature = *make_feature({}, R"({"kind":"road","v":4321,"name":"parcel no. 4321"})");
    const QuerySet::Members candidates = QuerySet(queries).candidates(0, std::nullopt, Feature(feature));
    EXPECT_TRUE(std::ranges::binary_search(candidates, 3321)) << pattern;
    EXPECT_LT(candidates.size(), 20) << pattern;
  }
}

TEST(QuerySet, AnswersForFiltersThatItHasNoRoomToKeep) {
  std::vector<Query> queries;
  for (int v = 0; v < 5000; ++v)
    queries.push_back({.filter = fmt::format("v LIKE '{}'", v), .filter_frame = FilterFrame{}});
  const QuerySet set(queries);
  const Bytes bytes = *make_feature({}, R"({"v":4999})");
  ASSERT_GT(set.cost(4998, Feature(bytes)), set.cost(0, Feature(bytes)));
  EXPECT_TRUE(set.affected_by(4999, std::nullopt, Feature(bytes)));
  EXPECT_FALSE(set.affected_by(4998, std::nullopt, Feature(bytes)));
}

}  // namespace
}  // namespace varde
