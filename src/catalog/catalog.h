// A host's access to the catalogue: a cached view, and the calls that change it.
#pragma once

#include "base/env/async.h"
#include "catalog/routing/shard_info.h"
#include "catalog/state/accounts.h"
#include "catalog/state/collection.h"
#include "catalog/state/long_history.h"
#include "catalog/state/pin.h"
#include "catalog/state/requests.h"
#include "catalog/state/settings.h"
#include "catalog/state/tears.h"

namespace varde {

struct CatalogView;  // catalog/cache/view.h

namespace catalog::command {
struct FinishRestore;
struct Safekeep;
}  // namespace catalog::command

// The program that a node runs.
struct Release {
  std::string version;  // Empty until the node has reported.
  Format format = kFirstFormat;
  bool operator==(const Release&) const = default;
};

// What a shard's leader tells the catalogue.
struct ShardReport {
  ShardInfo info;
  uint64_t features = 0, old_versions = 0, bytes = 0, history_bytes = 0;
  uint32_t prepared = 0;
  double load = 0;  // The share of one core that it used lately.
  Timestamp cleaned_horizon{};
  uint64_t dead_bytes = 0;       // As in StoreStats. A copy of the shard would carry them.
  std::vector<KeyRange> lost;    // After an override, no disk had the rows of these.
  std::set<uint64_t> overrides;  // As in Group: those that its host has yet to see in the catalogue.
  static constexpr std::tuple kAdded{Added{3, &ShardReport::lost}};
};

// What a host tells the catalogue of itself. Loads are shares of one core.
struct HostReport {
  double busy = 0;
  double counted = 0;   // What its leaders' requests would take on a fast machine.
  double other = 0;     // The part of `busy` that is not in its shards' loads.
  Duration lag{};       // As in Vitals.
  double overhead = 0;  // What its processor does besides the loop.
  bool sated = false;   // As in Vitals.
  static constexpr std::tuple kAdded{Added{4, &HostReport::overhead}, Added{6, &HostReport::sated}};
  bool operator==(const HostReport&) const = default;
};

// How the hosts fare on the whole.
struct ClusterLoad {
  double mean = 0;
  double usual_scale = 20;  // How much longer than counted their requests take.
  bool operator==(const ClusterLoad&) const = default;
};

class Catalog {
 public:
  virtual ~Catalog() = default;

  // Do not hold the reference across a suspension.
  [[nodiscard]] virtual const CatalogView& view() const = 0;
  // One of the pins in view() that has this kind and owner.
  [[nodiscard]] virtual std::optional<Pin> pin_of(Pin::Kind kind, uint64_t owner) const = 0;
  // On success, view() has every change that was acknowledged before the call. Calls share round trips.
  virtual Task<Status> refresh(Instant deadline) = 0;
  // Offers this host's copy to all hosts that answer soon, and takes the newest of theirs. It needs no
  // catalogue, and fails only if a newer copy has not arrived.
  virtual Task<Status> compare_copies(Instant deadline) = 0;
  // Whether the catalogue has answered since this host started. Until then its clock may trail the horizon.
  [[nodiscard]] virtual bool has_answered() const = 0;
  // Waits until the lead of the view's last era is the one that the clocks show, and returns it.
  virtual Task<Result<Duration>> await_present_lead(Instant deadline) = 0;
  // The format that this host may write and send. Behaviour that came with a later one must wait.
  // It may be ahead of the view's, since any message brings the news.
  [[nodiscard]] virtual Format format() const;
  [[nodiscard]] virtual const Release& release() const = 0;  // This node's.
  // Whether this host leads the catalogue, and so runs the cluster's chores. They wait for
  // kOldestServedFormat.
  [[nodiscard]] virtual bool leading() const = 0;
  [[nodiscard]] virtual ClusterLoad cluster_load() const = 0;
  [[nodiscard]] virtual bool has_other_hosts() const = 0;
  [[nodiscard]] virtual bool has_grown() const = 0;             // It has had a second node.
  [[nodiscard]] virtual std::vector<HostId> hosts() const = 0;  // Of every node.
  [[nodiscard]] virtual size_t breadth() const = 0;             // As in catalog/placement/grain.h.
  // A shard led here has split, merged or changed leader: report soon rather than at the next heartbeat.
  virtual void report_soon() = 0;
  virtual void report(const HostReport& host) = 0;

  // On success of any of these, view() shows the change.
  // Those with an errand fail, and do nothing, if its request has a record in view() from another try.
  // Errc::stale while the deletion of its predecessor awaits the fence.
  virtual Task<Result<Collection>> create_collection(Collection collection, Errand errand) = 0;
  // Errc::stale if its description has changed since `was`.
  virtual Task<Status> describe_collection(const Collection& was, SharedBytes description, Errand errand) = 0;
  // Also raises the revision of view().definitions. Errc::stale unless it is as `was`. Use
  // coordinator/rules/fence.h.
  virtual Task<Status> redefine_collection(Collection was, Collection wanted, Errand errand) = 0;
  // Errc::stale if it is gone already. The shards must then be fenced.
  virtual Task<Status> delete_collection(CollectionId id, uint64_t request, Bytes dialect, Errand errand) = 0;
  // Records a request that has changed nothing. Errc::stale if there is a collection named `absent`, or
  // the definitions have changed after the revision `since`.
  virtual Task<Status> remember(KeyedRequest request, std::string absent, std::optional<uint64_t> since,
                                Instant deadline) = 0;
  // Drops the records that these attempts made, which shards have had since `at`.
  virtual Task<Status> drop_stored_requests(std::map<RequestDigest, uint64_t> attempts, Timestamp at,
                                            Instant deadline) = 0;
  // Every shard had that revision's fence by `at`.
  virtual Task<Status> confirm_fence(uint64_t revision, Timestamp at, Instant deadline) = 0;
  // A pass of coordinator/backup/mender.h that began after these overrides has ended.
  virtual Task<Status> confirm_mended(std::set<uint64_t> overrides, std::optional<std::vector<Tear>> tears,
                                      Instant deadline) = 0;
  // Errc::history_gone unless it is above the horizon or a pin at the same time contains its area. Adding
  // one again renews it. A review pin replaces its owner's older review pins, and a user's snapshot keeps the
  // first pin that it was given.
  virtual Task<Status> add_pin(Pin pin, Errand errand) = 0;
  // Releases the owner's pins of that kind whose time is below `below`.
  virtual Task<Status> release_pins(Pin::Kind kind, uint64_t owner, Timestamp below, Errand errand) = 0;
  // All of them or none.
  virtual Task<Status> add_pins(std::vector<Pin> pins, Instant deadline) = 0;
  // Errc::history_gone if the owner has none.
  virtual Task<Status> renew_pins(Pin::Kind kind, uint64_t owner, std::optional<Duration> lifetime,
                                  Errand errand) = 0;
  // Needs a cluster without collections. Installs the pins, raises the horizon to `at`, and moves every
  // host's clock on to `resumed`.
  virtual Task<Status> begin_restore(uint64_t backup, Timestamp at, Timestamp resumed, std::vector<Pin> pins,
                                     Instant deadline) = 0;
  // An account whose name is taken is left out.
  virtual Task<Status> finish_restore(catalog::command::FinishRestore finish, Instant deadline) = 0;
  // See catalog/state/safekeeping_commands.h.
  virtual Task<Status> safekeep(catalog::command::Safekeep command, Errand errand) = 0;
};

}  // namespace varde
