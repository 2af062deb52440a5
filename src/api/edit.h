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
  // Waits for memory if the body is large, and has `read` add the request's writes. It may do so again with
  // another Edit, to see whether the request repeats one to a deleted collection that understood it
  // otherwise.
  static Task<Result<Edit>> of(Call& call, FunctionRef<Task<Status>(Edit&)> read);
  Task<Status> aim_at(std::string_view collection);
  [[nodiscard]] const Dataset& dataset() const { return last_target_->second.dataset; }  // Aimed at.
  Task<Status> add(Stated& stated);  // Takes its contents.
  Task<Result<Outcome>> commit();

  Transaction transaction;
  std::vector<Bytes>
      client_ids;  // By write, as JSON, up to the last that has one. Empty where the server makes the ids.

 private:
  using Dialects = std::map<std::string, Bytes, std::less<>>;  // By the name of the collection.

  explicit Edit(Call& call)
      : call_(&call), deadline_(call.deadline()), revision_(call.catalog.view().definitions.revision) {}

  // Gives the error with which `read` ended, unless the request has had another result.
  Task<Status> settle(Status read);
  // Fails if a predecessor has had the request. While a name is free, gives the request as it was read then.
  Task<Result<std::optional<Edit>>> find_first_reading(FunctionRef<Task<Status>(Edit&)> read);
  [[nodiscard]] std::set<Dialects> earlier_dialects() const;
  Task<Result<Database::Tried>> was_tried();
  // Whether the collections that had its names at that time understood it as this reading does.
  [[nodiscard]] bool was_read_so(Timestamp at) const;
  [[nodiscard]] bool is_outdated() const { return call_->catalog.view().definitions.revision != revision_; }
  Task<Status> heed_succession(Succession succession);
  Result<Dataset> deleted_dataset(std::string_view collection, Error missing);
  Status append(Result<Write>&& write, Bytes&& client_id);

  Call* call_;
  Instant deadline_;
  uint64_t revision_;  // Of the definitions, before it was read.
  std::unique_ptr<Reservation> reserved_;
  std::optional<std::pair<std::string, Target>> last_target_;
  Dialects dialects_;                                     // Of a keyed request's successors and free names.
  Dialects former_dialects_;                              // In place of those.
  std::optional<std::pair<std::string, Error>> missing_;  // The last collection that was not found.
  std::set<uint16_t> topics_;                             // Of those that a keyed request names.
  std::optional<CollectionId> misfit_;                    // The one that refused a write as it was read.
  bool converts_ = false;
};

}  // namespace varde::api
