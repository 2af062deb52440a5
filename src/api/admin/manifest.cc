#include "api/admin/manifest.h"

#include <set>

#include "api/auth/grants.h"
#include "api/collection/dataset.h"
#include "api/collection/rules.h"
#include "api/names.h"
#include "base/too_old.h"
#include "catalog/state/state.h"
#include "map/feature/geojson.h"

namespace varde::api {
namespace {

// Leaves room for the ids of collections that are made after the restore.
constexpr CollectionId kLastCollection = std::numeric_limits<CollectionId>::max() - catalog::kMaxCollections;

bool is_known(const Crs& crs) {
  const Result<Crs> known = Crs::parse(crs.uri());
  return known && *known == crs;
}

// The two systems differ in a collection that is closed, and comes back so: see api/old/damage.h.
bool is_convertible(const Collection& collection, const Crs& storage) {
  const std::optional<FixedConversion>& fixed = collection.conversion;
  return is_known(storage) && (!fixed || (Crs::parse(fmt::format("EPSG:{}", fixed->epsg)) &&
                                          (fixed->recipe.empty() || fixed->is_well_formed())));
}

bool is_described(const Collection& collection) {
  if (collection.description.size() > catalog::kMaxDescriptionBytes || !Description::readable(collection))
    return false;
  const auto [storage, title, about, properties, keywords, tiles, doubt] =
      Description::of(collection.description.view());
  if (!is_minified_object(keywords)) return false;
  simdjson::dom::parser parser;
  if (const auto rules = parse_json(parser, tiles.empty() ? "[]" : tiles); !rules || !rules->is_array())
    return false;
  const auto schema = parse_json(parser, properties.empty() ? "{}" : properties);
  return is_convertible(collection, storage) && simdjson::validate_utf8(title) &&
         simdjson::validate_utf8(about) && schema && describes_properties(*schema) &&
         (properties.empty() || simdjson::minify(*schema) == properties);
}

// Only live collections are among the revised.
bool is_fenced(const Collection& collection, const Definitions& definitions) {
  const auto is_revised = [&](CollectionId id) { return definitions.revised.contains(id); };
  return std::ranges::all_of(collection.binding_rules(), [&](const Rules* rules) {
    return is_revised(collection.id) && std::ranges::all_of(rules->others(), is_revised);
  });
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

bool has_sound_terms(Collection collection) {
  const auto are_sound = [&] { return is_described(collection) && collection.history >= 0s; };
  if (!are_sound()) return false;
  if (!collection.proposal || !collection.proposal->terms) return true;
  collection.set(*collection.proposal->terms);
  return are_sound();
}

bool is_dialect(BytesView dialect) {
  const auto decoded = decode<std::pair<bool, Crs>>(dialect);
  return decoded && is_known(decoded->second);
}

bool are_sound(const std::vector<Tombstone>& tombstones, const Definitions& definitions) {
  return tombstones.size() <= catalog::kMaxTombstones &&
         std::ranges::all_of(tombstones, [&](const Tombstone& tombstone) {
           return simdjson::validate_utf8(tombstone.name) && definitions.is_deleted(tombstone.lineage) &&
                  tombstone.revision <= definitions.revision && is_dialect(tombstone.dialect);
         });
}

Error malformed(const Collection& collection) {
  return fail(Errc::invalid, "collection number {} of the backup is malformed", collection.id);
}

}  // namespace

Status check_collection(const Collection& collection) {
  if (simdjson::validate_utf8(collection.name) && check_collection_name(collection.name) &&
      collection.id != 0 && collection.id <= kLastCollection && has_sound_terms(collection) &&
      has_sound_rules(collection))
    return Done{};
  return malformed(collection);
}

Status check_manifest(const Manifest& manifest, std::vector<const Collection*> all) {
  if (manifest.format > kFormat)
    return Error{Errc::unprocessable, needs_newer("the backup", manifest.format)};
  for (const Collection& collection : manifest.collections) {
    TRY(check_collection(collection));
    all.push_back(&collection);
  }
  std::set<CollectionId> ids;
  std::set<std::string_view> names;
  for (const Collection* collection : all) {
    if (!ids.insert(collection->id).second || !names.insert(collection->name).second ||
        ids.size() > catalog::kMaxCollections || !is_fenced(*collection, manifest.definitions) ||
        collection->succession.value_or(Succession{}).since > manifest.at)
      return malformed(*collection);
  }
  if (!are_sound(manifest.definitions, ids) || !are_sound(manifest.tombstones, manifest.definitions))
    return Error{Errc::invalid, "the backup's list of changed and deleted collections is malformed"};
  for (const auto& [name, account] : manifest.accounts) {
    if (!check_account_name(name) || account.role > Account::Role::admin ||
        (account.holdings && !check_sound(account.holdings->grants)))
      return Error{Errc::invalid, "an account of the backup is malformed"};
  }
  for (const auto& [name, grants] : manifest.access.groups) {
    if (!simdjson::validate_utf8(name) || !check_sound(grants))
      return Error{Errc::invalid, "a group of the backup is malformed"};
  }
  if (!are_sound(manifest.requests)) return Error{Errc::invalid, "a retry key of the backup is malformed"};
  return check_times(manifest);
}

}  // namespace varde::api
