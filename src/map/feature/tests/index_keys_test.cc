#include "map/feature/index_keys.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unicode/unistr.h>

#include "base/random.h"
#include "map/feature/filter.h"
#include "map/feature/json.h"
#include "map/feature/key_screen.h"
#include "map/feature/property.h"

namespace varde {
namespace {

using cql::Dialect;

TEST(IndexKeys, OfEveryCharacterAreTheSameInAnyCaseAndWithoutAccents) {
  for (UChar32 code = 1; code < 0x30000; code += code == 0xd7ff ? 0x801 : 1) {
    std::string letter;
    icu::UnicodeString(code).toUTF8String(letter);
    const std::string key = coarse_text(letter);
    for (const std::string& folded :
         {letter, cql::fold_case(letter, Dialect::current), cql::fold_case(letter, Dialect::qgis)}) {
      ASSERT_EQ(coarse_text(folded), key) << std::hex << code;
      ASSERT_EQ(coarse_text(cql::strip_accents(folded)), key) << std::hex << code;
    }
    ASSERT_EQ(coarse_text("É" + letter + "A"), "e" + key + "a") << std::hex << code;
  }
}

TEST(IndexKeys, AreNotMadeOfAHugeValue) {
  const auto first_key = [](size_t letters) {
    const Bytes row = *make_feature({}, fmt::format(R"({{"a":1,"b":"{}"}})", std::string(letters, 'x')));
    return KeyMaker({"a", "b"}).keys_of(Feature(row)).front();
  };
  EXPECT_NE(first_key(60'000), kKeyOfStubs);
  EXPECT_EQ(first_key(70'000), kKeyOfStubs);
}

Filter parse(const std::string& text) { return *Filter::parse(text, FilterFrame{}); }

TEST(IndexKeys, OfAnAcceptedFeatureAreSought) {
  const std::string long_text(80, 'x');
  const std::vector<std::string> texts{"",     "a",  "A",   "á",       "ab",           "ß",
                                       "SS",   "1",  "01",  "1.0",     " 1",           "1́",
                                       "true", "-0", "1e0", long_text, long_text + "y"};
  const std::vector<std::string> others{"1",  "1.0",       "0",         "-0.0",
                                        "10", "123456789", "123456788", "18446744073709551615",
                                        "-1", "0.5",       "true",      "false"};
  const std::vector<IndexFields> indexes{{"a"}, {"b", "a"}, {"a", "b", "c"}};
  Random random(1);
  const auto one_of = [&](const auto& all) { return std::string(all[random.below(all.size())]); };
  const auto wrapped = [&](const std::string& operand) {
    return fmt::format(
        fmt::runtime(one_of(std::array{"{}", "{}", "CASEI({})", "ACCENTI({})", "ACCENTI(CASEI({}))"})),
        operand);
  };
  const auto literal = [&] {
    return random.chance(0.3) ? one_of(others) : wrapped("'" + one_of(texts) + "'");
  };
  const auto condition = [&](const auto& self, int depth) -> std::string {
    if (depth > 0 && random.chance(0.7))
      return fmt::format("({} {} {})", self(self, depth - 1),
                         one_of(std::array{"AND", "AND", "OR", "AND NOT"}), self(self, depth - 1));
    const std::string field = wrapped(one_of(std::array{"a", "a", "b", "c"}));
    if (random.chance(0.3))
      return fmt::format("{} LIKE {}", field,
                         wrapped("'" + one_of(texts) + one_of(std::array{"", "%", "_", "%y"}) + "'"));
    std::vector<std::string> list(1 + random.below(12));
    std::ranges::generate(list, literal);
    return random.chance(0.5) ? fmt::format("{} IN ({})", field, fmt::join(list, ","))
                              : list[0] + " = " + field;
  };
  const auto value = [&] {
    return random.chance(0.6) ? json::quote(one_of(texts)) : random.chance(0.8) ? one_of(others) : "null";
  };

  size_t accepted = 0, ruled_out = 0, screened_out = 0;
  for (int round = 0; round < 3000; ++round) {
    const std::string text = condition(condition, 2);
    const Filter filter = parse(text);
    const Sought sought = sought_by(filter, indexes);
    KeyScreen screen(filter);
    for (int count = 0; count < 100; ++count) {
      const Bytes row =
          *make_feature({}, fmt::format(R"({{"a":{},"b":{},"c":{}}})", value(), value(), value()));
      const bool is_sought = may_be_sought(sought, Feature(row));
      ruled_out += is_sought ? 0 : 1;
      const bool is_screened_out = screen.rules_out(Feature(row), nullptr);
      screened_out += is_screened_out ? 1 : 0;
      if (!filter.accepts(Feature(row))) continue;
      ++accepted;
      ASSERT_TRUE(is_sought && !is_screened_out) << text << " " << Feature(row).properties();
    }
  }
  EXPECT_GT(accepted, 10'000);
  EXPECT_GT(screened_out, 30'000);
  EXPECT_GT(ruled_out, 100'000);
}

TEST(KeyScreen, PassesEveryCodedFeatureThatTheFilterAccepts) {
  const std::vector<std::string> texts{"vei",      "Vei",       "veï",      "vei\u0301", "veien",
                                       "Storgata", "storgatan", "Storgåta", "stor\"g",   "Zé",
                                       "[a",       "7",         "-2",       "true"};
  const std::vector<std::string> numbers{"0",
                                         "7",
                                         "-2",
                                         "-2.5",
                                         "-0.5",
                                         "0.5",
                                         "7.5",
                                         "8",
                                         "7e-05",
                                         "1.5e+300",
                                         "12345678",
                                         "123456789",
                                         "-9223372036854775807",
                                         "18446744073709551615"};
  const std::array<std::string, 3> keys{"a", "ab", std::string(200, 'k')};  // The last gets no code.
  Random random(1);
  const auto one_of = [&](const auto& all) { return std::string(all[random.below(all.size())]); };
  const auto term = [&] {
    const std::string key = one_of(keys), order = one_of(std::array{"<", "<=", "=", "<>", ">=", ">"});
    if (random.chance(0.5))
      return random.chance(0.5) ? key + order + one_of(numbers) : one_of(numbers) + order + key;
    return fmt::format("ACCENTI(CASEI({})) LIKE ACCENTI(CASEI('{}{}'))", key, one_of(texts),
                       random.chance(0.5) ? "%" : "");
  };
  size_t accepted = 0, screened_out = 0;
  for (int round = 0; round < 3000; ++round) {
    const std::string text =
        random.chance(0.5) ? term() : term() + one_of(std::array{" AND ", " OR ", " AND NOT "}) + term();
    const Filter filter = parse(text);
    KeyScreen screen(filter);
    std::array<Coder, 2> coders;
    for (int count = 0; count < 100; ++count) {
      json::ObjectWriter properties;
      for (const std::string& key : keys) {
        const std::string value = random.chance(0.1)   ? one_of(std::array{"null", "true", "[7]", "{}"})
                                  : random.chance(0.5) ? json::quote(one_of(texts))
                                                       : one_of(numbers);
        if (random.chance(0.9)) properties.add({json::quote(key), value});
      }
      const Bytes row = *make_feature({}, properties.finish());
      Bytes coded;
      Coder& coder = coders[count % 10 / 9];
      coder.code(Feature(row), coded);
      const bool is_screened_out = screen.rules_out(Feature(coded), &coder.dictionaries().back());
      screened_out += is_screened_out ? 1 : 0;
      if (!filter.accepts(Feature(row))) continue;
      ++accepted;
      ASSERT_FALSE(is_screened_out || screen.rules_out(Feature(row), nullptr))
          << text << " " << Feature(row).properties();
    }
  }
  EXPECT_GT(accepted, 30'000);
  EXPECT_GT(screened_out, 50'000);
}

TEST(IndexKeys, NarrowAsFarAsTheFieldsAreGiven) {
  const auto prefixes = [](const std::string& text) {
    const Sought sought = sought_by(parse(text), std::vector<IndexFields>{{"street", "number"}});
    std::string all = sought.empty() ? "none" : fmt::to_string(fmt::join(sought[0].prefixes, " "));
    std::ranges::replace(all, '\0', '/');
    return all.substr(0, all.find(" \xff"));
  };
  EXPECT_EQ(prefixes("number = 7 AND street = 'Åsvei' AND lanes > 1"), "asvei/7/");
  EXPECT_EQ(prefixes("street IN ('a', 'b') AND number LIKE '1%'"), "a/1 b/1");
  EXPECT_EQ(prefixes("street = 'a' AND number = '01' OR street = 'b'"), "a/01/ a/1/ b/");
  EXPECT_EQ(prefixes("street IN ('a', 'b') AND number IN (1, 2) AND "
                     "(street = 'a' AND number = 1 OR street = 'b' AND number = 2)"),
            "a/1/ b/2/");
  EXPECT_EQ(prefixes("street LIKE 'a%' AND number = 1"), "a");
  const std::string stem = "street = '" + std::string(99, 'x');
  EXPECT_NE(prefixes(stem + "a'"), prefixes(stem + "b'"));
  for (const char* text : {"number = 1", "street LIKE '%a'", "street = 'a' OR lanes = 1", "street > 'a'",
                           "street = DATE('2020-01-01')", "street = name", "NOT street = 'a'"})
    EXPECT_EQ(prefixes(text), "none") << text;
}

TEST(FindProperty, ReadsACodedFeatureAsAPlainOne) {
  Random random(1);
  Coder coder;
  const std::array values{"1", R"("x")", R"("a\":")", R"("")", "null", R"({"k1":"y"})", R"(["z"])"};
  const auto key = [](uint64_t number) {
    return json::quote(std::string(number == 2 ? 200 : 1, 'k') + std::to_string(number));
  };
  for (int round = 0; round < 2000; ++round) {
    // More keys than a dictionary has codes.
    const std::set<uint64_t> keys{random.below(3), random.below(12), random.below(600)};
    json::ObjectWriter properties;
    for (const uint64_t number : keys) properties.add({key(number), values[random.below(values.size())]});
    const Bytes plain = *make_feature({}, round % 100 == 0 ? "null" : properties.finish());
    Bytes coded, buffer;
    coder.code(Feature(plain), coded);
    for (const uint64_t number : {uint64_t{1}, uint64_t{2}, *keys.rbegin()}) {
      ASSERT_EQ(find_property(Feature(coded), &coder.dictionaries().back(), key(number), buffer),
                json::find(Feature(plain).properties(), key(number)));
    }
  }
}

}  // namespace
}  // namespace varde
