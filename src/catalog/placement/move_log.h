// Tells an operator which shards move, and why. A lost zone starts thousands of moves at once, so each round
// of planning names only its first few, and counts the rest by their reasons.
#pragma once

#include <map>

#include "catalog/placement/placement.h"

namespace varde::catalog {

// For one round.
class MoveLog {
 public:
  MoveLog() = default;
  MoveLog(const MoveLog&) = delete;
  MoveLog& operator=(const MoveLog&) = delete;
  ~MoveLog();

  // The reasons must outlive this.
  void begun(const placement::Group& group, const Move& move, std::string_view reason);
  void given_up(const placement::Group& group, std::string_view reason);

 private:
  bool has_room(std::string_view event, std::string_view reason);

  std::map<std::pair<std::string_view, std::string_view>, size_t> counts_;  // By event and reason.
};

}  // namespace varde::catalog
