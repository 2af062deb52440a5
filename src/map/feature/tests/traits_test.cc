#include "map/feature/traits.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.h"

namespace varde {
namespace {

// There are more keys than codes, and some are too long for one.
TEST(CodedTraits, AreThoseOfThePlainFeature) {
  constexpr std::array kValues{"null",
                               "true",
                               "1",
                               "5000000000",
                               "2.5",
                               R"("")",
                               R"("a:")",
                               R"("2020-02-29")",
                               R"("2020-02-29T10:00:00Z")",
                               R"({"a":1})",
                               "[]",
                               "[1,2.5]",
                               R"(["a"])"};
  Random random(1);
  Coder coder;
  CodedTraits traits;
  for (int count = 0; count < 10'000; ++count) {
    std::vector<std::string> members;
    for (const std::string& key : {std::string("a"), std::string(R"(b\":)"),
                                   fmt::to_string(random.below(500)), std::string(200, 'k')}) {
      if (random.chance(0.5))
        members.push_back(fmt::format(R"("{}":{})", key, kValues[random.below(kValues.size())]));
    }
    const Bytes plain = *make_feature(
        Geometry::point({1, 2}), count % 50 == 0 ? "null" : fmt::format("{{{}}}", fmt::join(members, ",")));
    Bytes coded;
    coder.renew_if_crowded();
    coder.code(Feature(plain), coded);
    std::vector<std::tuple<Bytes, uint8_t, uint32_t>> expected, found;
    for_each_trait(Feature(plain), [&](auto... trait) { expected.emplace_back(trait...); });
    traits.for_each(Feature(coded), coder.dictionaries().back(),
                    [&](BytesView key, uint8_t kind, uint32_t place, uint32_t&) {
                      found.emplace_back(key, kind, place);
                    });
    ASSERT_EQ(found, expected) << Feature(plain).properties();
  }
}

}  // namespace
}  // namespace varde
