// The memory that one host's large replies may take, from their first row until their last byte has left.
#pragma once

#include "base/env/async.h"

namespace varde {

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
  bool overdrawn_ = false;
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
  // For a reply that cannot be made smaller. One such at a time may pass the capacity. False at the deadline.
  Task<bool> await_resize(size_t bytes, Instant deadline);
  void resize(size_t bytes);  // Whether or not there is room.
  // Room was found for it, so no other limit need count it.
  [[nodiscard]] bool granted() const { return granted_; }

 private:
  [[nodiscard]] bool fits(size_t bytes) const;

  std::shared_ptr<ReplyMemory> memory_;
  size_t bytes_ = 0;
  bool granted_ = false, overdraws_ = false;
};

}  // namespace varde
