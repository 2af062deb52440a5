// Who has changed which fields of a feature in a workspace, and what one more write does to that.
#pragma once

#include "coordinator/workspace/draft.h"

namespace varde {

class Authorship {
 public:
  // `image` is absent for a deletion. What `filler`, if any, generates is nobody's.
  Authorship(const WorkspaceRecord& workspace, const std::string& account, const Lookup& was,
             const std::optional<Bytes>& image, const rules::Filler* filler);

  // Errc::stale if the workspace has editors, and the write replaces what another of them wrote.
  [[nodiscard]] Status check_spares_colleagues() const;
  [[nodiscard]] const std::vector<Edit::Writer>& writers() const { return writers_; }  // After the write.

 private:
  std::vector<Edit::Writer> writers_;
  std::string overwritten_;
};

}  // namespace varde
