// The clashes that a refused landing or sync lists, whatever kind of feature they are about.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace varde::check {

enum class Choice : uint8_t { merge, mine, theirs };
constexpr std::string_view name_of(Choice choice) {
  return std::array{"merge", "mine", "theirs"}[static_cast<size_t>(choice)];
}

using FullName = std::pair<std::string, std::string>;  // A collection and an id.

// Features and ETags are JSON, and empty for none.
struct Dispute {
  struct Member {
    std::string theirs, merged, etag;
    bool shows_merged = true;
  };
  FullName name;
  std::map<FullName, Member> members, related;  // It is among its members.
  std::set<std::string> contested;
  std::string seen;               // Of a sync's deletion: what to send in order to take the related ones.
  std::set<FullName> depends_on;  // If all of those are answered "theirs", `otherwise` is stored.
  std::string otherwise;
  bool is_untraced = false;  // It has gone, and the listing cannot tell what has its ground.
  Choice answer = Choice::merge;
};
using Listing = std::vector<Dispute>;

Listing listing_in(const std::string& refusal);
std::string rebase_body(std::string_view up_to, const Listing& answered);

}  // namespace varde::check
