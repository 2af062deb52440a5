#include "api/manifest.h"

#include <set>

#include "api/dataset.h"
#include "api/names.h"
#include "api/rules.h"
#include "base/too_old.h"
#include "catalog/state.h"
#include "feature/geojson.h"

namespace varde::api {
namespace {

// Leaves room for the ids of collections that are made after the restore.
constexpr CollectionId kLastCollection = std::numeric_limits<CollectionId>::max() - catalog::kMaxCollections;

bool is_described(const Collection& collection) {
  if (collection.description.size() > catalog::kMaxDescriptionBytes || !Description::readable(collection))
    return false;
  const auto [storage, title, about, properties, keywords] = Description::of(collection.description.view());
  if (!is_minified_object(keywords)) return false;
  const Result<Crs> known = Crs::parse(storage.uri());
  simdjson::dom::parser parser;
  const auto schema = parse_json(parser, properties.empty() ? "{}" : properties);
  return known && *known == storage && simdjson::validate_utf8(title) && simdjson::validate_utf8(about) &&
         schema && describes_properties(*schema) &&
         (properties.empty() || simdjson::minify(*schema) == properties);
}

bool are_sound(const Definitions& definitions, const std::set<CollectionId>& live) {
  CollectionId previous = 0;
  for (const auto& [first, last] : definitions.deleted) {
    if (first <= std::exchange(previous, last) || last < first || last > kLastCollection) return false;
  }
  return definitions.revision < UINT64_MAX / 2 && (definitions.revision > 0 || definitions.deleted.empty()) &&
         std::ranges::none_of(
             live, [&](CollectionId id) { return definitions.is_deleted(id); }) &&
         std::ranges::all_of(
             definitions.revised,
             [&](const auto& revised) {
               return live.contains(revised.first) && revised.second <= definitions.revision;
             });
}

}  // namespace

Status check_manifest(const Manifest& manifest) {
  if (manifest.format > kFormat)
    return Error{Errc::unprocessable, needs_newer("the backup", manifest.format)};
  std::set<CollectionId> ids;
  std::set<std::string_view> names;
  for (const Collection& collection : manifest.collections) {
    if (!simdjson::validate_utf8(collection.name) || !check_collection_name(collection.name) ||
        collection.id == 0 || collection.id > kLastCollection || !ids.insert(collection.id).second ||
        !names.insert(collection.name).second || ids.size() > catalog::kMaxCollections ||
        !is_described(collection) || collection.history < 0s ||
        !has_sound_rules(collection, manifest.collections, manifest.definitions) ||
        collection.succession.value_or(Succession{}).since > manifest.at) {
      return fail(Errc::invalid, "collection number {} of the backup is malformed", collection.id);
    }
  }
  if (!are_sound(manifest.definitions, ids))
    return Error{Errc::invalid, "the backup's list of changed and deleted collections is malformed"};
  for (const auto& [name, account] : manifest.accounts) {
    if (!check_account_name(name) || account.role > Account::Role::admin)
      return Error{Errc::invalid, "an account of the backup is malformed"};
  }
  return check_times(manifest);
}

}  // namespace varde::api
