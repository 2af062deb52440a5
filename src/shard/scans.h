// The walks that a leader makes over its store. They wait for nothing and leave no lock.
#pragma once

#include "env/meter.h"
#include "shard/changes.h"
#include "shard/overlay.h"
#include "shard/state.h"
#include "store/patient_read.h"

namespace varde {

// Adds the matches at reply.at from `from` to reply.end, up to the request's limits. If rows are costly to
// examine it stops after as many as `meter` affords, and returns the key at which to go on. If `patient` has
// missed something, it adds nothing.
std::optional<Key> search_slice(const ShardState& state, const SearchRequest& request, const Predicate& read,
                                Key from, Meter meter, PatientRead& patient, SearchReply& reply);

// Adds the changes to the answer of `read`, from the key `from` on. It stops after as many as `meter`
// affords, or if `patient` has missed something, and returns the key at which to go on.
std::optional<Key> changes_slice(const Store& store, const ChangesRequest& request, const Predicate& read,
                                 Key from, Meter meter, PatientRead& patient, FirstMarks& marks);

// Whether a commit at `at` changed the answer to `read` by what it did to this feature.
bool changed_at(const Store& store, const Predicate& read, FeatureId id, Timestamp at);

// Lowers `first` to the time at which the answer to `read` first changed after `since`. If there are more
// changes than `meter` affords, it returns the key at which to go on.
std::optional<Key> first_change_slice(const Store& store, const Predicate& read, Timestamp since,
                                      std::optional<Key> from, Meter& meter, Timestamp& first);

// Finds the net changes to the live map between two times that have an effect on a workspace, in steps
// of about a millisecond. Between steps the store may change, but only after `up_to`.
class Review {
 public:
  Review(const Store& store, KeyRange keys, const ReviewRequest& request);
  // False once it is complete. If `patient` is given and has missed something, the step is cut short.
  bool step(PatientRead* patient = nullptr);
  [[nodiscard]] bool clean() const { return findings_.empty() && doubts_.empty(); }
  [[nodiscard]] ReviewRequest::Reply reply() const {
    return {{findings_.begin(), findings_.end()}, doubts_, keys_.end};
  }

 private:
  struct Walk {
    CollectionId collection;
    GridBox area;
    bool begun;  // Versions that began in the interval, or else those that ended in it.
    Position from;
  };

  // What a slice of a walk has found.
  struct Slice {
    std::vector<Finding> findings;
    std::vector<Doubt> doubts;
    size_t rows = 0;
    Position last;
  };

  Slice examine(const Walk& walk);

  const Store& store_;
  KeyRange keys_;
  Timestamp since_, up_to_;
  Overlay overlay_;
  std::vector<Walk> walks_;
  std::set<Finding> findings_;
  std::vector<Doubt> doubts_;
};

}  // namespace varde
