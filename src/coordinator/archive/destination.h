// What a destination says of itself, apart from links. The calls block.
//
//   identity      whose archive it is
//   starts/MARK   that the archive was started at this very place
//   standing      a Standing
#pragma once

#include "coordinator/archive/format.h"

namespace varde::archive {

class Identity {
 public:
  Identity(const CatalogView& view, uint64_t mark);  // As in ArchiveTerms.

  // A folder that is not mounted, or not shared, must not be taken for the archive. Nor must one in which
  // this cluster has had another.
  Status check(ObjectStore& objects) const;
  Status check_free(ObjectStore& objects) const;  // Errc::exists unless it is empty or this cluster's.
  Status write(ObjectStore& objects) const;

 private:
  std::string name_;
  Bytes text_;
};

// Stores tidy such names as "a//b" in a path and not in a listing, so what is put there is never listed.
Status check_is_plain(const Destination& destination);
// What is at the top, but for what a new file system has.
Result<std::vector<std::string>> list_top(ObjectStore& objects);

// What the catalogue forgets at a stop, or when it comes back from an older image.
struct Standing {
  Timestamp until{};       // The catalogue has recorded a link that ends there.
  uint64_t overrides = 0;  // How many the cluster had had by then.
  Duration step{}, retention{}, hold{};
};
Result<std::optional<Standing>> read_standing(ObjectStore& objects);  // Format 4 wrote none.
Status write_standing(ObjectStore& objects, const Standing& standing);

}  // namespace varde::archive
