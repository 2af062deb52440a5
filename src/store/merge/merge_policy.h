// Which runs are worth rewriting. Each choice pays for itself, which bounds write amplification: a merge
// at least doubles the file that a row is in, and a clean-up frees at least a third of what it reads.
#pragma once

#include "store/files/file_usage.h"
#include "store/merge/sieve.h"

namespace varde::storage {

// Each returns places in `parts`, in order, or nothing.

// Segments of like size, so that searches open few. History that has outlived `horizon` is kept apart from
// history that has not: the first is mostly pinned, and the second will mostly go.
std::vector<size_t> choose_merge(const std::vector<Part>& parts, Timestamp horizon);
// Runs of retry records, which the others leave out: likewise within the latest period, and all of an earlier
// one.
std::vector<size_t> choose_merge_of_retries(const std::vector<Part>& parts, const Retention& retention);
// The run that has the most to free: rows that no store needs, or that the sieve would drop.
std::vector<size_t> choose_clean_up(const std::vector<Part>& parts, const FileUsage& usage,
                                    const Sieve& sieve);

// Whether the part could ever be worth a clean-up as it stands. Needs no retention, and reads nothing.
bool may_need_clean_up(const Part& part, const FileUsage& usage);

// Searches pay for each run that they must descend. These two say when they have paid as much as it takes to
// be rid of some, so that the work is at worst doubled, and a store that nobody searches does none.
std::vector<size_t> choose_merge_for_searches(const std::vector<Part>& parts);
bool is_worth_flushing(uint64_t rows, uint64_t visits);

}  // namespace varde::storage
