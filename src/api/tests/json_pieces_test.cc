#include "api/http/json_pieces.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <simdjson.h>

#include "simenv/world.h"

namespace varde::api {
namespace {

std::optional<std::string> minified(const std::string& text) {
  simdjson::dom::parser parser;
  simdjson::dom::element json;
  if (parser.parse(text).get(json) != simdjson::SUCCESS) return std::nullopt;
  return simdjson::minify(json);
}

// Each piece is parsed by itself, and they are put together again.
std::optional<std::string> joined(const JsonPieces& pieces) {
  std::optional<std::string> whole = minified(pieces.skeleton);
  for (size_t number = 0; whole && number < pieces.arrays.size(); ++number) {
    std::string elements;
    for (const std::string_view run : pieces.arrays[number]) {
      const std::optional<std::string> array = minified(fmt::format("[{}]", run));
      if (!array) return std::nullopt;
      elements += (elements.empty() ? "" : ",") + array->substr(1, array->size() - 2);
    }
    const std::string mark = fmt::format("[{}]", number);
    whole->replace(whole->find(mark), mark.size(), "[" + elements + "]");
  }
  return whole;
}

TEST(JsonPieces, AreJsonExactlyIfTheWholeIsAndThenSayTheSame) {
  sim::World world(1);
  sim::SimEnv& env = world.host(host_id(1, 0));
  Meter meter(env);
  Random& random = world.random();
  constexpr std::string_view kMarks = "[]{},:\"\\ 7";
  size_t valid = 0;
  for (int round = 0; round < 50'000; ++round) {
    std::string text =
        R"({"a":[ "x\"],", 7 ,"\\",[7,[]], null],"b" :[{"c":[7,7],"]":"{"} , {},77],"d":[7,7]})";
    for (uint64_t edits = random.below(4); edits > 0; --edits)
      text.replace(random.below(text.size()), random.below(3), random.below(2),
                   kMarks[random.below(kMarks.size())]);
    const auto pieces = *world.run(env, JsonPieces::cut(meter, text, random.below(12), 2));
    const std::optional<std::string> expected = minified(text);
    ASSERT_EQ(pieces ? joined(*pieces) : std::nullopt, expected) << text;
    valid += expected ? 1 : 0;
  }
  EXPECT_GT(valid, 10'000);
}

}  // namespace
}  // namespace varde::api
