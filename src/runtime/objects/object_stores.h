#pragma once

#include <memory>

#include "base/env/objects.h"

namespace varde {

std::shared_ptr<ObjectStore> open_folder(const std::string& path);
// It talks only to the destination's endpoint, and signs only with its keys.
std::shared_ptr<ObjectStore> open_bucket(const Destination& destination);

inline std::shared_ptr<ObjectStore> open_objects(const Destination& destination) {
  return destination.is_bucket() ? open_bucket(destination) : open_folder(destination.location);
}

}  // namespace varde
