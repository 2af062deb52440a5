#include "coordinator/tiles/tile_room.h"

namespace varde {
namespace {

constexpr size_t kFreeBytes = 64 << 10;
constexpr Duration kToDraw = 2s;

Error no_room() { return {Errc::overloaded, "this node has too many large tiles in progress"}; }

}  // namespace

Status TileRoom::take(size_t bytes, size_t most) {
  bytes = std::min(bytes, most);
  if (bytes <= std::max(kFreeBytes, bytes_)) return Done{};
  if (!reservation_->try_grow(bytes)) {
    lacked_ = most;
    return no_room();
  }
  bytes_ = bytes;
  return Done{};
}

void TileRoom::shrink_to(size_t bytes) { reservation_->resize(bytes_ = std::min(bytes_, bytes)); }

std::shared_ptr<Reservation> TileRoom::keep(size_t bytes) {
  if (bytes <= kFreeBytes) return nullptr;
  reservation_->resize(bytes_ = bytes);
  return reservation_;
}

Task<Status> TileRoom::widen(Instant deadline) {
  bytes_ = std::exchange(lacked_, 0);
  if (!co_await reservation_->await_resize(bytes_, deadline - kToDraw, MemoryUse::work)) co_return no_room();
  co_return Done{};
}

}  // namespace varde
