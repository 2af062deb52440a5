#pragma once

// The geometry of a CSV row, from its columns. GDAL would drop a column that it cannot read, without a word.

#include "base/result.h"
#include "feature/feature.h"

namespace varde {

// The columns that may hold WKT, as GDAL's option lists them.
inline constexpr std::string_view kWktColumns = "wkt,geometry,geom,the_geom";

// Takes a row as GDAL reads it, with every column kept. Those that make its geometry leave its properties.
Result<Bytes> place_csv_row(Feature row);

}  // namespace varde
