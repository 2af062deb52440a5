#pragma once

#include "catalog/editions.h"

namespace varde::catalog {

// Keeps a host's cache of the catalogue on its disk, so that after a restart it serves searches and fixes
// even while the catalogue is down. The file may lag, or be lost: it is only a cache. But it names the nodes
// that a lone voter must ask before it serves, so a host that cannot read it does not start.
class ViewFile {
 public:
  ViewFile(Env& env, const CatalogState& state) : env_(env), state_(state), wanted_(env) {
    scope_.spawn(keep());
  }

  Result<std::optional<CatalogState>> load();  // Nothing if the file is absent or damaged.
  void save_within(Duration delay);

 private:
  // The descriptions have a file of their own, which is written only when they change.
  struct Saved {
    std::string name;
    std::vector<SharedBytes::Identity> descriptions;
  };

  Result<CatalogState> read();  // Errc::invalid if it is damaged.
  [[nodiscard]] bool lags_far() const;
  [[nodiscard]] bool would_strand() const;
  Task<> keep();
  Task<Status> save(Duration& rest);  // Adds the rest that its work has earned.

  Env& env_;
  const CatalogState& state_;
  Saved saved_;
  std::map<NodeId, std::string> addresses_;  // These two are as of the last save.
  Barred barred_;
  std::optional<Instant> due_;
  Signal wanted_;
  Scope scope_;
};

}  // namespace varde::catalog
