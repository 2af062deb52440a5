#include "map/feature/like_pattern.h"

#include <cstdint>

namespace varde {
namespace {

bool continues_character(size_t byte) { return (byte & 0xc0) == 0x80; }

}  // namespace

LikePattern::LikePattern(std::string_view pattern) {
  for (size_t at = 0; at < pattern.size(); ++at) {
    if ((pattern[at] == '%' || pattern[at] == '_') && !runs_.back().empty()) runs_.emplace_back();
    if (pattern[at] == '%') {
      after_percent_.set(steps_);
    } else if (pattern[at] == '_') {
      after_wildcard_.set(++steps_);
      for (size_t byte = 0; byte < entered_by_.size(); ++byte)
        entered_by_[byte][steps_] = !continues_character(byte);
    } else {
      if (pattern[at] == '\\' && at + 1 < pattern.size()) ++at;
      entered_by_[static_cast<uint8_t>(pattern[at])].set(++steps_);
      runs_.back() += pattern[at];
      if (after_percent_.none() && after_wildcard_.none()) prefix_ += pattern[at];
    }
  }
  after_wildcard_ |= after_percent_;
}

bool LikePattern::matches(std::string_view text) const {
  States states = 1;
  for (const uint8_t byte : text) {
    states = (states << 1 & entered_by_[byte]) |
             (states & (continues_character(byte) ? after_wildcard_ : after_percent_));
    if (states.none()) return false;
  }
  return states[steps_];
}

}  // namespace varde
