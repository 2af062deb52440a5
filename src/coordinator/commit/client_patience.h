// How long the clients of a crowd wait before they hang up. One that does so asks again at once, on a new
// connection. One that is refused just before keeps its connection and backs off, which costs a third.
#pragma once

#include <algorithm>
#include <optional>

#include "base/random.h"

namespace varde {

class ClientPatience {
 public:
  void note_gone(Duration after) {
    usual_ = gone_ == 0 ? after : usual_ + (after - usual_) / kRemembered;
    gone_ = std::min(gone_ + 1, kRemembered);
  }
  void note_stayed() { gone_ = std::max(gone_ - 1, 0); }  // For as long as a request may wait.

  // When to refuse one that will hardly be served. Nothing unless most hang up, and nothing for a few even
  // then, who show whether that is still so.
  [[nodiscard]] std::optional<Duration> draw(Random& random) const {
    if (gone_ < kRemembered / 2 || random.below(kRemembered) == 0) return std::nullopt;
    // A spread breaks up the waves in which they come.
    return std::max(random.between(usual_ * 65 / 100, usual_ * 85 / 100), kLeast);
  }

 private:
  static constexpr int kRemembered = 64;
  static constexpr Duration kLeast = 500ms;

  int gone_ = 0;  // How many more have lately hung up than stayed.
  Duration usual_{};
};

}  // namespace varde
