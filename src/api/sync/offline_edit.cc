#include "api/sync/offline_edit.h"

#include "api/http/json_object.h"
#include "api/http/preconditions.h"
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

Result<OfflineEdit> parse_sides(const JsonObject& object, OfflineEdit edit) {
  if (const auto etag = TRY(object.find<std::string_view>("etag"))) {
    const std::vector<Timestamp> versions = parse_if_match(*etag);
    if (versions.size() != 1) return Error{Errc::invalid, R"("etag" must be one ETag)"};
    edit.etag = versions.front();
  }
  if (const auto given = TRY(object.find<JsonElement>("base"))) {
    const JsonObject base = TRY(JsonObject::of(*given, "a base", {"properties", "geometryHash"}));
    const std::optional<JsonElement> properties = TRY(base.find<JsonElement>("properties"));
    edit.base = TRY(make_feature({}, properties ? simdjson::minify(*properties) : "null"));
    edit.base_geometry = TRY(base.find<std::string_view>("geometryHash"));
  }
  const std::optional<JsonElement> mine = TRY(object.find<JsonElement>("mine"));
  if (!mine && !edit.base) return Error{Errc::invalid, R"(it needs "base", "mine" or both)"};
  if (mine) edit.mine = TRY(parse_feature(*mine, Foreign::refused));
  const bool replaces_geometry = !mine || Feature(*edit.mine).has_geometry();
  if (edit.base && replaces_geometry && !edit.base_geometry)
    return Error{Errc::invalid, R"(it changes the geometry, so its base needs a "geometryHash")"};
  return edit;
}

}  // namespace

Merged OfflineEdit::laid_over(const std::optional<Bytes>& theirs) const {
  if (!base) return merge_changes(base, mine, theirs);
  if (!theirs) return mine ? Merged{std::nullopt, {""}} : Merged{};
  const Feature present(*theirs);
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
                            ? *theirs
                            : *make_feature(unlike_both(present, Feature(after ? *after : *theirs)), "null");
    before = lay_over(Feature(before), Feature(shape), {.geometry = true});
  }
  return merge_changes(before, after, theirs);
}

Result<std::vector<OfflineEdit>> parse_offline_edits(std::string_view body) {
  JsonParser parser;
  std::vector<OfflineEdit> edits;
  std::set<std::pair<std::string, std::string>> named;
  const JsonArray elements = TRY(TRY(JsonObject::parse(parser, body, {"edits"})).require<JsonArray>("edits"));
  constexpr size_t kShortestEdit = 32;
  edits.reserve(std::min(elements.size(), body.size() / kShortestEdit));
  for (const JsonElement element : elements) {
    const JsonObject object =
        TRY(JsonObject::of(element, "an edit", {"collection", "id", "etag", "base", "mine"}));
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
