// Large differences between copies of the catalogue. A host fetches its backlog once, however many of its
// callers have heard of it, and a step at a time, so that no message or turn grows with the descriptions.
#pragma once

#include "catalog/protocol.h"

namespace varde::catalog {

// What follows an edition in the holder's copy: some commands, or else a whole state.
struct Fetched {
  CatalogUpdate commands;
  std::optional<CatalogState> state;
};
Task<Result<Fetched>> fetch_step(Rpc& rpc, HostId holder, uint64_t edition);

class CatchUp {
 public:
  struct Copies {
    const Editions& cache;
    std::function<const Editions*()> replica;  // Null if this host has none.
    std::function<void(const CatalogUpdate&)> accept;
    std::function<void(CatalogState)> install;
    std::function<void()> on_failure;  // The backlog is forgotten, and another holder is needed.
  };

  CatchUp(Rpc& rpc, Copies copies);

  // Brings the cache to that edition at least, in the background.
  void fetch(Backlog backlog);

 private:
  Task<> work();
  Task<Status> step(HostId holder);
  Task<Result<CatchUpStep::Reply>> answer(CatchUpStep request);

  Rpc& rpc_;
  Copies copies_;
  Backlog wanted_;
  Imprint offered_imprint_;
  Pieces offered_;  // To all who need an image, until none has asked for a while.
  Timer offer_ends_;
  Scope worker_;
};

}  // namespace varde::catalog
