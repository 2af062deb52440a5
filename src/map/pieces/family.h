// The three-way merge of features that splits and joins have tied together. It is the only place that says
// what becomes of pieces: workspaces, reverts, syncs and imports all come here.
#pragma once

#include <set>

#include "map/feature/merge.h"

namespace varde {

struct Relative {
  FeatureId id;
  std::optional<Bytes> base, mine, theirs;
  // The other members whose ground in the base it has, on each side. Empty on a side that lacks it.
  std::set<FeatureId> my_sources, their_sources;
  // Its shape in the base is not known, and I have kept that. `base` and `mine` have no geometry, and of the
  // fields only those that I have changed.
  bool is_unseen = false;
  bool is_in_doubt = false;        // They may have cut pieces from it that are no longer remembered.
  bool is_stale = false;           // I drew it before the base had their last changes to its sources.
  std::set<std::string> defaults;  // Fields of my piece that nobody has written.

  void become_unseen();  // If I have changed nothing of it.
};
using Family = std::vector<Relative>;  // In the order of their ids.

// Each has those that are tied together on either side, and more than one. It drops the ties of a side that
// lacks the heir, and those to a source that is not in the base.
std::vector<Family> families_among(std::vector<Relative> relatives);

struct FamilyMerge {
  // What "mine" makes of each. If both sides have changed shapes, and differently, all take mine, except a
  // neighbour that they have drawn anew. Any that thus loses a shape of theirs has that contested.
  std::vector<Merged> members;
  std::vector<std::set<FeatureId>> sources;  // Of each: those of theirs whose ground it takes.
  bool keeps_my_shapes = false;              // An unseen member is then to be as I have it, and is as theirs.

  [[nodiscard]] std::set<std::string> contested() const;
};

// The ground is divided as one side has it. Each piece then gets the other side's changes to the fields of
// what lies under it. It calls spend().
FamilyMerge merge_family(const Family& family);
Duration cost_to_merge(const Family& family);

}  // namespace varde
