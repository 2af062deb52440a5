#include "coordinator/search/page_room.h"

namespace varde {
namespace {

constexpr size_t kPageBytes = 32 << 20;
constexpr size_t kFreeBytes = 256 << 10, kFreeBytesWhenPressed = 32 << 10;
constexpr size_t kWideStartBytes = 1 << 20, kWideStarts = 16;
constexpr size_t kUncountedBytes = 16 << 10;
constexpr size_t kLargeRowBytes = 128 << 10;
constexpr size_t kTextPerLargeRow = 3;  // Its text is made in one piece, however the page is sent.

}  // namespace

PageRoom::PageRoom(const Context& context, Session& session, size_t copies)
    : context_(&context),
      session_(&session),
      copies_(copies),
      limit_(context.reply_memory->pressed() ? kFreeBytesWhenPressed : kFreeBytes),
      largest_row_(kFreeBytes) {}

void PageRoom::begin() {
  if (context_->pages_to_start_wide == 0 || context_->reply_memory->pressed()) return;
  --context_->pages_to_start_wide;
  started_wide_ = reservation().try_grow(copies_ * kWideStartBytes);
  if (started_wide_) limit_ = kWideStartBytes;
}

Reservation& PageRoom::reservation() {
  if (!session_->reserved) session_->reserved = std::make_shared<Reservation>(context_->reply_memory);
  return *session_->reserved;
}

bool PageRoom::is_full(size_t bytes) {
  if (bytes < limit_) return false;
  return bytes >= kPageBytes || !try_to_hold(std::min(2 * bytes, kPageBytes));
}

bool PageRoom::try_to_hold(size_t bytes) {
  if (session_ == nullptr || !reservation().try_grow(copies_ * bytes)) return false;
  limit_ = std::max(limit_, bytes);
  return true;
}

Task<Result<bool>> PageRoom::admit_row(size_t bytes, size_t row, Instant deadline) {
  const size_t needed = copies_ * (bytes + row) + kTextPerLargeRow * row;
  if (!reservation().try_grow(needed)) {
    if (bytes > 0) co_return false;
    CO_TRY(co_await await_room(needed, deadline));
  }
  largest_row_ = row;
  co_return true;
}

size_t PageRoom::needed_for(size_t bytes) const {
  return copies_ * bytes + kTextPerLargeRow * (bytes - limit_);
}

bool PageRoom::settle(size_t bytes) {
  if (bytes > kFreeBytes) context_->pages_to_start_wide = kWideStarts;
  if (bytes > limit_ + kLargeRowBytes) return reservation().try_grow(needed_for(bytes));
  if ((bytes > kUncountedBytes || started_wide_) && largest_row_ <= kFreeBytes)
    reservation().resize(copies_ * bytes);
  return true;
}

bool PageRoom::keep(size_t bytes) { return settle(bytes) || std::exchange(dropped_bytes_, bytes) > 0; }

Task<Status> PageRoom::await_room(size_t bytes, Instant deadline) {
  if (co_await reservation().await_resize(bytes, deadline - 1s)) co_return Done{};
  co_return Error{Errc::overloaded, "this node has too many large replies in progress"};
}

}  // namespace varde
