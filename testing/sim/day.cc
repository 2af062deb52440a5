#include "sim/day.h"

#include <numeric>
#include <ranges>

#include "api/read/binary.h"
#include "bench/registry.h"
#include "bench/tablet.h"
#include "bench/target.h"
#include "shard/protocol/messages.h"
#include "sim/message_tally.h"
#include "sim/routed_client.h"
#include "sim/thin_map.h"
#include "sim/town_spread.h"

namespace varde::sim {
namespace {

constexpr size_t kGenerators = 42;
constexpr double kTabletsPerOperation = 40'000.0 / 68'000;
constexpr size_t kFloodTablets = 8192, kWritesPerFloodFix = 5;
constexpr double kSaturated = 0.95;
constexpr double kSearchGate = 10, kFixGate = 25;  // Of p99, in milliseconds.

double milliseconds(const bench::Histogram& micros, double share) {
  return static_cast<double>(micros.quantile(share)) / 1000;
}

class Day {
 public:
  Day(const DayOptions& options, FunctionRef<void(const std::string&)> say)
      : options_(options),
        say_(say),
        world_(options.seed),
        map_({.features = options.features}, options.thinning),
        traffic_(map_.whole(), options.traffic, options.seed, 0),
        flood_(map_.whole(), {.hot_city = true}, options.seed, 1),
        tablets_(1 + static_cast<size_t>(options.rate * kTabletsPerOperation)),
        tokens_(tablets_ + kFloodTablets),
        seconds_(options.seconds) {
    world_.thinning = options.thinning;
    const Settings settings{.shard_features = options.shard_features / options.thinning,
                            .repair_after = options.repair_after * 1s,
                            .most_readers = options.most_readers};
    cluster_.emplace(world_, ClusterOptions{.nodes = options.nodes,
                                            .lanes = static_cast<uint8_t>(options.threads),
                                            .zones = 3,
                                            .settings = settings});
  }

  Result<DayResult> play() {
    for_each_env([](SimEnv& env) { env.disk().faults.cache_miss = 0; });
    TRY(map_.load(*cluster_, options_.shard_features));
    world_.run_for(options_.settle * 1s);
    const HttpResponse routes = TRY(cluster_->call(1, {"GET", "/cluster/routes"}));
    say_(describe_spread(routes.body, map_.whole(), traffic_));
    while (generators_.size() < (options_.flood > 0 ? 2 : 1) * kGenerators)
      generators_
          .emplace_back(*cluster_, routes.body, world_.random().next(),
                        (options_.crowd + kGenerators - 1) / kGenerators)
          .on_request = [this](size_t node) { ++asked_[node]; };
    for_each_env([&](SimEnv& env) {
      env.processor.speed = options_.speed * (1 + options_.spread * (2 * world_.random().unit() - 1));
    });
    world_.costs.emplace();
    world_.watch = [this](HostId from, HostId to, BytesView message) {
      peers_[node_of(from) - 1].insert(node_of(to));
      ++messages_;
      if (Decoder(message).read<Verb>() == SearchRequest::kVerb) ++asked_[node_of(to) - 1];
      if (options_.messages) tally_.count(node_of(from), node_of(to), message);
    };
    for (NodeId node = 1; node <= options_.nodes; ++node)
      copies_.push_back(cluster_->node(node).copies_taken());
    began_ = world_.now();
    world_.after(options_.trouble_at * 1s, [this] { make_trouble(); });
    if (options_.back_at) world_.after(*options_.back_at * 1s, [this] { end_trouble(); });
    arrive();
    if (options_.flood > 0) world_.after(options_.trouble_at * 1s, [this] { flood(); });

    say_(fmt::format("{:>6}{:>9}{:>18}{:>18}{:>24}{:>10}{:>8}{:>7}{:>14}{:>8}", "second", "done",
                     "search p50, p99", "fix p50, p99", "busy median, most (id)", "saturated", "shards",
                     "moves", "peers", "copies"));
    for (uint32_t second = 0; second < options_.seconds; ++second) {
      world_.run_for(began_ + (second + 1) * 1s - world_.now());
      measure(seconds_[second]);
      report(/*all=*/false);
    }
    const double busy = std::reduce(busy_.begin(), busy_.end()) / (options_.seconds * 1.0s) / hosts();
    world_.run_until([&] { return under_way_ == 0; }, 2min);
    report(/*all=*/true);
    say_(
        fmt::format("whole run: search p50 {:.1f}, p99 {:.1f} ms; fix p50 {:.1f}, p99 {:.1f} ms; {} failed; "
                    "{:.0f}% busy; {:.0f} us of CPU an operation",
                    milliseconds(whole_.searches, 0.5), milliseconds(whole_.searches, 0.99),
                    milliseconds(whole_.fixes, 0.5), milliseconds(whole_.fixes, 0.99),
                    whole_.failed + under_way_, 100 * busy, 1e6 * busy * hosts() / options_.rate));
    const auto outside = static_cast<uint32_t>(
        std::ranges::count_if(seconds_ | std::views::drop(options_.trouble_at), [](const Second& second) {
          return milliseconds(second.latencies.searches, 0.99) > kSearchGate ||
                 milliseconds(second.latencies.fixes, 0.99) > kFixGate;
        }));
    say_(fmt::format("from second {}: {} s outside the gates; the slowest operation took {} ms",
                     options_.trouble_at, outside, slowest_in_trouble_ / 1ms));
    say_(fmt::format("the most asked node over the mean, by the second: {:.1f}; {:.2f} messages an operation",
                     fmt::join(most_asked_, " "),
                     static_cast<double>(messages_) / options_.rate / options_.seconds));
    if (options_.flood > 0 && options_.seconds > options_.trouble_at)
      say_(
          fmt::format("the flood: {} commits a second", flooded_ / (options_.seconds - options_.trouble_at)));
    if (options_.messages) say_(tally_.table(world_.now() - began_));
    return DayResult{whole_, flooded_, slowest_in_trouble_, outside, busy, world_.trace_hash()};
  }

 private:
  struct Second {
    Latencies latencies;
    uint64_t unfinished = 0, done = 0;
    std::string machines;
  };

  [[nodiscard]] uint32_t hosts() const { return options_.nodes * options_.threads; }

  void for_each_env(FunctionRef<void(SimEnv&)> visit) {
    for (NodeId node = 1; node <= options_.nodes; ++node) cluster_->node(node).for_each_env(visit);
  }

  void make_trouble() {
    if (options_.trouble == Trouble::restart) return restart_in_turn(0);
    if (options_.trouble == Trouble::none || options_.trouble == Trouble::surge) return;
    for (const NodeId id : options_.troubled) {
      SimNode& node = cluster_->node(id);
      if (options_.trouble == Trouble::kill) node.crash(Crash::process);
      if (options_.trouble == Trouble::freeze) node.pause(true);
      if (options_.trouble == Trouble::cut) world_.isolate(id);
      node.for_each_env([&](SimEnv& env) {
        if (options_.trouble == Trouble::network) env.send_delay = 60ms;
        if (options_.trouble == Trouble::disk) env.job_time = 400ms;
        if (options_.trouble == Trouble::processor) env.processor.speed /= options_.slowdown;
      });
    }
  }

  void end_trouble() {
    world_.heal();
    for (const NodeId id : options_.troubled) {
      cluster_->node(id).pause(false);
      cluster_->node(id).start();
    }
  }

  void restart_in_turn(size_t index) {
    if (index == options_.troubled.size()) return;
    SimNode& node = cluster_->node(options_.troubled[index]);
    if (node.up()) {
      node.retire();
      return world_.after(100ms, [=, this] { restart_in_turn(index); });
    }
    node.start();
    world_.after(3s, [=, this] { restart_in_turn(index + 1); });
  }

  void arrive() {
    const Duration due = world_.now() - began_;
    if (due >= options_.seconds * 1s) return;
    traffic_.set_time(due);
    ++under_way_;
    ++seconds_[due / 1s].unfinished;
    operations_.spawn(operate(due));
    const Duration troubled_for = due - options_.trouble_at * 1s;
    const bool surges = options_.trouble == Trouble::surge && troubled_for >= 0s && troubled_for < 15s;
    world_.after(traffic_.next_gap(options_.rate * (surges ? 3 : 1)), [this] { arrive(); });
  }

  void flood() {
    if (world_.now() - began_ >= options_.seconds * 1s) return;
    if (floods_.size() < kFloodTablets) floods_.spawn(write_in_the_flood());
    world_.after(flood_.next_gap(options_.flood), [this] { flood(); });
  }

  // Updates without a read stand in for the hot city's inserts, which would swell the thin map.
  Task<> write_in_the_flood() {
    const size_t tablet = tablets_ + flood_.random().below(kFloodTablets);
    const Box box = map_.building_near(map_.whole().block_of(flood_.insert().steps[0].pick));
    const auto known = ids_.find(bench::centre_key(box));
    bool done = false;
    if (known == ids_.end() || flood_.random().below(kWritesPerFloodFix) == 0) {
      done = co_await fix(tablet, box);
    } else {
      done = co_await update(tablet, box, known->second, {}) == 200;
    }
    if (done && world_.now() - began_ < options_.seconds * 1s) ++flooded_;
  }

  Task<> operate(Duration due) {
    const size_t tablet = traffic_.random().below(tablets_);
    const bool searches = traffic_.next_operation() == bench::Operation::search;
    bool done = false;
    if (searches) {
      done = (co_await search(tablet, traffic_.search_box(), Answerer::quickest)).has_value();
    } else {
      done = co_await fix(tablet, map_.building_near(map_.whole().block_of(traffic_.insert().steps[0].pick)));
    }
    const Duration finished = world_.now() - began_;
    for (Latencies* latencies : {&whole_, &seconds_[due / 1s].latencies}) {
      (searches ? latencies->searches : latencies->fixes).record((finished - due) / 1us);
      latencies->failed += done ? 0 : 1;
    }
    if (due >= options_.trouble_at * 1s) slowest_in_trouble_ = std::max(slowest_in_trouble_, finished - due);
    if (done && finished < options_.seconds * 1s) ++seconds_[finished / 1s].done;
    --seconds_[due / 1s].unfinished;
    --under_way_;
  }

  Task<std::optional<HttpResponse>> send(size_t tablet, HttpRequest request, Box box,
                                         Answerer answerer = {}) {
    std::string& token = tokens_[tablet];
    if (!options_.plain && !token.empty()) request.headers.emplace_back("varde-session", token);
    const std::optional<Key> near = options_.plain ? std::nullopt : std::optional(bench::centre_key(box));
    RoutedClient& generator = generators_[tablet % kGenerators + (tablet < tablets_ ? 0 : kGenerators)];
    std::optional<HttpResponse> reply = co_await generator.send(std::move(request), near, answerer);
    if (reply) token = std::max<std::string_view>(token, find_header(reply->headers, "varde-session"));
    co_return reply;
  }

  Task<std::optional<Bytes>> search(size_t tablet, Box box, Answerer answerer) {
    HttpRequest request{"GET",
                        fmt::format("/collections/{}/items?bbox={:.7f},{:.7f},{:.7f},{:.7f}&limit=10000",
                                    bench::kCollection, box.min_x, box.min_y, box.max_x, box.max_y),
                        {{"accept", std::string(binary::kMediaType)}}};
    std::optional<HttpResponse> reply = co_await send(tablet, std::move(request), box, answerer);
    if (!reply || reply->status != 200) co_return std::nullopt;
    co_return std::move(reply->body);
  }

  // Changes one feature that is there, so that the thin map does not grow faster than the whole one would.
  Task<bool> fix(size_t tablet, Box box) {
    for (int attempt = 0; attempt < bench::kMostFixAttempts; ++attempt) {
      const std::optional<Bytes> body = co_await search(tablet, box, Answerer::leader);
      if (!body) break;
      const binary::Page page = *binary::read_page(*body);
      std::optional<FeatureId> id;
      for_each_row(page.rows, [&](Feature feature, Timestamp) { id = feature.id(); });
      if (tablet >= tablets_ && id) ids_[bench::centre_key(box)] = *id;
      const int status = co_await update(tablet, box, id, page.header.receipt);
      if (status != 409) co_return status == 200;
    }
    co_return false;
  }

  // The reply's status, or zero.
  Task<int> update(size_t tablet, Box box, std::optional<FeatureId> id, BytesView receipt) {
    const Bytes patch = fmt::format(R"({{"survey":{}}})", traffic_.stamp());
    binary::Transaction transaction;
    if (!receipt.empty()) transaction.reads = {receipt};
    if (id) transaction.writes = {{binary::Write::Op::update, bench::kCollection, id, {}, patch}};
    HttpRequest request = binary_transaction(binary::write(transaction), fmt::format("fix-{}", ++fixes_));
    const std::optional<HttpResponse> reply = co_await send(tablet, std::move(request), box);
    co_return reply ? reply->status : 0;
  }

  void measure(Second& second) {
    most_asked_.push_back(std::ranges::max(asked_) * options_.nodes /
                          std::max(std::reduce(asked_.begin(), asked_.end()), 1.0));
    std::ranges::fill(asked_, 0);
    std::vector<std::pair<double, NodeId>> shares;
    for_each_env([&](SimEnv& env) {
      const Duration total = env.processor.total_time(world_.now());
      shares.emplace_back((total - std::exchange(busy_[shares.size()], total)) / 1.0s, node_of(env.id()));
    });
    std::ranges::sort(shares);
    std::vector<size_t> peers;
    for (std::set<NodeId>& each : peers_) peers.push_back(std::exchange(each, {}).size());
    std::ranges::sort(peers);
    uint64_t copies = 0;
    for (NodeId node = 1; node <= options_.nodes; ++node) {
      const uint64_t taken = cluster_->node(node).copies_taken();
      copies += taken - std::min(taken, std::exchange(copies_[node - 1], taken));
    }
    second.machines =
        fmt::format("{:11.0f}%{:5.0f}% {:>5}{:10}{:8}{:7}{:8}{:6}{:8}", 100 * shares[shares.size() / 2].first,
                    100 * shares.back().first, fmt::format("({})", shares.back().second),
                    std::ranges::count_if(shares, [](const auto& share) { return share.first > kSaturated; }),
                    survey_.shards.size(), survey_.moves, peers[peers.size() / 2], peers.back(), copies);
    std::erase_if(shares,
                  [&](const auto& share) { return std::ranges::count(options_.troubled, share.second); });
    if (surveys_.size() == 0 && !shares.empty()) surveys_.spawn(survey(shares[shares.size() / 2].second));
  }

  Task<> survey(NodeId asking) {
    if (std::optional<Survey> survey = co_await cluster_->survey(asking, 1s)) survey_ = *std::move(survey);
  }

  // A second's line waits until all that was due in it has finished.
  void report(bool all) {
    for (; reported_ < seconds_.size(); ++reported_) {
      const auto& [latencies, unfinished, done, machines] = seconds_[reported_];
      if (!all && (unfinished > 0 || machines.empty())) return;
      say_(fmt::format("{:6}{:9}{:9.1f}{:9.1f}{:9.1f}{:9.1f}{}", reported_, done,
                       milliseconds(latencies.searches, 0.5), milliseconds(latencies.searches, 0.99),
                       milliseconds(latencies.fixes, 0.5), milliseconds(latencies.fixes, 0.99), machines));
    }
  }

  const DayOptions& options_;
  FunctionRef<void(const std::string&)> say_;
  World world_;
  ThinMap map_;
  bench::Traffic traffic_, flood_;
  std::vector<std::set<NodeId>> peers_{options_.nodes};  // To whom each node has sent in this second.
  std::optional<Cluster> cluster_;
  std::deque<RoutedClient> generators_;
  size_t tablets_;                   // Of the day. The flood's have the next numbers.
  std::vector<std::string> tokens_;  // By tablet.
  std::vector<Second> seconds_;
  std::vector<Duration> busy_{hosts()};
  std::vector<uint64_t> copies_;  // That each node has taken.
  std::vector<double> asked_ =
      std::vector<double>(options_.nodes);  // In this second: requests, and peers' searches.
  std::vector<double> most_asked_;
  uint64_t messages_ = 0;
  MessageTally tally_;
  Latencies whole_;
  Duration slowest_in_trouble_{};
  Survey survey_;
  Duration began_{};
  uint64_t under_way_ = 0, fixes_ = 0, flooded_ = 0;
  std::map<Key, FeatureId> ids_;  // Of the buildings that the flood has read.
  size_t reported_ = 0;
  Scope operations_, floods_, surveys_;
};

}  // namespace

Result<DayResult> play_day(const DayOptions& options, FunctionRef<void(const std::string&)> say) {
  for (const NodeId node : options.troubled) {
    if (options.trouble != Trouble::none && options.trouble != Trouble::surge &&
        (node == 0 || node > options.nodes))
      return fail(Errc::invalid, "there is no node {} to trouble", node);
  }
  if (options.shard_features < 2 * options.thinning)
    return fail(Errc::invalid, "shards of {} features are too small to thin", options.shard_features);
  return Day(options, say).play();
}

}  // namespace varde::sim
