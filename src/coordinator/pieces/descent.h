// What others have split and joined since an edit was made, by the features' pedigrees.
#pragma once

#include "coordinator/search/reader.h"
#include "map/pieces/family.h"
#include "shard/protocol/pedigree.h"

namespace varde {

// Those that have any, after every commit up to that time. They may have later events too.
Task<Result<std::map<FeatureKey, Pedigree>>> read_pedigrees(Reader& reader,
                                                            std::span<const FeatureKey> features,
                                                            Timestamp at);

// Of one feature that is tied to another.
struct Descent {
  Sources sources;           // As they were when the edit was made, through any number of commits.
  bool is_new = false;       // It was born a piece since then.
  bool is_in_doubt = false;  // As in Relative.
  Timestamp since{};         // From when it counts.
  Timestamp first{};         // Of its events since then, if it has any.
  Bytes client_id;
  bool is_forgotten = false;    // A revert cannot tell what it was.
  std::optional<Row> own_ties;  // In the workspace whose edits are merged.
};
using Descents = std::map<FeatureKey, Descent>;

// Up to when an edit has seen its feature: this time, or a later event that left it in this shape.
struct Sight {
  Timestamp since{};
  uint64_t shape = 0;
  bool is_in_workspace = false;  // It was made to the workspace's version, and not to the live map's.
};

struct Tracing {
  std::map<FeatureKey, Sight> seeds;
  Timestamp until{};
  // The edits have one base. Otherwise a feature that is no seed counts only from the event that leads to it.
  std::optional<Timestamp> base;

  // A workspace, as of a time. Its ties are either those of the edits, or a last event on the others' side.
  struct Overlay {
    WorkspaceId space = kLiveMap;
    Timestamp at{};
    bool has_ties = false, is_mine = false;
    bool by_steps = false;  // Each of its writes is an event instead.
    // Its edits with Edit::older were made to what this commit left, or this batch, which began after it.
    std::optional<std::pair<Timestamp, uint64_t>> undone;
  } overlay;
};

// Follows all ties from the seeds.
Task<Result<Descents>> trace_descents(Reader& reader, Tracing tracing);

Task<std::vector<Family>> families_without_stalling(Env& env, std::vector<Relative> relatives);
Task<FamilyMerge> merge_without_stalling(Env& env, const CatalogView& catalog, CollectionId collection,
                                         std::shared_ptr<const Family> family,
                                         std::shared_ptr<const rules::Filler> filler);

}  // namespace varde
