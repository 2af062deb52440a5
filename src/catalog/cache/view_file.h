#pragma once

#include "catalog/cache/editions.h"

namespace varde::catalog {

// Keeps a host's cache of the catalogue on its disk, so that after a restart it serves searches and fixes
// even while the catalogue is down. The file may lag, or be lost: it is only a cache. But it names the nodes
// that a lone voter must ask before it serves, so a host that cannot read it does not start.
class ViewFile {
 public:
  ViewFile(Env& env, const CatalogState& state) : env_(env), state_(state), wanted_(env), written_(env) {
    scope_.spawn(keep());
  }

  Result<std::optional<CatalogState>> load();  // Nothing if the file is absent or damaged.
  void save_within(Duration delay);
  // Waits until a restart would bring back no token or node that has been barred by now. False at the
  // deadline.
  Task<bool> await_revocations(Instant deadline);
  // Leaves a durable mark of the present edition, which is much cheaper than a save. It waits for that until
  // the deadline at most.
  Task<> mark_edition(Instant deadline);
  // One that was marked before the restart and is still lacking, or else zero.
  [[nodiscard]] uint64_t forgotten_edition() const { return marked_ > state_.view.edition ? marked_ : 0; }

 private:
  // The descriptions have a file of their own, which is written only when they change.
  struct Saved {
    std::string name;
    std::vector<SharedBytes::Identity> descriptions;
  };

  Result<CatalogState> read();  // Errc::invalid if it is damaged.
  [[nodiscard]] bool lags_far() const;
  [[nodiscard]] bool would_strand() const;
  [[nodiscard]] bool would_revive_a_token() const;
  Task<> keep();
  Task<> write_mark(uint64_t edition);
  Task<Status> save(Duration& rest);  // Adds the rest that its work has earned.

  Env& env_;
  const CatalogState& state_;
  Saved saved_;
  std::map<NodeId, std::string> addresses_;  // These two are as of the last save.
  Barred barred_;
  uint64_t durable_edition_ = 0;       // Of the last save that succeeded.
  Barred durable_barred_;              // Likewise.
  uint64_t marked_ = 0, marking_ = 0;  // The last edition whose mark is durable, and whose mark was begun.
  std::optional<Instant> due_;
  Signal wanted_, written_;
  Scope scope_;
};

}  // namespace varde::catalog
