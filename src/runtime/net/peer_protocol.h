// What nodes send each other. The side that dials opens with a hello; the other checks it and answers with
// its own. After that, each direction is a series of frames: length, CRC-32C, message.
#pragma once

#include <map>

#include "runtime/net/stream.h"

namespace varde {

// Covers only the hello and the framing. Nodes of different protocols cannot talk, so raising it costs a full
// stop. Messages change by the cluster's format instead: see docs/operating/upgrades.md.
inline constexpr uint32_t kPeerProtocol = 5;

struct Hello {
  std::string cluster;
  HostId from = kNoHost, to = kNoHost;
  std::string address;   // Where the sender's node listens.
  bool express = false;  // The connection only lets small messages pass a backlog.
  // Nodes that have lately greeted the sender from a new address. Two nodes that moved while the catalogue
  // was down could not find each other otherwise.
  std::map<NodeId, std::string> moved;
  bool barred = false;      // The receiver is out of the cluster for good, and no frames follow.
  uint64_t precedence = 0;  // The sender's, as in Identity.
  std::string rival;        // The receiver is to stop, since its node runs at this address. No frames follow.
  static constexpr std::tuple kAdded{Added{3, &Hello::precedence}};

  [[nodiscard]] bool refuses() const { return barred || !rival.empty(); }
};

// The magic and the version lead in every version of the protocol.
Bytes encode_hello(const Hello& hello);
// An empty `cluster` stands for any.
// Errc::unavailable if the connection ended first, Errc::io on silence, and Errc::forbidden for a stranger.
Task<Result<Hello>> read_hello(Stream& stream, std::string cluster, Instant deadline);

inline constexpr size_t kFrameHeadBytes = 8;
inline constexpr size_t kMaxMessageBytes = 1 << 30;
// In place of a length: the sender has finished with this connection, but lives on.
inline constexpr uint32_t kGoodbye = UINT32_MAX;

}  // namespace varde
