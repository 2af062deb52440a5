// The splits and joins that a feature has been part of.
//
// A change states its ties: a note at the home of each feature that gave or took ground. In an overlay they
// are rows like its edits. When they reach the live map, the home adds them to the feature's pedigree, with
// the commit's time. That note outlives the feature and needs no history, so an edit of any age finds the
// pieces of what it was made to.
//
// Invariant: a pedigree changes only in a commit that writes its feature, and only grows at its end.
#pragma once

#include "shard/protocol/kept.h"

namespace varde {

inline constexpr Format kPiecesFormat = 6, kDoubtsFormat = 7;

inline Layer ties_layer(WorkspaceId space, CollectionId c) { return {space, Layer::Kind::ties, c}; }
inline Layer pedigree_layer(CollectionId collection) { return ties_layer(kLiveMap, collection); }

using Relations = std::map<FeatureId, Bytes>;  // With their client ids.
// The relations that are only guessed. Nothing in what is older than kDoubtsFormat, where any may be.
using Doubts = std::optional<std::set<FeatureId>>;

struct Ties {
  // What one write in a workspace did. A version that is older than `at` has not seen it.
  struct Step {
    Timestamp at{};
    Relations sources, heirs;
    bool is_new = false;
    Doubts doubts;
    static constexpr std::tuple kAdded{Added{kDoubtsFormat, &Step::doubts}};
    bool operator==(const Step&) const = default;
  };

  Relations sources, heirs;  // Those whose ground it has taken, and those that have taken its own.
  bool is_new = false;       // It did not exist before the change.
  bool is_stated = false;    // A client has named its sources, so no others are looked for.
  // In a workspace: its shape before the last write that changed that, unless the base has it.
  std::optional<Bytes> former;
  // Likewise. The others lead from its base, and so mislead an edit that was made to a version in it.
  std::vector<Step> steps;
  Timestamp forgotten{};       // It had too many steps, and has dropped those up to this time.
  bool is_of_a_place = false;  // Not of a feature. See coordinator/rules/junctions.h.
  std::vector<std::pair<uint64_t, uint64_t>> ends;  // Of a deleted line, likewise. The bits of doubles.
  Doubts doubts;
  static constexpr std::tuple kAdded{Added{kDoubtsFormat, &Ties::doubts}};
  bool operator==(const Ties&) const = default;

  [[nodiscard]] bool is_sure(FeatureId relation) const { return doubts && !doubts->contains(relation); }
  // Adds to its sources or its heirs. A tie that is sure stays so.
  void relate(Relations Ties::* side, FeatureId id, const Bytes& client_id, bool sure);
  // Before it is written. An older node takes every tie for sure, but asks about a piece that is not new.
  void fit_to(Format format);

  [[nodiscard]] bool is_needed() const {
    return !sources.empty() || !heirs.empty() || is_stated || former || !steps.empty();
  }
  void add(Step step);
};

struct Pedigree {
  struct Event {
    Timestamp at{};
    uint64_t batch = 0;  // As in Credits.
    Ties ties;
    uint64_t shape = 0;  // hash_of_shape() of what it left of the feature, or zero.
  };
  std::vector<Event> events;  // In order.
  Timestamp forgotten{};      // It had too many, and has dropped those up to this time.
};

uint64_t hash_of_shape(Feature feature);
Bytes ties_note(FeatureId id, const Ties& ties);
// At its home, once the feature has its new version. `ties` is such a note.
void add_to_pedigree(Store& store, CollectionId collection, Feature ties, const Signature* signature,
                     Timestamp at);

}  // namespace varde
