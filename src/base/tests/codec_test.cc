#include "base/codec.h"

#include <gtest/gtest.h>

#include <map>

namespace varde {
namespace {

// Three releases of the same two structs. The inner one is the outer one's first field.
namespace first {
struct Inner {
  Timestamp at{};
};
struct Outer {
  Inner inner;
  std::vector<Inner> more;
  uint32_t last = 0;
};
}  // namespace first

namespace second {
struct Inner {
  Timestamp at{};
  uint32_t tries = 3;
  std::string note;
  static constexpr std::tuple kAdded{Added{2, &Inner::tries}};
};
struct Outer {
  Inner inner;
  std::vector<Inner> more;
  uint32_t last = 0;
};
}  // namespace second

namespace third {
struct Inner {
  Timestamp at{};
  uint32_t tries = 3;
  std::string note;
  std::optional<int> rank;
  static constexpr std::tuple kAdded{Added{2, &Inner::tries}, Added{3, &Inner::rank}};
};
struct Outer {
  Inner inner;
  std::vector<Inner> more;
  uint32_t last = 0;
  std::map<int, Inner> named;
  static constexpr std::tuple kAdded{Added{3, &Outer::named}};
};
}  // namespace third

TEST(Codec, AVarintOfAnyLengthIsReadWhateverFollowsIt) {
  for (int bits = 0; bits < 64; ++bits) {
    for (const uint64_t value : {uint64_t{1} << bits, UINT64_MAX >> bits, 0x9e37'79b9'7f4a'7c15 >> bits}) {
      for (size_t following = 0; following < 12; ++following) {
        const Bytes bytes = encode(value) + Bytes(following, following % 2 == 0 ? '\xff' : '\x55');
        Decoder decoder(bytes);
        EXPECT_EQ(decoder.varint(), value);
        EXPECT_TRUE(decoder.ok() && decoder.rest().size() == following) << value;
      }
    }
  }
  for (size_t length = 0; length < 13; ++length) {
    const Bytes endless(length, '\x81');
    EXPECT_FALSE(decode<uint64_t>(endless)) << length;
  }
}

TEST(Codec, OldBytesDecodeWithDefaultsAndEncodeAsTheyWere) {
  const Bytes old = encode(first::Outer{{kForever}, {{Timestamp{0x80}}, {kLatest}}, 9});
  const auto read = decode_trusted<third::Outer>(old);
  EXPECT_EQ(read.inner.at, kForever);
  EXPECT_EQ(read.more.at(0).at, Timestamp{0x80});
  EXPECT_EQ(read.more.at(1).tries, 3);
  EXPECT_EQ(read.last, 9);
  EXPECT_EQ(encode(read), old);
}

TEST(Codec, AStructDoesNotTakeTheStampOfItsFirstField) {
  const Bytes old = encode(second::Outer{{kNever, 0}, {{}, {.note = "x"}}, 9});
  const auto read = decode_trusted<third::Outer>(old);
  EXPECT_EQ(read.inner.tries, 0);
  EXPECT_EQ(read.more.at(1).note, "x");
  EXPECT_EQ(read.last, 9);
  EXPECT_EQ(encode(read), old);
}

TEST(Codec, NewFieldsSurviveAtEveryDepth) {
  const third::Outer value{.inner = {.rank = 1}, .last = 9, .named = {{4, {.note = "y"}}}};
  const auto read = decode_trusted<third::Outer>(encode(value));
  EXPECT_EQ(read.inner.rank, 1);
  EXPECT_EQ(read.last, 9);
  EXPECT_EQ(read.named.at(4).note, "y");
  EXPECT_EQ(encoded_size(value), encode(value).size());
}

TEST(Codec, ANewerFormatIsRefused) {
  EXPECT_FALSE(decode<second::Inner>(encode(third::Inner{.rank = 1})));
  EXPECT_FALSE(decode<first::Inner>(encode(second::Inner{.tries = 1})));
}

}  // namespace
}  // namespace varde
