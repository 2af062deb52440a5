// Everything that makes a feature from outside input.
#include <algorithm>

#include "map/feature/geojson.h"
#include "map/feature/json.h"
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"
#include "map/feature/plain.h"

namespace varde {
namespace {

using simdjson::dom::element;
using simdjson::dom::element_type;

// Parses `text` and gives the result to `read`, which must not parse again.
template <class Read>
auto read_text(std::string_view text, const Read& read) -> decltype(read(element{})) {
  return with_json_parser(text.size(), [&](simdjson::dom::parser& parser) -> decltype(read(element{})) {
    return read(TRY(parse_json(parser, text)));
  });
}

Status check_keys_differ(simdjson::dom::object object) {
  thread_local std::vector<std::string_view> keys;
  keys.clear();
  for (const auto member : object) keys.push_back(member.key);
  std::ranges::sort(keys);
  const auto repeated = std::ranges::adjacent_find(keys);
  if (repeated != keys.end()) return fail(Errc::invalid, "the key {} is repeated", json::excerpt(*repeated));
  return Done{};
}

Status append_stored(Bytes& out, element value, int depth) {
  if (depth > json::kMaxDepth)
    return fail(Errc::invalid, "properties are nested more than {} deep", json::kMaxDepth);
  const auto close = [&](char opening, char closing) {
    if (out.back() != opening) out.pop_back();
    out += closing;
  };
  switch (value.type()) {
    case element_type::OBJECT:
      TRY(check_keys_differ(value));
      out += '{';
      for (const auto member : simdjson::dom::object(value)) {
        json::append_string(out, member.key);
        out += ':';
        TRY(append_stored(out, member.value, depth + 1));
        out += ',';
      }
      close('{', '}');
      break;
    case element_type::ARRAY:
      out += '[';
      for (const element item : simdjson::dom::array(value)) {
        TRY(append_stored(out, item, depth + 1));
        out += ',';
      }
      close('[', ']');
      break;
    case element_type::STRING:
      json::append_string(out, std::string_view(value));
      break;
    case element_type::INT64:
      out += std::to_string(int64_t{value});
      break;
    case element_type::UINT64:
      out += std::to_string(uint64_t{value});
      break;
    case element_type::DOUBLE: {
      std::array<char, json::kMaxDoubleChars> text{};
      out.append(text.data(), json::write_double(text.data(), double{value}));
      break;
    }
    case element_type::BOOL:
      out += bool{value} ? "true" : "false";
      break;
    default:
      out += "null";
  }
  return Done{};
}

Result<Bytes> read_properties(element json) {
  if (!json.is_object() && !json.is_null())
    return fail(Errc::invalid, "\"properties\" must be an object or null");
  Bytes stored;
  TRY(append_stored(stored, json, 0));
  return stored;
}

Result<Patch> within_limit(Patch patch) {
  if (patch.properties.size() > kMaxFeatureBytes) {
    return fail(Errc::too_large, "the patch takes more than {} bytes", kMaxFeatureBytes);
  }
  return patch;
}

Result<Bytes> read_client_id(element json) {
  Bytes stored;
  if (json.is_null()) return stored;
  if (!json.is_string() && !json.is_int64() && !json.is_uint64()) {
    return fail(Errc::invalid, "a feature's \"id\" must be a string or an integer");
  }
  TRY(append_stored(stored, json, 0));
  if (stored == "\"\"") return fail(Errc::invalid, "a feature's \"id\" cannot be empty");
  if (stored.size() > kMaxClientIdBytes) {
    return fail(Errc::too_large, "a feature's \"id\" takes more than {} bytes as JSON", kMaxClientIdBytes);
  }
  return stored;
}

Result<simdjson::dom::object> object_of(element json, std::string_view what) {
  if (!json.is_object()) return fail(Errc::invalid, "{} must be a JSON object", what);
  TRY(check_keys_differ(json));
  return simdjson::dom::object(json);
}

Result<simdjson::dom::array> array_of(element json) {
  if (!json.is_array())
    return fail(Errc::invalid, "\"coordinates\" is not nested as the geometry's type requires");
  return simdjson::dom::array(json);
}

Result<Vertex> read_position(element json) {
  std::array<double, 3> numbers{0, 0, kNoZ};
  size_t count = 0;
  for (const element number : TRY(array_of(json))) {
    if (count == numbers.size())
      return fail(Errc::invalid, "a position has more than 3 numbers; M is not stored");
    if (number.get(numbers[count++]) != simdjson::SUCCESS) {
      return fail(Errc::invalid, "a position in \"coordinates\" must hold only numbers");
    }
  }
  if (count < 2) return fail(Errc::invalid, "a position needs at least 2 numbers");
  return Vertex{numbers[0], numbers[1], numbers[2]};
}

Result<Path> read_path(element json) {
  const simdjson::dom::array positions = TRY(array_of(json));
  Path path;
  path.reserve(std::min(positions.size(), kMaxVertices));
  for (const element position : positions) path.push_back(TRY(read_position(position)));
  return path;
}

Status check_part_count(simdjson::dom::array parts) {
  if (parts.size() <= kMaxVertices) return Done{};
  return fail(Errc::too_large, "the geometry has more than {} vertices or parts", kMaxVertices);
}

Result<Geometry> read_coordinates(GeometryType type, element json) {
  const simdjson::dom::array items = TRY(array_of(json));
  TRY(check_part_count(items));
  Geometry geometry{type};
  if (items.size() == 0) return geometry;
  if (type == GeometryType::point) return Geometry::point(TRY(read_position(json)));
  if (type == GeometryType::line_string) {
    geometry.paths.push_back(TRY(read_path(json)));
    return geometry;
  }
  for (const element item : items) {
    if (type == GeometryType::polygon) {
      geometry.paths.push_back(TRY(read_path(item)));
    } else {
      geometry.parts.push_back(TRY(read_coordinates(part_type(type), item)));
    }
  }
  return geometry;
}

Error crs_is_not_read() {
  return {Errc::invalid, R"(the member "crs" is not read: leave it out, and name the CRS in Content-Crs)"};
}

Status check_members(simdjson::dom::object object, std::string_view what,
                     std::initializer_list<std::string_view> known) {
  uint32_t seen = 0;
  for (const auto [key, value] : object) {
    const auto* const found = std::ranges::find(known, key);
    if (found == known.end()) {
      if (value.is_null()) continue;
      if (key == "crs") return crs_is_not_read();
      return fail(Errc::invalid,
                  R"({} has the member {}, which would be lost; fields go inside "properties")", what,
                  json::excerpt(key));
    }
    const uint32_t bit = 1U << (found - known.begin());
    if ((seen & bit) != 0) return fail(Errc::invalid, "{} has \"{}\" twice", what, key);
    seen |= bit;
  }
  return Done{};
}

// The parser bounds the depth.
Result<Geometry> read_geometry(element json, Foreign foreign) {
  if (json.is_null()) return Geometry{};
  const simdjson::dom::object object = TRY(object_of(json, "a geometry"));
  std::string_view name;
  if (object["type"].get(name) != simdjson::SUCCESS)
    return fail(Errc::invalid, "a geometry needs a \"type\"");
  auto type = GeometryType::point;
  while (name_of(type) != name) {
    if (type == GeometryType::collection)
      return fail(Errc::invalid, "unknown geometry type {}", json::excerpt(name));
    type = GeometryType(static_cast<uint8_t>(type) + 1);
  }
  const std::string_view key = type == GeometryType::collection ? "geometries" : "coordinates";
  element items;
  if (object[key].get(items) != simdjson::SUCCESS || !items.is_array()) {
    return fail(Errc::invalid, "a {} needs an array \"{}\"", name, key);
  }
  if (foreign == Foreign::refused) TRY(check_members(object, "a geometry", {"type", key, "bbox"}));
  if (type != GeometryType::collection) return read_coordinates(type, items);
  TRY(check_part_count(items));
  Geometry geometry{type};
  for (const element item : simdjson::dom::array(items))
    geometry.parts.push_back(TRY(read_geometry(item, foreign)));
  return geometry;
}

bool is_text(element json, std::string_view text) {
  return json.is_string() && std::string_view(json) == text;
}

// False for a member that a whole GeoJSON feature has beside its geometry and properties.
Result<bool> is_flat_property(simdjson::dom::object patch, simdjson::dom::key_value_pair member,
                              std::string_view name, Foreign foreign) {
  const auto [key, value] = member;
  if (key == "type") return !is_text(value, "Feature");
  const auto has = [&](std::string_view other) { return patch[other].error() == simdjson::SUCCESS; };
  // A search or an export adds these to a whole feature.
  if (key == "etag" || key == "etagOf" || key == "distance")
    return !(has("type") && has("id") && has("properties"));
  if (key != "id" && key != "bbox" && key != "crs" && key != "links") return true;
  const bool is_feature = has("properties") || (has("type") && is_text(patch["type"].value(), "Feature"));
  if (key == "id") {
    const Result<Bytes> id = read_client_id(value);
    if (is_feature && id && (name.empty() || id->empty() || name_of_client_id(*id) == name)) return false;
    return fail(Errc::invalid,
                R"(a feature's id cannot be patched; put a property named "id" inside "properties")");
  }
  const bool could_be_geojson = (key == "crs" ? value.is_object() : value.is_array()) || value.is_null();
  if (!could_be_geojson || !(is_feature || has("geometry"))) return true;
  if (foreign == Foreign::refused && is_feature && key == "crs" && !value.is_null()) return crs_is_not_read();
  if (is_feature) return false;
  return fail(Errc::invalid,
              R"(leave "{}" out of the patch, or if it is a property, put it inside "properties")", key);
}

}  // namespace

Result<element> parse_json(simdjson::dom::parser& parser, std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  if (text.empty()) return fail(Errc::invalid, "expected JSON, but found nothing");
  // Parsing takes about 24 bytes for each, which for the densest text is twelve times its size.
  constexpr size_t kMaxMarks = 12'000'000;
  const auto opens_a_value = [](char c) { return c == ',' || c == ':' || c == '[' || c == '{'; };
  if (text.size() > kMaxMarks && std::cmp_greater(std::ranges::count_if(text, opens_a_value), kMaxMarks))
    return fail(Errc::too_large, "the JSON has more than {} commas, colons and opening brackets", kMaxMarks);
  element json;
  const simdjson::error_code error = parser.parse(text.data(), text.size()).get(json);
  if (error == simdjson::SUCCESS) return json;
  return fail(Errc::invalid, "malformed JSON: {}",
              error == simdjson::NUMBER_ERROR ? "a number is misspelt or does not fit in 64 bits"
                                              : simdjson::error_message(error));
}

Result<Bytes> parse_feature(element json, Foreign foreign) {
  bool typed = false;
  std::optional<Geometry> geometry;
  Bytes properties;
  Bytes client_id;
  const simdjson::dom::object object = TRY(object_of(json, "a feature"));
  for (const auto member : object) {
    if (member.key == "type") typed = is_text(member.value, "Feature");
    if (member.key == "id") client_id = TRY(read_client_id(member.value));
    if (member.key == "geometry") geometry = TRY(read_geometry(member.value, foreign));
    if (member.key == "properties") properties = TRY(read_properties(member.value));
  }
  if (!typed) return fail(Errc::invalid, R"(a feature needs "type": "Feature")");
  if (!geometry && properties.empty())
    return fail(Errc::invalid, R"(a feature needs "geometry" or "properties")");
  if (foreign == Foreign::refused) {
    TRY(check_members(
        object, "a feature",
        {"type", "geometry", "properties", "id", "bbox", "links", "etag", "etagOf", "distance"}));
  }
  if (properties.empty()) properties = "null";
  if (!geometry) geometry.emplace();
  return layout::join_with_geometry({{}, client_id, properties, {}}, *geometry);
}

Result<Bytes> parse_feature(std::string_view text, Foreign foreign) {
  return read_text(text, [&](element json) { return parse_feature(json, foreign); });
}

Result<Patch> parse_patch(element json, std::string_view name, Foreign foreign) {
  Patch patch;
  Bytes flat;
  const simdjson::dom::object object = TRY(object_of(json, "a patch"));
  for (const auto member : object) {
    const std::string_view key = member.key;
    if (key == "geometry") {
      patch.geometry =
          TRY(layout::join_with_geometry({.properties = "null"}, TRY(read_geometry(member.value, foreign))));
    } else if (key == "properties") {
      patch.properties = TRY(read_properties(member.value));
    } else if (TRY(is_flat_property(object, member, name, foreign))) {
      flat += flat.empty() ? '{' : ',';
      json::append_string(flat, key);
      flat += ':';
      TRY(append_stored(flat, member.value, 1));
    }
  }
  if (!flat.empty()) {
    if (!patch.properties.empty()) {
      return fail(Errc::invalid, "a patch has properties both inside and beside \"properties\"");
    }
    patch.properties = flat + '}';
  }
  return within_limit(std::move(patch));
}

Result<Patch> parse_patch(std::string_view text, std::string_view name, Foreign foreign) {
  return read_text(text, [&](element json) { return parse_patch(json, name, foreign); });
}

Result<Patch> parse_patch_of_properties(std::string_view text) {
  return within_limit(
      {.properties = are_plain_properties(text) ? Bytes(text) : TRY(read_text(text, read_properties))});
}

Result<Bytes> make_feature(const Geometry& geometry, std::string_view properties,
                           std::string_view client_id) {
  const Bytes stored_id = client_id.empty() ? Bytes() : TRY(read_text(client_id, read_client_id));
  if (are_plain_properties(properties))
    return layout::join_with_geometry({{}, stored_id, properties, {}}, geometry);
  const Bytes stored_properties = TRY(read_text(properties, read_properties));
  return layout::join_with_geometry({{}, stored_id, stored_properties, {}}, geometry);
}

// Since a feature has one encoding, valid bytes are those that come back when it is made afresh.
Result<Feature> Feature::validate(BytesView bytes) {
  if (bytes.size() < layout::kHeaderBytes) return fail(Errc::invalid, "the encoded feature is cut short");
  if (bytes.size() > kMaxFeatureBytes) {
    return fail(Errc::too_large, "the feature takes {} bytes; the limit is {}", bytes.size(),
                kMaxFeatureBytes);
  }
  const Feature feature(bytes);
  if ((layout::flags(feature) & (layout::kVersionMask | layout::kNote | layout::kStub)) != layout::kVersion) {
    return fail(Errc::invalid, "the bytes are not a feature in encoding version 1");
  }
  if (is_plainly_valid(feature)) return feature;
  const layout::Sections given = layout::split(feature);
  const Bytes fresh =
      TRY(make_feature(TRY(packed::unpack(given.shape.geometry)), given.properties, given.client_id));
  if (with_id(Feature(fresh), given.id, Feature(fresh).client_id()) != bytes) {
    return fail(Errc::invalid, "the encoded feature's box, cover, scale or JSON is not the canonical one");
  }
  return feature;
}

}  // namespace varde
