// Makes the copies of features, and of open workspaces' rows, agree with their homes after an override.
//
// Each shard then goes on from its own point in its log, so commits may be left in some shards only. The
// catalogue's leader goes through every shard's rows, and compares each copy with its home and each home with
// its copies, at one exact time. Whatever differs is written again, as its home has it, by an ordinary commit
// that also ends the stray copy. Nothing is written where no commit was torn. A home that lacks a feature
// gets it from a whole copy, if no shard can have ended that. A deleted collection takes no commit, and an
// undeletion copies only homes. So there such a copy is put back as the version that it is, and no more is
// done.
//
// The overruled shards answer no client meanwhile. The others all have a feature's latest version, and must
// not show it beside the home's older one. So a layer's stray copies are ended before any missing one is
// added.
//
// One pass is enough while clients write: a write sets right every shard in which its row belongs, and a copy
// anywhere else stays in its place until the pass comes. Workspaces go first, so what one lands unmended is
// found in the map. A merge could make a stray copy a home behind the pass, so merges wait. The catalogue
// keeps the override as unmended until a pass that began after it has ended, so a new leader starts again.
#pragma once

#include "coordinator/commit/committer.h"

namespace varde {

Task<> mend_after_overrides(const Context& context, Committer& committer);

}  // namespace varde
