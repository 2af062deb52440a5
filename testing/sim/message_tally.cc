#include "sim/message_tally.h"

namespace varde::sim {

void MessageTally::count(NodeId from, NodeId to, BytesView message) {
  std::map<NodeId, Share>& shares = shares_[Decoder(message).read<FrameHead>().verb];
  for (const auto& [node, peer] : {std::pair(from, to), std::pair(to, from)}) {
    Share& share = shares[node];
    ++share.messages;
    share.bytes += message.size();
    share.peers.insert(peer);
  }
}

std::string MessageTally::table(Duration period) const {
  std::string text = fmt::format("{:>4}{:>16}{:>16}{:>9}{:>9}{:>12}", "verb", "all, a second", "busiest node",
                                 "a second", "bytes/s", "most peers");
  const auto rate = [&](uint64_t count) { return count * 1000 / (period / 1ms); };
  for (const auto& [verb, shares] : shares_) {
    uint64_t all = 0;
    size_t most_peers = 0;
    for (const auto& [node, share] : shares) {
      all += share.messages;
      most_peers = std::max(most_peers, share.peers.size());
    }
    const auto& [node, most] =
        *std::ranges::max_element(shares, {}, [](const auto& each) { return each.second.messages; });
    text += fmt::format("\n{:4}{:16}{:16}{:9}{:9}{:12}", verb, rate(all / 2), node, rate(most.messages),
                        rate(most.bytes), most_peers);
  }
  return text;
}

}  // namespace varde::sim
