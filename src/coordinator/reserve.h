#pragma once

#include "coordinator/context.h"

namespace varde {

// Memory for a request's own work, from that of pages. Errc::overloaded if its turn has not come in time.
inline Task<Result<std::unique_ptr<Reservation>>> reserve_memory(const Context& context, size_t bytes,
                                                                 Instant deadline) {
  auto reservation = std::make_unique<Reservation>(context.reply_memory);
  if (!co_await reservation->await_resize(bytes, deadline, MemoryUse::work))
    co_return Error{Errc::overloaded, "other large requests have taken this node's memory"};
  co_return std::move(reservation);
}

}  // namespace varde
