#include "map/feature/like_pattern.h"

#include <gtest/gtest.h>

#include <regex>

#include "base/random.h"

namespace varde {
namespace {

TEST(LikePattern, AgreesWithARegularExpression) {
  // Each as text, as a pattern and as an expression over bytes. The first three can stand in a text.
  const std::array<std::array<std::string, 3>, 5> pieces{
      {{"a", "a", "a"}, {"å", "å", "å"}, {"%", "\\%", "%"}, {"", "_", "(a|å|%)"}, {"", "%", "(a|å|%)*"}}};
  Random random(1);
  int matched = 0;
  for (int round = 0; round < 5000; ++round) {
    std::string text, pattern, expression;
    for (uint64_t left = random.below(6); left > 0; --left) text += pieces[random.below(3)][0];
    for (uint64_t left = random.below(6); left > 0; --left) {
      const auto& piece = pieces[random.below(pieces.size())];
      pattern += piece[1];
      expression += piece[2];
    }
    const bool expected = std::regex_match(text, std::regex(expression));
    ASSERT_EQ(LikePattern(pattern).matches(text), expected) << text << " LIKE " << pattern;
    matched += expected ? 1 : 0;
  }
  EXPECT_GT(matched, 500);
}

TEST(LikePattern, MayFillItsLimit) {
  const std::string longest(LikePattern::kMaxBytes, 'a');
  EXPECT_TRUE(LikePattern(longest).matches(longest));
  EXPECT_FALSE(LikePattern(longest).matches(longest + 'a'));
}

}  // namespace
}  // namespace varde
