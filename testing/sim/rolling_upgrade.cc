#include "sim/rolling_upgrade.h"

#include <simdjson.h>
#include <spdlog/spdlog.h>

namespace varde::sim {
namespace {

constexpr Duration kTimeToRejoin = 2s;  // As an operator waits for `varde status`.

}  // namespace

Task<std::optional<Versions>> ask_versions(Cluster& cluster, NodeId asking) {
  const Result<HttpResponse> reply = co_await cluster.send(asking - 1, {"GET", "/cluster"}, 5s);
  if (!reply || reply->status != 200) co_return std::nullopt;
  simdjson::dom::parser parser;
  const simdjson::dom::element told = parser.parse(reply->body);
  Versions versions{static_cast<Format>(uint64_t(told["format"]))};
  for (const simdjson::dom::element node : told["nodes"].get_array()) {
    versions.nodes[uint64_t(node["id"])] = {node["version"].is_string() ? std::string(node["version"]) : "",
                                            static_cast<Format>(uint64_t(node["format"]))};
  }
  co_return versions;
}

Format newest_format_in(BytesView message, Format last) {
  Bytes stamp;
  put_fixed(stamp, codec::kStamp);
  const BytesView head = BytesView(stamp).substr(0, 2), tail = BytesView(stamp).substr(4);
  Format newest = kFirstFormat;
  for (size_t at = 3; (at = message.find(tail, at + 1)) != BytesView::npos;) {
    const auto format = static_cast<Format>(message[at - 2]);
    if (message.substr(at - 4, 2) == head && format <= last) newest = std::max(newest, format);
  }
  return newest;
}

void RollingUpgrade::check_sent(HostId from, BytesView message) {
  const Format allowed = Decoder(message).read<FrameHead>().format;
  if (const Format used = newest_format_in(message); used > allowed && violations_.empty())
    violations_.push_back(
        {"upgrade", fmt::format("node {} sent fields of format {} too early, with verb {}", node_of(from),
                                used, Decoder(message).read<FrameHead>().verb)});
}

RollingUpgrade::RollingUpgrade(Cluster& cluster, uint64_t seed, Duration duration, bool planned)
    : cluster_(cluster), random_(seed), other_watch_(cluster.world().watch) {
  cluster.world().watch = [this](HostId from, HostId to, BytesView message) {
    check_sent(from, message);
    if (other_watch_) other_watch_(from, to, message);
  };
  for (NodeId id = 1; id <= cluster.options().nodes; ++id)
    behind_.insert(behind_.begin() + static_cast<ptrdiff_t>(random_.below(id)), id);
  scope_.spawn(upgrade_in_turn(duration, planned));
  scope_.spawn(keep_inspecting(duration / 20));
}

Task<> RollingUpgrade::keep_inspecting(Duration period) {
  while (!behind_.empty() && violations_.empty()) {
    co_await cluster_.sleep(period);
    co_await inspect();
  }
}

Task<> RollingUpgrade::upgrade_in_turn(Duration duration, bool planned) {
  const Duration longest_gap = duration / std::ssize(behind_);
  for (const size_t left_behind = random_.chance(0.2) ? 1 : 0; behind_.size() > left_behind;) {
    co_await cluster_.sleep(random_.between(0ns, longest_gap));
    SimNode& node = cluster_.node(behind_.back());
    behind_.pop_back();
    spdlog::info("node {} is upgraded", node.id());
    node.install(kNewRelease);
    if (planned) node.retire();
    while (planned && node.up()) co_await cluster_.sleep(10ms);
    // Outside the clients' turn, which would be charged for its start.
    cluster_.world().after(0ns, [&node, planned] {
      // One that a fault has stopped stays so, since the fault may depend on that.
      if (!planned && !node.up()) return;
      if (node.up()) node.crash(Crash::process);
      node.start();
    });
    if (planned) co_await cluster_.sleep(kTimeToRejoin);
  }
}

Task<std::optional<Versions>> RollingUpgrade::inspect() {
  std::optional<Versions> versions = co_await ask_versions(cluster_, 1 + random_.below(cluster_.nodes()));
  const Release& from = cluster_.options().release;
  for (const NodeId id : behind_) {
    if (versions && versions->cluster > from.format && versions->nodes.contains(id))
      violations_.push_back({"upgrade", fmt::format("the format rose before node {} was upgraded", id)});
  }
  co_return versions;
}

std::vector<check::Violation> RollingUpgrade::verdict(bool all_alive) {
  const bool due = all_alive && behind_.empty();
  for (const Duration end = cluster_.now() + 30s; cluster_.now() < end; cluster_.world().run_for(200ms)) {
    const std::optional<Versions> versions = *cluster_.run(inspect());
    if (versions && (!due || versions->cluster == kNewRelease.format)) return violations_;
  }
  if (due) violations_.push_back({"progress", "every node is upgraded, but the format has not risen"});
  return violations_;
}

}  // namespace varde::sim
