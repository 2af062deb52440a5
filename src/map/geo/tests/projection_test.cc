#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "base/codec.h"
#include "map/geo/area.h"
#include "map/geo/fixed_conversion.h"
#include "map/geo/proj_library.h"
#include "map/geo/recipe.h"

namespace varde {
namespace {

proj::Handle chosen_by_proj(uint32_t from, uint32_t to) {
  const proj::Handle found(proj_create_crs_to_crs(proj::context(), fmt::format("EPSG:{}", from).c_str(),
                                                  fmt::format("EPSG:{}", to).c_str(), nullptr));
  return proj::Handle(found ? proj_normalize_for_visualization(proj::context(), found.get()) : nullptr);
}

// In both directions, over its area of use and a little beyond.
int points_unlike_projs(uint32_t epsg) {
  constexpr int kSteps = 40;
  const proj::Handle place = chosen_by_proj(kWgs84, epsg), show = chosen_by_proj(epsg, kWgs84);
  const Projection placing = *Projection::between(kWgs84, epsg), showing = *Projection::between(epsg, kWgs84);
  const Box area = System::of(epsg)->area_of_use.grown(2).clipped(kWorld.grown(-0.01));
  int unlike = 0;
  for (int row = 0; row <= kSteps; ++row) {
    for (int column = 0; column <= kSteps; ++column) {
      const Vertex degrees{std::lerp(area.min_x, area.max_x, 1.0 * column / kSteps),
                           std::lerp(area.min_y, area.max_y, 1.0 * row / kSteps)};
      const std::optional<Vertex> stored = proj::transform(place, PJ_FWD, degrees);
      const std::optional<Vertex> shown = proj::transform(show, PJ_FWD, stored);
      if (placing.apply(degrees) != stored || (shown && showing.apply(*stored) != shown)) ++unlike;
    }
  }
  return unlike;
}

// So an upgrade moves nothing. Later versions of PROJ break ties between operations otherwise.
#if PROJ_VERSION_MAJOR == 9 && PROJ_VERSION_MINOR == 1
TEST(Recipes, GiveBitForBitWhatProjChooses) {
  for (const uint32_t epsg :
       {25833, 3857, 27200, 27700, 31467, 21781, 2056, 27572, 4807, 4230, 4267, 26910, 3006, 3413, 3460})
    EXPECT_EQ(points_unlike_projs(epsg), 0) << epsg;
}

// It takes many minutes: run it with --gtest_also_run_disabled_tests.
TEST(Recipes, DISABLED_GiveBitForBitWhatProjChoosesInEverySystem) {
  std::atomic<uint32_t> next = 2000, systems = 0;
  const auto compare = [&] {
    for (uint32_t epsg = next++; epsg < 33'000; epsg = next++) {
      if (!System::of(epsg) || !chosen_by_proj(epsg, kWgs84) || !chosen_by_proj(kWgs84, epsg)) continue;
      ASSERT_TRUE(Chart::of(epsg)) << epsg;
      EXPECT_EQ(points_unlike_projs(epsg), 0) << epsg;
      if (const uint32_t done = ++systems; done % 250 == 0)
        fmt::print(stderr, "{} systems, up to EPSG:{}\n", done, epsg);
    }
  };
  const std::array threads{std::jthread(compare), std::jthread(compare), std::jthread(compare),
                           std::jthread(compare)};
}
#endif

class FollowedRecipe : public testing::Test {
 protected:
  static constexpr uint32_t kUtm = 25833;
  void TearDown() override { follow_recipes(0, {}); }
  static void follow(const ConversionRecipe& recipe) { follow_recipes(0, {{kUtm, encode(recipe)}}); }

  static void expect_refusal(const ConversionRecipe& recipe, const char* why) {
    follow(recipe);
    EXPECT_THAT(trouble_with_recipes(), testing::HasSubstr(why));
    EXPECT_TRUE(Projection::between(kWebMercator, kUtm).is(Errc::unavailable));
    EXPECT_TRUE(Area::of(Box{10, 59, 11, 60}, {.storage = kUtm}).is(Errc::unavailable));
    EXPECT_TRUE(Area::of(Box{10, 59, 11, 60}, {.epsg = kUtm, .storage = kUtm}));
  }
};

TEST_F(FollowedRecipe, CountsInPlaceOfProjsOwnChoice) {
  const Projection before = *Projection::between(kUtm, kWgs84);
  follow(*look_up_recipe(25832));
  EXPECT_EQ(trouble_with_recipes(), "");
  EXPECT_NEAR(Projection::between(kUtm, kWgs84)->apply({500'000, 0})->x, 9, 1e-9);
  EXPECT_NEAR(before.apply({500'000, 0})->x, 15, 1e-9);
}

TEST_F(FollowedRecipe, IsRefusedWithoutItsGrid) {
  ConversionRecipe recipe = *look_up_recipe(kUtm);
  recipe.placing.push_back({.pipeline = "+proj=hgridshift +grids=absent.tif", .grids = {"absent.tif"}});
  expect_refusal(recipe, "absent.tif");
}

TEST_F(FollowedRecipe, IsRefusedIfResultsDifferByAMillimetre) {
  ConversionRecipe recipe = *look_up_recipe(kUtm);
  recipe.showing.at(0).samples.at(0).to_y += 1e-8;
  expect_refusal(recipe, "other results");
}

}  // namespace
}  // namespace varde
