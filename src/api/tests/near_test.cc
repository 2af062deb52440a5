#include "api/read/near.h"

#include <gmock/gmock.h>

namespace varde::api {
namespace {

using testing::DoubleNear;
using testing::HasSubstr;
using testing::Pair;

const Dataset kInUtm{.storage = {25833, false, false}};

std::pair<double, double> degrees_of(std::string_view text, std::optional<std::string_view> crs = {}) {
  const Result<Nearness> near = parse_near(text, crs, kInUtm);
  if (!near) ADD_FAILURE() << near.error().detail;
  return near ? std::pair(near->longitude, near->latitude) : std::pair(0.0, 0.0);
}

TEST(Near, IsInDegreesWhateverTheStorage) {
  EXPECT_THAT(degrees_of("10.5, -60"), Pair(10.5, -60));
  EXPECT_THAT(degrees_of("190,90"), Pair(-170, 90));
  EXPECT_EQ(parse_near("1,2", {}, kInUtm)->storage, 25833);
}

TEST(Near, FollowsTheAxesOfANamedSystem) {
  EXPECT_THAT(degrees_of("60,10", "EPSG:4326"), Pair(10, 60));
  EXPECT_THAT(degrees_of("10,60", "EPSG:4326:xy"), Pair(10, 60));
  EXPECT_THAT(degrees_of("500000,0", "EPSG:25833"), Pair(DoubleNear(15, 1e-7), DoubleNear(0, 1e-7)));
}

TEST(Near, RefusesWhatIsNoPoint) {
  for (const char* text : {"", "10", "10,", ",60", "10,60,0", "a,b", "nan,1", "1,inf", "10;60"})
    EXPECT_THAT(parse_near(text, {}, kInUtm).error().detail, HasSubstr("two numbers")) << text;
  for (const char* text : {"10,90.1", "500000,6600000", "500000,60"})
    EXPECT_THAT(parse_near(text, {}, kInUtm).error().detail, HasSubstr("near-crs")) << text;
  EXPECT_FALSE(parse_near("1,2", "EPSG:3006", kInUtm));
}

}  // namespace
}  // namespace varde::api
