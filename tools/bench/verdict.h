// Verifies a run: its answers by the oracle, and its figures by the gates.
#pragma once

#include "bench/record.h"

namespace varde::bench {

struct Verdict {
  std::string unchecked;           // Why the oracle could not be used, if it could not.
  std::vector<std::string> wrong;  // Answers and commits.
  uint64_t writes_in_doubt = 0;
  uint64_t edits_without_clash = 0, refused_needlessly = 0;
  uint64_t edits_with_clash = 0, landed_within_three_rebases = 0;
};

// `others` are the changes that runs outside the record have made to its map.
Verdict verify(const Record& record, std::vector<Change> others, unsigned threads);
// Finds those changes among the records in `folder`. `merged` are the runs that are part of `record`.
Verdict verify_in_folder(const Record& record, const std::vector<uint64_t>& merged, const std::string& folder,
                         unsigned threads);

struct Gate {
  std::string demand;
  bool passed = false;
};
std::vector<Gate> gates_of(const Record& record, const Verdict& verdict);

// Searches, fixes and inserts that succeeded. The work of long edits comes on top.
uint64_t operations_in(const Second& second);

}  // namespace varde::bench
