#include "catalog/state/conversions.h"

#include <gmock/gmock.h>

#include "catalog/state/image.h"
#include "catalog/state/state.h"

namespace varde::catalog {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(Conversions, TheFirstRecipeLastsUntilItsLastCollectionHasGone) {
  CatalogState state = founding_state({1}, {}, "secret");
  const auto create = [&](const char* name, std::optional<FixedConversion> conversion) {
    const command::CreateCollection command{{.name = name, .conversion = std::move(conversion)}};
    return static_cast<CollectionId>(*execute(state, command));
  };
  const CollectionId older = create("a", std::nullopt), first = create("c", {{27200, "with a grid"}}),
                     second = create("b", {{27200, "without"}});
  create("d", {{25833, "other"}});
  Collection fixed = state.view.collections.at("a");
  fixed.conversion = {27200, "without"};
  ASSERT_TRUE(execute(state, command::RedefineCollection{state.view.collections.at("a"), fixed}));

  for (const CollectionId id : {first, older, second}) {
    state = *state_of(image_of(state));
    EXPECT_THAT(recipes_in(state.view), ElementsAre(Pair(25833, "other"), Pair(27200, "with a grid")));
    ASSERT_TRUE(execute(state, command::DeleteCollection{id}));
  }
  create("e", {{27200, "without"}});
  EXPECT_EQ(recipes_in(state.view).at(27200), "without");
}

}  // namespace
}  // namespace varde::catalog
