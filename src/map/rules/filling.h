// A property that the server fills in. map/rules/filler.h does that.
#pragma once

#include <string>

#include "base/types.h"

namespace varde {

struct Filling {
  // All but the first are generated: what a client sends for them does not count.
  enum class Kind : uint8_t { by_default, uuid, modified, author, length, area };
  std::string field;
  Kind kind{};
  Bytes value;              // A default, as stored JSON.
  bool keeps_null = false;  // A default takes the place of an absent value only.
  bool is_whole = false;    // A measure is rounded to an integer.
  bool of_degrees = false;  // A measure is taken on the WGS 84 ellipsoid, in metres.
  bool operator==(const Filling&) const = default;
};

}  // namespace varde
