#pragma once

#include <set>
#include <string>

namespace varde {

// What a commit has beyond one author.
struct Credits {
  std::set<std::string> co_authors;
  std::string message;
  uint64_t batch = 0;  // Unless zero, it names transactions that can be reverted together. It is odd.
  bool operator==(const Credits&) const = default;
};

}  // namespace varde
