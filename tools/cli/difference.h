#pragma once

#include <simdjson.h>

#include <string>

namespace varde {

// For a person: what changed between two GeoJSON features, or the properties of one if the other is null.
std::string describe_difference(simdjson::dom::element before, simdjson::dom::element after);
// For a person: what its "splitFrom", "joinedFrom" and "passedTo" say, each after a comma.
std::string describe_ties(simdjson::dom::element change);

}  // namespace varde
