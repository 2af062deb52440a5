#include "coordinator/rules/rule_book.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

TEST(RuleBook, TellsAProposedKeyFromOneThatStands) {
  const Rules unique{.indexes = {{{"ref"}, true}}, .only_indexes = true};
  CatalogView view;
  RuleBook book;
  for (const bool stands : {false, true, false}) {
    Collection& wells = view.collections["wells"] = {.id = 1};
    if (stands) {
      wells.rules = unique;
    } else {
      wells.proposal = Proposal{7, unique};
    }
    view.definitions.revised[wells.id] = ++view.definitions.revision;
    EXPECT_EQ(book.of(view, wells.id)->unique_keys.at({"ref"}), stands);
  }
}

}  // namespace
}  // namespace varde
