#pragma once

#include <array>
#include <bitset>
#include <string>
#include <vector>

namespace varde {

// A pattern of SQL's LIKE, for UTF-8 text. It follows every way of matching at once, a bit for each step of
// the pattern (shift-and), so that no pattern takes more than one pass over the text.
class LikePattern {
 public:
  static constexpr size_t kMaxBytes = 256;

  explicit LikePattern(std::string_view pattern);  // Of at most kMaxBytes.
  [[nodiscard]] bool matches(std::string_view text) const;
  // What lies between its wildcards. A text that matches holds each.
  [[nodiscard]] const std::vector<std::string>& runs() const { return runs_; }
  [[nodiscard]] const std::string& prefix() const { return prefix_; }  // What comes before them.
  [[nodiscard]] bool has_wildcards() const { return after_wildcard_.any(); }

 private:
  using States = std::bitset<kMaxBytes + 1>;  // Bit i: the first i steps have matched.

  std::array<States, 256> entered_by_;  // By byte.
  States after_percent_;                // These stay on any byte,
  States after_wildcard_;               // and these on the later bytes of a character.
  size_t steps_ = 0;
  std::vector<std::string> runs_{1};
  std::string prefix_;
};

}  // namespace varde
