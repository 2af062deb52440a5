#include "coordinator/rights.h"

#include <ranges>

#include "base/env/meter.h"
#include "coordinator/rules/suspect.h"
#include "map/feature/filter.h"

namespace varde {
namespace {

using Role = Account::Role;

auto each_of(const Rights::Grants& grants) {
  return grants | std::views::transform([](const auto& some) -> const AccountGrants& { return *some; }) |
         std::views::join;
}

bool covers(const Account::Grant& grant, std::optional<std::string_view> collection) {
  return !grant.collections || (collection && std::binary_search(grant.collections->begin(),
                                                                 grant.collections->end(), *collection));
}

bool touches(const Area& area, Feature feature) {
  if (!area.is_in_storage()) return area.touches(feature.geometry());
  return std::ranges::any_of(boxes_of(area.cover()),
                             [&](const Box& part) { return feature.intersects(part); });
}

Task<bool> touches_any(Env& env, const Rights::Areas& areas, Feature feature) {
  if (!feature.has_geometry()) co_return false;
  const size_t size = feature.bytes().size();
  for (const std::shared_ptr<const Area>& area : areas) {
    const Duration cost = area->is_in_storage() ? 200ns + per_kilobyte(2us, size) : cost_to_convert(size);
    auto test = [area, bytes = Bytes(feature.bytes())] { return touches(*area, Feature(bytes)); };
    if (!is_too_long(env, cost)) charge(cost);
    if (co_await run_whole(env, cost, std::move(test))) co_return true;
  }
  co_return false;
}

}  // namespace

bool Rights::has(Role role, std::optional<std::string_view> collection) const {
  return std::ranges::any_of(each_of(grants_), [&](const Account::Grant& grant) {
    return (grant.area ? Role::reader : grant.role) >= role && covers(grant, collection);
  });
}

Result<Rights::Areas> Rights::areas_in(const Collection& collection) const {
  const uint32_t storage = storage_of_(collection);
  Areas areas;
  for (const Account::Grant& grant : each_of(grants_)) {
    if (!grant.area || !covers(grant, collection.name)) continue;
    std::shared_ptr<const Area>& area = areas_[{&grant, storage}];
    if (!area) area = std::make_shared<const Area>(TRY(Area::of(*grant.area, {.storage = storage})));
    areas.push_back(area);
  }
  return areas;
}

bool has_role(const Session& session, Role role, std::optional<std::string_view> collection) {
  return session.rights ? session.rights->has(role, collection) : session.role >= role;
}

bool Session::may_read(std::string_view collection) const {
  return has_role(*this, Role::reader, collection);
}

bool Session::may_read(const CatalogView& view, CollectionId collection) const {
  if (has_role(*this, Role::reader)) return true;
  const Collection* known = view.collection_with(collection);
  return known != nullptr && may_read(known->name);
}

bool may_read_any(const Session& session, const CatalogView& view,
                  const std::set<CollectionId>& collections) {
  return has_role(session, Role::reader) ||
         std::ranges::any_of(collections, [&](CollectionId id) { return session.may_read(view, id); });
}

Task<Status> check_write(Env& env, const Catalog& catalog, const Session& session, CollectionId id,
                         std::optional<Feature> before, std::optional<Feature> after, bool new_id) {
  if (!before && !after) co_return Done{};
  charge(200ns + 5ns * std::ssize(catalog.view().collections));
  const Collection* collection = catalog.view().collection_with(id);
  if (collection == nullptr) {
    if (catalog.view().definitions.is_deleted(id)) co_return collection_deleted();
    co_return Error{Errc::unavailable, "this node has yet to hear of a collection that is written"};
  }
  if (session.rights->has(Role::editor, collection->name)) co_return Done{};
  if (!session.may_read(collection->name))
    co_return fail(Errc::forbidden, "this changes a collection that {} may not read", session.user);

  const Rights::Areas areas = CO_TRY(session.rights->areas_in(*collection));
  std::string_view where;
  if (areas.empty()) {
    where = "on that collection";
  } else if (before && !co_await touches_any(env, areas, *before)) {
    where = "where it lies";
  } else if (after && !co_await touches_any(env, areas, *after)) {
    where = "where it would lie";
  } else {
    co_return Done{};
  }
  const Feature feature = before ? *before : *after;
  const Suspect refused{.key = {id, feature.id()}, .image = Bytes(feature.bytes()), .new_id = new_id};
  co_return fail(Errc::forbidden, "{}: {} lacks the role editor {}",
                 describe(culprit_of(catalog.view(), refused)), session.user, where);
}

}  // namespace varde
