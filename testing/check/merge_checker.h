// What an editor may expect of a merge of tracks. It knows ground and listings, and none of the rules by
// which Varde finds pieces or answers clashes. The numbers are those of docs/internals/simulator.md.
#pragma once

#include "check/listing.h"
#include "check/tracks.h"

namespace varde::check {

struct ListedClash {
  struct Member {
    std::optional<Stretch> theirs, merged;
    bool shows_merged = true;
  };
  std::string id;  // Of the member that names it.
  std::map<std::string, Member> members;
  std::set<std::string> contested;
  Choice answer = Choice::merge;
};

// A commit, a rebase, or a file's taking of answers.
struct Merge {
  Stretches base, mine, theirs, result;
  std::vector<ListedClash> clashes;  // That the editor was shown.
};

// What each piece was cut from. Any other feature is a thing of its own, also if it has replaced one.
using Lineage = std::map<std::string, std::string>;
std::string thing_of(std::string id, const Lineage& lineage);

// Of invariants 1 to 3.
std::optional<std::string> find_breach(const Merge& merge, const Lineage& lineage);

using Spot = std::pair<int, int>;  // A track and a cell.
// What its members cover on any side.
std::set<Spot> ground_of(const Merge& merge, const ListedClash& clash);
// Whether both sides have changed a shape or a field differently, at one spot of that or in one member.
bool has_rival_changes(const Merge& merge, const ListedClash& clash);
bool differ_at(const Stretches& one, const Stretches& other, Spot spot);

}  // namespace varde::check
