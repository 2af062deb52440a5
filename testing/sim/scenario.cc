#include "sim/scenario.h"

#include <fmt/format.h>

#include <ranges>

#include "catalog/cache/editions.h"
#include "check/checker.h"
#include "check/side_show.h"
#include "check/workload.h"
#include "shard/protocol/kept.h"
#include "sim/backup.h"
#include "sim/catalogue_copies.h"
#include "sim/copies_aside.h"
#include "sim/half_faults.h"
#include "sim/revival.h"
#include "sim/rolling_upgrade.h"
#include "sim/torn_commits.h"
#include "sim/zone_outages.h"

namespace varde::sim {
namespace {

template <class T>
T one_of(Random& random, std::initializer_list<T> choices) {
  return choices.begin()[random.below(choices.size())];
}

// The years of a cluster's life: slow clients, and time enough for nodes and disks to come and go in turn.
void make_long_lived(Scenario& scenario, Random& random) {
  scenario.long_lived = true;
  scenario.cluster.nodes = one_of(random, {1U, 1U, 3U, 3U, 3U, 3U, 4U, 5U});
  scenario.cluster.settings.shard_features = one_of(random, {40U, 80U, 100'000U, 100'000U});
  scenario.cluster.settings.repair_after = one_of<Duration>(random, {2s, 2s, 20s});
  scenario.duration = one_of<Duration>(random, {10s, 20s, 40s});
  scenario.workload.think_time = scenario.duration / 100;
  scenario.workload.ballast = 0;
  scenario.plan = {.mean_gap = scenario.duration / one_of(random, {15, 30}),
                   .longest = one_of<Duration>(random, {1s, 3s, 10s})};
  const double share = one_of(random, {0.0, 0.05, 0.15});
  for (size_t index = 0; index < kFaultNames.size(); ++index) {
    const auto fault = static_cast<Fault>(index);
    const bool central = fault == Fault::absence || fault == Fault::refusals || fault == Fault::empty_disk ||
                         fault == Fault::old_disk || fault == Fault::turnover || fault == Fault::reboot;
    if (random.chance(central ? 0.6 : share) || (fault == Fault::growth && scenario.cluster.nodes == 1))
      scenario.plan.faults.push_back(fault);
  }
}

Task<Result<Backup>> back_up_after(Cluster& cluster, Duration delay) {
  co_await cluster.sleep(delay);
  co_return co_await take_backup(cluster);
}

// Mostly where collections keep changing.
bool has_a_large_catalogue(const Scenario& scenario) {
  const bool changes = scenario.zoning || scenario.succession || scenario.indexes;
  return Random(hash64("catalogue", scenario.seed)).chance(changes ? 0.15 : 0.01);
}

// They take many seconds, so only where clients are slow.
int half_faults_in(const Scenario& scenario) {
  const check::WorkloadOptions& workload = scenario.workload;
  const bool has_three = scenario.cluster.nodes >= 3 && scenario.cluster.release.format == kFormat;
  const bool is_light = workload.think_time >= 60ms && workload.ballast + workload.crowd == 0;
  const bool has_faults = !scenario.plan.faults.empty();
  return has_three && is_light && has_faults && Random(hash64("half", scenario.seed)).chance(0.15) ? 2 : 0;
}

void inspect_archive(const Scenario& scenario, Cluster& cluster, const Future<Status>& starting,
                     const LinkWatch& links, const Nemesis& nemesis, check::History& history) {
  const Status started = cluster.world().run(starting).value_or(Error{Errc::unavailable, "it hangs"});
  if (!started)
    return history.complaints.push_back({"progress", "starting the archive: " + started.error().detail});
  const std::vector<TimeSpan> spans = await_archive(cluster, history);
  if (spans.empty()) return history.complaints.push_back({"progress", "the archive does not catch up"});
  std::ranges::move(links.needless_gaps(spans, *scenario.archive, nemesis.emergencies()),
                    std::back_inserter(history.complaints));
  Random random(scenario.seed);
  for (const bool troubled : {false, scenario.troubled_restore}) {
    const Timestamp at = draw_moment(random, spans, history);
    restore_and_inspect(*cluster.world().objects, at, random.next(), {.settings = scenario.cluster.settings},
                        history, troubled ? scenario.plan.faults : std::vector<Fault>{});
  }
}

bool any_view(Cluster& cluster, FunctionRef<bool(const CatalogView&)> shows) {
  bool known = false;
  for (NodeId id = 1; id <= cluster.nodes(); ++id)
    cluster.node(id).for_each_catalogue(
        [&](const catalog::Editions& copy) { known |= shows(copy.state().view); });
  return known;
}

bool has_had_an_override(Cluster& cluster) {
  return any_view(cluster, [](const CatalogView& view) { return !view.history.overrides.empty(); });
}

// An override of the catalogue skips thousands of ids, whose collections may have had commits at any
// timestamp.
bool may_have_lost_collections(Cluster& cluster) {
  return any_view(cluster, [](const CatalogView& view) {
    return std::ranges::any_of(view.definitions.deleted,
                               [](const auto& run) { return run.second - run.first >= kResiduePeriod; });
  });
}

}  // namespace

Scenario Scenario::draw(uint64_t seed) {
  Random random(seed);
  Scenario scenario{seed};
  scenario.cluster = {.nodes = one_of(random, {1U, 3U, 3U, 3U, 3U, 4U, 4U, 5U, 6U}),
                      .lanes = one_of<uint8_t>(random, {1, 1, 1, 2}),
                      .zones = one_of(random, {1U, 3U}),
                      .settings = {.replicas = one_of(random, {3U, 3U, 3U, 5U}),
                                   .shard_features = one_of(random, {20U, 40U, 80U, 100'000U}),
                                   .copy_bytes = one_of(random, {0U, 100U, 65536U}),
                                   .recent_window = one_of<Duration>(random, {2s, 5s, 5min}),
                                   .repair_after = one_of<Duration>(random, {2s, 20s})},
                      .memory_bytes = one_of(random, {128U << 10, 1U << 20, 64U << 20})};
  scenario.workload = {.seed = seed,
                       .fixers = one_of(random, {2U, 4U, 8U}),
                       .editors = one_of(random, {0U, 1U, 1U, 2U}),
                       .archivists = one_of(random, {0U, 1U}),
                       .map_size = one_of(random, {16, 32, 64}),
                       .think_time = one_of<Duration>(random, {5ms, 20ms, 60ms, 60ms, 500ms}),
                       .recent_window = scenario.cluster.settings.recent_window};
  if (scenario.cluster.settings.shard_features > 1000 && scenario.cluster.memory_bytes >= 1 << 20 &&
      random.chance(0.5))
    scenario.workload.ballast = 6000;
  scenario.latency = one_of<Duration>(random, {100us, 100us, 1ms, 5ms});
  scenario.duration =
      std::min<Duration>(120 * (scenario.workload.think_time + 5 * scenario.latency) + 2s, 40s);
  scenario.plan.mean_gap = scenario.duration / one_of(random, {4, 10, 25});
  scenario.plan.longest = one_of<Duration>(random, {500ms, 3s, scenario.duration});
  scenario.lull = one_of<Duration>(random, {0s, 0s, 25s});
  const double share = one_of(random, {0.0, 0.1, 0.1, 0.2, 0.2, 0.3, 0.3, 0.5, 1.0});
  for (size_t fault = 0; fault < kFaultNames.size(); ++fault) {
    if (random.chance(share)) scenario.plan.faults.push_back(static_cast<Fault>(fault));
  }
  if (random.chance(0.3)) make_long_lived(scenario, random);
  if (random.chance(0.3)) scenario.backup_after = random.between(0s, scenario.duration);
  scenario.troubled_restore = random.chance(0.3);
  if (scenario.cluster.memory_bytes >= 1 << 20 && random.chance(0.02)) {
    scenario.workload.crowd = 2500;
    scenario.workload.editors = std::max(scenario.workload.editors, 1U);
    scenario.workload.think_time = std::max<Duration>(scenario.workload.think_time, scenario.duration / 40);
    scenario.cluster.settings.shard_features = one_of(random, {2000U, 100'000U});
  }
  if (random.chance(0.25) || Random(hash64("release", seed)).chance(0.2))
    scenario.cluster.release = kOldRelease;
  if (scenario.workload.ballast + scenario.workload.crowd > 0) {
    if (random.chance(0.3)) scenario.cluster.largest_commit = 200;
  } else if (random.chance(0.2)) {
    scenario.cluster.largest_commit = one_of(random, {1U, 2U});
  }
  if (random.chance(0.25))
    scenario.workload.history = random.chance(0.7) ? 1h : 2 * scenario.cluster.settings.recent_window;
  if (Random readers(hash64("readers", seed));
      scenario.cluster.release.format >= kReadersFormat && readers.chance(0.5))
    scenario.cluster.settings.fewest_readers = one_of(readers, {1U, 3U});
  if (scenario.cluster.release.format == kFormat && scenario.cluster.zones > 1 &&
      Random(hash64("leader zone", seed)).chance(0.3))
    scenario.cluster.settings.leader_zone = "zone1";
  scenario.zoning = random.chance(0.12);
  scenario.succession = random.chance(0.08);
  scenario.workload.accounts = scenario.cluster.accounts = random.chance(0.25);
  if (random.chance(0.2)) scenario.add_archive();
  scenario.indexes = random.chance(0.12);
  scenario.revival = Random(hash64("revival", seed)).chance(0.12);
  scenario.pieces = Random(hash64("pieces", seed)).chance(0.12);
  scenario.joints = Random(hash64("joints", seed)).chance(0.1);
  scenario.projection = Random(hash64("projection", seed)).chance(0.06);
  scenario.syncs = Random(hash64("syncs", seed)).chance(0.3);
  scenario.tablets = scenario.cluster.lanes > 1 && Random(hash64("tablets", seed)).chance(0.2);
  return scenario;
}

void Scenario::add_archive() {
  Random random(hash64("archive", seed));
  archive = {.after = random.between(0s, duration / 2),
             .step = one_of<Duration>(random, {100ms, 100ms, 1s, 15s}),
             .retention = one_of<Duration>(random, {3s, 24h, 24h}),
             .hold = one_of<Duration>(random, {2s, 24h, 24h, 24h}),
             .failures = one_of(random, {0.0, 0.0, 0.02, 0.2})};
}

Scenario Scenario::draw_zoned(uint64_t seed) {
  Scenario scenario = draw(seed);
  Random random(~seed);
  scenario.cluster.nodes = one_of(random, {6U, 6U, 7U, 9U});
  scenario.cluster.zones = 3;
  scenario.cluster.release = ClusterOptions().release;
  scenario.workload.think_time = std::max<Duration>(scenario.workload.think_time, 300ms);
  scenario.plan = {};
  scenario.duration = scenario.lull = 0s;
  scenario.zone_outages = 4;
  return scenario;
}

bool Scenario::survives_destruction() const {
  return cluster.nodes >= 3 && !plan.faults.empty() && !plan.loses_data();
}

std::string Scenario::describe() const {
  std::vector<std::string_view> names;
  if (cluster.release.format < kFormat) names.emplace_back("upgrade");
  if (cluster.largest_commit < kLargestCommit) names.emplace_back("staging");
  if (cluster.settings.fewest_readers > 0) names.emplace_back("readers");
  if (workload.history > 0s) names.emplace_back("history");
  if (zone_outages > 0) names.emplace_back("zone-outages");
  if (half_faults_in(*this) > 0) names.emplace_back("half-faults");
  if (archive) names.emplace_back("archive");
  if (zoning) names.emplace_back("zoning");
  if (succession) names.emplace_back("succession");
  if (revival) names.emplace_back("revival");
  if (pieces) names.emplace_back("pieces");
  if (joints) names.emplace_back("joints");
  if (projection) names.emplace_back("projection");
  if (indexes) names.emplace_back("indexes");
  if (has_a_large_catalogue(*this)) names.emplace_back("large-catalogue");
  if (tablets) names.emplace_back("tablets");
  if (cluster.accounts) names.emplace_back("approval");
  for (const Fault fault : plan.faults) names.emplace_back(kFaultNames[static_cast<size_t>(fault)]);
  return fmt::format(
      "{} nodes of {} lanes, {} KiB; {} replicas, shards of {}, window {} s; {} fixers, {} editors; faults: "
      "{}",
      cluster.nodes, cluster.lanes, cluster.memory_bytes >> 10, cluster.settings.replicas,
      cluster.settings.shard_features, cluster.settings.recent_window / 1s, workload.fixers, workload.editors,
      fmt::join(names, ","));
}

Verdict play(const Scenario& scenario) {
  World world(scenario.seed);
  world.network = {scenario.latency, scenario.latency};
  if (scenario.seed % 4 == 0 && scenario.workload.ballast + scenario.workload.crowd == 0) world.slice = 2us;
  // Tablets are there to reach guests, which answer nothing where a landing has yet to be folded.
  if (world.slice && scenario.seed % 8 == 0 && !scenario.tablets) {
    world.spare_slowness = 10'000;
    world.routine_duties_wait = 2s;
  }
  Cluster cluster(world, scenario.cluster);
  const TornCommitWatch torn;
  check::WorkloadOptions options = scenario.workload;
  options.starts_feeds = true;
  const bool upgrades = scenario.cluster.release.format < kFormat;
  // Planned stops fail no request, as long as the other nodes have every majority.
  options.calm = scenario.plan.faults.empty() && scenario.zone_outages == 0 &&
                 (!upgrades || scenario.cluster.nodes >= 3);
  options.room = scenario.cluster.memory_bytes >= 64 << 20 ? check::Room::ample : check::Room::little;
  std::vector<std::unique_ptr<check::SideShow>> side_shows;
  check::Workload workload(cluster, options);
  if (scenario.zoning) side_shows.push_back(check::make_zoning(cluster, options));
  if (scenario.succession) side_shows.push_back(check::make_succession(cluster, options));
  if (scenario.indexes) side_shows.push_back(check::make_register(cluster, options));
  if (scenario.pieces && !upgrades) side_shows.push_back(check::make_signage(cluster, options));
  if (scenario.pieces && !upgrades) side_shows.push_back(check::make_network(cluster, options));
  if (scenario.pieces && !upgrades) side_shows.push_back(check::make_rehearsals(cluster, options));
  if (scenario.joints && !upgrades)
    side_shows.push_back(check::make_joints(cluster, options, scenario.pieces));
  if (scenario.joints && !upgrades) side_shows.push_back(check::make_duets(cluster, options));
  if (scenario.projection) side_shows.push_back(check::make_projection(cluster, options));
  if (scenario.revival) side_shows.push_back(make_revival(cluster, options));
  std::vector<check::Violation> aside;
  Nemesis nemesis(cluster, world.random().next());

  Scope scope;
  std::optional<Future<Result<Backup>>> backup;
  std::optional<Future<Status>> archiving;
  std::optional<LinkWatch> links;
  if (scenario.archive) links.emplace(world);
  std::optional<RollingUpgrade> upgrade;

  world.run_for(1s);  // As `varde cluster up` waits until every node serves.
  CopyWatch copies(cluster);
  if (cluster.run(workload.set_up()) == true) {
    const bool is_ready = !has_a_large_catalogue(scenario) || make_catalogue_large(cluster);
    if (!scenario.plan.loses_data()) copies.start();
    workload.start();
    if (scenario.indexes) workload.start_viewer();
    if (scenario.tablets) workload.start_tablets();
    if (scenario.syncs) workload.start_syncs();
    for (const auto& show : side_shows) show->start();
    if (scenario.backup_after)
      backup = start(cluster.clients(), scope, back_up_after(cluster, *scenario.backup_after));
    if (scenario.archive)
      archiving = start(cluster.clients(), scope, start_archive(cluster, *scenario.archive));
    if (upgrades) upgrade.emplace(cluster, scenario.seed, scenario.duration, /*planned=*/options.calm);
    aside = play_zone_outages(cluster, scenario.zone_outages);
    std::ranges::move(play_half_faults(cluster, half_faults_in(scenario)), std::back_inserter(aside));
    nemesis.rage(scenario.plan, scenario.duration);
    workload.stop();
    for (const auto& show : side_shows) show->stop();
    world.run_for(scenario.lull);
    nemesis.heal();
    if (scenario.destruction) nemesis.destroy_a_node();
    cluster.run(workload.finish());
    for (const auto& show : side_shows)
      std::ranges::move(cluster.run(show->finish()).value(), std::back_inserter(aside));
    std::ranges::move(copies.verdict(), std::back_inserter(aside));
    if (!copies_aside_go(cluster, scenario.plan.faults))
      aside.push_back({"progress", "a copy that was set aside has stayed"});
    if (!is_ready) aside.push_back({"progress", "the catalogue could not be made large"});
  }
  if (torn.count() > 0) aside.push_back({"atomic", "the shards of a commit disagreed on its outcome"});
  check::History history = workload.history();
  std::ranges::move(aside, std::back_inserter(history.complaints));
  if (upgrade)
    std::ranges::move(upgrade->verdict(!scenario.destruction), std::back_inserter(history.complaints));
  if (backup) {
    const Error hangs{Errc::unavailable, "it hangs"};
    Result<Backup> taken = world.run(*backup).value_or(hangs);
    // An override ends a running backup, and the operator takes another.
    if (!taken && taken.error().detail.find("or been released") != std::string::npos &&
        has_had_an_override(cluster))
      taken = cluster.run(take_backup(cluster)).value_or(hangs);
    if (taken) {
      restore_and_inspect(*taken, scenario.seed, {.settings = scenario.cluster.settings}, history,
                          scenario.troubled_restore ? scenario.plan.faults : std::vector<Fault>{});
    }
    if (!taken) history.complaints.push_back({"progress", "the backup failed: " + taken.error().detail});
  }
  if (archiving) inspect_archive(scenario, cluster, *archiving, *links, nemesis, history);
  if (may_have_lost_collections(cluster)) history.ambiguities.clear();
  Verdict verdict{check::find_violations(history), std::move(history), world.trace_hash(), world.events(),
                  world.now()};
  verdict.violations.insert(verdict.violations.end(), cluster.complaints().begin(),
                            cluster.complaints().end());
  return verdict;
}

}  // namespace varde::sim
