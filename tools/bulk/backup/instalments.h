// The requests by which a manifest reaches a new cluster. No list in it has to fit in one.
#pragma once

#include "coordinator/backup/manifest.h"

namespace varde {

// Their targets follow the restore's path.
struct Instalments {
  struct Request {
    std::string method, target;
    Bytes body;
  };
  std::vector<Request> before_versions, after_versions;
};

// It fails if a node would refuse one for its size.
Result<Instalments> instalments_of(const Manifest& manifest);

}  // namespace varde
