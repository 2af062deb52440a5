#include "api/collection/damage.h"

namespace varde::api {
namespace {

// A later PATCH will have given it a description again, but not changed its conversion.
bool has_lost_its_storage(const Collection& collection, Crs storage) {
  return collection.description.size() == 0 ||
         (collection.conversion && collection.conversion->epsg != storage.epsg);
}

}  // namespace

Status check_undamaged(const Collection& collection, Crs storage) {
  const bool lost = has_lost_its_storage(collection, storage);
  if (!lost && !collection.confused) return Done{};
  return fail(
      Errc::unavailable,
      "'{}' is closed, since a bug in an earlier version {}. An admin opens it with a PATCH that names "
      "its storageCrs: see \"Closed collections\" in the manual's page on upgrades",
      collection.name,
      lost ? "erased its storageCrs, title and schema"
           : "may have mixed its features with those of other collections");
}

Result<Collection> vouched_for(const Call& call, Collection collection, std::optional<Crs> storage) {
  if (collection.has_lost_terms())
    return Error{Errc::unavailable,
                 "an earlier version lost a part of the request whose rules are being checked. That check is "
                 "called off once every node has been upgraded"};
  Description description = Description::of(collection.description.view());
  const Status undamaged = check_undamaged(collection, description.storage);
  if (!storage) return undamaged ? Result<Collection>(std::move(collection)) : undamaged.error();
  if (undamaged) return Error{Errc::invalid, R"("storageCrs" cannot be changed)"};
  if (!call.session.admin) return Error{Errc::forbidden, "only an admin may open a closed collection"};

  const uint32_t known = collection.conversion ? collection.conversion->epsg : description.storage.epsg;
  if (storage->epsg != known && (collection.conversion || collection.description.size() > 0))
    return fail(Errc::unprocessable, "'{}' is stored in EPSG:{}", collection.name, known);
  description.storage = *storage;
  collection.description = description.encoded();
  collection.confused = false;
  return collection;
}

}  // namespace varde::api
