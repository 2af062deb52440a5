#include "shard/state/known_conversions.h"

#include "shard/protocol/overlay.h"

namespace varde {
namespace {

bool follows_a_recipe(const Frame& frame) {
  return frame.epsg != frame.storage && FixedConversion::is_needed_for(frame.storage);
}

bool follows_a_recipe(const Query& query) {
  return (query.foreign_bbox && follows_a_recipe(query.foreign_bbox->frame)) ||
         (query.tracked_area && follows_a_recipe(query.tracked_area->frame)) ||
         (query.filter_frame && !query.filter_frame->covers.empty() &&
          follows_a_recipe(query.filter_frame->coordinates)) ||
         (query.near && FixedConversion::is_needed_for(query.near->storage));
}

bool has_heard_of(const CatalogView& view, CollectionId collection) {
  return view.collection_with(collection) != nullptr || view.definitions.is_deleted(collection);
}

}  // namespace

bool knows_conversions(const CatalogView& view, const Query& query) {
  return !follows_a_recipe(query) || has_heard_of(view, query.collection);
}

bool knows_conversions(const CatalogView& view, const SearchRequest& search) {
  if (search.nearest && FixedConversion::is_needed_for(search.nearest->near.storage))
    return has_heard_of(view, search.query.collection);
  return knows_conversions(view, search.query);
}

bool knows_conversions(const CatalogView& view, const Store& store, WorkspaceId space) {
  bool knows = true;
  for (const auto& [layer, info] : Overlay(store, space).layers()) {
    if (!knows || layer.kind != Layer::Kind::dependencies || has_heard_of(view, layer.collection)) continue;
    const auto look = [&] {
      store.scan(layer, kEverywhere, Lifetimes::visible_at(kLatest), {}, [&](const Version& note) {
        return knows = !follows_a_recipe(decode_trusted<Query>(note.feature.payload()));
      });
    };
    if (!store.has_at_hand(look)) return false;
  }
  return knows;
}

bool knows_conversions(const CatalogView& view, const Store& store, const Part& part) {
  return (!part.landing || knows_conversions(view, store, part.landing->space)) &&
         std::ranges::all_of(part.premises,
                             [&](const Premise& premise) { return knows_conversions(view, premise.query); });
}

Task<Error> hear_of_collections(Env& env, Catalog& catalog) {
  std::ignore = co_await catalog.refresh(env.now() + kLongestWait);
  co_return Error{Errc::moved, "its leader has yet to hear how a new collection is converted"};
}

}  // namespace varde
