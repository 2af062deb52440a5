#include "map/feature/predicate.h"

#include <algorithm>
#include <cmath>

#include "base/effort.h"
#include "base/hash.h"
#include "map/feature/filter.h"
#include "map/feature/layout.h"
#include "map/feature/nearness.h"
#include "map/feature/patch.h"
#include "map/feature/version.h"
#include "map/geo/recipe.h"

namespace varde {
namespace {

constexpr size_t kOrdinaryBytes = 1000;
constexpr Duration kUntestedRow = 40ns;

bool is_between_projections(const Frame& frame) {
  return frame.epsg != kWgs84 && frame.storage != kWgs84 && frame.storage != kWebMercator;
}

// An area's edges must be straight in degrees, so a projected feature counts as a box of those around it.
Result<Area> area_around(Feature feature, const Frame& frame) {
  const std::optional<Box> stored = envelope(feature.geometry());
  const std::optional<Box> degrees = stored ? TRY(Chart::of(frame.storage)).around(*stored) : std::nullopt;
  if (!degrees || !is_converted_alike(frame.storage)) return Error{Errc::invalid};
  return Area::of(*degrees, {.storage = frame.epsg});
}

}  // namespace

Result<Predicate> Predicate::compile(Query query) {
  charge(cost_to_compile(query));
  Predicate predicate;
  if (!query.filter.empty())
    predicate.filter_ = std::make_shared<const Filter>(TRY(Filter::parse(query.filter, query.filter_frame)));
  if (query.fields) {
    std::vector<std::string> names = *query.fields;
    if (const Filter* filter = predicate.filter())
      names.insert(names.end(), filter->properties().begin(), filter->properties().end());
    std::ranges::sort(names);
    predicate.fields_read_ = std::make_shared<const std::vector<std::string>>(std::move(names));
  }
  TRY(predicate.complete(std::move(query)));
  return predicate;
}

Query Predicate::text_of(const Query& query) {
  Query text{.filter = query.filter, .fields = query.fields, .filter_frame = query.filter_frame};
  if (text.filter_frame) text.filter_frame->area.reset();
  return text;
}

Result<Predicate> Predicate::with(Query query) const {
  Predicate predicate;
  predicate.filter_ = filter_;
  predicate.fields_read_ = fields_read_;
  TRY(predicate.complete(std::move(query)));
  return predicate;
}

Status Predicate::complete(Query query) {
  if (query.id && (query.bbox || !query.filter.empty() || query.before)) {
    return fail(Errc::invalid, "a read by id takes no bbox, filter or cursor");
  }
  area_ = query.id ? box_of(query.id->home) : kEverywhere;
  if (filter_) {
    if (const std::optional<Box> box = filter_->required_box()) area_ = to_grid(*box);
    if (std::optional<FilterFrame>& frame = query.filter_frame) {
      if (frame->coordinates.epsg != frame->coordinates.storage) frame->covers = filter_->covers();
      if (!query.bbox) frame->area = area_;
    }
  }
  if (const std::optional<Box>& box = query.bbox) {
    if (std::isnan(box->min_x) || std::isnan(box->max_x) || !(box->min_y <= box->max_y)) {
      return fail(Errc::invalid, "bbox must be numbers, with its south edge not above its north edge");
    }
    area_ = area_of(query);
  }
  if (const std::optional<FramedBox>& foreign = query.foreign_bbox)
    foreign_bbox_ = std::make_shared<const Area>(TRY(Area::of(foreign->box, foreign->frame)));
  if (const std::optional<FramedBox>& tracked = query.tracked_area;
      tracked && tracked->frame.epsg == kWgs84) {
    tracked_area_ = std::make_shared<const Area>(TRY(Area::of(tracked->box, tracked->frame)));
  } else if (tracked) {
    const Chart chart = TRY(Chart::of(tracked->frame.epsg));
    knows_tracked_edges_ = false;  // A read from before format 4 has nothing to compare with.
    if (const std::optional<Box>& theirs = query.around_tracked_area) {
      constexpr double kRounding = 1e-9;  // Degrees.
      const std::optional<Box> ours = chart.around(tracked->box);
      knows_tracked_edges_ =
          ours && ours->grown(kRounding).contains(*theirs) && theirs->grown(kRounding).contains(*ours);
    }
  }
  if (query.near) {
    const auto& [longitude, latitude, storage, before] = *query.near;
    if (query.id || !(std::abs(longitude) <= 180) || !(std::abs(latitude) <= 90))
      return fail(Errc::invalid, "near must be a longitude within 180 and a latitude within 90");
    ruler_ = std::make_shared<const Ruler>(Vertex{longitude, latitude}, TRY(Chart::of(storage)));
  }
  query_ = std::move(query);
  return Done{};
}

Duration Predicate::cost_to_compile(const Query& query) {
  const bool projects =
      query.filter_frame && query.filter_frame->coordinates.epsg != query.filter_frame->coordinates.storage;
  return 200ns + (projects ? 3 : 1) * kCompilingAByte * query.filter.size() +
         Duration(200ns) * (query.fields ? query.fields->size() : 0) + (query.foreign_bbox ? 100us : 0ns) +
         (query.tracked_area ? 100us : 0ns) + (query.around_tracked_area ? 200us : 0ns) +
         (query.near && query.near->storage != kWgs84 ? 20us : 0ns);
}

GridBox Predicate::area_of(const Query& query) {
  if (query.id) return box_of(query.id->home);
  if (!query.bbox) {
    if (query.filter.empty()) return kEverywhere;
    return query.filter_frame && query.filter_frame->area ? *query.filter_frame->area
                                                          : compile(query)->area();
  }
  GridBox area = to_grid(*query.bbox);
  if (query.bbox->min_x > query.bbox->max_x) {
    area.min_x = 0;
    area.max_x = kGridMax;
  }
  return area;
}

Duration Predicate::cost() const {
  return 100ns + (filter_ ? 500ns + filter_->cost() : 0ns) + (query_.fields ? 500ns : 0ns) +
         (foreign_bbox_ ? 2us : 0ns) + (query_.tracked_area ? 20us : 0ns) +
         (query_.tracked_area && is_between_projections(query_.tracked_area->frame) ? 500us : 0ns) +
         (ruler_ ? 500ns : 0ns);
}

Duration Predicate::cost(Feature feature) const {
  const size_t size = feature.bytes().size();
  if (size < kOrdinaryBytes || feature.is_stub()) return cost();
  return cost() + (filter_ ? filter_->cost_of_size(feature) : 0ns) +
         (ruler_ ? ruler_->cost(feature.box(), size) : 0ns) +
         per_kilobyte(foreign_bbox_ || query_.tracked_area ? 100us : 0ns, size);
}

size_t Predicate::bytes() const {
  return sizeof *this + query_.filter.size() + (filter_ ? sizeof(Filter) + filter_->bytes() : 0) +
         (fields_read_ ? 2 * sizeof(std::string) * fields_read_->size() : 0);
}

bool Predicate::matches(Feature feature) const {
  charge(cost(feature));
  if (query_.id) return feature.id() == *query_.id;
  if (ruler_ && !is_near_enough(feature)) return false;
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
  if (query_.tracked_area && !is_in_tracked_area(feature)) return false;
  return !query_.before || position(feature) < *query_.before;
}

// Where it cannot tell cheaply it says yes, which only makes a workspace depend on more.
bool Predicate::is_in_tracked_area(Feature feature) const {
  constexpr size_t kLargestShape = 16 << 10;
  if (tracked_area_)
    return tracked_area_->may_touch(feature.box()) && tracked_area_->touches(feature.geometry());
  if (feature.bytes().size() - feature.properties().size() > kLargestShape) return true;
  const auto& [box, frame] = *query_.tracked_area;
  // The query also has a box around the area, which one node worked out for all.
  if (!knows_tracked_edges_ || !is_converted_alike(frame.epsg)) return true;
  // The two change roles: the feature is an area, and the box is stored in its own projection.
  const Result<Area> shape =
      is_between_projections(frame)
          ? area_around(feature, frame)
          : Area::of(feature.geometry(), {.epsg = frame.storage, .storage = frame.epsg});
  return !shape || shape->touches(Geometry::rectangle(box));
}

bool Predicate::is_near_enough(Feature feature) const {
  if (!feature.has_geometry()) return false;
  const std::optional<Position>& before = query_.near->before;
  if (!before) return true;
  // The answer's last feature lies on the very edge, and must be in it also for a node that rounds otherwise.
  const Key edge = before->key + (after({before->key, feature.id()}) == *before ? 1 : 0);
  if (steps_at_least(*ruler_, feature, edge) > edge) return false;
  if (feature.is_stub() || steps_in(ruler_->at_most(feature.box())) < edge) return true;
  return Position{steps_to(*ruler_, feature, edge), feature.id()} < Position{edge, before->id};
}

bool Predicate::asks_only_for_its_box() const {
  return is_plain() && !query_.id && !query_.second_bbox && !query_.before &&
         (!query_.bbox || query_.bbox->min_x <= query_.bbox->max_x);
}

bool Predicate::box_decides(Feature feature) const {
  return asks_only_for_its_box() && (!query_.bbox || query_.bbox->contains(from_grid(feature.box())));
}

// A geometry whose box is strictly inside the area needs no test.
void Predicate::add_matches(const VersionBatch& found, std::vector<Version>& matching) const {
  const std::span versions = found.versions;
  uint8_t common_flags = layout::kHasGeometry;
  for (const Version& version : versions) common_flags &= layout::flags(version.feature);
  if (common_flags == 0 || !asks_only_for_its_box()) {
    std::ranges::copy_if(versions, std::back_inserter(matching),
                         [&](const Version& version) { return matches(version.feature); });
    return;
  }
  charge(kUntestedRow * (versions.size() - found.on_edge.size()));
  auto from = versions.begin();
  for (const uint8_t place : found.on_edge) {
    if (matches(versions[place].feature)) continue;
    matching.insert(matching.end(), from, versions.begin() + place);
    from = versions.begin() + place + 1;
  }
  matching.insert(matching.end(), from, versions.end());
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

uint64_t Predicate::fingerprint(Feature feature, uint64_t hash) const {
  if (query_.ids_only) return hash64(feature.bytes().substr(0, sizeof(FeatureId)));
  if (query_.fields) return hash64(project(feature, *fields_read_));
  return hash != 0 ? hash : hash64(feature.bytes());
}

uint64_t Predicate::digest(std::span<const Version> matching) const {
  const bool whole = !query_.ids_only && !query_.fields;
  uint64_t sum = 0;
  for (const Version& row : matching) sum += whole && row.hash != 0 ? row.hash : fingerprint(row.feature);
  return sum;
}

Bytes Predicate::what_is_read(Feature feature) const {
  return query_.fields ? project(feature, *fields_read_) : Bytes(feature.bytes());
}

bool Predicate::reads_any(const FieldSet& changed) const {
  if (changed.all || changed.geometry) return true;
  if (query_.ids_only && query_.filter.empty()) return false;
  return std::ranges::any_of(changed.properties, [&](const std::string& name) {
    return !fields_read_ || std::ranges::binary_search(*fields_read_, name);
  });
}

bool Predicate::affected_by(std::optional<Feature> before, std::optional<Feature> after) const {
  const bool was_in = before && matches(*before);
  const bool is_in = after && matches(*after);
  if (!was_in || !is_in) return was_in != is_in;
  const auto is_in_for_certain = [&](Feature image) { return !image.is_stub() || box_decides(image); };
  if (query_.ids_only && is_in_for_certain(*before) && is_in_for_certain(*after)) return false;
  if (!query_.fields || before->is_stub() || after->is_stub()) return before->bytes() != after->bytes();
  const Bytes was = what_is_read(*before), is = what_is_read(*after);
  return was != is && !is_unchanged(Feature(was), Feature(is));
}

}  // namespace varde
