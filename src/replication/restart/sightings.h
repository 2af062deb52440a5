#pragma once

#include "base/env/env.h"
#include "replication/protocol.h"

namespace varde::replica {

// Notices a peer whose machine has returned from an image with its memory, and so with a note that vouches
// for an old disk. replication/README.md has the argument.
//
// Within one incarnation a peer stays on one boot, so its monotonic clock keeps pace with this machine's and
// its batches only grow. The last sighting of each peer is in this host's note. It therefore lasts for as
// long as this host can be sound without having caught up.
class Sightings {
 public:
  explicit Sightings(Env& env);

  // Takes every ping of the peer's newest incarnation, in any order. `answers`: the sender has heard this
  // life. True if the ping proves that the peer has gone back, or that its machine has stood still.
  [[nodiscard]] bool has_gone_back(HostId peer, const Ping& ping, bool answers);
  void lose_sight(HostId peer);  // Its connection has closed.
  // Whether a message from the peer may be an image's. That ends with a ping, after one round trip at most.
  [[nodiscard]] bool is_unchecked(HostId peer) const;

 private:
  struct Sighting {
    HostId peer = kNoHost;
    uint32_t unused = 0;
    Incarnation incarnation;
    Duration their_time{};  // Its clock had reached this
    Duration own_time{};    // when this one showed that.
    BatchNumber durable = 0;
  };
  struct Known {
    Sighting last;
    size_t offset = 0;         // In the note.
    std::optional<Life> life;  // Of `last`, if this life has been in touch ever since.
    std::optional<Duration> late_since;
  };

  [[nodiscard]] Duration uptime() const { return env_.now().time_since_epoch(); }
  Known& make_room_for(HostId peer);
  void keep(Known& known, HostId peer, const Ping& ping, BatchNumber durable);

  Env& env_;
  std::map<HostId, Known> known_;
  std::vector<size_t> free_;  // Offsets.
};

}  // namespace varde::replica
