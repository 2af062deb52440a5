#include "shard/read/interior.h"

#include "base/effort.h"

namespace varde {
namespace {

constexpr uint32_t kWithinBlock = (1U << 15) - 1;  // 2 km.
constexpr uint32_t kWorthAsking = 48;              // Features, which cost as much as judging their block.

}  // namespace

Interior::Interior(const Predicate& read) : read_(read) {
  const std::optional<FramedBox>& foreign = read.query().foreign_bbox;
  if (!foreign || foreign->frame.epsg != kWgs84) return;
  Query query = read.query();
  query.foreign_bbox.reset();
  if (Result<Predicate> rest = read.with(std::move(query))) without_box_ = *std::move(rest);
}

const Predicate* Interior::test_for(Feature feature) {
  if (!without_box_) return &read_;
  const GridBox box = feature.box();
  const GridBox square{box.min_x & ~kWithinBlock, box.min_y & ~kWithinBlock, box.min_x | kWithinBlock,
                       box.min_y | kWithinBlock};
  const GridBox reach{square.min_x, square.min_y, square.max_x + kWithinBlock / 4,
                      square.max_y + kWithinBlock / 4};
  if (!kWholeMap.contains(square) || !kWholeMap.contains(reach) || !reach.contains(box)) return &read_;
  Block& block = blocks_[first_key(square)];
  if (++block.asked == kWorthAsking) {
    charge(200us);
    const auto& [given, frame] = *read_.query().foreign_bbox;
    const Result<Chart> chart = Chart::of(frame.storage);
    const std::optional<Box> around = chart ? chart->around(from_grid(reach)) : std::nullopt;
    const Box wanted = frame.north_first ? given.transposed() : given;
    const bool on_one_turn = -180 <= wanted.min_x && wanted.min_x <= wanted.max_x && wanted.max_x <= 180;
    block.inside = around && wanted.contains(*around);
    block.outside = around && on_one_turn && !wanted.touches(*around);
  }
  if (block.outside) return nullptr;
  return block.inside ? &*without_box_ : &read_;
}

}  // namespace varde
