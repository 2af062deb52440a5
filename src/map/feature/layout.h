// The sections of an encoded feature. Private to this folder; docs/reference/encoding.md describes the bytes.
#pragma once

#include "map/feature/feature.h"
#include "map/geo/cover.h"

namespace varde::layout {

inline constexpr size_t kFlagsAt = sizeof(FeatureId) + sizeof(GridBox);
inline constexpr size_t kHeaderBytes = kFlagsAt + 1;

inline constexpr uint8_t kVersionMask = 0xf0;
inline constexpr uint8_t kVersion = 0x10;
inline constexpr uint8_t kNote = 1;         // The payload follows the header.
inline constexpr uint8_t kHasGeometry = 2;  // With at least one vertex.
inline constexpr uint8_t kHasCover = 4;
inline constexpr uint8_t kStub = 8;       // It has a hash of the whole feature in place of its geometry.
inline constexpr uint8_t kAtHome = 0x80;  // Only in a coded feature: its home is the key of its first vertex.

inline uint8_t flags(Feature feature) { return feature.bytes()[kFlagsAt]; }

// A geometry with what is derived from it.
struct Shape {
  std::optional<GridBox> box;  // Absent if it has no vertex.
  BytesView cover;             // Cover::Rows, or empty.
  BytesView geometry;          // See packed_geometry.h.
};

struct Sections {
  FeatureId id;
  BytesView client_id;
  BytesView properties;
  Shape shape;
};

// Reads nothing out of bounds, whatever follows the header. A note has no sections but its id.
inline Sections split(Feature feature) {
  Sections sections{feature.id(), {}, "null", {}};
  const uint8_t bits = flags(feature);
  if ((bits & kNote) != 0) return sections;
  Decoder decoder(feature.bytes().substr(kHeaderBytes));
  if ((bits & kHasGeometry) != 0) sections.shape.box = feature.box();
  if ((bits & kHasCover) != 0) sections.shape.cover = decoder.take(sizeof(Cover::Rows));
  sections.client_id = decoder.read<BytesView>();
  sections.properties = decoder.read<BytesView>();
  sections.shape.geometry = decoder.rest();
  return sections;
}

Bytes join(const Sections& sections);
Result<Bytes> join_within_limit(const Sections& sections);
// Ignores `sections.shape`.
Result<Bytes> join_with_geometry(Sections sections, const Geometry& geometry, bool within_limit = true);

}  // namespace varde::layout
