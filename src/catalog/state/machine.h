// The catalogue as a replicated state machine.
#pragma once

#include "catalog/leader/controller.h"
#include "replication/group.h"

namespace varde::catalog {

class CatalogMachine;

// Serves the requests for the catalogue's leader, whenever this host's replica is that.
class CatalogServer {
 public:
  struct Hosts {
    // Brings this host's cache up to the newest of any host that answers, and returns it.
    std::function<Task<const CatalogState*>()> gather_caches;
  };
  CatalogServer(Rpc& rpc, FilePool& files, Hosts hosts);

  static Checkpoint first_checkpoint(const CatalogState& state);
  // The server outlives the machine.
  Result<std::unique_ptr<Machine>> open(Group& group, const Checkpoint& checkpoint);
  [[nodiscard]] bool leading() const { return leader_ != nullptr; }
  // What this host's own replica has applied. Null if it has none.
  [[nodiscard]] const Editions* applied() const;

 private:
  friend class CatalogMachine;

  Task<Result<Heartbeat::Reply>> answer(HostId from, Heartbeat heartbeat);
  Task<Result<Heartbeats::Reply>> answer(HostId from, Heartbeats request);
  Task<Result<CatalogUpdate>> answer(HostId from, Refresh refresh);
  Task<Result<Submit::Reply>> answer(HostId from, Submit submit);
  Task<Result<Parcel::Reply>> answer(HostId from, DeliverParcel request);
  Task<Result<ClusterStatus>> answer(HostId from, GetStatus get);
  Task<Status> confirm();
  Task<Result<Verdict>> decide(Submit submit);
  template <class Request>
  void serve();

  Rpc& rpc_;
  FilePool& files_;
  Hosts hosts_;
  const CatalogMachine* machine_ = nullptr;
  CatalogMachine* leader_ = nullptr;  // May change across any suspension.
};

}  // namespace varde::catalog
