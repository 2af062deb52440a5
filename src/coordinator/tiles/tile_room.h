// The reply memory of one tile, from its first rows to its last byte. A tile that finds none is dropped and
// begun again, so those that wait hold nothing.
#pragma once

#include "base/env/reply_memory.h"
#include "base/result.h"

namespace varde {

class TileRoom {
 public:
  explicit TileRoom(std::shared_ptr<ReplyMemory> memory)
      : reservation_(std::make_shared<Reservation>(std::move(memory))) {}

  // That much in all. If it is lacking, widen() waits for the `most` that this kind of tile can need.
  Status take(size_t bytes, size_t most);
  void shrink_to(size_t bytes);
  // For the session of the finished tile.
  std::shared_ptr<Reservation> keep(size_t bytes);

  [[nodiscard]] bool was_lacking() const { return lacked_ > 0; }
  Task<Status> widen(Instant deadline);

 private:
  std::shared_ptr<Reservation> reservation_;
  size_t bytes_ = 0, lacked_ = 0;
};

}  // namespace varde
