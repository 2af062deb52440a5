#pragma once

#include <list>
#include <unordered_map>

#include "base/types.h"

namespace varde {

// Names those that wait for one thing, such as the searches of one shard.
using Share = uint64_t;

// A line for each share, and the shares take turns. So one that asks for little waits for at most one of
// each other, however long their lines are. No line is empty.
template <class T>
class FairLine {
  struct Line {
    Share share;
    std::list<T> waiting;
  };

 public:
  struct Place {
    typename std::list<Line>::iterator line;
    typename std::list<T>::iterator waiter;
  };

  [[nodiscard]] bool empty() const { return round_.empty(); }
  [[nodiscard]] size_t shares() const { return round_.size(); }

  Place join(Share share, T waiter) {
    const auto [entry, is_new] = lines_.try_emplace(share);
    if (is_new) entry->second = round_.insert(round_.end(), Line{share, {}});
    std::list<T>& waiting = entry->second->waiting;
    return {entry->second, waiting.insert(waiting.end(), std::move(waiter))};
  }

  void leave(Place place) {
    place.line->waiting.erase(place.waiter);
    if (!place.line->waiting.empty()) return;
    lines_.erase(place.line->share);
    round_.erase(place.line);
  }

  // The line whose turn it is, oldest first, which now goes last. Requires that somebody waits.
  const std::list<T>& take_turn() {
    round_.splice(round_.end(), round_, round_.begin());
    return round_.back().waiting;
  }

  T take_next() {
    take_turn();
    const auto line = std::prev(round_.end());
    T next = std::move(line->waiting.front());
    leave({line, line->waiting.begin()});
    return next;
  }

 private:
  std::list<Line> round_;
  std::unordered_map<Share, typename std::list<Line>::iterator> lines_;  // Never walked.
};

}  // namespace varde
