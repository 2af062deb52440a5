#include "shard/vote/turns.h"

namespace varde {
namespace {

constexpr Duration kLease = 1s;  // What a dead or slow coordinator costs those behind it.

}  // namespace

std::optional<Awaited> Turns::take(const RowKey& row, Timestamp first_tried, Instant now) {
  const Awaited turn{Awaited::Kind::turn, ++serial_};
  places_.insert_or_assign({row, first_tried}, Place{now + kLease, turn});
  return is_behind(row, first_tried) ? std::optional(turn) : std::nullopt;
}

void Turns::leave(const RowKey& row, Timestamp first_tried, Instant now) {
  const auto place = places_.find({row, first_tried});
  if (place == places_.end()) return;
  const auto next = places_.erase(place);
  if (next == places_.end() || next->first.first != row || is_behind(row, first_tried)) return;
  next->second.lapses = now + kLease;
  waiters_.wake(next->second.turn);
}

void Turns::pass_on(const Part& part, Instant now) {
  for (const RowWrite& write : part.writes) leave(write.row, part.first_tried, now);
}

bool Turns::is_behind(const RowKey& row, Timestamp first_tried) const {
  const auto head = places_.lower_bound({row, kNever});
  return head != places_.end() && head->first < std::pair(row, first_tried);
}

// From the back, so that a lapsed place is not given the turn.
void Turns::expire(Instant now) {
  std::vector<std::pair<RowKey, Timestamp>> lapsed;
  for (const auto& [key, place] : places_) {
    if (place.lapses <= now) lapsed.push_back(key);
  }
  for (; !lapsed.empty(); lapsed.pop_back()) leave(lapsed.back().first, lapsed.back().second, now);
}

}  // namespace varde
