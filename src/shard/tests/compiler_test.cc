#include "shard/protocol/compiler.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/finally.h"
#include "map/geo/fixed_conversion.h"
#include "map/geo/recipe.h"
#include "simenv/world.h"

namespace varde {
namespace {

TEST(Compiler, KeepsNeitherAFilterNorARefusalBeyondItsRecipe) {
  constexpr uint32_t kUtm = 25833;
  const Finally reset([] { follow_recipes(0, {}); });
  sim::World world(1);
  sim::SimEnv& env = world.host(host_id(1, 0));
  Compiler compiler(env);
  const Query query{
      .filter = "S_INTERSECTS(geometry, POLYGON((12 60, 13 60, 13 61, 12 60)))" + std::string(3000, ' '),
      .filter_frame = FilterFrame{.coordinates = {.storage = kUtm}}};
  const auto compile = [&]() -> Task<Result<Predicate>> { co_return co_await compiler.compile(query); };
  const auto compile_by = [&](const ConversionRecipe& recipe) {
    follow_recipes(0, {{kUtm, encode(recipe)}});
    return world.run(env, compile()).value();
  };

  ConversionRecipe needy = *look_up_recipe(kUtm);
  needy.placing.push_back({.pipeline = "+proj=hgridshift +grids=absent.tif", .grids = {"absent.tif"}});
  ASSERT_FALSE(compile_by(needy));
  const Result<Predicate> own = compile_by(*look_up_recipe(kUtm)), other = compile_by(*look_up_recipe(25832));
  ASSERT_TRUE(own && other);
  EXPECT_NE(own->area(), other->area());
}

}  // namespace
}  // namespace varde
