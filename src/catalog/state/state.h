// The catalogue's contents, and the commands that change them. Applying a command is a pure function, so
// the catalogue's replicas and every host's cache run the same commands and reach the same editions.
#pragma once

#include "base/codec.h"
#include "catalog/admin.h"
#include "catalog/cache/view.h"
#include "catalog/routing/shard_map.h"
#include "catalog/state/safekeeping_commands.h"

namespace varde::catalog {

inline constexpr size_t kMaxCollections = 4096;
inline constexpr size_t kMaxTombstones = 65'536;  // Beyond kMaxCollections, those of the retry window.
inline constexpr size_t kMaxDescriptionBytes = 64 << 10;
inline constexpr size_t kMaxPins = 100'000;  // Users' snapshots may fill half, so they never shut out work.
inline constexpr size_t kMaxAccounts = 100'000;
inline constexpr size_t kMaxGroups = 10'000;
inline constexpr size_t kPinsPerReader = 10;
inline constexpr NodeId kMaxNodeId = (1 << 24) - 1;

namespace command {
struct CreateCollection {
  Collection collection;
};
struct DescribeCollection {
  CollectionId id = 0;
  SharedBytes description;
  SharedBytes replaces;  // Errc::stale if it is no longer that.
};
struct AddPin {
  Pin pin;
  bool only_first = false;  // It changes nothing if the owner has a pin of this kind.
  static constexpr std::tuple kAdded{Added{2, &AddPin::only_first}};
};
struct ReleasePins {
  Pin::Kind kind{};
  uint64_t owner = 0;
  Timestamp below{};
};
struct ChangeSettings {
  Settings settings;
  Settings replaces;  // Errc::stale if they are no longer those.
};
struct AdmitNode {};
struct DrainNode {
  NodeId node = 0;
  bool drain = true;
  bool down = false;  // As the leader saw it.
  static constexpr std::tuple kAdded{Added{3, &DrainNode::down}};
};
struct RemoveNode {
  NodeId node = 0;
};
// What heartbeats have told the leader.
struct Observe {
  std::vector<NodeInfo> nodes;
  std::vector<ShardInfo> shards;
  std::vector<HostId> catalog_replicas;  // Empty if unchanged.
  uint64_t catalog_version = 0;
  std::set<uint64_t> overrides;  // As in ShardReport.
  static constexpr std::tuple kAdded{Added{2, &Observe::catalog_version}, Added{3, &Observe::overrides}};
};
// At least `elapsed` has really passed since the last tick, and the hosts' clocks have reached `now`.
struct Tick {
  Duration elapsed{};
  Timestamp now{};
  std::optional<Era> era;
  static constexpr std::tuple kAdded{Added{2, &Tick::era}};
};
struct SetAccount {
  std::string name;
  std::optional<Account> account;
};
struct AddPins {
  std::vector<Pin> pins;
};
struct RenewPins {
  Pin::Kind kind{};
  uint64_t owner = 0;
  std::optional<Duration> lifetime;  // Instead of their own.
  static constexpr std::tuple kAdded{Added{2, &RenewPins::lifetime}};
};
struct BeginRestore {
  uint64_t backup = 0;
  Timestamp at{};
  std::vector<Pin> pins;
  Timestamp resumed{};
  static constexpr std::tuple kAdded{Added{2, &BeginRestore::resumed}};
};
struct FinishRestore {
  uint64_t backup = 0;
  std::vector<Collection> collections;
  std::map<std::string, Account> accounts;
  Definitions definitions;
  LongHistory history;
  std::vector<Tombstone> tombstones;
  std::vector<Gap> gaps;
  KeyedRequests requests;
  bool more = false;  // It only adds the collections, and another command follows.
  AccessPolicy access;
  std::set<CertificateId> revoked;
  static constexpr std::tuple kAdded{Added{2, &FinishRestore::definitions},
                                     Added{3, &FinishRestore::tombstones}, Added{4, &FinishRestore::access},
                                     Added{5, &FinishRestore::revoked}};
};
struct RedefineCollection {
  Collection was, wanted;  // With the same id and name.
};
struct DeleteCollection {
  CollectionId id = 0;
  uint64_t request = 0;
  Bytes dialect;
};
struct ConfirmFence {
  uint64_t revision = 0;
  Timestamp at{};
};
struct Remember {
  KeyedRequest request;
  std::string absent;             // Errc::stale if a collection has this name,
  std::optional<uint64_t> since;  // or has had it after this revision of the definitions.
  static constexpr std::tuple kAdded{Added{3, &Remember::since}};
};
// After an operator's override: see resumption.h.
struct Resume {
  std::set<uint64_t> overrides;
  std::vector<SharedBytes> newest;  // The pieces of an image to go on from, or none.
};
struct DropStoredRequests {
  std::map<RequestDigest, uint64_t> attempts;
  Timestamp at{};  // By which shards had them all.
};
struct InsertEra {
  Era missed;
};
struct ConfirmMended {
  std::set<uint64_t> overrides;
  std::optional<std::vector<Tear>> tears;  // If the past was compared too.
  Timestamp at{};
  static constexpr std::tuple kAdded{Added{kTearsFormat, &ConfirmMended::tears},
                                     Added{kMendedAtFormat, &ConfirmMended::at}};
};
// From format 4. As in LongHistory.
struct NoteMisdated {
  Timestamp first{}, last{};
};
// From format 3. Errc::stale if the definitions have changed after `remember.since`.
struct RememberUnlessRevised {
  Remember remember;
};
// From kDigestFormat. A host went by a copy that differed, so no number that came from it may be met again.
struct DisownCopy {
  std::set<CollectionId> confused;  // See catalog/old/mending.h.
};
}  // namespace command

using Command =
    std::variant<command::CreateCollection, command::DescribeCollection, command::AddPin,
                 command::ReleasePins, command::ChangeSettings, command::AdmitNode, command::DrainNode,
                 command::RemoveNode, command::Observe, command::Tick, command::SetAccount, command::AddPins,
                 command::RenewPins, command::BeginRestore, command::FinishRestore,
                 command::RedefineCollection, command::DeleteCollection, command::ConfirmFence,
                 command::Remember, command::Resume, command::DropStoredRequests, command::InsertEra,
                 command::ConfirmMended, command::RememberUnlessRevised, command::Safekeep, AccessChange,
                 command::NoteMisdated, command::DisownCopy>;

// Names one submission, however often it is sent.
struct Ticket {
  Timestamp issued{};
  uint64_t nonce = 0;
  auto operator<=>(const Ticket&) const = default;
};
using Verdict = std::variant<uint64_t, Error>;

// The cluster time of a moment that is a given real time ago, whatever the clocks did meanwhile.
struct TrailingTime {
  struct Mark {
    Duration age{};  // Of the cluster.
    Timestamp time{};
  };
  std::vector<Mark> marks;  // Oldest first; about a hundred at most.

  // Returns the time of the newest mark that has just become `window` old, or kNever.
  Timestamp advance(Mark now, Duration window);
  // The furthest that it will come without another mark.
  [[nodiscard]] Timestamp newest() const;
};

struct CatalogState {
  struct Lease {
    Pin pin;
    // In the cluster's age. Set by the first tick after the pin was added, so that it is never early.
    std::optional<Duration> ends;
  };

  CatalogView view;
  ShardMap shards;
  std::map<NodeId, NodeInfo> nodes;
  std::vector<HostId> catalog_replicas;
  NodeId last_node = 0;
  CollectionId last_collection = 0;
  Duration age{};  // The sum of all ticks. It stands still while the catalogue is down.
  TrailingTime recent, retries;
  std::multimap<std::pair<Pin::Kind, uint64_t>, Lease> leases;  // view.pins, by owner.
  uint64_t catalog_version = 0;                                 // Of the membership that catalog_replicas is.
  bool shared = false;  // It was founded for several nodes, and so keeps two replicas even on two.
  // Behind view.history: for each collection there, how long it keeps history and what trails by that.
  std::map<CollectionId, std::pair<Duration, TrailingTime>> histories;
  TrailingTime undo;
  Duration upgraded{};           // The age at which a cluster that had data reached kHistoryFormat.
  std::set<uint64_t> overrides;  // Those that it has been resumed after.
  // Of the whole state on reaching kDigestFormat, and of every command since. Zero until then.
  uint64_t digest = 0;
  static constexpr std::tuple kAdded{Added{2, &CatalogState::catalog_version},
                                     Added{3, &CatalogState::overrides},
                                     Added{kDigestFormat, &CatalogState::digest}};
};

CatalogState founding_state(const std::vector<NodeId>& founders, Settings settings, Bytes secret);

// Returns the id that the command made, or zero. Success raises the edition by one; failure changes nothing.
Result<uint64_t> execute(CatalogState& state, const Command& command);

// For commands. Neither checks anything.
void insert_pin(CatalogState& state, const Pin& pin);
void release_pins(CatalogState& state, Pin::Kind kind, uint64_t owner);

// Shards, nodes, collections, pins and accounts.
size_t count_items(const CatalogState& state);

bool is_draining(const CatalogState& state, NodeId node);
// Of the shards and the catalogue, as far as they have been reported.
size_t replicas_on(const CatalogState& state, NodeId node);

// How many replicas each group should have now.
uint32_t replica_count(const CatalogState& state);

}  // namespace varde::catalog

namespace varde {
VARDE_CODEC(extern, catalog::Command);
VARDE_CODEC(extern, catalog::CatalogState);
}  // namespace varde
