// Features to and from GeoJSON (RFC 7946). Errors are Errc::invalid or Errc::too_large.
#pragma once

#include <simdjson.h>

#include "base/effort.h"
#include "map/feature/patch.h"

namespace varde {

struct CompactRow;

// Skips a byte-order mark. The element lives until the parser is used again.
Result<simdjson::dom::element> parse_json(simdjson::dom::parser& parser, std::string_view text);

// Lends `use` a parser for a text of this size. It must not borrow another meanwhile.
template <class Use>
auto with_json_parser(size_t bytes, const Use& use) {
  // A parser keeps about 15 times its largest input, so only small texts share one.
  constexpr size_t kSmallText = 64 << 10;
  thread_local simdjson::dom::parser shared;
  simdjson::dom::parser own;
  return use(bytes <= kSmallText ? shared : own);
}

// What becomes of `crs` and of foreign members, which are never stored. `bbox`, and what a search adds to a
// feature, say nothing new and are always passed over.
enum class Foreign : uint8_t { ignored, refused };

// An encoded feature with a zero FeatureId, and `id`, if there is one, as its client id.
Result<Bytes> parse_feature(std::string_view text, Foreign foreign = Foreign::ignored);
Result<Bytes> parse_feature(simdjson::dom::element json, Foreign foreign = Foreign::ignored);

// A merge patch of a feature: {"geometry": ..., "properties": {...}}. As in OGC API - Features Part 4,
// properties may also stand at the top level. What could be either a property or one of GeoJSON's own members
// is refused, and so is an `id` other than the feature's `name`, if that is given.
Result<Patch> parse_patch(std::string_view text, std::string_view name = {},
                          Foreign foreign = Foreign::refused);
Result<Patch> parse_patch(simdjson::dom::element json, std::string_view name = {},
                          Foreign foreign = Foreign::refused);
Result<Patch> parse_patch_of_properties(std::string_view text);  // From the value of "properties" alone.

// Errc::io if a stored geometry does not decode. The writer cannot fail in mid-reply, and would give null.
Status check_geometry(Feature feature);
Status check_geometry(const CompactRow& row);
Error damaged_geometry(FeatureId id, BytesView client_id);

// `id` is the client id, or else format_id(). Coordinates parse back to the doubles that were stored.
void append_geojson(Bytes& out, Feature feature);
void append_geojson(Bytes& out, const CompactRow& row);
Status append_and_check(Bytes& out, Feature feature);  // As cheap as appending alone.
Status append_and_check(Bytes& out, const CompactRow& row);
Bytes to_geojson(Feature feature);

inline Duration cost_to_write(size_t bytes) { return 200ns + per_kilobyte(4us, bytes); }
inline Duration cost_to_write(Feature feature) { return cost_to_write(feature.bytes().size()); }

}  // namespace varde
