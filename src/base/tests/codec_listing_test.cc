#include "base/codec_listing.h"

#include <gmock/gmock.h>

namespace varde::codec {
namespace {

using testing::Contains;
using testing::IsSupersetOf;
using testing::UnorderedElementsAre;

enum class Surface : uint8_t { gravel, tarmac = 7 };
struct Closed {};
struct Road {
  Surface surface{};
  std::variant<uint32_t, Bytes, Closed> limit;
  uint8_t lanes = 2;
  static constexpr std::tuple kAdded{Added{2, &Road::lanes}};
};
struct Junction {
  std::vector<Junction> next;
};
struct Survey {
  static constexpr uint8_t kVerb = 9;
  using Reply = Junction;
};

template <class T>
std::set<std::string> facts_of(Format as_of) {
  Listing listing(as_of);
  list_whole<T>(listing);
  return listing.facts();
}

TEST(Listing, NamesEveryPartAndLeavesOutLaterFields) {
  EXPECT_THAT(
      facts_of<Road>(1),
      UnorderedElementsAre("struct codec::Road {surface: codec::Surface; limit: (u32 | bytes | ...)}",
                           "bytes codec::Road: 0100c901", "enum codec::Surface: 1 bytes",
                           "enum codec::Surface  0: gravel", "enum codec::Surface  7: tarmac",
                           "variant (u32 | bytes | ...)", "variant (u32 | bytes | ...)  2: codec::Closed",
                           "struct codec::Closed {}"));
}

TEST(Listing, ShowsAnAddedFieldWithItsDefaultAndItsStamp) {
  EXPECT_THAT(facts_of<Road>(2),
              IsSupersetOf({"struct codec::Road {surface: codec::Surface; limit: (u32 | bytes | ...); "
                            "lanes: u8 (since format 2, else 02)}",
                            "bytes codec::Road: 80000201fefffffe0100c901ca01"}));
}

TEST(Listing, FollowsARequestToAReplyThatContainsItself) {
  const std::set<std::string> facts = facts_of<Survey>(1);
  EXPECT_THAT(facts, Contains("verb 9: codec::Survey -> codec::Junction"));
  EXPECT_THAT(facts, Contains("struct codec::Junction {next: list<codec::Junction>}"));
}

}  // namespace
}  // namespace varde::codec
