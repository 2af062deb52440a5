#include "check/model.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace varde::check {
namespace {

std::string describe(const Area& area) {
  return fmt::format("[{},{},{},{}]", area.west, area.south, area.east, area.north);
}

}  // namespace

bool Shape::touches(const Area& area) const {
  if (!bounds.touches(area)) return false;
  if (kind == Kind::point || kind == Kind::rectangle) return true;
  // A line misses an area within its bounds only if all four corners lie on one side of it.
  const int64_t start = kind == Kind::rising_line ? bounds.south : bounds.north;
  const int64_t rise = bounds.south + bounds.north - 2 * start, run = bounds.east - bounds.west;
  const auto side = [&](int64_t x, int64_t y) { return run * (y - start) - rise * (x - bounds.west); };
  const auto [least, most] = std::minmax({side(area.west, area.south), side(area.west, area.north),
                                          side(area.east, area.south), side(area.east, area.north)});
  return least <= 0 && most >= 0;
}

Item Item::overlaid(const Item& top, Parts parts) const {
  Item result = *this;
  if ((parts & kShape) != 0) result.shape = top.shape;
  for (size_t field = 0; field < fields.size(); ++field) {
    if ((parts >> field & 1) != 0) result.fields[field] = top.fields[field];
  }
  return result;
}

Parts Item::differences(const Item& other) const {
  Parts parts = shape == other.shape ? 0 : kShape;
  for (size_t field = 0; field < fields.size(); ++field) {
    if (fields[field] != other.fields[field]) parts |= 1 << field;
  }
  return parts;
}

Image without_nulls(Image image) {
  if (image) std::ranges::replace(image->fields, kNull, 0);
  return image;
}

Image Query::shows(const Image& image) const {
  if (!image) return std::nullopt;
  for (const std::optional<Area>& box : {area, also}) {
    if (box && !(image->shape && image->shape->touches(*box))) return std::nullopt;
  }
  for (size_t field = 0; field < image->fields.size(); ++field) {
    const uint64_t value = image->fields[field];
    if ((filtered >> field & 1) != 0 && (value == 0 || value >= kValueLimit / 2)) return std::nullopt;
  }
  if (circle && !(image->shape && circle->holds(*image->shape))) return std::nullopt;
  if (drawn) return without_nulls(Item{}.overlaid(*image, fields));
  return counted ? Item{} : Item{}.overlaid(*image, fields | kShape);
}

bool Query::affected_by(const Image& before, const Image& after) const {
  if (before == after) return false;
  Query read = *this;
  read.fields |= filtered;
  return read.shows(before) != read.shows(after);
}

Query Query::with_all_ties() const {
  Query wider = *this;
  if (wider.circle) wider.circle->all_ties = true;
  return wider;
}

Image Write::applied_to(const Image& image) const {
  if (op == Op::erase || (op == Op::update && !image)) return std::nullopt;
  return image.value_or(Item{}).overlaid(item, parts);
}

std::string describe(const Ref& ref) {
  return fmt::format("{}/{}", kLayerNames[static_cast<size_t>(ref.layer)], ref.id);
}

std::string describe(const Image& image) {
  if (!image) return "nothing";
  const std::optional<Shape>& shape = image->shape;
  return fmt::format("{{{} fields {}}}",
                     shape ? fmt::format("{} z {}", describe(shape->bounds), shape->height) : "no shape",
                     fmt::join(image->fields, ","));
}

std::string describe(const Query& query) {
  const std::optional<Circle>& circle = query.circle;
  const std::string near =
      circle ? fmt::format(" within {} m of {},{}", circle->radius.value_or(INFINITY), circle->x, circle->y)
             : "";
  return fmt::format("{}{} {}{} fields {:03b} filter {:03b}",
                     query.counted ? "the count of "
                     : query.drawn ? "a tile of "
                                   : "",
                     describe(Ref{query.layer, query.id.value_or("*")}),
                     query.area ? describe(*query.area) : "anywhere", near, query.fields, query.filtered);
}

}  // namespace varde::check
