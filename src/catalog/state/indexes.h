#pragma once

#include "catalog/cache/view.h"

namespace varde {

// The fields of each index that stands or is proposed, once.
inline std::vector<std::vector<std::string>> indexed_fields(const Collection& collection) {
  std::vector<std::vector<std::string>> all;
  for (const Rules* rules : collection.binding_rules()) {
    for (const Index& index : rules->indexes) {
      if (std::ranges::count(all, index.fields) == 0) all.push_back(index.fields);
    }
  }
  return all;
}

}  // namespace varde
