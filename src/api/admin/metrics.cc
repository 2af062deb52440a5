// The cluster's figures in Prometheus's text format. The process adds its own behind them.
#include "api/admin/archive.h"
#include "catalog/admin.h"
#include "catalog/cache/view.h"

namespace varde::api {
namespace {

std::string labels_of(const Release& release) {
  return fmt::format(R"(version={},format="{}")", JsonText(release.version).text(), release.format);
}

struct Missing {
  uint64_t replicas = 0, shards = 0;
};

// A node says how many of its replicas wait, and not which. So `shards` is the least that the counts allow.
Missing missing_replicas(const ClusterStatus& status) {
  Missing missing;
  std::set<NodeId> up;
  for (const NodeStatus& node : status.nodes) {
    if (!node.up) continue;
    up.insert(node.info.id);
    const uint64_t waiting = std::min(std::max(node.waiting, node.behind.replicas), node.replicas);
    missing = {missing.replicas + waiting, std::max(missing.shards, waiting)};
  }
  uint64_t incomplete = 0;
  for (const ShardReport& shard : status.shards) {
    std::set<NodeId> holders;
    for (const HostId host : shard.info.replicas) {
      if (up.contains(node_of(host))) holders.insert(node_of(host));
    }
    if (holders.size() >= status.replicas_due) continue;
    missing.replicas += status.replicas_due - holders.size();
    ++incomplete;
  }
  missing.shards = std::max(missing.shards, incomplete);
  return missing;
}

}  // namespace

Reply get_metrics(Call& call) {
  Bytes text;
  const auto add = [&](std::string_view name, uint64_t value, std::string_view help) {
    text += fmt::format("# HELP varde_{0} {1}\n# TYPE varde_{0} gauge\nvarde_{0} {2}\n", name, help, value);
  };
  add("pins", call.catalog.view().pins.size(), "Pinned timestamps.");
  add("disk_free_bytes", call.env.disk().free_bytes(), "Room on the data folder's disk.");
  add("catalogue_edition", call.catalog.view().edition, "The newest edition that this node has.");
  const auto add_info = [&](std::string_view name, const std::vector<std::string>& labels,
                            std::string_view help) {
    text += fmt::format("# HELP varde_{0} {1}\n# TYPE varde_{0} gauge\n", name, help);
    for (const std::string& each : labels) text += fmt::format("varde_{}{{{}}} 1\n", name, each);
  };
  add("cluster_format", call.catalog.view().format, "The format that the cluster uses.");
  add_info("build_info", {labels_of(call.catalog.release())}, "This node's version, and its newest format.");
  if (const std::optional<ArchiveState>& archive = call.catalog.view().archive) {
    add("archive_troubled", !archive->progress.trouble.empty(), "Whether writing the archive fails.");
    add("archive_spans", archive->progress.restorable.size(),
        "Stretches of restorable time. Gaps lie between.");
    if (const std::optional<Duration> lag = lag_of_archive(call))
      add("archive_lag_seconds", *lag / 1s, "How far the latest restorable time trails the present.");
  }

  // Only a scrape that asks costs the catalogue anything, so that a thousand nodes can all be scraped.
  if (CO_TRY(call.flag("cluster", false))) {
    const ClusterStatus status = co_await call.admin.status(call.env.now() + kCatalogPatience);
    const auto sum = [](const auto& items, auto value) {
      uint64_t total = 0;
      for (const auto& item : items) total += std::invoke(value, item);
      return total;
    };
    // A dead leader stays listed until its successor reports, which needs the catalogue.
    std::set<NodeId> down;
    for (const NodeStatus& node : status.nodes) {
      if (!node.up && status.catalog_trouble.empty()) down.insert(node.info.id);
    }
    const auto leaderless = [&](const ShardReport& shard) {
      return shard.info.leader == kNoHost || down.contains(node_of(shard.info.leader));
    };
    add("catalogue_up", status.catalog_trouble.empty(), "Whether the catalogue answered.");
    add("nodes", status.nodes.size(), "Members of the cluster.");
    add("nodes_up", sum(status.nodes, &NodeStatus::up), "Members that are running.");
    std::vector<std::string> releases;
    releases.reserve(status.nodes.size());
    for (const NodeStatus& node : status.nodes)
      releases.push_back(fmt::format(R"(node="{}",{})", node.info.id, labels_of(node.info.release)));
    add_info("node_info", releases, "Each member's version, and its newest format.");
    add("shards", status.shards.size(), "Shards.");
    add("shards_leaderless", sum(status.shards, leaderless), "Shards without a leader.");
    const Missing missing = missing_replicas(status);
    add("replicas_missing", missing.replicas,
        "Replicas that are down, wait after a restart, lag by seconds, or have yet to be made.");
    add("shards_underreplicated", missing.shards, "Shards that lack a replica, at least.");
    add("replicas_behind", sum(status.nodes, [](const NodeStatus& node) { return node.behind.replicas; }),
        "Voters that lack what was committed seconds ago.");
    add("links_broken", sum(status.nodes, [](const NodeStatus& node) { return node.broken_links.size(); }),
        "Links between running nodes that lose all packets or the large ones, once for each end.");
    add("replica_moves", status.moves, "Replicas being moved or rebuilt.");
    add("features", sum(status.shards, &ShardReport::features),
        "Features, once for each shard that has them.");
    add("old_versions", sum(status.shards, &ShardReport::old_versions), "Superseded versions that are kept.");
    add("live_bytes", sum(status.shards, &ShardReport::bytes), "One replica of the live map.");
    add("history_bytes", sum(status.shards, &ShardReport::history_bytes), "One replica of the old versions.");
    add("prepared_transactions", sum(status.shards, &ShardReport::prepared), "Votes that await an outcome.");
  }
  co_return respond(200, "text/plain; version=0.0.4", std::move(text));
}

}  // namespace varde::api
