#include "bulk/csv_geometry.h"

#include <boost/algorithm/string.hpp>

#include "api/url.h"
#include "base/numbers.h"
#include "feature/json.h"

namespace varde {
namespace {

using Column = std::optional<json::Member>;

constexpr std::string_view kEastColumns = "x,lon,lng,long,longitude,east,easting";
constexpr std::string_view kNorthColumns = "y,lat,latitude,north,northing";

std::string text_of(BytesView value) {
  return boost::trim_copy(value.starts_with('"') ? json::unquote(value) : std::string(value));
}

// The row's first column with one of these names.
Column find_column(Feature row, std::string_view names) {
  for (const json::Member& column : json::members(row.properties())) {
    const std::string name = text_of(column.key);
    for (std::string_view rest = names; !rest.empty();) {
      if (boost::iequals(name, api::take_until(rest, ','))) return column;
    }
  }
  return std::nullopt;
}

bool is_blank(const Column& column) {
  return !column || column->value == "null" || text_of(column->value).empty();
}

Result<double> coordinate_in(const json::Member& column) {
  // Spreadsheets in much of the world write a decimal comma.
  const std::string text = boost::replace_first_copy(text_of(column.value), ",", ".");
  if (const auto number = parse_number<double>(std::string_view(text).substr(text.starts_with('+') ? 1 : 0)))
    return *number;
  return fail(Errc::invalid, "the column {} holds {}, which is not a coordinate", column.key, column.value);
}

Result<Bytes> with_geometry_from(Feature row, const Geometry& geometry, std::initializer_list<Column> used) {
  json::ObjectWriter rest;
  for (const json::Member& column : json::members(row.properties())) {
    if (std::ranges::none_of(used, [&](const Column& one) { return one && one->key == column.key; }))
      rest.add(column);
  }
  return make_feature(geometry, rest.finish(), row.client_id());
}

}  // namespace

Result<Bytes> place_csv_row(Feature row) {
  const Column wkt = find_column(row, kWktColumns);
  const Column x = find_column(row, kEastColumns), y = find_column(row, kNorthColumns);
  if (wkt && row.has_geometry()) return with_geometry_from(row, row.geometry(), {wkt});
  if (x && y && !find_column(row, "wkt")) {
    if (is_blank(x) && is_blank(y)) return with_geometry_from(row, {}, {x, y});
    const Column z = find_column(row, "z");
    const Vertex place{TRY(coordinate_in(*x)), TRY(coordinate_in(*y)),
                       is_blank(z) ? kNoZ : TRY(coordinate_in(*z))};
    return with_geometry_from(row, Geometry::point(place), {x, y, z});
  }
  if (is_blank(wkt) || boost::iends_with(text_of(wkt->value), "EMPTY"))
    return with_geometry_from(row, row.geometry(), {wkt});
  return fail(Errc::invalid, "the column {} holds {}, which is not WKT", wkt->key,
              json::excerpt(text_of(wkt->value)));
}

}  // namespace varde
