// The cluster as an operator sees and steers it, from any host. Pins and settings are in Catalog::view().
#pragma once

#include "base/hash.h"
#include "catalog/catalog.h"
#include "replication/reach.h"

namespace varde {

class LeadChanges;

struct NodeInfo {
  enum class State : uint8_t {
    active,
    draining,  // Gives its replicas away and takes none.
  };
  NodeId id = 0;
  std::string url, peer_address, zone;  // Empty until the node has first started.
  uint8_t lanes = 1;                    // How many hosts it runs.
  State state{};
  CertificateId certificate = 0;
  Release release;
  static constexpr std::tuple kAdded{Added{2, &NodeInfo::release}};
};

struct NodeStatus {
  NodeInfo info;
  bool up = false;
  uint32_t replicas = 0, leaders = 0;  // Of shards. A draining node with no replicas can be removed.
  uint32_t waiting = 0;                // Replicas that do not count towards a majority yet, after a restart.
  uint64_t free_bytes = 0;
  double load = 0;                       // In cores, of the shards that it leads.
  std::string trouble;                   // Why it takes no more work, such as a full disk; empty if it does.
  std::string warning;                   // What it has found wrong with a disk since it started.
  std::vector<BrokenLink> broken_links;  // By the other node.
  Arrear behind;                         // As its leaders say.
  uint32_t cut_off = 0;                  // As in Reach.
  static constexpr std::tuple kAdded{Added{3, &NodeStatus::warning},
                                     Added{kReachFormat, &NodeStatus::broken_links}};
};

struct ClusterStatus {
  std::vector<NodeStatus> nodes;    // By id.
  std::vector<ShardReport> shards;  // In key order. Counts lag a few seconds.
  HostId catalog_leader = kNoHost;
  std::vector<HostId> catalog_replicas;
  uint32_t replicas_due = 0;     // For each shard: the setting, or what the nodes allow.
  uint32_t moves = 0;            // Replicas being moved or rebuilt now.
  Format format = kFirstFormat;  // As in CatalogView.
  // Empty if the catalogue answered. Otherwise why not: the rest is then this host's cache, without counts.
  std::string catalog_trouble;
  bool mending = false;  // After an override, copies of features may still disagree.
  static constexpr std::tuple kAdded{Added{3, &ClusterStatus::mending}};
};

// What a client needs to go straight to leaders. Leaders are hints: any host serves any request.
struct Lead {
  struct Place {
    std::string_view url;
    uint8_t lane = 0;
  };
  KeyRange keys;
  Place leader;
  std::vector<Place> followers;
  bool popular = false;   // As in routing/popularity.h.
  uint8_t searchers = 1;  // How many of this node's hosts are worth giving its searches to.
  bool is_on_this_node = false;
};

struct NodeAddress {
  NodeId id = 0;
  std::string peer;  // For Network::set_address.
};

// The public name by which a cluster's nodes tell each other from strangers.
inline std::string cluster_name(BytesView secret) { return fmt::format("{:016x}", hash128(secret)[0]); }

struct Admission {
  NodeId id = 0;  // Never used before.
  std::vector<NodeAddress> seeds;
};

struct AccessChange {
  struct SetGroup {
    std::string name;
    std::optional<AccountGrants> grants;  // Without them, it is removed.
  };
  struct SetIssuer {
    std::optional<Issuer> issuer;
  };
  struct SetKeys {
    std::string url, keys;             // Errc::stale unless that is still the issuer's URL,
    std::optional<uint64_t> replaces;  // and this the hash of its keys.
    static constexpr std::tuple kAdded{Added{5, &SetKeys::replaces}};
  };
  std::variant<SetGroup, SetIssuer, SetKeys> change;
};

class Admin {
 public:
  virtual ~Admin() = default;

  virtual Task<ClusterStatus> status(Instant deadline) = 0;
  // These three are from this host's cache, so they work while the catalogue is down.
  [[nodiscard]] virtual std::vector<NodeInfo> known_nodes() const = 0;
  [[nodiscard]] virtual Timestamp clock() const = 0;  // The cluster's, as this host has it.
  [[nodiscard]] virtual std::vector<ShardInfo> known_shards() const = 0;  // In key order.
  // For what expires: the later of this host's wall clock and a majority's, as far as it knows that.
  [[nodiscard]] virtual Timestamp latest_date() const = 0;
  // Nothing if it is not known who leads the key's shard. Nor if this host does, unless `even_here`.
  [[nodiscard]] virtual std::optional<Lead> route_of(Key key, bool even_here) const = 0;
  [[nodiscard]] virtual double load() const = 0;  // Of this host's processor.
  [[nodiscard]] virtual const LeadChanges& lead_changes() const = 0;

  // For a node that is about to start with an empty folder. It joins when its hosts first report.
  virtual Task<Result<Admission>> admit_node(Instant deadline) = 0;
  // Starts or cancels draining, and returns at once. Errc::unprocessable if too few nodes would be left.
  virtual Task<Status> drain_node(NodeId node, bool drain, Errand errand) = 0;
  // Bars a node and its certificate for good. Errc::conflict while it has replicas: drain it first, also if
  // it is dead. The same if some shard has not confirmed by the deadline that it is not moving there.
  virtual Task<Status> remove_node(NodeId node, Errand errand) = 0;
  // Replaces those in this host's view. Errc::stale if they have changed since, which the view then shows.
  // Errc::unprocessable, naming the field, if a value is out of range.
  virtual Task<Status> change_settings(Settings settings, Errand errand) = 0;
  // As Replicas::overrule. It does not need the catalogue.
  virtual Task<Result<uint64_t>> trust_disk(NodeId node) = 0;
  // The nodes that do not answer, and may have the newest copy of a group that waits.
  virtual Task<std::set<NodeId>> awaited_nodes(const ClusterStatus& status) = 0;
  // Asks every host for the areas whose loss has yet to be accepted, as in catalog/state/lost_areas.h.
  virtual Task<std::vector<KeyRange>> lost_areas() = 0;
  // Lets one of those go on empty. Errc::not_found unless it has exactly these keys.
  virtual Task<Status> accept_loss(KeyRange keys, Instant deadline) = 0;
  // Creates or replaces an account. Without one, removes it.
  virtual Task<Status> set_account(std::string name, std::optional<Account> account, Errand errand) = 0;
  virtual Task<Status> change_access(AccessChange change, Errand errand) = 0;
  // Brings every node's cache up to the catalogue's present state. Returns the nodes that it did not reach.
  virtual Task<Result<std::vector<NodeId>>> announce(Instant deadline) = 0;
  // Makes `key` the first of a shard, so that an import can spread before its data arrives.
  virtual Task<Status> split_at(Key key, Instant deadline) = 0;
};

}  // namespace varde
