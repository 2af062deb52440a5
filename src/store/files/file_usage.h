#pragma once

#include "store/run.h"

namespace varde::storage {

// How many rows of each file a host's stores need between them. The pieces of a split share their files, so
// a row that is dead to one of them need not be wasted.
class FileUsage {
 public:
  using Claims = std::vector<std::pair<uint64_t, uint32_t>>;  // One store's files, and its rows in each.

  static void add_claims(const std::vector<Part>& parts, Claims& claims);
  void replace(Claims& held, Claims claims);
  // The share of the part's file that no store needs. Zero for a memtable, which a flush will soon free.
  [[nodiscard]] double wasted_share(const Part& part) const;

 private:
  std::map<uint64_t, uint64_t> rows_;
};

}  // namespace varde::storage
