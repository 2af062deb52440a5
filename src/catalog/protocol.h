// The messages between hosts and the catalogue's leader. Any other host answers a request for the leader
// with Errc::moved.
#pragma once

#include "base/rpc/rpc.h"
#include "catalog/cache/editions.h"
#include "replication/reach.h"

namespace varde::catalog {

struct HostAddress {
  HostId host = kNoHost;
  std::string peer;  // Empty if unknown.
};

// To any host. Only the leader names itself.
struct WhoLeads {
  static constexpr Verb kVerb = 34;
  using Reply = HostAddress;
};

struct LedShard {
  ShardReport report;
  bool has_learners = false;     // Or its leader is about to change its members.
  std::vector<HostId> standbys;  // As in Membership. They do not count as learners here.
  static constexpr std::tuple kAdded{Added{4, &LedShard::standbys}};
};

inline constexpr Duration kShortestHeartbeatPeriod = 500ms;
inline constexpr Duration kNoticeableLag = 30ms;

struct Heartbeat {
  static constexpr Verb kVerb = 35;
  uint64_t cluster = 0;  // A digest of the secret; zero before the host has a view.
  uint64_t edition = 0;
  bool relay_failed = false;
  NodeInfo node;
  std::string trouble;  // Why it can take no more replicas or leaderships, or empty.
  uint64_t free_bytes = 0;
  std::vector<LedShard> shards;  // Those that changed since this leader last heard of them.
  std::vector<GroupId> waiting;  // As in Replicas, and those that an empty disk still lacks.
  Timestamp clock{};
  HostReport host;
  std::string warning;  // As in Replicas.
  std::optional<ClockReading> clocks;
  Reach reach;
  static constexpr std::tuple kAdded{Added{2, &Heartbeat::clock}, Added{3, &Heartbeat::warning},
                                     Added{4, &Heartbeat::clocks}, Added{kReachFormat, &Heartbeat::reach}};

  struct Reply {
    uint64_t term = 0;  // Names a roll call. When it changes, the host reports every shard again.
    Duration period{};
    Duration rest{};  // After a heartbeat without shards, how long it may stay silent if nothing happens.
    bool calm_hosts = true;  // Format 1 read this.
    // A large update is fetched from another host, so that it spreads down a tree.
    std::variant<CatalogUpdate, HostAddress> update;
    HostId parent = kNoHost;  // Who is to carry its next heartbeats.
    ClusterLoad load;
    std::optional<ClockReading> clocks;
    HostId relay = kNoHost;  // For its Courier.
    bool clocks_of_a_majority = false;
    static constexpr std::tuple kAdded{Added{2, &Reply::parent}, Added{4, &Reply::clocks}};
  };
};

// The heartbeats of a branch of the tree. They and their replies are encoded, so that they can gain fields.
struct Branch {
  uint64_t edition = 0;  // The sender's.
  bool urgent = false;
  std::vector<std::pair<HostId, Bytes>> beats;
  std::vector<HostId> lost;  // They have closed their connections to their relays.

  using Answer = std::optional<Bytes>;  // Without an update. Absent if the heartbeat was refused.
  struct Reply {
    std::vector<Answer> answers;
    CatalogUpdate update;  // For the sender.
  };
};

// From a relay.
struct Heartbeats {
  static constexpr Verb kVerb = 56;
  using Reply = Branch::Reply;
  Branch batch;
};

// The same, to a relay.
struct PassHeartbeats {
  static constexpr Verb kVerb = 57;
  using Reply = Branch::Reply;
  Branch batch;
};

// A Rouse for a relay and all below it.
struct RouseBranch {
  static constexpr Verb kVerb = 58;
};

// From the catalogue's leader to a resting host, when there is news: its next heartbeat is not to be skipped.
// Also to a host that is silent, which so learns where the catalogue is.
struct Rouse {
  static constexpr Verb kVerb = 45;
};

// To any host, for what its cache has beyond `edition`.
struct Relay {
  static constexpr Verb kVerb = 36;
  using Reply = CatalogUpdate;
  uint64_t edition = 0;
};

// To the holder of a backlog: for its next commands, or if they are forgotten, for the next pieces of an
// image.
struct CatchUpStep {
  static constexpr Verb kVerb = 47;
  uint64_t edition = 0;
  uint64_t image = 0, piece = 0;  // The edition of an image that is partly read, and how far.

  struct Reply {
    CatalogUpdate commands;
    uint64_t image = 0;
    Pieces pieces;
    bool last = false;
  };
};

// The reply has every change that was acknowledged before the request arrived.
struct Refresh {
  static constexpr Verb kVerb = 37;
  using Reply = CatalogUpdate;
  uint64_t edition = 0;
};

struct Submit {
  static constexpr Verb kVerb = 38;
  Ticket ticket;
  Command command;
  uint64_t edition = 0;
  std::optional<KeyedRequest> request;
  std::optional<Timestamp> expiry;  // See base/rpc/unkeyed.h.
  static constexpr std::tuple kAdded{Added{3, &Submit::request}};

  struct Reply {
    Verdict verdict;
    CatalogUpdate update;
  };
};

// A change of pins that is not keyed, and does not expire.
struct Order {
  Ticket ticket;
  Command command;
};

// Many callers' Submits and Refreshes in one: see cache/courier.h.
struct Parcel {
  uint64_t edition = 0;  // The sender's.
  bool refreshes = false;
  std::vector<Order> orders;

  struct Reply {
    std::vector<Verdict> verdicts;
    CatalogUpdate update;
  };
};

struct DeliverParcel {
  static constexpr Verb kVerb = 141;
  using Reply = Parcel::Reply;
  Parcel parcel;
};

// The same, to a relay.
struct PassParcel {
  static constexpr Verb kVerb = 142;
  using Reply = Parcel::Reply;
  Parcel parcel;
};

struct GetStatus {
  static constexpr Verb kVerb = 39;
  using Reply = ClusterStatus;
};

// To any host: a part of its Heartbeat, for when the catalogue is down.
struct WhatWaits {
  static constexpr Verb kVerb = 42;
  struct Reply {
    std::vector<GroupId> waiting;
    std::string warning;
    Format format = kFirstFormat;  // The newest that its program knows.
    Reach reach;
    static constexpr std::tuple kAdded{Added{kReachFormat, &Reply::reach}};
  };
};

// To any host, which answers once its cache has that edition.
struct Announce {
  static constexpr Verb kVerb = 43;
  using Reply = Done;
  Backlog backlog;
};

// To all hosts. Each fetches the edition that is offered, if it lacks that, and names its own.
struct CompareCopies {
  static constexpr Verb kVerbOfTree = 147;
  struct Reply {
    Backlog newest;
    uint64_t forgotten = 0;  // An edition that one of them had before its restart, and lacks now.
    static constexpr Format kForgottenFormat = 5;
    static constexpr std::tuple kAdded{Added{kForgottenFormat, &Reply::forgotten}};

    void merge(const Reply& other) {
      forgotten = std::max(forgotten, other.forgotten);
      if (other.newest.edition > newest.edition) newest = other.newest;
    }
  };
  Backlog offered;
};

// From the catalogue's leader to a group's. One way, and repeated until heartbeats show that it is done.
struct Move {
  static constexpr Verb kVerb = 40;
  GroupId group = 0;
  std::vector<HostId> replicas;  // Sorted.
  HostId leader = kNoHost;
  std::vector<HostId> standbys;  // As in Lineup. Sorted.
  static constexpr std::tuple kAdded{Added{4, &Move::standbys}};
  bool operator==(const Move&) const = default;
};

}  // namespace varde::catalog
