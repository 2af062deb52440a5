#include "api/read/lane_choice.h"

#include "api/collection/dataset.h"
#include "api/read/query.h"
#include "catalog/admin.h"

namespace varde::api {

std::optional<uint8_t> better_lane(const Call& call, const Route& route) {
  const uint64_t allowed = call.request.may_move_to;
  // A filter may be costly to read.
  if (allowed == 0 || route.handler != search_items || !call.parameter("bbox") || call.parameter("filter"))
    return std::nullopt;
  const Result<Dataset> dataset = find_dataset(call, call.collection);
  if (!dataset) return std::nullopt;
  const Result<Query> query = parse_query(call, *dataset);
  if (!query) return std::nullopt;
  const GridBox area = Predicate::area_of(*query);
  const std::optional<uint8_t> lane = call.admin.lane_with(first_key(area), last_key(area));
  return lane && (allowed >> *lane & 1) != 0 ? lane : std::nullopt;
}

}  // namespace varde::api
