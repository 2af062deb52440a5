// A sweep has no position to go on from. So a count's that is late waits here, while its request is answered
// and sent again. Losing one costs only time: the request then begins anew.
#pragma once

#include <map>

#include "shard/protocol/messages.h"
#include "store/sweep.h"

namespace varde {

class PausedSweeps {
 public:
  explicit PausedSweeps(Env& env) : env_(env) {}

  // Takes what the reply has counted, and leaves one that asks for the same request again.
  void pause(const SearchRequest& request, SearchReply& reply, Sweep sweep);
  // Gives both back, if the request and the reply's time and end are those of a paused sweep.
  std::optional<Sweep> resume(const SearchRequest& request, SearchReply& reply);

 private:
  struct Paused {
    Sweep sweep;
    SearchReply counted;
    Instant until;
  };
  Task<> drop_forsaken();

  Env& env_;
  std::multimap<Bytes, Paused> paused_;
  Scope tasks_;
};

}  // namespace varde
