// The three-way merge of features that splits and joins have tied together. It is the only place that says
// what becomes of pieces: workspaces, reverts, syncs and imports all come here.
#pragma once

#include <map>
#include <set>

#include "map/feature/merge.h"

namespace varde {

using Sources = std::map<FeatureId, bool>;  // With whether the tie is sure.

struct Relative {
  FeatureId id;
  std::optional<Bytes> base, mine, theirs;
  // The other members whose ground in the base it has, on each side. Empty on a side that lacks it.
  Sources my_sources, their_sources;
  // Its shape in the base is not known. `base` and `mine` have only what I have changed.
  bool is_unseen = false;
  bool is_in_doubt = false;        // They may have cut pieces from it that are not in its family.
  bool is_stale = false;           // I drew it before the base had their last changes to its sources.
  std::set<std::string> defaults;  // Fields of my piece that nobody has written.

  void become_unseen();  // If I have changed nothing of it.
};
using Family = std::vector<Relative>;  // In the order of their ids.

// Each has those that are tied together on either side, and more than one unless it is in doubt. It drops the
// ties of a side that lacks the heir, and those to a source that is not in the base.
std::vector<Family> families_among(std::vector<Relative> relatives);

struct FamilyMerge {
  // What "mine" makes of each. All have the shapes of one side, and any that thus loses a shape of theirs has
  // that contested.
  std::vector<Merged> members;
  std::vector<Sources> sources;  // Of each: those of theirs whose ground it may take.
  bool keeps_my_shapes = false;  // An unseen member is then to be as I have it, and is as theirs.

  [[nodiscard]] std::set<std::string> contested() const;
};

// The ground is divided as one side has it. A piece gets the other side's change of a field if that side has
// made it to all that has a source in common with the piece. No coordinate is read. `keys` are the fields of
// unique keys. It calls spend().
FamilyMerge merge_family(const Family& family, const std::set<std::string>& keys);
Duration cost_to_merge(const Family& family);

}  // namespace varde
