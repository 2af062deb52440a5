// The three-way merge of a feature. A side's changes are its differences from the base, however they were
// written.
#pragma once

#include "map/feature/feature.h"

namespace varde {

struct Merged {
  std::optional<Bytes> feature;  // It may be past the size limit.
  // JSON Pointers (RFC 6901) into the GeoJSON, to where both sides changed something differently, so that
  // `feature` lacks their change. The empty pointer means that one side deleted what the other changed.
  std::vector<std::string> contested;
};

// Lays my changes over theirs. An absent feature is deleted, or not yet made. Objects merge key by key, at
// any depth. The geometry and every other value, arrays too, is taken whole from one side.
Merged merge_changes(const std::optional<Bytes>& base, const std::optional<Bytes>& mine,
                     const std::optional<Bytes>& theirs);

std::string pointer_to_property(std::string_view name);

// But for the order of keys, the spelling of numbers, and null for absent.
bool same_feature(Feature a, Feature b);
bool same_field(Feature a, Feature b, std::string_view name);
// Whether a workspace's listing of its changes leaves the write out, for those who cannot approve it.
// A feature that has been through a table comes back with its empty cells as nulls, and 3 as 3.0.
bool is_no_change(Feature base, Feature mine);

}  // namespace varde
