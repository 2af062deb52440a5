#include "api/old/damage.h"

#include <ranges>

#include "api/collection/rules.h"

namespace varde::api {
namespace {

using Doubt = Description::Doubt;

// No release has taken such a coordinate as degrees.
constexpr double kFarOffTheEarth = 1000;

bool may_be_misplaced(const Collection& collection) {
  if (collection.conversion || collection.description.size() == 0) return false;
  const Description description = Description::of(collection.description.view());
  return description.storage.epsg == kWgs84 && description.doubt == Doubt::none;
}

// An extent may be wider than the features, so a search decides.
Task<Result<bool>> lies_off_the_earth(Database& database, CollectionId id, Box extent) {
  Box west = extent, south = extent, east = extent, north = extent;
  west.max_x = south.max_y = -kFarOffTheEarth;
  east.min_x = north.min_y = kFarOffTheEarth;
  for (const Box& box : {west, south, east, north}) {
    if (box.min_x > box.max_x || box.min_y > box.max_y) continue;
    Session session;
    Search search{.query = {.collection = id, .bbox = box}, .limit = 1};
    do {
      Page page = CO_TRY(co_await database.search(session, search));
      if (page.count > 0) co_return true;
      search.cursor = std::move(page.next);
    } while (!search.cursor.empty());
  }
  co_return false;
}

Task<Status> close_if_misplaced(Services services, CollectionId id, Box extent) {
  if (!CO_TRY(co_await lies_off_the_earth(services.database, id, extent))) co_return Done{};
  const Collection* found = services.catalog.view().collection_with(id);
  if (found == nullptr || !may_be_misplaced(*found)) co_return Done{};
  // Its check would end by storing the description that came with it.
  if (is_being_checked(*found)) co_return Error{Errc::unavailable};
  Description description = Description::of(found->description.view());
  description.doubt = Doubt::erased;
  Collection wanted = *found;
  wanted.description = description.encoded();
  CO_TRY(co_await services.catalog.redefine_collection(*found, std::move(wanted),
                                                       services.env.now() + kRequestTime));
  co_return co_await services.database.fence(services.env.now() + kRequestTime);
}

}  // namespace

// A later PATCH will have given it a description again, but not changed its conversion.
bool has_lost_its_storage(const Collection& collection) {
  const Description description = Description::of(collection.description.view());
  return collection.description.size() == 0 || description.doubt == Doubt::erased ||
         (collection.conversion && collection.conversion->epsg != description.storage.epsg);
}

Status check_undamaged(const Collection& collection, Crs storage) {
  // A storage that is erased reads as CRS84.
  const bool lost = storage.epsg == kWgs84 && has_lost_its_storage(collection);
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
  if (storage->epsg != known && (collection.conversion || !has_lost_its_storage(collection)))
    return fail(Errc::unprocessable, "'{}' is stored in EPSG:{}", collection.name, known);
  description.storage = *storage;
  if (description.doubt == Doubt::erased) description.doubt = Doubt::dispelled;
  collection.description = description.encoded();
  collection.confused = false;
  return collection;
}

JsonText describe_closed(const CatalogView& view) {
  charge(200ns * view.collections.size());
  return JsonText::array_of(std::views::values(view.collections), [](const Collection& collection) {
    const Status open = check_undamaged(collection, Dataset::of(collection).storage);
    return open ? JsonText() : JsonText::object({{"id", collection.name}, {"reason", open.error().detail}});
  });
}

Task<> close_misplaced_collections(Services services) {
  for (std::set<CollectionId> checked;;) {
    co_await sleep(services.env, 1s);
    const CatalogView& view = services.catalog.view();
    if (!services.catalog.leading() || view.restoring()) continue;
    // If no node of 0.3.0 has had this map, only a collection that has arrived can be from one.
    const bool is_young = view.definitions.old_keys_until == kNever;
    std::vector<CollectionId> due;
    for (const auto& [name, collection] : view.collections) {
      if (is_young && !collection.succession) continue;
      if (!checked.contains(collection.id) && may_be_misplaced(collection)) due.push_back(collection.id);
    }
    if (due.empty()) continue;
    const Result<std::vector<CollectionSummary>> summaries = co_await services.database.summarise(due);
    for (size_t index = 0; summaries && index < due.size(); ++index) {
      const std::optional<Box>& extent = (*summaries)[index].extent;
      if (!extent || co_await close_if_misplaced(services, due[index], *extent)) checked.insert(due[index]);
    }
  }
}

}  // namespace varde::api
