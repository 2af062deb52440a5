// From what a request states to checked writes, in stored coordinates.
#pragma once

#include "api/dataset.h"

namespace varde::api {

// A write as a request states it.
struct Stated {
  Write::Op op{};
  std::string collection;
  Bytes id;                            // As JSON. Empty for an insert, whose feature may carry one.
  std::optional<FeatureId> binary_id;  // In place of `id`.
  Bytes feature;
  Patch patch;
  std::optional<std::vector<Timestamp>> if_match, if_none_match;
};

// A collection, and the CRS in which the request writes to it.
struct Target {
  Dataset dataset;
  Result<Crs> crs;
};

// A transaction, and how to name its features in the reply.
class Edit {
 public:
  // Waits for memory if the body is large.
  static Task<Result<Edit>> begin(Call& call);
  Task<Status> add(Stated& stated);  // Takes its contents.
  Task<Result<Outcome>> commit();

  Transaction transaction;
  std::vector<Bytes>
      client_ids;  // By write, as JSON, up to the last that has one. Empty where the server makes the ids.

 private:
  explicit Edit(Call& call) : call_(&call), deadline_(call.deadline()) {}

  Status append(Result<Write>&& write, Bytes&& client_id);

  Call* call_;
  Instant deadline_;
  std::unique_ptr<Reservation> reserved_;
  std::optional<std::pair<std::string, Target>> last_target_;
};

}  // namespace varde::api
