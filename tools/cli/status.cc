// `varde status`: the cluster's state, then what is wrong with it and what to do.
#include <fmt/format.h>

#include "base/too_old.h"
#include "cli/archive.h"
#include "cli/certificates.h"
#include "cli/remote.h"
#include "replication/restart/findings.h"
#include "replication/restart/successors.h"

namespace varde {
namespace {

using Element = simdjson::dom::element;
using Array = simdjson::dom::array;

constexpr size_t kListed = 10, kHottest = 5;
constexpr double kNotableLoad = 0.01;
constexpr uint64_t kLowDiskBytes = 1ULL << 30;

constexpr std::string_view kWhyNoLeader =
    "An election takes a second or two. If it lasts, a restarted or replaced node cannot prove that its disk "
    "is current: start the other nodes, or see `varde admin trust-disk --help`.";

struct Options {
  Remote remote;
  bool json = false, shards = false;
};

std::string format_bytes(uint64_t bytes) {
  constexpr std::array kUnits{"kB", "MB", "GB", "TB"};
  double amount = static_cast<double>(bytes) / 1000;
  size_t unit = 0;
  for (; amount >= 1000 && unit + 1 < kUnits.size(); ++unit) amount /= 1000;
  return fmt::format("{:.1f} {}", amount, kUnits.at(unit));
}

std::vector<uint64_t> ids_in(Array array) {
  std::vector<uint64_t> ids;
  for (const Element id : array) ids.push_back(id);
  return ids;
}

std::string some_of(std::vector<uint64_t> ids) {
  const bool more = ids.size() > kListed;
  if (more) ids.resize(kListed);
  return fmt::format("{}{}", fmt::join(ids, ", "), more ? ", ..." : "");
}

uint64_t total(Array shards, std::string_view field) {
  uint64_t sum = 0;
  for (const Element shard : shards) sum += uint64_t(shard[field]);
  return sum;
}

// Without the catalogue, the asked node knows who answers it, and has no figures.
std::string_view catalogue_trouble(const Json& cluster) {
  return text_or_empty(cluster["catalogue"]["trouble"]);
}

void print_nodes(const Json& cluster) {
  constexpr auto kRow = "{:>4}  {:8} {:28} {:10} {:>8} {:>7} {:>5} {:>10}  {}\n";
  fmt::print(kRow, "node", "state", "url", "zone", "replicas", "leaders", "load", "free disk", "version");
  for (const Element node : cluster["nodes"]) {
    const bool known = bool(node["up"]) && catalogue_trouble(cluster).empty();
    const char* state = !bool(node["up"]) ? "DOWN" : bool(node["draining"]) ? "draining" : "up";
    fmt::print(kRow, uint64_t(node["id"]), state, std::string_view(node["url"]), text_or_empty(node["zone"]),
               uint64_t(node["replicas"]), known ? std::to_string(uint64_t(node["leaders"])) : "-",
               known ? fmt::format("{:.2f}", double(node["load"])) : "-",
               known ? format_bytes(node["freeBytes"]) : "-",
               node["version"].is_string() ? std::string_view(node["version"]) : "-");
  }
}

// Not a problem: an upgrade waits for this command to succeed before it goes on to the next node.
void print_upgrade(const Json& cluster) {
  uint64_t format = 0;
  if (cluster["format"].get(format) != simdjson::SUCCESS) return;
  std::vector<uint64_t> behind;
  for (const Element node : cluster["nodes"]) {
    if (uint64_t(node["format"]) <= format) behind.push_back(node["id"]);
  }
  if (behind.size() == Array(cluster["nodes"]).size()) return;
  fmt::print(
      "\nAn upgrade is under way. The cluster keeps format {} until these nodes are upgraded or removed: "
      "{}.\n",
      format, some_of(behind));
}

void print_shards(const auto& shards) {
  constexpr auto kRow = "{:>16} {:>6}  {:14} {:>9} {:>12} {:>10} {:>5}  {}\n";
  fmt::print(kRow, "shard", "leader", "replicas", "features", "old versions", "size", "load", "bbox");
  for (const Element shard : shards) {
    fmt::print(kRow, uint64_t(shard["id"]), simdjson::minify(shard["leader"]),
               some_of(ids_in(shard["replicas"])), uint64_t(shard["features"]),
               uint64_t(shard["oldVersions"]), format_bytes(shard["bytes"]),
               fmt::format("{:.2f}", double(shard["load"])), simdjson::minify(shard["bbox"]));
  }
}

void print_hottest(Array shards) {
  const auto load = [](Element shard) { return double(shard["load"]); };
  std::vector<Element> hot;
  for (const Element shard : shards) {
    if (load(shard) >= kNotableLoad) hot.push_back(shard);
  }
  if (hot.empty()) return;
  std::ranges::stable_sort(hot, std::greater(), load);
  hot.resize(std::min(hot.size(), kHottest));
  fmt::print("\nThe hottest shards, by their share of a core:\n");
  print_shards(hot);
}

void print_totals(const Json& cluster) {
  const Array shards = cluster["shards"];
  fmt::print(
      "\n{} shards hold {} features in {}, with the copies that cross shards; {} replicas are moving\n",
      shards.size(), total(shards, "features"), format_bytes(total(shards, "bytes")),
      uint64_t(cluster["moves"]));
  size_t readers = 0, read = 0;
  for (const Element shard : shards) {
    if (Array nodes; shard["readers"].get(nodes) == simdjson::SUCCESS && nodes.size() > 0) {
      readers += nodes.size();
      ++read;
    }
  }
  if (read > 0)
    fmt::print("{} shards have {} standing readers, which answer searches but do not vote\n", read, readers);
  if (Array(cluster["catalogue"]["replicas"]).size() == 1)
    fmt::print("Each shard is on one disk only. Surviving its loss takes three nodes and three replicas.\n");
}

// A pin without a box reaches everywhere, and every pin reaches the shards that have no place.
bool reaches(Element pin, Element shard) {
  Array a, b;
  if (pin["bbox"].get(a) != simdjson::SUCCESS || shard["bbox"].get(b) != simdjson::SUCCESS) return true;
  const auto before = [](Array low, Array high, size_t axis) {
    return double(low.at(axis + 2)) < double(high.at(axis));
  };
  return !before(a, b, 0) && !before(b, a, 0) && !before(a, b, 1) && !before(b, a, 1);
}

void print_history(const Json& cluster) {
  const Array shards = cluster["shards"], pins = cluster["pins"];
  const Timestamp horizon = timestamp_in(cluster["horizon"]);
  Timestamp cleaned = horizon;
  for (const Element shard : shards) {
    if (uint64_t(shard["oldVersions"]) > 0) cleaned = std::min(cleaned, timestamp_in(shard["cleanedTo"]));
  }
  fmt::print("{} old versions in {}; {}; {} pins\n", total(shards, "oldVersions"),
             format_bytes(total(shards, "historyBytes")),
             cleaned == kNever && horizon != kNever
                 ? "clean-up has not reached every shard yet"
                 : fmt::format("clean-up lags by {} s", Duration(raw(horizon) - raw(cleaned)) / 1s),
             pins.size());
  size_t listed = 0;
  for (const Element pin : pins) {
    if (++listed > kListed) break;
    uint64_t versions = 0, bytes = 0;
    for (const Element shard : shards) {
      if (!reaches(pin, shard)) continue;
      versions += uint64_t(shard["oldVersions"]);
      bytes += uint64_t(shard["historyBytes"]);
    }
    fmt::print("  {:9} {} from {} holds at most {} versions in {}\n", std::string_view(pin["kind"]),
               std::string_view(pin["owner"]), format_time(pin["taken"]), versions, format_bytes(bytes));
  }
}

size_t count_up(const std::vector<uint64_t>& nodes, const std::set<uint64_t>& up) {
  return std::ranges::count_if(nodes, [&](uint64_t node) { return up.contains(node); });
}

// A group that moves between the threads of a node lists it twice.
size_t count_nodes(const std::vector<uint64_t>& replicas) {
  return std::set(replicas.begin(), replicas.end()).size();
}

// Earlier releases lack some counts.
uint64_t count_or_zero(Element node, std::string_view field) {
  uint64_t count = 0;
  return node[field].get(count) == simdjson::SUCCESS ? count : 0;
}

// By the two ends, the lower first: the node that passes requests on, or zero.
using BrokenLinks = std::map<std::pair<uint64_t, uint64_t>, uint64_t>;

BrokenLinks broken_links(const Json& cluster) {
  BrokenLinks broken;
  for (const Element node : cluster["nodes"]) {
    Array links;
    if (node["brokenLinks"].get(links) != simdjson::SUCCESS) continue;
    for (const Element link : links) {
      uint64_t& via = broken[std::minmax({uint64_t(node["id"]), uint64_t(link["to"])})];
      via = std::max(via, count_or_zero(link, "via"));
    }
  }
  return broken;
}

std::vector<uint64_t> badly_linked_to(uint64_t node, const BrokenLinks& broken) {
  std::vector<uint64_t> others;
  for (const auto& [ends, via] : broken) {
    if (ends.first == node || ends.second == node) others.push_back(ends.first + ends.second - node);
  }
  return others;
}

void diagnose_links(const Json& cluster, std::vector<std::string>& problems) {
  const BrokenLinks broken = broken_links(cluster);
  std::set<uint64_t> blamed;
  for (const auto& [ends, via] : broken) {
    const auto [worse, better] =
        badly_linked_to(ends.first, broken).size() >= badly_linked_to(ends.second, broken).size()
            ? ends
            : std::pair(ends.second, ends.first);
    if (const std::vector<uint64_t> others = badly_linked_to(worse, broken); others.size() > 1) {
      if (!blamed.insert(worse).second) continue;
      problems.push_back(
          fmt::format("Node {} runs, but its links to nodes {} lose all packets, or the large ones. Check "
                      "its network, its "
                      "firewall and its MTU. Stop no other node until then.",
                      worse, some_of(others)));
    } else {
      problems.push_back(fmt::format(
          "Nodes {} and {} run, but the link between them loses all packets, or the large ones. {}Check the "
          "network, its firewalls and its MTU. Stop no other node until then.",
          worse, better, via == 0 ? "" : fmt::format("Requests go through node {}. ", via)));
    }
  }
}

void diagnose_nodes(const Json& cluster, std::set<uint64_t>& up, std::vector<std::string>& problems) {
  size_t staying = 0;
  for (const Element node : cluster["nodes"]) staying += bool(node["draining"]) ? 0 : 1;
  const auto can_spare = [&](Element node) {
    return catalogue_trouble(cluster).empty() &&
           (bool(node["draining"]) || staying > Array(cluster["catalogue"]["replicas"]).size());
  };
  const BrokenLinks broken = broken_links(cluster);
  for (const Element node : cluster["nodes"]) {
    const uint64_t id = node["id"], free = node["freeBytes"];
    if (!bool(node["up"]) && !badly_linked_to(id, broken).empty()) continue;  // It runs.
    if (const std::string_view why = text_or_empty(node["trouble"]); !bool(node["up"]) && !why.empty()) {
      problems.push_back(fmt::format("Node {} counts as down, since {}. Ask again in a moment.", id, why));
      continue;
    }
    if (!bool(node["up"])) {
      problems.push_back(
          fmt::format("Node {0} is down. Start it again. If its disk is gone, start an empty one with --join "
                      "and --replace {0}{1}.",
                      id, can_spare(node) ? fmt::format(", or run `varde admin remove {}`", id) : ""));
      continue;
    }
    up.insert(id);
    if (const uint64_t waiting = node["waiting"]; waiting > 0) {
      problems.push_back(fmt::format(
          "Node {} has {} replicas that have yet to catch up. Stop no other node until they have.", id,
          waiting));
    } else if (const uint64_t behind = count_or_zero(node, "behind"); behind > 0) {
      problems.push_back(
          fmt::format("Node {} has {} replicas that are behind their leaders, by at least {}. Stop no other "
                      "node until they "
                      "have caught up. If they do not, check its network and its disk.",
                      id, behind, format_bytes(count_or_zero(node, "behindBytes"))));
    }
    if (text_or_empty(node["warning"]).find(replica::kHasSetAside) != std::string_view::npos) {
      problems.push_back(fmt::format(
          "Node {} has set copies aside, and the map may lack their data. Keep its data folder. An override "
          "brings back areas that no shard has, and `varde admin rescue` other features. To give up a copy, "
          "delete the file that is named above.",
          id));
    }
    if (const std::string_view trouble = text_or_empty(node["trouble"]); !trouble.empty()) {
      problems.push_back(fmt::format("Node {} takes no work: {}. See its log.", id, trouble));
    } else if (free > 0 && free < kLowDiskBytes) {
      problems.push_back(fmt::format("Node {} has {} of disk left. Release old pins, or add disk or nodes.",
                                     id, format_bytes(free)));
    }
  }
}

// Those that are down, and may have the newest copy of a group that waits.
std::vector<uint64_t> awaited_nodes(const Json& cluster) {
  std::vector<uint64_t> ids;
  for (const Element node : cluster["nodes"]) {
    bool awaited = false;
    // An earlier release cannot tell.
    if (node["awaited"].get(awaited) != simdjson::SUCCESS) awaited = !bool(node["up"]);
    if (awaited) ids.push_back(node["id"]);
  }
  return ids;
}

// For a group with a majority of its nodes up, and no leader.
std::string why_no_leader(const Json& cluster, const std::vector<uint64_t>& replicas) {
  for (const auto& [ends, via] : broken_links(cluster)) {
    if (std::ranges::count(replicas, ends.first) > 0 && std::ranges::count(replicas, ends.second) > 0)
      return fmt::format("Mend the link between nodes {} and {}.", ends.first, ends.second);
  }
  std::vector<uint64_t> down, waiting, cut_off;
  for (const Element node : cluster["nodes"]) {
    if (std::ranges::count(replicas, uint64_t(node["id"])) == 0) continue;
    if (!bool(node["up"])) down.push_back(node["id"]);
    if (const uint64_t count = node["waiting"]; count > 0)
      (count > count_or_zero(node, "cutOff") ? waiting : cut_off).push_back(node["id"]);
  }
  if (waiting.empty() && !cut_off.empty() && !down.empty()) {
    return fmt::format(
        "Node {} does not reach node {}, which may still lead. If that runs, check the network "
        "between them.",
        cut_off.front(), down.front());
  }
  if (const std::vector<uint64_t> awaited = awaited_nodes(cluster); !awaited.empty() && !waiting.empty()) {
    return fmt::format(
        "They wait for node {0}, which may have commits that no running node has. Start node {0}, with "
        "--join "
        "and --replace only if its disk is gone.",
        fmt::to_string(fmt::join(awaited, " and node ")));
  }
  if (down.empty() || waiting.empty()) return std::string(kWhyNoLeader);
  return fmt::format(
      "They wait for node {1}, since a node whose machine has restarted cannot prove that its disk is "
      "current. "
      "Start node {1}, with --join and --replace {1} if its disk is gone. Or, unless a disk is damaged or an "
      "older "
      "copy, run "
      "`varde admin trust-disk ID --accept-loss` for each of nodes {0}.",
      some_of(waiting), down.front());
}

void diagnose_catalogue(const Json& cluster, const std::set<uint64_t>& up,
                        std::vector<std::string>& problems) {
  const std::vector<uint64_t> replicas = ids_in(cluster["catalogue"]["replicas"]);
  const uint64_t due = cluster["replicasDue"];
  if (!catalogue_trouble(cluster).empty()) {
    problems.push_back(
        fmt::format("The catalogue does not answer, so shards cannot be listed afresh, and new collections, "
                    "workspaces and repairs wait. {}",
                    2 * count_up(replicas, up) > replicas.size()
                        ? fmt::format("A majority of its nodes is up. {}", why_no_leader(cluster, replicas))
                        : fmt::format("Start a majority of nodes {}.", some_of(replicas))));
  } else if (count_up(replicas, up) == replicas.size() && count_nodes(replicas) < due) {
    problems.push_back(
        fmt::format("The catalogue has yet to get {} replicas. Stop no node until it has.", due));
  }
}

void diagnose_old_disks(const Json& cluster, std::vector<std::string>& problems) {
  std::set<uint64_t> old;
  for (const Element node : cluster["nodes"]) {
    const auto is_found = [&](std::string_view finding) {
      return text_or_empty(node["warning"]).starts_with(finding);
    };
    if (std::ranges::any_of(replica::kFindings, is_found)) old.insert(node["id"]);
  }
  std::vector<uint64_t> exposed;
  for (const Element shard : cluster["shards"]) {
    const std::vector<uint64_t> replicas = ids_in(shard["replicas"]);
    if (2 * count_up(replicas, old) > replicas.size()) exposed.push_back(shard["id"]);
  }
  if (exposed.empty()) return;
  problems.push_back(fmt::format(
      "{} shards ({}) have most of their replicas on nodes {}. If those disks failed or were rolled back "
      "together, commits may be lost. Check the latest work. This ends when those nodes restart, one at a "
      "time.",
      exposed.size(), some_of(exposed), some_of({old.begin(), old.end()})));
}

std::vector<std::string> diagnose(const Json& cluster) {
  std::vector<std::string> problems;
  std::set<uint64_t> up;
  diagnose_links(cluster, problems);
  diagnose_nodes(cluster, up, problems);
  diagnose_catalogue(cluster, up, problems);
  std::vector<uint64_t> stranded, weakened, growing;
  std::map<std::string, std::vector<uint64_t>> leaderless;  // By the reason.
  const uint64_t due = cluster["replicasDue"];
  for (const Element shard : cluster["shards"]) {
    const std::vector<uint64_t> replicas = ids_in(shard["replicas"]);
    const size_t alive = count_up(replicas, up);
    if (2 * alive <= replicas.size()) {
      stranded.push_back(shard["id"]);
    } else if (shard["leader"].is_null() || !up.contains(shard["leader"])) {
      leaderless[why_no_leader(cluster, replicas)].push_back(shard["id"]);
    } else if (alive < replicas.size()) {
      weakened.push_back(shard["id"]);
    } else if (count_nodes(replicas) < due) {
      growing.push_back(shard["id"]);
    }
  }
  const auto note = [&](const std::vector<uint64_t>& shards, std::string_view advice) {
    if (!shards.empty())
      problems.push_back(fmt::format("{} shards ({}) {}", shards.size(), some_of(shards), advice));
  };
  note(stranded,
       "have no majority, and refuse requests. Start the nodes that are down, with --replace if a disk is "
       "gone.");
  for (const auto& [why, shards] : leaderless) note(shards, "have a majority but no leader. " + why);
  note(weakened, "lack a replica. It is rebuilt by itself if there is a spare node.");
  note(growing, fmt::format("have yet to get {} replicas. Stop no node until they have.", due));
  if (bool mending = false; cluster["mending"].get(mending) == simdjson::SUCCESS && mending) {
    problems.emplace_back(
        "After an override, the copies of every feature are being compared, which needs every shard. Until "
        "that has ended, the shards that were overruled answer 503.");
  }
  if (Array areas; cluster["lostAreas"].get(areas) == simdjson::SUCCESS) {
    for (const Element area : areas) {
      problems.push_back(
          fmt::format("No disk has the area {0}, within the box {1}, so it answers 503. Restore a backup, or "
                      "let it go on empty with `varde admin accept-loss {0}`.",
                      std::string_view(area["id"]), simdjson::minify(area["bbox"])));
    }
  }
  if (Array closed; cluster["closedCollections"].get(closed) == simdjson::SUCCESS) {
    for (const Element one : closed) problems.push_back(fmt::format("{}.", std::string_view(one["reason"])));
  }
  return problems;
}

void warn_of_zones(const Json& cluster, std::vector<std::string>& warnings) {
  std::map<std::string_view, std::set<uint64_t>> zones;
  for (const Element node : cluster["nodes"]) zones[text_or_empty(node["zone"])].insert(node["id"]);
  zones.erase("");
  if (const std::string_view wanted = text_or_empty(cluster["settings"]["leaderZone"]);
      !wanted.empty() && !zones.contains(wanted))
    warnings.push_back(fmt::format("No node is in the leaders' zone {:?}, so every zone leads.", wanted));
  if (zones.size() < 2 || uint64_t(cluster["replicasDue"]) < 3) return;
  std::vector<uint64_t> shards;
  for (const Element shard : cluster["shards"]) {
    const std::vector<uint64_t> replicas = ids_in(shard["replicas"]);
    const auto has_most = [&](const auto& zone) {
      return 2 * count_up(replicas, zone.second) > replicas.size();
    };
    if (std::ranges::any_of(zones, has_most)) shards.push_back(shard["id"]);
  }
  if (shards.empty()) return;
  warnings.push_back(fmt::format(
      "{} shards ({}) have most of their replicas in one zone, and would stop with it.{}", shards.size(),
      some_of(shards), zones.size() == 2 ? " With only two zones that cannot be helped: add a third." : ""));
}

// What has gone wrong, but keeps nothing from serving now.
std::vector<std::string> warnings_in(const Json& cluster) {
  std::vector<std::string> warnings;
  for (const Element node : cluster["nodes"]) {
    const std::string_view warning = text_or_empty(node["warning"]);
    if (warning.empty()) continue;
    warnings.push_back(fmt::format("Node {}: {}. See its log.", uint64_t(node["id"]), warning));
  }
  for (const Element shard : cluster["shards"]) {
    Array areas;
    if (shard["lost"].get(areas) != simdjson::SUCCESS) continue;
    for (const Element area : areas) {
      warnings.push_back(
          fmt::format("After an override, no disk had the keys {}, within the box {}. What they held is "
                      "lost, but for backups.",
                      simdjson::minify(area["keys"]), simdjson::minify(area["bbox"])));
    }
  }
  warn_of_zones(cluster, warnings);
  return warnings;
}

// Only an admin may ask.
void warn_of_undeletions(const Remote& remote, std::vector<std::string>& warnings) {
  const Result<Json> deleted = remote.call("GET", "/cluster/deleted-collections");
  if (!deleted) return;
  for (const Element original : (*deleted)["collections"]) {
    const std::string_view copy = text_or_empty(original["overruledCopy"]);
    if (copy.empty()) continue;
    warnings.push_back(fmt::format(
        "The collection '{}' was undeleted shortly before an override, and may lack features. Its original, "
        "number {}, is kept for {:.0f} more hours: undelete that under another name, and compare them.",
        copy, uint64_t(original["number"]), double(original["secondsLeft"]) / (1h / 1s)));
  }
}

// The catalogue does not hear of a shard that has no sound replica left. This request asks every shard.
Status ask_every_shard(const Remote& remote, const Json& cluster) {
  const std::string_view readable = text_or_empty(cluster["readableFrom"]);
  const Result<Json> probe = remote.call(
      "GET", fmt::format("/commits/{}", readable.empty() ? std::string_view(cluster["horizon"]) : readable));
  return probe || probe.is(Errc::not_found) ? Status(Done{}) : probe.error();
}

Status report(const Options& options) {
  const Json cluster = TRY(options.remote.call("GET", "/cluster"));
  std::vector<std::string> problems = diagnose(cluster);
  if (problems.empty()) {
    if (const Status asked = ask_every_shard(options.remote, cluster); !asked) {
      problems.push_back(fmt::format(
          "{}: {}.",
          asked.is(Errc::unavailable) ? "Requests for the map get 503" : "Not every shard has answered",
          asked.error().detail));
    }
  } else if (uint64_t format = 0;
             cluster["format"].get(format) != simdjson::SUCCESS || format < kOldestServedFormat) {
    problems.insert(problems.begin(),
                    fmt::format("A node may only seem down, since {}.", kNeedsEveryNodeUpgraded));
  }
  diagnose_old_disks(cluster, problems);
  const bool is_archived = cluster["archive"].is_object();
  if (const auto problem = is_archived ? problem_of_archive(cluster["archive"]) : std::nullopt)
    problems.push_back(*problem);
  if (options.json) {
    fmt::print("{}\n", simdjson::minify(cluster.root()));
  } else {
    print_nodes(cluster);
    print_upgrade(cluster);
    if (options.shards) print_shards(cluster["shards"]);
    if (catalogue_trouble(cluster).empty()) {
      print_totals(cluster);
      print_history(cluster);
      print_hottest(cluster["shards"]);
    }
    if (is_archived) print_archive(cluster["archive"]);
    std::vector<std::string> lines = warnings_in(cluster);
    if (bool overridden = false; cluster["overridden"].get(overridden) == simdjson::SUCCESS && overridden &&
                                 catalogue_trouble(cluster).empty())
      warn_of_undeletions(options.remote, lines);
    std::set<std::string> urls{options.remote.url};
    for (const Element node : cluster["nodes"]) {
      if (bool(node["up"])) urls.emplace(std::string_view(node["url"]));
    }
    std::ranges::move(warnings_of_expiry(urls, options.remote.http), std::back_inserter(lines));
    if (problems.empty())
      lines.emplace_back(lines.empty() ? "All is well." : "Every shard answers, and has its replicas.");
    lines.insert(lines.end(), problems.begin(), problems.end());
    fmt::print("\n{}\n", fmt::join(lines, "\n"));
  }
  if (!problems.empty()) throw CLI::RuntimeError(2);
  return Done{};
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& status =
      *app.add_subcommand("status", "Show the cluster's health; exit with 2 if something is wrong");
  options->remote.add_options(status);
  status.add_flag("--shards", options->shards, "List every shard");
  status.add_flag("--json", options->json, "Print GET /cluster as it is");
  status.callback([options] { exit_on_error(report(*options)); });
}

}  // namespace varde
