#include "map/geo/geos.h"

namespace varde::geos {
namespace {

Path path_of(const GEOSGeometry* line) {
  const GEOSCoordSequence* vertices = GEOSGeom_getCoordSeq_r(Geos::handle(), line);
  unsigned size = 0;
  GEOSCoordSeq_getSize_r(Geos::handle(), vertices, &size);
  Path path(size);
  for (unsigned i = 0; i < size; ++i)
    GEOSCoordSeq_getXY_r(Geos::handle(), vertices, i, &path[i].x, &path[i].y);
  return path;
}

}  // namespace

GEOSGeometry* build(const Geometry& geometry) {
  GEOSContextHandle_t geos = Geos::handle();
  const auto vertices = [&](const Path& path) {
    return GEOSCoordSeq_copyFromBuffer_r(geos, &path.front().x, path.size(), /*hasZ=*/1, /*hasM=*/0);
  };
  std::vector<GEOSGeometry*> parts;
  GEOSGeometry* built = nullptr;
  if (geometry.type == GeometryType::point) {
    built = GEOSGeom_createPoint_r(geos, vertices(geometry.paths.front()));
  } else if (geometry.type == GeometryType::line_string) {
    built = GEOSGeom_createLineString_r(geos, vertices(geometry.paths.front()));
  } else if (geometry.type == GeometryType::polygon) {
    for (const Path& ring : geometry.paths)
      parts.push_back(GEOSGeom_createLinearRing_r(geos, vertices(ring)));
    built = GEOSGeom_createPolygon_r(geos, parts.front(), parts.data() + 1, parts.size() - 1);
  } else {
    for (const Geometry& part : geometry.parts) {
      if (envelope(part)) parts.push_back(build(part));
    }
    const int wkb_number = static_cast<int>(geometry.type);
    static_assert(GEOS_MULTIPOLYGON == static_cast<int>(GeometryType::multi_polygon));
    built = GEOSGeom_createCollection_r(geos, wkb_number, parts.data(), parts.size());
  }
  VARDE_CHECK(built != nullptr);
  return built;
}

void append_primitives(const GEOSGeometry* geometry, std::vector<Geometry>& primitives) {
  GEOSContextHandle_t geos = Geos::handle();
  if (GEOSisEmpty_r(geos, geometry) != 0) return;
  const int type = GEOSGeomTypeId_r(geos, geometry);
  if (type >= GEOS_MULTIPOINT) {
    for (int i = 0; i < GEOSGetNumGeometries_r(geos, geometry); ++i)
      append_primitives(GEOSGetGeometryN_r(geos, geometry, i), primitives);
  } else if (type == GEOS_POLYGON) {
    std::vector<Path> rings{path_of(GEOSGetExteriorRing_r(geos, geometry))};
    for (int i = 0; i < GEOSGetNumInteriorRings_r(geos, geometry); ++i)
      rings.push_back(path_of(GEOSGetInteriorRingN_r(geos, geometry, i)));
    primitives.push_back(Geometry::polygon(std::move(rings)));
  } else {
    primitives.push_back(
        {type == GEOS_POINT ? GeometryType::point : GeometryType::line_string, {path_of(geometry)}});
  }
}

}  // namespace varde::geos
