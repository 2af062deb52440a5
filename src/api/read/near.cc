#include "api/read/near.h"

#include <cmath>

namespace varde::api {

Result<Nearness> parse_near(std::string_view text, std::optional<std::string_view> crs,
                            const Dataset& dataset) {
  const size_t comma = text.find(',');
  const auto first = parse_number<double>(trim(text.substr(0, comma)));
  const auto second =
      comma == std::string_view::npos ? std::nullopt : parse_number<double>(trim(text.substr(comma + 1)));
  if (!first || !second || !std::isfinite(*first) || !std::isfinite(*second))
    return fail(Errc::invalid, "near is two numbers, longitude,latitude, not '{}'", text);

  const Crs given = TRY(dataset.crs(crs, /*binary=*/false));
  const Vertex point = given.north_first ? Vertex{*second, *first} : Vertex{*first, *second};
  const std::optional<Vertex> shown = TRY(Chart::of(given.epsg)).show(point);
  // A web map that has been dragged round the earth has longitudes beyond 180.
  constexpr double kFarthestTurn = 900;
  if (!shown || !(std::abs(shown->y) <= 90) || !(std::abs(shown->x) <= kFarthestTurn)) {
    return fail(Errc::invalid,
                "near={} is not on the earth; if it is not longitude,latitude, name its system in near-crs",
                text);
  }
  return Nearness{std::remainder(shown->x, 360), shown->y, dataset.storage.epsg};
}

}  // namespace varde::api
