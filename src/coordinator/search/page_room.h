// How large a page may become. A page starts with a little room that costs nothing, and reserves more as it
// fills. When there is none it ends early, so it neither waits nor fails, unless one row is too large.
#pragma once

#include "coordinator/context.h"

namespace varde {

class PageRoom {
 public:
  // For a page that is used up at once, and is no reply.
  PageRoom() = default;
  // `copies` is how many times its rows' size the reply takes: usually two, while its buffer grows or its
  // rows are converted. The session keeps what is reserved.
  PageRoom(const Context& context, Session& session, size_t copies = 2);

  // Whether a page of this size must end.
  bool is_full(size_t bytes);
  bool try_to_hold(size_t bytes);  // For a shard that knows how large its part will be.
  [[nodiscard]] size_t left(size_t bytes) const { return limit_ - std::min(limit_, bytes); }

  // The largest row that a shard may send unannounced, or zero for any.
  [[nodiscard]] size_t largest_row() const { return largest_row_; }
  // For a larger one that comes after `bytes` of rows. An empty page waits, and any other may get false.
  Task<Result<bool>> admit_row(size_t bytes, size_t row, Instant deadline);

  // Before a page is read. Each widening asks the shard again, so after a large page the next few reserve
  // more from the start.
  void begin();
  // A row that is read by id comes unannounced, and a large one may take its page past the room. That page is
  // to be dropped, and read again after widen().
  bool keep(size_t bytes);
  Task<Status> widen(Instant deadline) { return await_room(needed_for(dropped_bytes_), deadline); }
  // Does all this around `fill`, which sets `bytes` to the size of its page.
  template <class Fill>
  std::invoke_result_t<Fill, size_t&> fill(Instant deadline, Fill fill) {
    begin();
    while (true) {
      size_t bytes = 0;
      if (auto page = co_await fill(bytes); !page || keep(bytes)) co_return std::move(page);
      CO_TRY(co_await widen(deadline));
    }
  }

 private:
  Reservation& reservation();
  [[nodiscard]] size_t needed_for(size_t bytes) const;
  bool settle(size_t bytes);
  Task<Status> await_room(size_t bytes, Instant deadline);

  const Context* context_ = nullptr;
  Session* session_ = nullptr;
  size_t copies_ = 1;
  size_t limit_ = 1 << 20;
  size_t largest_row_ = 0;
  size_t dropped_bytes_ = 0;
  bool started_wide_ = false;
};

}  // namespace varde
