// Identifiers and units that every layer shares.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>

#include "base/format.h"

namespace varde {

using Bytes = std::string;
using BytesView = std::string_view;

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;
// A reading of one host's monotonic clock. It means nothing on another host.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// A place in the serial order: nanoseconds of cluster time (see base/rpc/clock.h).
enum class Timestamp : uint64_t {};
inline constexpr Timestamp kNever{0};
inline constexpr Timestamp kForever{UINT64_MAX};
inline constexpr Timestamp kLatest{UINT64_MAX - 1};  // Sees every version that has not ended.

constexpr uint64_t raw(Timestamp t) { return static_cast<uint64_t>(t); }
constexpr Timestamp operator+(Timestamp t, Duration d) { return Timestamp{raw(t) + d.count()}; }
constexpr Timestamp operator-(Timestamp t, Duration d) { return Timestamp{raw(t) - d.count()}; }

// A node is one server process. It runs one host per core; a host is a single-threaded event loop with
// its own log, files and replicas. Node ids start at 1.
using NodeId = uint32_t;
using CertificateId = uint64_t;  // A hash of the public key in a node's certificate. Zero without TLS.
enum class HostId : uint32_t {};
inline constexpr HostId kNoHost{0};
constexpr HostId host_id(NodeId node, uint8_t lane) { return HostId{node << 8 | lane}; }
constexpr NodeId node_of(HostId host) { return static_cast<uint32_t>(host) >> 8; }
constexpr uint8_t lane_of(HostId host) { return static_cast<uint32_t>(host) & 0xff; }

// A Raft group: the catalogue or a shard. Below 2^53, so that JSON clients read it exactly.
using GroupId = uint64_t;
inline constexpr GroupId kCatalogGroup = 0;

using CollectionId = uint32_t;  // From 1, never reused.
using WorkspaceId = uint64_t;
inline constexpr WorkspaceId kLiveMap = 0;

}  // namespace varde
