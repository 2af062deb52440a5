#include "check/draw.h"

namespace varde::check {
namespace {

constexpr int32_t kBlock = 8;

int32_t between(Random& random, int32_t low, int32_t high) {
  return low + static_cast<int32_t>(random.below(high - low + 1));
}

Layer draw_layer(Random& random) { return static_cast<Layer>(random.below(kLayerNames.size())); }

uint64_t draw_value(Random& random) { return 1 + random.below(kValueLimit - 1); }

// Each block of the map has a few parcel names, so that neighbours compete for them.
Ref draw_parcel(Random& random, const Area& district) {
  const Area spot = draw_area(random, district, 1);
  return {Layer::parcels, fmt::format("p{}-{}-{}", spot.west / kBlock, spot.south / kBlock, random.below(2))};
}

Item draw_item(Random& random, const Area& district) {
  Shape shape{static_cast<Shape::Kind>(random.below(4)),
              draw_area(random, district, random.chance(0.1) ? INT32_MAX : 4), draw_value(random)};
  if (shape.kind == Shape::Kind::point) {
    shape.bounds.east = shape.bounds.west;
    shape.bounds.north = shape.bounds.south;
  }
  return {shape, {draw_value(random), draw_value(random), draw_value(random)}};
}

}  // namespace

Area draw_area(Random& random, const Area& within, int32_t longest_side) {
  const int32_t width = between(random, 1, std::min(longest_side, within.east - within.west));
  const int32_t height = between(random, 1, std::min(longest_side, within.north - within.south));
  const int32_t west = between(random, within.west, within.east - width);
  const int32_t south = between(random, within.south, within.north - height);
  return {west, south, west + width, south + height};
}

Area whole_map(const WorkloadOptions& options) { return {0, 0, options.map_size, options.map_size}; }

std::optional<Area> everywhere(const WorkloadOptions& options) {
  return options.confined ? std::optional(whole_map(options)) : std::nullopt;
}

SearchPlan draw_search(User& user, const Area& district, const std::vector<Ref>& known) {
  Random& random = user.random();
  if (random.chance(0.15)) {
    const Ref ref = known.empty() || random.chance(0.3) ? draw_parcel(random, district)
                                                        : known[random.below(known.size())];
    return {{ref.layer, ref.id}};
  }
  SearchPlan plan{{.layer = draw_layer(random),
                   .area = random.chance(0.5) ? district : draw_area(random, district, INT32_MAX)}};
  if (random.chance(0.4)) plan.query.fields = random.below(kAllFields + 1);
  if (random.chance(0.2)) plan.query.filtered = 1 << random.below(kFieldNames.size());
  if (random.chance(0.25)) plan.limit = user.small_limit();
  return plan;
}

SearchPlan vary(User& user, SearchPlan plan) {
  Random& random = user.random();
  const WorkloadOptions& options = user.recorder().options;
  if (!plan.query.area || !random.chance(0.2)) return plan;
  plan.query.counted = random.chance(0.35);
  if (plan.query.counted) return plan;
  // A centre on the lattice has many ties.
  const auto within_a_step = [&] {
    return random.chance(0.3) ? 0 : static_cast<double>(random.below(1024)) / 1024;
  };
  const Area spot = draw_area(random, *plan.query.area, 1);
  const double east = within_a_step(), north = within_a_step();
  plan.query.circle = {spot.west + east, spot.south + north, latitude(spot.south) + north * kLatticeStep};
  plan.limit = user.small_limit();
  plan.most_pages = random.chance(0.7) ? 1 : 2 + random.below(3);
  if (random.chance(0.7)) plan.query.area = everywhere(options);
  return plan;
}

Write draw_insert(Random& random, const Area& district) {
  const Layer layer = draw_layer(random);
  if (layer != Layer::parcels) return {Write::Op::insert, {layer}, draw_item(random, district)};
  return {random.chance(0.3) ? Write::Op::upsert : Write::Op::insert, draw_parcel(random, district),
          draw_item(random, district)};
}

Write draw_road(Random& random, const Area& district) {
  return {Write::Op::insert, {Layer::roads}, draw_item(random, district)};
}

std::vector<Write> draw_redrawing(Random& random, const Area& district, const std::vector<Ref>& known) {
  std::vector<Write> writes;
  for (const Ref& ref : std::set(known.begin(), known.end())) {
    const bool goes = random.chance(0.2);
    const auto parts = static_cast<Parts>(goes ? kAllParts : 1 << random.below(4));
    writes.push_back({goes ? Write::Op::erase : Write::Op::update, ref, draw_item(random, district), parts});
    if (goes) writes.push_back(draw_road(random, district));
  }
  return writes;
}

Write draw_write(Random& random, const Area& district, const std::vector<Ref>& known) {
  if (known.empty() || random.chance(0.2)) return draw_insert(random, district);
  Write write{Write::Op::update, known[random.below(known.size())], draw_item(random, district)};
  // The more crowded the district, the more is deleted, so the map keeps its size.
  if (random.chance(std::min(0.08 * static_cast<double>(known.size()), 0.6))) {
    write.op = Write::Op::erase;
  } else if (random.chance(0.15)) {
    write.op = Write::Op::replace;
  } else {
    write.parts = random.chance(0.7) ? 1 << random.below(4) : 1 + random.below(kAllParts);
  }
  return write;
}

void add_refs(const Read& read, std::vector<Ref>& known) {
  for (const auto& [id, item] : read.answer) known.push_back({read.query.layer, id});
}

}  // namespace varde::check
