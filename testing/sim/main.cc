// varde-sim: plays seeds, each in a process of its own, so that a failed assertion is one more verdict.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>

#include "base/rules.h"
#include "check/open_steps.h"
#include "sim/scenario.h"

namespace varde::sim {
namespace {

// After either, a seed counts as a hang. On a busy machine it may wait long for a processor.
constexpr time_t kCpuSecondsPerSeed = 300;
constexpr unsigned kRealSecondsPerSeed = 3000;

struct Options {
  uint64_t first = 1, count = 1, jobs = 1, most_failures = 20, twice_every = 50;
  std::optional<std::vector<std::string>> faults;
  std::vector<std::string> open_steps;
  std::string broken;
  bool trace = false, destroy = false, zoned = false, long_lived_only = false, side_shows = false,
       wrong_answers_only = false, archive = false, indexes = false, projection = false, pieces = false,
       joints = false;
  std::string replay;  // The command, up to the seed.
};

// Shared by all the processes.
struct Totals {
  std::atomic<uint64_t> played, requests, commits, landed, events, seconds;
};

bool passes(uint64_t seed, const Options& options, Totals& totals) {
  Scenario scenario = options.zoned ? Scenario::draw_zoned(seed) : Scenario::draw(seed);
  if (options.faults) {
    std::erase_if(scenario.plan.faults, [&](Fault fault) {
      return std::ranges::count(*options.faults, kFaultNames[static_cast<size_t>(fault)]) == 0;
    });
  }
  scenario.destruction = options.destroy;
  if (options.side_shows) scenario.zoning = scenario.succession = scenario.revival = true;
  scenario.indexes |= options.indexes;
  scenario.pieces |= options.pieces;
  scenario.joints |= options.joints;
  scenario.projection |= options.projection;
  for (const std::string& name : options.open_steps) {
    const auto place = std::ranges::find(check::kOpenStepNames, name) - check::kOpenStepNames.begin();
    scenario.workload.open_steps.insert(static_cast<check::OpenStep>(place));
  }
  if (options.archive) scenario.add_archive();
  if (options.destroy && !scenario.survives_destruction()) return true;
  if (options.long_lived_only && !scenario.long_lived) return true;
  ++totals.played;
  Verdict verdict = play(scenario);
  if (seed % options.twice_every == 0 && !options.trace && play(scenario).trace_hash != verdict.trace_hash) {
    verdict.violations.push_back({"replay", "a second run of the seed went differently"});
  }
  // Of many seeds only the first violation is printed, so a wait must not hide a wrong answer.
  const auto others = std::ranges::stable_partition(verdict.violations, [](const check::Violation& one) {
    return one.promise != "progress" && one.promise != "interface";
  });
  if (options.wrong_answers_only) verdict.violations.erase(others.begin(), others.end());
  const check::History& history = verdict.history;
  totals.requests += history.requests;
  totals.commits += std::ranges::count(history.transactions, check::Transaction::Outcome::committed,
                                       &check::Transaction::outcome);
  totals.landed +=
      std::ranges::count_if(history.edits, [](const check::Edit& edit) { return edit.commit.has_value(); });
  totals.events += verdict.events;
  totals.seconds += verdict.simulated / 1s;

  if (options.count == 1) {
    fmt::print("{}\n{}; trace {:016x}\n", scenario.describe(), history.summary(), verdict.trace_hash);
  }
  verdict.violations.resize(std::min<size_t>(verdict.violations.size(), options.count == 1 ? 10 : 1));
  for (const auto& [promise, detail] : verdict.violations)
    fmt::print("seed {} broke \"{}\": {}\n", seed, promise, detail);
  return verdict.violations.empty();
}

pid_t start_seed(uint64_t seed, const Options& options, Totals& totals) {
  std::fflush(stdout);
  const pid_t child = fork();
  VARDE_CHECK(child >= 0);
  if (child != 0) return child;
  const itimerval cpu_limit{.it_value = {.tv_sec = kCpuSecondsPerSeed}};
  VARDE_CHECK(setitimer(ITIMER_PROF, &cpu_limit, nullptr) == 0);
  alarm(kRealSecondsPerSeed);
  const bool passed = passes(seed, options, totals);
  std::fflush(stdout);
  _exit(passed ? 0 : 1);
}

// Returns how many seeds failed.
uint64_t play_all(const Options& options) {
  void* shared = mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  VARDE_CHECK(shared != MAP_FAILED);
  Totals& totals = *new (shared) Totals{};
  std::map<pid_t, uint64_t> playing;
  uint64_t started = 0, failed = 0;
  const auto more = [&] { return started < options.count && failed < options.most_failures; };
  while (more() || !playing.empty()) {
    if (more() && playing.size() < options.jobs) {
      const uint64_t seed = options.first + started++;
      playing.emplace(start_seed(seed, options, totals), seed);
      continue;
    }
    int status = 0;
    const uint64_t seed = playing.extract(wait(&status)).mapped();
    if (status == 0 || (WIFSIGNALED(status) && options.wrong_answers_only)) continue;
    ++failed;
    if (WIFSIGNALED(status)) fmt::print("seed {} died: {}\n", seed, strsignal(WTERMSIG(status)));
    fmt::print("  replay: {} --seed {} --trace\n", options.replay, seed);
  }
  fmt::print(
      "{} of {} seeds failed; {} requests, {} commits, {} workspaces landed, {} events, {} simulated "
      "seconds\n",
      failed, totals.played.load(), totals.requests.load(), totals.commits.load(), totals.landed.load(),
      totals.events.load(), totals.seconds.load());
  return failed;
}

}  // namespace
}  // namespace varde::sim

int main(int argc, char** argv) {
  using namespace varde;
  sim::Options options{.replay = argv[0]};
  CLI::App app("Runs whole Varde clusters under simulated faults, and checks what their clients saw.");
  app.add_option("--seed", options.first, "The first seed")->capture_default_str();
  app.add_option("--seeds", options.count, "How many seeds")->capture_default_str();
  app.add_option("--jobs", options.jobs, "How many at once")->check(CLI::PositiveNumber);
  app.add_option("--most-failures", options.most_failures, "Stop after so many")->capture_default_str();
  app.add_option("--twice-every", options.twice_every, "Play each Nth seed twice, and compare the traces")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  std::vector<std::string> fault_names(sim::kFaultNames.begin(), sim::kFaultNames.end());
  fault_names.emplace_back("none");
  app.add_option("--faults", options.faults, "Leave out all faults but these")
      ->delimiter(',')
      ->check(CLI::IsMember(fault_names));
  app.add_flag("--destroy", options.destroy,
               "End by destroying a node, and skip the seeds whose clusters need not survive that");
  app.add_flag("--zones", options.zoned,
               "Instead of other faults, take zones away during moves, and demand progress meanwhile");
  app.add_flag("--long-lived", options.long_lived_only,
               "Skip all seeds but those in which nodes and disks come and go in turn");
  app.add_flag("--rules", options.side_shows, "Let rules and deleted collections come and go in every seed");
  app.add_flag("--indexes", options.indexes, "Search by attributes and race for unique keys in every seed");
  app.add_flag("--pieces", options.pieces, "Race splits, joins and fixes in every seed without an upgrade");
  app.add_flag("--joints", options.joints, "Race edits under the rule of joints in every such seed");
  app.add_option("--open-steps", options.open_steps, "Also take these kinds of step, which meet open bugs")
      ->delimiter(',')
      ->check(CLI::IsMember(
          std::vector<std::string>(check::kOpenStepNames.begin(), check::kOpenStepNames.end())));
  app.add_flag("--projection", options.projection,
               "Search and edit in other coordinate systems in every seed");
  app.add_flag("--archive", options.archive, "Keep an archive in every seed, and restore it to two moments");
  app.add_flag("--trace", options.trace, "Print every request, fault and log line");
#ifdef VARDE_BREAKABLE
  app.add_option("--break", options.broken, "Switch this safety rule off");
  app.add_flag("--wrong-answers-only", options.wrong_answers_only, "Overlook stalls, errors and crashes");
#endif
  CLI11_PARSE(app, argc, argv);
#ifdef VARDE_BREAKABLE
  broken_rule = options.broken;
#endif
  if (!options.broken.empty()) options.replay += " --break " + options.broken;
  if (options.faults) options.replay += fmt::format(" --faults {}", fmt::join(*options.faults, ","));
  if (options.destroy) options.replay += " --destroy";
  if (options.zoned) options.replay += " --zones";
  if (options.side_shows) options.replay += " --rules";
  if (options.indexes) options.replay += " --indexes";
  if (options.pieces) options.replay += " --pieces";
  if (options.joints) options.replay += " --joints";
  if (!options.open_steps.empty())
    options.replay += fmt::format(" --open-steps {}", fmt::join(options.open_steps, ","));
  if (options.projection) options.replay += " --projection";
  if (options.archive) options.replay += " --archive";
  if (options.trace) setenv("SPDLOG_LEVEL", "debug", /*replace=*/0);
  return sim::play_all(options) == 0 ? 0 : 1;
}
