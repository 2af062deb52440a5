#include "simenv/agenda.h"

namespace varde::sim {

Agenda::EventId Agenda::add(Duration delay, SimEnv* owner, Env::Callback callback) {
  if (free_.empty()) {
    VARDE_CHECK(slots_.size() < 1 << kIndexBits);
    free_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const EventId id = ++serial_ << kIndexBits | free_.back();
  free_.pop_back();
  slot_of(id) = {id, owner, std::move(callback)};
  queue_.emplace(now_ + delay, id);
  return id;
}

Env::Callback Agenda::take(EventId id) {
  Slot& slot = slot_of(id);
  if (slot.id != id) return {};
  slot.id = 0;
  free_.push_back(&slot - slots_.data());
  return std::exchange(slot.callback, nullptr);
}

void Agenda::cancel_all(const SimEnv* owner) {
  // NOLINTNEXTLINE(modernize-loop-convert): destroying a callback may add slots.
  for (size_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].id != 0 && slots_[index].owner == owner) take(slots_[index].id);
  }
}

std::optional<Agenda::Due> Agenda::advance(Duration limit) {
  while (!queue_.empty() && queue_.top().first <= limit) {
    const auto [at, id] = queue_.top();
    queue_.pop();
    if (slot_of(id).id != id) continue;
    now_ = at;
    return Due{id, slot_of(id).owner};
  }
  now_ = std::max(now_, limit);
  return std::nullopt;
}

}  // namespace varde::sim
