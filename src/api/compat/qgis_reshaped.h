// A piece of a split may be saved long after its feature was shortened, and lie apart from what is left of
// that. So a layer in degrees lists where each of its changes gave up vertices, and which shape had them.
#pragma once

#include "api/http/call.h"
#include "map/feature/feature.h"

namespace varde::api {

class Reshapings {
 public:
  Reshapings(Call& call, CollectionId collection, Instant deadline)
      : call_(call), collection_(collection), deadline_(deadline) {}

  // `former` is kept under `name` already.
  Task<Status> add(Feature former, Feature result, Bytes name);
  // As rows, the newest first. The box is in stored coordinates.
  Task<Result<Bytes>> shapes_that_gave_up_vertices_in(Box box);

 private:
  [[nodiscard]] Bytes name_of_entry(uint64_t number) const;
  Task<Result<std::optional<Bytes>>> entry(uint64_t number);
  Task<Result<uint64_t>> count();
  Task<Result<std::vector<Geometry>>> corners_of(uint64_t after, uint64_t last);

  Call& call_;
  CollectionId collection_;
  Instant deadline_;
};

}  // namespace varde::api
