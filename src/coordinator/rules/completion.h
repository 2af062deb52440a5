// Gives one request's writes their defaults and generated fields.
#pragma once

#include "coordinator/search/reader.h"
#include "map/rules/filler.h"
#include "shard/protocol/generated.h"

namespace varde {

using SharedFiller = std::shared_ptr<const rules::Filler>;

// By the rules that stand, and those that are being checked.
SharedFiller filler_of(const Collection& collection);
// For an edit that is made now. A request's attempts share their seed, and so their new UUIDs.
rules::Filler::Occasion occasion_of(const Context& context, const Session& session, uint64_t seed);
// For a workspace's note of an edit that `filler`, if any, has completed.
GeneratedFields generated_in(const rules::Filler* filler, const FieldSet& written);
bool is_filled(Feature edit, const rules::Filler& filler);  // By such a note.
// As Filler::fill(), off the loop if need be. Errc::too_large if the result could not be stored.
Task<Result<Bytes>> fill_without_stalling(Env& env, SharedFiller filler, const Lookup& was, Bytes after,
                                          rules::Filler::Occasion occasion);

// Its area and its length, by which the largest of several pieces is chosen.
using PieceSize = std::pair<double, double>;
Task<PieceSize> size_without_stalling(Env& env, Bytes feature);

// The UUIDs that new features are sent with. A GIS copies a feature's fields to its pieces, so a UUID stays
// with the feature that has it. That of a deleted one goes to the largest that asks for it, and any other to
// the first. The unique key checks the result.
class UuidClaims {
 public:
  // In the order of the writes.
  void claim(const FeatureKey& key, Feature sent, const rules::Filler& filler);
  [[nodiscard]] bool empty() const { return claimants_.empty(); }
  [[nodiscard]] size_t bytes() const { return bytes_; }
  // The view's time must be exact. A feature that the request deletes has none to keep.
  // One that a workspace still shows keeps it, also if a colleague has deleted it.
  Task<Status> find_holders(Reader& reader, View view, FunctionRef<bool(const FeatureKey&)> is_deleted);
  // The fields in which this new feature has another's.
  [[nodiscard]] std::set<std::string> taken_in(const FeatureKey& key, Feature sent) const;

 private:
  struct Claim {
    FeatureId owner;
    std::vector<std::pair<FeatureId, Bytes>> pieces;  // The lines and polygons that ask for it.
    bool is_left = false;                             // By a deleted feature.
  };

  std::map<std::pair<CollectionId, std::string>, std::map<Bytes, Claim, std::less<>>> claimants_;
  size_t bytes_ = 0;
};

}  // namespace varde
