// Counts the messages between nodes by their verb, to show which kinds gather on one node.
#pragma once

#include <map>
#include <set>

#include "base/rpc/rpc.h"

namespace varde::sim {

class MessageTally {
 public:
  void count(NodeId from, NodeId to, BytesView message);
  [[nodiscard]] std::string table(Duration period) const;

 private:
  struct Share {
    uint64_t messages = 0, bytes = 0;  // Sent or received.
    std::set<NodeId> peers;
  };
  std::map<Verb, std::map<NodeId, Share>> shares_;
};

}  // namespace varde::sim
