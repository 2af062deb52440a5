// Whether the rows of an export that has lost its etags have other ids than they were given, as when a table
// numbers them anew. It shows where what one feature had comes back under another's id.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "bulk/export_base.h"

namespace varde {

class Renumbering {
 public:
  void survey(Feature in_file, const ExportBase::Entry* own);  // `own` has its id, if any has.
  [[nodiscard]] bool is_likely(const ExportBase& base) const;  // After the whole file.

 private:
  // Hashes of what rows have gained and lost. A row is new if the export had none with its id.
  boost::unordered_flat_set<uint64_t> gained_, gained_by_new_, lost_;
  boost::unordered_flat_set<const ExportBase::Entry*> present_;
};

}  // namespace varde
