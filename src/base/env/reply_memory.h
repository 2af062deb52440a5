// One host's way to its node's MemoryBudget. Large replies hold some from their first row until their last
// byte has left, and so does each request's MemoryAccount while it works.
#pragma once

#include "base/env/async.h"
#include "base/env/memory_budget.h"
#include "base/function_ref.h"

namespace varde {

class ReplyMemory {
 public:
  ReplyMemory(Env& env, std::shared_ptr<MemoryBudget> budget)
      : env_(env), budget_(std::move(budget)), freed_(env) {}

  [[nodiscard]] bool pressed() const { return budget_->pressed(); }

 private:
  friend class Reservation;

  Env& env_;
  std::shared_ptr<MemoryBudget> budget_;
  Signal freed_;  // By this host.
};

// One part of it. Use it on the host's thread.
class Reservation {
 public:
  explicit Reservation(std::shared_ptr<ReplyMemory> memory) : memory_(std::move(memory)) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { resize(0); }

  // To that size at least. Succeeds if there is room, or if no other reply is large.
  bool try_grow(size_t bytes);
  // For what cannot be made smaller. One of each use at a time may pass the capacity. False at the deadline.
  Task<bool> await_resize(size_t bytes, Instant deadline, MemoryUse use = MemoryUse::page);
  void resize(size_t bytes);  // Whether or not there is room.
  // Room was found for it, so no other limit need count it.
  [[nodiscard]] bool granted() const { return granted_; }

 private:
  friend class MemoryAccount;

  [[nodiscard]] MemoryBudget& budget() const { return *memory_->budget_; }
  [[nodiscard]] Instant now() const { return memory_->env_.now(); }
  [[nodiscard]] size_t others_beside(size_t bytes) const;
  [[nodiscard]] bool has_room_for(size_t bytes) const;
  [[nodiscard]] bool fits(size_t bytes) const { return has_room_for(bytes) || others_beside(bytes) == 0; }
  // Until is_served(), or until it has the overdraft. False at the deadline.
  Task<bool> await_turn(MemoryUse use, Instant deadline, FunctionRef<bool()> is_served);
  void repay();

  std::shared_ptr<ReplyMemory> memory_;
  size_t bytes_ = 0;
  bool granted_ = false;
  std::unique_ptr<Overdraft::Place> overdraft_;  // While it holds one.
};

}  // namespace varde
