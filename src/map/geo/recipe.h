// All that Varde looks up in PROJ's database, written down so that a node can convert without choosing anew.
#pragma once

#include "map/geo/projection.h"

namespace varde {

// One of the ways from one system to another. Between datums there are several, each for its own region.
struct CoordinateOperation {
  std::string pipeline;  // A PROJ string, east first on both sides.
  Box region;            // In the coordinates that it starts from.
  double accuracy = -1;  // In metres, or negative if unknown.
  bool offshore = false;
  std::vector<std::string> grids;  // The files that it reads.
  // They tell a node whether its grids of those names, and its PROJ, give the same results.
  struct Sample {
    double from_x = 0, from_y = 0, to_x = 0, to_y = 0;
  };
  std::vector<Sample> samples;
};

struct ConversionRecipe {
  System system;
  double largest_jump = 0;
  std::vector<CoordinateOperation> showing, placing;  // To WGS 84, with samples, and from it.
};

// These take milliseconds, and remember nothing.
Result<System> look_up_system(uint32_t epsg);
Result<std::vector<CoordinateOperation>> look_up_operations(uint32_t from, uint32_t to);
Result<ConversionRecipe> look_up_recipe(uint32_t epsg);
Result<std::string> wkt_of(uint32_t epsg);  // Version 1, as a GeoPackage has it, or "undefined".
bool may_use_grids(uint32_t epsg);          // On its way to WGS 84, whether or not they are installed here.

// False if nodes with different grids may show a point of this system in different places. It is quick.
bool is_converted_alike(uint32_t epsg);

}  // namespace varde
