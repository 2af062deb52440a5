// What a workspace's note of an edit says of the changes that rules have made, and no writer.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/types.h"
#include "map/feature/feature.h"

namespace varde {

inline constexpr Format kOversightsFormat = 7;

struct Provenance {
  // Of the workspace's deletion of a feature that this one referred to.
  struct Effect {
    CollectionId collection = 0;
    FeatureId cause;
    std::string field;
    bool erases = false;
    std::optional<Bytes> was;  // The field's value before, as JSON, unless that was the base's.
  };
  std::vector<Effect> effects;     // In order. A write of the field ends them.
  std::optional<Bytes> erased;     // The feature before an effect erased it, unless that was the base.
  std::set<std::string> defaults;  // The fields of an added feature that nobody has written.
  // The workspace's base when a field that refers was last written, or when the shape of a target first was.
  std::map<std::string, Timestamp> decided_on;
  static constexpr std::tuple kAdded{Added{kOversightsFormat, &Provenance::decided_on}};
};

}  // namespace varde
