// A cartographer's long edit, from opening a workspace to landing it.
#pragma once

#include "bench/tablet.h"
#include "bench/target.h"

namespace varde::bench {

// Discards the workspace if the run ends first. Fixes change roads' surveys but never their shapes, so
// only a contested edit, which reads both, can clash with them. Any edit can clash with another.
Async<Status> run_long_edit(EditPlan plan, Tablet& tablet, Traffic& traffic, EditHost& host, Record& record);

// Notes the writes as committed, or as in doubt, or not at all.
void record_commit(Record& record, const std::vector<Write>& writes, const Result<Timestamp>& commit);

}  // namespace varde::bench
