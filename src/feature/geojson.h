// Features to and from GeoJSON (RFC 7946). Errors are Errc::invalid or Errc::too_large.
#pragma once

#include <simdjson.h>

#include "feature/patch.h"

namespace varde {

// Skips a byte-order mark. The element lives until the parser is used again.
Result<simdjson::dom::element> parse_json(simdjson::dom::parser& parser, std::string_view text);

// An encoded feature with a zero FeatureId, and `id`, if there is one, as its client id. Foreign
// members, `bbox` and `crs` are ignored.
Result<Bytes> parse_feature(std::string_view text);
Result<Bytes> parse_feature(simdjson::dom::element json);

// A merge patch of a feature: {"geometry": ..., "properties": {...}}. As in OGC API - Features Part 4,
// properties may also stand at the top level; there, "type": "Feature", `id`, `bbox`, `crs` and
// `links` are ignored.
Result<Patch> parse_patch(std::string_view text);
Result<Patch> parse_patch(simdjson::dom::element json);

// `id` is the client id, or else format_id(). Coordinates parse back to the doubles that were stored.
void append_geojson(Bytes& out, Feature feature);
Bytes to_geojson(Feature feature);

}  // namespace varde
