// Which node to ask. Any node answers anything, so a stale choice costs one hop, and the reply corrects it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/types.h"
#include "geo/grid.h"

namespace varde {

class Routes {
 public:
  struct Peer {
    std::string url;
    Instant avoid_until;
    size_t unanswered = 0;
    Instant owes_since;  // Its last reply, or the first request after that.
    Instant bypassed_at;

    // A machine without power or network closes no connection, and shows only this way.
    [[nodiscard]] bool silent(Instant now) const { return unanswered > 0 && now - owes_since > 400ms; }
    [[nodiscard]] bool sound(Instant now) const { return avoid_until <= now && !silent(now); }
  };

  // Where a range of keys is served. Requests for one of a node's threads keep to connections of their own.
  struct Place {
    Peer* peer = nullptr;
    std::optional<uint8_t> thread;
  };

  Routes(const std::vector<std::string>& seeds, uint64_t random_seed);

  // Peers are never forgotten, so requests under way may point to them.
  Peer& peer_at(std::string_view url);
  void learn(KeyRange keys, Peer& leader, std::optional<uint8_t> thread = {});
  // From a reply's Varde-Route and Varde-Thread, which may be empty. Returns the peer that they name, or
  // null.
  Peer* learn(std::string_view correction, std::string_view thread = {});

  [[nodiscard]] Peer* leader_of(std::optional<Key> key) const;  // Null if it is not known.
  [[nodiscard]] std::optional<uint8_t> thread_of(std::optional<Key> key, const Peer& peer) const;

  // The leader for the key if it is known and has not failed lately; otherwise any peer, sound ones first.
  // Only a few requests go round a silent leader, to find out: it may just be busy.
  Peer& choose(std::optional<Key> near, Instant now);
  [[nodiscard]] size_t peer_count() const { return peers_.size(); }

 private:
  [[nodiscard]] Place place_of(std::optional<Key> key) const;

  Random random_;
  std::map<std::string, Peer, std::less<>> by_url_;
  std::vector<Peer*> peers_;
  std::map<Key, Place> leaders_{{0, {}}};  // Each holds until the next key.
};

}  // namespace varde
