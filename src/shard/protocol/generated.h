// What a workspace's note of an edit says of the feature's generated fields.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace varde {

struct GeneratedFields {
  std::vector<uint32_t> rules;      // The Filler::marks() that its image was completed by.
  std::vector<std::string> merged;  // Among the fields that it writes, but no reason for a clash.
};

}  // namespace varde
