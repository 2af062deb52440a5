#include "api/sync/offline_edit.h"

#include "api/http/json_object.h"
#include "api/http/preconditions.h"
#include "api/write/sources.h"
#include "base/hash.h"
#include "map/feature/geojson.h"
#include "map/geo/wkb.h"

namespace varde::api {
namespace {

std::string hash_of_geometry(Feature feature) {
  return format_hex(__builtin_bswap64(hash128(to_wkb(feature.geometry()))[0]));
}

// A merge asks only whether geometries are equal, so any other will do for one that is known by its hash.
Geometry unlike_both(Feature one, Feature other) {
  const Geometry first = one.geometry(), second = other.geometry();
  Geometry stand_in = Geometry::point({});
  while (stand_in == first || stand_in == second) ++stand_in.paths[0][0].x;
  return stand_in;
}

Result<std::optional<Timestamp>> parse_etag(const JsonObject& object, std::string_view name) {
  const auto etag = TRY(object.find<std::string_view>(name));
  if (!etag) return std::optional<Timestamp>();
  const std::vector<Timestamp> versions = parse_if_match(*etag);
  if (versions.size() != 1) return fail(Errc::invalid, R"("{}" must be one ETag)", name);
  return std::optional(versions.front());
}

// Leaves in `base` and `mine` only what differs, as other edits have it.
void take_whole_sides(OfflineEdit& edit, Bytes was) {
  const auto& [before, after] = edit.whole.emplace(std::move(was), std::move(edit.mine));
  const FieldSet changed = after ? changed_fields(Feature(before), Feature(*after)) : FieldSet{.all = true};
  const Bytes blank = *make_feature({}, "{}");
  edit.base = *make_feature({}, Feature(lay_over(Feature(blank), Feature(before), changed)).properties());
  if (after) edit.mine = lay_over(Feature(blank), Feature(*after), changed);
  if (changed.all || changed.geometry) edit.base_geometry = hash_of_geometry(Feature(before));
}

Result<OfflineEdit> parse_sides(const JsonObject& object, OfflineEdit edit) {
  edit.etag = TRY(parse_etag(object, "etag"));
  edit.since = TRY(parse_etag(object, "since"));
  edit.seen = TRY(parse_etag(object, "seen"));
  edit.sources = TRY(read_sources(object));
  if (const auto given = TRY(object.find<JsonElement>("base"))) {
    const JsonObject base = TRY(JsonObject::of(*given, "a base", {"properties", "geometryHash"}));
    const std::optional<JsonElement> properties = TRY(base.find<JsonElement>("properties"));
    edit.base = TRY(make_feature({}, properties ? simdjson::minify(*properties) : "null"));
    edit.base_geometry = TRY(base.find<std::string_view>("geometryHash"));
  }
  const std::optional<JsonElement> mine = TRY(object.find<JsonElement>("mine"));
  if (mine) edit.mine = TRY(parse_feature(*mine, Foreign::refused));
  if (const auto was = TRY(object.find<JsonElement>("was"))) {
    if (edit.base) return Error{Errc::invalid, R"(it may have "base" or "was", not both)"};
    take_whole_sides(edit, TRY(parse_feature(*was, Foreign::refused)));
  }
  if (!mine && !edit.base) return Error{Errc::invalid, R"(it needs "base", "mine" or both)"};
  if (!mine && edit.sources) return Error{Errc::invalid, "a deletion is no piece of anything"};
  const bool replaces_geometry = !mine || Feature(*edit.mine).has_geometry();
  if (edit.base && replaces_geometry && !edit.base_geometry)
    return Error{Errc::invalid, R"(it changes the geometry, so its base needs a "geometryHash")"};
  return edit;
}

}  // namespace

Merged OfflineEdit::laid_over(const std::optional<Bytes>& theirs) const {
  if (!base) return filler->merge(base, mine, theirs);
  if (!theirs) return mine ? Merged{std::nullopt, {""}} : Merged{};
  const auto [before, after] = sides_beside(Feature(*theirs));
  return filler->merge(before, after, theirs);
}

std::pair<Bytes, std::optional<Bytes>> OfflineEdit::sides_beside(Feature present) const {
  FieldSet fields{.all = !mine, .geometry = base_geometry.has_value()};
  for (const Feature side : {Feature(*base), Feature(mine ? *mine : *base)}) {
    for (const json::Member& member : json::members(side.properties()))
      fields.properties.insert(json::unquote(member.key));
  }
  std::optional<Bytes> after;
  if (mine) after = lay_over(present, Feature(*mine), fields);
  Bytes before = lay_over(present, Feature(*base), fields);
  if (base_geometry) {
    const Bytes shape = *base_geometry == hash_of_geometry(present)
                            ? Bytes(present.bytes())
                            : *make_feature(unlike_both(present, after ? Feature(*after) : present), "null");
    before = lay_over(Feature(before), Feature(shape), {.geometry = true});
  }
  return {std::move(before), std::move(after)};
}

Result<std::vector<OfflineEdit>> parse_offline_edits(std::string_view body) {
  JsonParser parser;
  std::vector<OfflineEdit> edits;
  std::set<std::pair<std::string, std::string>> named;
  const JsonArray elements = TRY(TRY(JsonObject::parse(parser, body, {"edits"})).require<JsonArray>("edits"));
  constexpr size_t kShortestEdit = 32;
  edits.reserve(std::min(elements.size(), body.size() / kShortestEdit));
  for (const JsonElement element : elements) {
    const JsonObject object = TRY(JsonObject::of(
        element, "an edit",
        {"collection", "id", "etag", "since", "seen", "base", "was", "mine", "splitFrom", "joinedFrom"}));
    const std::string collection(TRY(object.require<std::string_view>("collection")));
    const Bytes id = TRY(object.require<JsonId>("id")).json;
    Result<OfflineEdit> edit = parse_sides(object, {collection, id});
    if (id.size() > kMaxClientIdBytes)
      return fail(Errc::too_large, "an id may take {} bytes", kMaxClientIdBytes);
    if (!named.emplace(collection, name_of_client_id(id)).second)
      edit = Error{Errc::invalid, "it has two edits"};
    if (!edit) return fail(edit.error().code, "feature {} of '{}': {}", id, collection, edit.error().detail);
    edits.push_back(*std::move(edit));
  }
  return edits;
}

}  // namespace varde::api
