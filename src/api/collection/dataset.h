// A collection as the routes need it.
#pragma once

#include <simdjson.h>

#include "api/collection/crs.h"
#include "api/http/call.h"

namespace varde::api {

// What Collection::description holds. The views point into that.
struct Description {
  Crs storage;
  std::string_view title, about;
  std::string_view properties;  // The `properties` object of a JSON Schema, or empty if none was declared.
  std::string_view keywords;  // An object of its other keywords that constrain. Empty if they were not kept.
  std::string_view tiles;     // A JSON list, or empty. See api/tiles/zoom_rules.h.
  // Whether `storage` only stands in for one that 0.3.0 erased. See api/old/damage.h.
  enum class Doubt : uint8_t { none, erased, dispelled };
  Doubt doubt = Doubt::none;
  static constexpr Format kDoubtFormat = 5;
  static constexpr std::string_view kNoKeywords = "{}";
  static constexpr std::tuple kAdded{Added{2, &Description::keywords}, Added{4, &Description::tiles},
                                     Added{kDoubtFormat, &Description::doubt}};

  static bool readable(const Collection& collection);
  // These require that it is. A schema that is enforced takes the place of the one that was encoded.
  static Description of(const Collection& collection);
  static Description of(BytesView encoded);
  [[nodiscard]] Bytes encoded() const;
};

bool describes_properties(simdjson::dom::element properties);  // As those of a JSON Schema do.

bool has_projected_collection(const CatalogView& view);

// What keeps the history of every collection in a box of CRS84, or everywhere.
Task<Result<PinScope>> pin_scope(Call& call, std::optional<Box> degrees);

// As Crs::parse(), but a name that ends in ":xy" puts east first, whatever the system's own order.
Result<Crs> requested_crs(std::string_view name);
std::string name_in_reply(Crs crs);  // The URI by which requested_crs() gives it back.

// The CRS of a box in a body: `bbox-crs`, or else CRS84.
Result<Crs> crs_of_boxes(const Call& call);
// A box in CRS84 around one in a body, which concerns every collection.
Result<std::optional<Box>> in_degrees(const Call& call, const std::optional<Box>& box,
                                      std::string_view member);

// The part of a collection that never changes, so it may be kept across a suspension.
struct Dataset {
  CollectionId id = 0;
  bool client_ids = false;
  Crs storage;
  std::optional<Succession> succession;

  static Dataset of(const Collection& collection);
  // Its kind of ids and its storage, which decide what becomes of a request's writes.
  [[nodiscard]] Bytes dialect() const;

  // The id that this text in a URL stands for. Malformed text gives one that no feature has.
  [[nodiscard]] FeatureId feature_id(std::string_view name) const;
  [[nodiscard]] std::vector<Crs> offered_crs() const;
  // The CRS that a parameter or header names, or else the default of the encoding.
  [[nodiscard]] Result<Crs> crs(std::optional<std::string_view> named, bool binary) const;
  [[nodiscard]] Frame frame_for(Crs given) const { return {given.epsg, given.north_first, storage.epsg}; }
  // Around everything that is shown in a box of CRS84.
  [[nodiscard]] Result<Box> cover(const Box& degrees) const;
};

Error no_such_collection(std::string_view name);

// These read the cached catalogue: see look_up(). They do not find what the caller may not read.
Result<Collection> find_collection(const Call& call, CollectionId id);
Result<Collection> find_collection(const Call& call, std::string_view name);
// Whether a list must leave it out. One that this host has yet to hear of is for find_collection() to report.
bool is_hidden(const Call& call, CollectionId id);
// Errc::deleted if the request names a time at which the name was another collection's.
Result<Dataset> find_dataset(const Call& call, std::string_view name);

// Errc::deleted if the request's workspace is older than the collection, and so may mean its predecessor.
Task<Status> check_workspace_knows(Call& call, Succession succession);

// Before describing the collection that the path names, or else all: brings the cached catalogue up to date,
// or has a shard confirm it.
Task<Status> confirm_descriptions(Call& call);
// With every change that was acknowledged before the call. No earlier look-up can be confirmed, since the
// cached catalogue may have caught up meanwhile: compare it with this.
Task<Result<Collection>> confirmed_collection(Call& call, CollectionId id);

// The one that the path names.
Soon<Result<Dataset>> dataset_of(Call& call);

}  // namespace varde::api
