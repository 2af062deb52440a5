// The memory that one host's large replies may take, from their first row until their last byte has left.
#pragma once

#include <array>

#include "base/env/async.h"

namespace varde {

// A request may hold memory for its work while it waits for a page's, and never the other way round. Each use
// has its own overdraft, so those that hold all the room can still end.
enum class MemoryUse : uint8_t { page, work };

class ReplyMemory {
 public:
  ReplyMemory(Env& env, size_t capacity) : capacity_(capacity), freed_(env) {}

  // Replies that could not be refused have taken twice the modest ones' share.
  [[nodiscard]] bool pressed() const { return modest_ > capacity_ / 2; }

 private:
  friend class Reservation;

  // Modest replies have a quarter to themselves, so that large ones cannot crowd them out.
  size_t& tally_for(size_t bytes) { return bytes <= capacity_ / 16 ? modest_ : large_; }

  size_t capacity_;
  size_t modest_ = 0, large_ = 0;
  size_t waiting_ = 0;
  std::array<bool, 2> overdrawn_{};  // By MemoryUse.
  Signal freed_;
};

// One reply's part of it. Use it on the host's thread.
class Reservation {
 public:
  explicit Reservation(std::shared_ptr<ReplyMemory> memory) : memory_(std::move(memory)) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation();

  // To that size at least. Succeeds if there is room, or if no other reply is large.
  bool try_grow(size_t bytes);
  // For what cannot be made smaller. One of each use at a time may pass the capacity. False at the deadline.
  Task<bool> await_resize(size_t bytes, Instant deadline, MemoryUse use = MemoryUse::page);
  void resize(size_t bytes);  // Whether or not there is room.
  // Room was found for it, so no other limit need count it.
  [[nodiscard]] bool granted() const { return granted_; }

 private:
  [[nodiscard]] bool fits(size_t bytes) const;

  std::shared_ptr<ReplyMemory> memory_;
  size_t bytes_ = 0;
  bool granted_ = false;
  bool* overdraft_ = nullptr;  // The one that it holds.
};

}  // namespace varde
