#pragma once

#include <list>

#include "base/types.h"

namespace varde {

// Counts requests that are in some state, and those of them that have just come to it.
class Roll {
 public:
  static constexpr Duration kLately = 250ms;

  // One request, for as long as this lives. The roll outlives it.
  class Entry {
   public:
    Entry(Roll& roll, Instant now) : roll_(roll), place_(roll.enter(now)) {}
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      roll_.spare_.splice(roll_.spare_.begin(), *place_ == kLongAgo ? roll_.old_ : roll_.new_, place_);
    }

   private:
    Roll& roll_;
    std::list<Instant>::iterator place_;
  };

  [[nodiscard]] size_t size() const { return new_.size() + old_.size(); }
  size_t newcomers(Instant now) {
    while (!new_.empty() && new_.front() + kLately <= now) {
      new_.front() = kLongAgo;
      old_.splice(old_.end(), new_, new_.begin());
    }
    return new_.size();
  }

 private:
  static constexpr Instant kLongAgo = Instant::min();

  std::list<Instant>::iterator enter(Instant now) {
    if (spare_.empty()) spare_.emplace_back();
    spare_.front() = now;
    new_.splice(new_.end(), spare_, spare_.begin());
    return std::prev(new_.end());
  }

  std::list<Instant> new_, old_, spare_;
};

}  // namespace varde
