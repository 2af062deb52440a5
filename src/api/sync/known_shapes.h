// Geometries that the client says it has. They are most of a feature's bytes, and seldom what has changed.
#pragma once

#include "map/feature/feature.h"

namespace varde::api {

class KnownShapes {
 public:
  static Result<KnownShapes> parse(std::string_view base64);

  [[nodiscard]] bool empty() const { return prefixes_.empty(); }
  // The whole hash of the feature's id and geometry, if the client has named its beginning.
  [[nodiscard]] std::optional<uint64_t> find(Feature feature) const;

 private:
  std::vector<uint32_t> prefixes_;  // Sorted.
};

}  // namespace varde::api
