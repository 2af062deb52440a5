// Virtual time, and what is due when. Events that fall on the same moment keep the order of their making.
#pragma once

#include <queue>

#include "base/env/env.h"

namespace varde::sim {

class SimEnv;

class Agenda {
 public:
  using EventId = uint64_t;
  struct Due {
    EventId id;
    SimEnv* owner;  // Null for an event of the world itself.
  };

  [[nodiscard]] Duration now() const { return now_; }
  EventId add(Duration delay, SimEnv* owner, Env::Callback callback);
  // Removes the event, which stays cancellable until then. Empty if it is already gone.
  Env::Callback take(EventId id);
  void cancel_all(const SimEnv* owner);
  // Moves time to the next event, or to `limit` if none comes by then.
  std::optional<Due> advance(Duration limit);

 private:
  struct Slot {
    EventId id = 0;  // A serial number above the slot's index; zero while the slot is free.
    SimEnv* owner = nullptr;
    Env::Callback callback;
  };
  static constexpr int kIndexBits = 24;
  Slot& slot_of(EventId id) { return slots_[id & ((1 << kIndexBits) - 1)]; }

  using Entry = std::pair<Duration, EventId>;
  Duration now_{};
  uint64_t serial_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_;
};

}  // namespace varde::sim
