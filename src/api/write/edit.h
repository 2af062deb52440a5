// From what a request states to checked writes, in stored coordinates.
#pragma once

#include "api/collection/dataset.h"
#include "map/feature/geojson.h"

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
  std::optional<std::vector<Bytes>> sources;  // The ids, as JSON, of the features whose ground it takes.
};

// A collection, and the CRS in which the request writes to it.
struct Target {
  Dataset dataset;
  Result<Crs> crs;
};

// A transaction, and how to name its features in the reply.
class Edit {
 public:
  using Read = FunctionRef<Task<Status>(Edit&)>;

  explicit Edit(Call& call)
      : call_(&call), deadline_(call.deadline()), revision_(call.catalog.view().definitions.revision) {}

  // Comes first. Has `read` add the request's writes. It may do so
  // again with another Edit, if the request repeats one to a deleted collection that understood it otherwise.
  Task<Status> fill(Read read);
  // Whatever the collections are, this or add() must get the first write, as it was sent.
  Status place_by(const Stated& first);
  Task<Status> aim_at(std::string_view collection);
  [[nodiscard]] const Dataset& dataset() const { return last_target_->second.dataset; }  // Aimed at.
  Task<Status> add(Stated& stated);  // Takes its contents.
  Task<Result<Outcome>> commit();

  Foreign foreign = Foreign::refused;  // What becomes of the parts of the body that would be lost.
  Transaction transaction;
  std::vector<Bytes>
      client_ids;  // By write, as JSON, up to the last that has one. Empty where the server makes the ids.

 private:
  friend class OldKeys;
  using Dialects = std::map<std::string, Bytes, std::less<>>;  // By the name of the collection.

  [[nodiscard]] Edit anew() const;  // Of the same request, with nothing read.
  // For a keyed request that could not be read, or that an earlier release may have recorded otherwise.
  Task<Status> reconsider(FeatureId record, Status was_read, Read read);
  // Fails with the refusal that stands, or gives an Edit whose commit() has an earlier try's outcome.
  Task<Result<Edit>> refuse(Error why, Read read);
  Status record_at(FeatureId record);
  Task<Status> check_elsewhere(Stated& stated);
  Task<Status> heed_succession(Succession succession);
  Result<Dataset> deleted_dataset(std::string_view collection, Error missing);
  Status append(Result<Write>&& write, Bytes&& client_id);

  Call* call_;
  Instant deadline_;
  uint64_t revision_;  // Of the definitions, before it was read.
  std::optional<std::pair<std::string, Target>> last_target_;
  bool is_placed_ = false;
  std::optional<Key> place_;                              // Of its key's record.
  std::optional<std::pair<std::string, Error>> missing_;  // The last collection that was not found.
  Dialects former_dialects_;                              // In place of the collections' own.

  // Only for api/old/keys.h.
  Dialects dialects_;                   // Of a keyed request's successors and free names.
  std::set<uint16_t> topics_;           // Of those that a keyed request names.
  std::optional<CollectionId> misfit_;  // The one that refused a write as it was read.
  bool converts_ = false;
};

}  // namespace varde::api
