// Texts with long runs of combining marks, which ICU would sort in the square of their length.
#include <gtest/gtest.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/random.h"
#include "map/feature/filter_value.h"
#include "map/feature/index_keys.h"

namespace varde {
namespace {

std::string times(size_t count, std::string_view text) {
  std::string all;
  while (count-- > 0) all += text;
  return all;
}

// By insertion, each of these would take most of an hour.
TEST(LongMarks, AreDroppedOrSorted) {
  constexpr size_t kPairs = 1'000'000;
  const std::string accents = "\u1ea1" + times(kPairs, "\u0301\u0316");
  EXPECT_EQ(coarse_text(accents + "B"), "ab");
  EXPECT_EQ(cql::strip_accents(accents + "B"), "aB");
  // These are no accents, so they stay.
  EXPECT_TRUE(cql::strip_accents("a" + times(kPairs, "\u302e\u3099")) ==
              "a" + times(kPairs, "\u3099") + times(kPairs, "\u302e"));
}

TEST(LongMarks, AccentsAreStrippedAsByNormalizingTheWholeText) {
  const std::array<UChar32, 18> letters{'a',    0xe5,   0x1ea1, 0x301,  0x316,   0x34f,
                                        0xf73,  0x304b, 0x304c, 0x3099, 0x309a,  0x302e,
                                        0x1b44, 0xac01, 0x1100, 0x1161, 0x1d160, 0x1d16d};
  UErrorCode status = U_ZERO_ERROR;
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    icu::UnicodeString text, kept;
    for (size_t left = random.below(9); left > 0; --left) text.append(letters[random.below(letters.size())]);
    const icu::UnicodeString apart = icu::Normalizer2::getNFDInstance(status)->normalize(text, status);
    for (int32_t at = 0; at < apart.length(); at = apart.moveIndex32(at, 1)) {
      const UChar32 code = apart.char32At(at);
      if (u_charType(code) != U_NON_SPACING_MARK || code == 0x3099 || code == 0x309a) kept.append(code);
    }
    std::string given, expected;
    icu::Normalizer2::getNFCInstance(status)->normalize(kept, status).toUTF8String(expected);
    ASSERT_EQ(cql::strip_accents(text.toUTF8String(given)), expected);
  }
}

// Keys travel between nodes, which may be of different releases.
TEST(LongMarks, KeysAreAsByFoldingTheWholeText) {
  for (UChar32 first = 0; first < UCHAR_MAX_VALUE; first += 64) {
    std::string text;
    for (UChar32 code = first; code < first + 64; ++code) icu::UnicodeString(code).toUTF8String(text);
    const std::string folded = cql::without_any_marks(cql::fold_case(
        cql::fold_case(cql::without_any_marks(text), cql::Dialect::current), cql::Dialect::qgis));
    ASSERT_EQ(coarse_text(text), boost::replace_all_copy(folded, "\u03b9", "")) << std::hex << first;
  }
}

}  // namespace
}  // namespace varde
