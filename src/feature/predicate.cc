#include "feature/predicate.h"

#include <algorithm>
#include <cmath>

#include "base/effort.h"
#include "base/hash.h"
#include "feature/filter.h"
#include "feature/patch.h"

namespace varde {

Result<Predicate> Predicate::compile(Query query) {
  if (query.id && (query.bbox || !query.filter.empty() || query.before)) {
    return fail(Errc::invalid, "a read by id takes no bbox, filter or cursor");
  }
  charge(cost_to_compile(query));
  Predicate predicate;
  predicate.area_ = query.id ? box_of(query.id->home) : kEverywhere;
  if (!query.filter.empty()) {
    predicate.filter_ = std::make_shared<const Filter>(TRY(Filter::parse(query.filter, query.filter_frame)));
    if (const std::optional<Box> box = predicate.filter_->required_box()) predicate.area_ = to_grid(*box);
  }
  if (const std::optional<Box>& box = query.bbox) {
    if (std::isnan(box->min_x) || std::isnan(box->max_x) || !(box->min_y <= box->max_y)) {
      return fail(Errc::invalid, "bbox must be numbers, with its south edge not above its north edge");
    }
    predicate.area_ = area_of(query);
  }
  if (const std::optional<FramedBox>& foreign = query.foreign_bbox)
    predicate.foreign_bbox_ = std::make_shared<const Area>(TRY(Area::of(foreign->box, foreign->frame)));
  predicate.query_ = std::move(query);
  return predicate;
}

Duration Predicate::cost_to_compile(const Query& query) {
  return 200ns + Duration(40ns) * query.filter.size() + (query.foreign_bbox ? 100us : 0ns);
}

GridBox Predicate::area_of(const Query& query) {
  if (!query.bbox) return compile(query)->area();
  GridBox area = to_grid(*query.bbox);
  if (query.bbox->min_x > query.bbox->max_x) {
    area.min_x = 0;
    area.max_x = kGridMax;
  }
  return area;
}

Duration Predicate::cost() const {
  return 100ns + (filter_ ? 500ns + filter_->cost() : 0ns) + (query_.fields ? 500ns : 0ns) +
         (foreign_bbox_ ? 2us : 0ns);
}

bool Predicate::matches(Feature feature) const {
  charge(cost());
  if (query_.id) return feature.id() == *query_.id;
  if (feature.is_stub()) {
    return feature.first_key_in(area_) && (!query_.before || position(feature) < *query_.before);
  }
  const auto intersects = [&](const Box& box) { return feature.intersects(box); };
  if (const std::optional<Box>& bbox = query_.bbox) {
    const bool wraps = bbox->min_x > bbox->max_x;
    if (!(wraps ? std::ranges::any_of(boxes_of(*bbox), intersects) : feature.intersects(*bbox, area_)))
      return false;
  }
  if (query_.second_bbox && std::ranges::none_of(boxes_of(*query_.second_bbox), intersects)) return false;
  if (filter_ && !filter_->accepts(feature)) return false;
  if (foreign_bbox_ &&
      !(foreign_bbox_->may_touch(feature.box()) && foreign_bbox_->touches(feature.geometry())))
    return false;
  return !query_.before || position(feature) < *query_.before;
}

// A feature read by id need not touch its home.
Position Predicate::position(Feature feature) const {
  return {feature.first_key_in(area_).value_or(feature.id().home), feature.id()};
}

Bytes Predicate::in_order(BytesView rows) const {
  std::vector<std::tuple<Position, Feature, Timestamp>> placed;
  for_each_row(rows,
               [&](Feature row, Timestamp version) { placed.emplace_back(position(row), row, version); });
  std::ranges::sort(placed, {}, [](const auto& row) { return std::get<Position>(row); });
  Bytes ordered;
  ordered.reserve(rows.size());
  for (const auto& [place, row, version] : placed) append_row(ordered, row, version);
  return ordered;
}

Bytes Predicate::fields_read(Feature feature) const {
  if (!filter_) return project(feature, *query_.fields);
  std::vector<std::string> names = *query_.fields;
  names.insert(names.end(), filter_->properties().begin(), filter_->properties().end());
  return project(feature, names);
}

uint64_t Predicate::fingerprint(Feature feature, uint64_t hash) const {
  if (query_.fields) return hash64(fields_read(feature));
  return hash != 0 ? hash : hash64(feature.bytes());
}

bool Predicate::affected_by(std::optional<Feature> before, std::optional<Feature> after) const {
  const bool was_in = before && matches(*before);
  const bool is_in = after && matches(*after);
  if (!was_in || !is_in) return was_in != is_in;
  const bool by_fields = query_.fields && !before->is_stub() && !after->is_stub();
  return by_fields ? fields_read(*before) != fields_read(*after) : before->bytes() != after->bytes();
}

}  // namespace varde
