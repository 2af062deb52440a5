// Changing some fields of a feature, and telling which fields changed.
#pragma once

#include <set>

#include "map/feature/feature.h"

namespace varde {

// Top-level properties, and the geometry.
struct FieldSet {
  bool all = false;
  bool geometry = false;
  std::set<std::string> properties;

  [[nodiscard]] bool empty() const { return !all && !geometry && properties.empty(); }
  void add(const FieldSet& other);
  [[nodiscard]] bool overlaps(const FieldSet& other) const;  // An empty set overlaps nothing.
};

struct Patch {
  std::optional<Bytes> geometry;  // A feature whose geometry, possibly null, replaces the old one.
  Bytes properties;               // A JSON merge patch (RFC 7396), or empty for no change.
  bool whole_values = false;      // Each property in it replaces the old one, even if both are objects.
  static constexpr std::tuple kAdded{Added{2, &Patch::whole_values}};

  [[nodiscard]] FieldSet fields() const;
};

// Keeps the id. Fails if the result is past a limit.
Result<Bytes> apply_patch(Feature feature, const Patch& patch);
FieldSet changed_fields(Feature before, Feature after);
// Whether two versions of a feature differ at most in the order of their fields, which a field that is
// cleared and set again changes.
bool is_unchanged(Feature before, Feature after);
// `theirs`, with the given fields taken from `mine`.
Bytes lay_over(Feature theirs, Feature mine, const FieldSet& fields);
Bytes with_properties(Feature feature, BytesView properties);  // They are stored JSON.
// Only the named properties, whose names are sorted.
Bytes project(Feature feature, std::span<const std::string> properties);

}  // namespace varde
