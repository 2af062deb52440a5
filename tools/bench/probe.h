// Piles up old versions of a generated map, and times and digests searches of it. Each prints a line of JSON.
#pragma once

#include "bench/generate.h"

namespace varde::bench {

struct ProbeOptions {
  ClientOptions cluster;
  uint64_t seed = 1;  // Chooses the areas.
  Part part;
  unsigned threads = 4;
  double share = 1;
  uint64_t searches = 10'000;
  uint32_t features = 100;  // That a search finds, roughly.
  bool compact = false;     // Asks for the rows as tablets do, and leaves them undigested.
  std::string snapshot;
};

// Gives features a new version with the same content. It leaves out those that the mix has added.
Status renew_map(const ProbeOptions& options);
// One at a time. `content` is a digest of the features found, and `versions` of them with their timestamps.
Status probe_searches(const ProbeOptions& options);

}  // namespace varde::bench
