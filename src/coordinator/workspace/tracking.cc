#include "coordinator/workspace/tracking.h"

namespace varde {
namespace {

// Either may cross the antimeridian.
bool encloses(const Box& outer, const Box& inner) {
  return std::ranges::all_of(boxes_of(inner), [&](const Box& part) {
    return std::ranges::any_of(boxes_of(outer), [&](const Box& around) { return around.contains(part); });
  });
}

// Whether a search's own box in another CRS, if it has one, adds nothing to an area in degrees.
bool gives_way(const std::optional<FramedBox>& own, const Box& degrees) {
  if (!own) return true;
  const auto [x0, y0, x1, y1] = own->box;
  return own->frame.epsg == kWgs84 &&
         encloses(own->frame.north_first ? Box{y0, x0, y1, x1} : own->box, degrees);
}

bool is_tracked(const CatalogView& view, const Tracking& tracking, CollectionId id) {
  if (!tracking.collections || std::ranges::count(*tracking.collections, id) > 0) return true;
  const Collection* collection = view.collection_with(id);
  if (collection == nullptr) return true;
  if (!tracking.names.empty()) return tracking.names.contains(collection->name);
  // Without the names, any collection that is newer than a deleted one may be its successor.
  return std::ranges::any_of(*tracking.collections, [&](CollectionId tracked) {
    return tracked < id && view.definitions.is_deleted(tracked) &&
           (!collection->succession || collection->succession->lineage <= tracked);
  });
}

}  // namespace

std::optional<Query> tracked_part(const Catalog& catalog, const Workspace& workspace, Query query,
                                  uint32_t storage, const Answer& answer) {
  const Tracking& tracking = workspace.tracking;
  if (!is_tracked(catalog.view(), tracking, query.collection)) return std::nullopt;
  if (tracking.fields && query.fields) {
    const std::set<std::string_view> tracked(tracking.fields->begin(), tracking.fields->end());
    std::erase_if(*query.fields, [&](const std::string& field) { return !tracked.contains(field); });
  }
  if (!query.fields) query.fields = tracking.fields;
  if (!tracking.area) return query;

  const FramedBox degrees{*tracking.area, {.storage = storage}};
  charge(Predicate::cost_to_compile({.foreign_bbox = degrees}));
  const Result<Area> exact = Area::of(degrees.box, degrees.frame);
  if (!exact) return query;
  const auto known = tracking.areas.find(query.collection);
  Box area = known == tracking.areas.end() ? exact->cover() : known->second;
  std::optional<FramedBox> within;  // If `area` is only a box around it.
  if (!exact->is_in_storage()) within = degrees;
  if (const auto& given = workspace.projected_area; given && given->second == storage) {
    area = given->first;
  } else if (given) {
    within = FramedBox{given->first, {.epsg = given->second, .storage = storage}};
  }
  const std::optional<Box> around = within && within->frame.epsg != kWgs84 ? tracking.area : std::nullopt;
  if (query.id) {
    const Result<Predicate> is_within =
        Predicate::compile({.tracked_area = within, .around_tracked_area = around});
    bool outside = false;
    for_each_row(answer.rows, [&](Feature feature, Timestamp /*version*/) {
      const auto touches = [&](const Box& part) { return feature.intersects(part); };
      outside = feature.has_geometry() &&
                (std::ranges::none_of(boxes_of(area), touches) ||
                 (is_within && is_within->cost(feature) < 1ms && !is_within->matches(feature)));
    });
    return outside ? std::nullopt : std::optional(query);
  }

  if (!exact->is_in_storage() && gives_way(query.foreign_bbox, degrees.box)) query.foreign_bbox = degrees;
  if (within != query.foreign_bbox) query.tracked_area = within;
  if (query.tracked_area) query.around_tracked_area = around;
  if (query.bbox && encloses(area, *query.bbox)) return query;
  // Positions belong to a search's own box, so one that is partly read keeps that.
  const bool covers_area = query.bbox
                               ? encloses(*query.bbox, area)
                               : Predicate::area_of(query).contains(Predicate::area_of({.bbox = area}));
  if (covers_area && !query.before) {
    query.bbox = area;
  } else {
    query.second_bbox = area;  // A long feature can touch both boxes and miss their overlap.
  }
  return query;
}

}  // namespace varde
