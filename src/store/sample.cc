#include "store/files/segment.h"
#include "store/store_impl.h"

namespace varde {

uint64_t Store::estimate(Layer layer, const GridBox& area) const {
  uint64_t rows = 0;
  for (const storage::Part& part : impl_->live.parts) {
    if (const storage::Segment* segment = segment_of(part)) rows += segment->estimate(layer, area, part.dead);
  }
  return rows;
}

// Positions count through the rows of all live runs, the dead and those of other layers included.
std::optional<uint64_t> Store::sample_the_map(uint64_t position, uint64_t every,
                                              FunctionRef<void(const GridBox&)> visit) const {
  constexpr int kMostReads = 4;
  uint64_t first = 0;
  for (const auto& [run, dead, indexes] : impl_->live.parts) {
    const uint64_t end = first + run->summary().rows;
    if (position >= end) {
      first = end;
      continue;
    }
    storage::Bitmap of_the_map;
    for (const auto& [layer, info] : layers()) {
      if (layer.space == kLiveMap && layer.kind == Layer::Kind::features) run->add_rows_of(layer, of_the_map);
    }
    for (int reads = 0; position < end && reads < kMostReads; position += every) {
      const auto row = static_cast<storage::RowNumber>(position - first);
      if (dead.contains(row) || !of_the_map.contains(row)) continue;
      if (const std::optional<Version> version = run->try_read(row)) visit(version->feature.box());
      reads += run->on_disk() ? 1 : 0;
    }
    return position;
  }
  return std::nullopt;
}

}  // namespace varde
