#pragma once

#include <set>
#include <string>

namespace varde {

// What the commit of a workspace has beyond one author.
struct Credits {
  std::set<std::string> co_authors;
  std::string message;
  bool operator==(const Credits&) const = default;
};

}  // namespace varde
