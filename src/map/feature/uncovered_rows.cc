#include "map/feature/uncovered_rows.h"

#include "map/feature/compact_rows.h"
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"

namespace varde {

Result<Bytes> uncovered_rows(BytesView compact, size_t most) {
  Bytes rows;
  if (most == SIZE_MAX) rows.reserve(3 * compact.size());
  for (CompactReader reader(compact); most > 0; --most) {
    const std::optional<CompactRow> row = TRY(reader.next());
    if (!row) break;
    const layout::Shape shape{.box = packed::box_around(row->geometry), .geometry = row->geometry};
    append_row(rows, Feature(layout::join({row->id, row->client_id, row->properties, shape})), row->version);
  }
  return rows;
}

}  // namespace varde
