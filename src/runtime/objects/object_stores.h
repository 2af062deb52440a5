#pragma once

#include <memory>

#include "base/env/objects.h"

namespace varde {

std::shared_ptr<ObjectStore> open_folder(const std::string& path);
// It talks only to the destination's endpoint, and signs only with its keys. For as long as `patience`, it
// repeats a request whose failure may pass.
std::shared_ptr<ObjectStore> open_bucket(const Destination& destination, Duration patience);

inline std::shared_ptr<ObjectStore> open_objects(const Destination& destination, Duration patience = 30s) {
  return destination.is_bucket() ? open_bucket(destination, patience) : open_folder(destination.location);
}

}  // namespace varde
