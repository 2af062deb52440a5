#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "bench/generate.h"
#include "bench/postgis/connection.h"
#include "bench/postgis/postgis.h"
#include "bulk/loader.h"

namespace varde::bench::postgis {
namespace {

using boost::endian::native_to_big;

void put_field(Bytes& out, BytesView value) {
  put_fixed(out, native_to_big(static_cast<int32_t>(value.size())));
  out.append(value);
}

// In the binary format of COPY.
void put_row(Bytes& out, const Map& map, uint64_t number) {
  put_fixed(out, native_to_big(int16_t{3}));
  put_fixed(out, native_to_big(int32_t{sizeof number}));
  put_fixed(out, native_to_big(number));
  put_field(out, map.properties(number, {}));
  put_field(out, to_ewkb(map.geometry(number, 0)));
}

}  // namespace

Bytes to_ewkb(const Geometry& geometry) {
  constexpr uint32_t kHasSrid = 0x20000000;
  Bytes out(1, 1);
  put_fixed(out, static_cast<uint32_t>(geometry.type) | kHasSrid);
  put_fixed(out, uint32_t{4326});
  if (geometry.type == GeometryType::polygon) put_fixed(out, static_cast<uint32_t>(geometry.paths.size()));
  for (const Path& path : geometry.paths) {
    put_fixed(out, static_cast<uint32_t>(path.size()));
    for (const Vertex& vertex : path) {
      put_fixed(out, vertex.x);
      put_fixed(out, vertex.y);
    }
  }
  return out;
}

Status copy_map(const Map& map, const std::string& address, unsigned threads) {
  return run_in_threads(threads, [&](unsigned index) -> Status {
    const Connection connection = TRY(connect(address));
    PGconn* raw = connection.get();
    TRY(checked(raw, PQexec(raw, "COPY nordkart (n, properties, geom) FROM STDIN (FORMAT binary)")));
    Bytes rows("PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0", 19);
    for (const Tile& tile : tiles_of(map, {index, threads})) {
      tile.for_each_number(map, [&](uint64_t number) { put_row(rows, map, number); });
      if (PQputCopyData(raw, rows.data(), static_cast<int>(rows.size())) != 1) break;
      rows.clear();
    }
    PQputCopyEnd(raw, nullptr);
    TRY(checked(raw, PQgetResult(raw)));
    return Done{};
  });
}

}  // namespace varde::bench::postgis
