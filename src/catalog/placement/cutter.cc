#include "catalog/placement/cutter.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/env/meter.h"
#include "catalog/placement/cut_requests.h"
#include "catalog/placement/grain.h"
#include "catalog/placement/reader_plan.h"

namespace varde::catalog {
namespace {

constexpr uint64_t kKeysToTheFinestShard = 16;
// Each wave waits for its slowest host, and standing readers wait for the first round.
constexpr size_t kFewestSamplesAtOnce = 8, kHostsToASample = 4;
constexpr Duration kSamplingPause = 20ms, kPatience = 30s;
constexpr Duration kPauseOfAHost = 1500ms, kPauseOfTheCluster = 20ms;  // Between cuts.
constexpr double kBusiestToCut = 0.7;

bool differs_much(uint64_t before, uint64_t now) {
  return std::max(before, now) - std::min(before, now) > before / 8 + grain::kFinest / 4;
}

}  // namespace

Cutter::Cutter(Rpc& rpc, const CatalogState& state, const Census& census)
    : rpc_(rpc), env_(rpc.env()), state_(state), census_(census) {
  scope_.spawn(run());
}

std::optional<double> Cutter::share_of(KeyRange keys) const {
  const auto found = shares_.find(keys);
  return found == shares_.end() ? std::nullopt : std::optional(found->second);
}

Task<> Cutter::run() {
  for (;;) {
    co_await sleep(env_, std::clamp<Duration>(state_.view.settings.recent_window / 10, 5s, 30s));
    if (grain::breadth(grain::hosts_to_cut_for(state_.nodes)) > 1 && !state_.view.restoring())
      std::ignore = co_await make_a_round();
  }
}

Task<Status> Cutter::make_a_round() {
  const auto pieces = std::make_shared<std::vector<Piece>>(CO_TRY(co_await list_pieces()));
  uint64_t features = 0, largest = 0;
  for (const Piece& piece : *pieces) {
    features += piece.features;
    largest = std::max(largest, piece.features);
  }
  const size_t hosts = grain::hosts_to_cut_for(state_.nodes);
  const uint64_t finest = grain::finest(features, hosts);
  if (largest < 2 * finest && !placement::has_hosts_for_readers(census_.hosts().size())) co_return Done{};

  last_round_ = pieces;
  const uint64_t thinning = env_.thinning();
  const uint64_t every =
      std::max(std::bit_ceil(finest / kKeysToTheFinestShard) / thinning, uint64_t{1}) * thinning;
  const size_t at_once = std::max(kFewestSamplesAtOnce, hosts / kHostsToASample);
  std::vector<Task<Status>> samples;
  for (Piece& piece : *pieces) {
    piece.changed =
        !piece.sample || piece.sample->every != every || differs_much(piece.sample->features, piece.features);
    if (piece.changed) samples.push_back(take_sample(piece, every));
    if (samples.size() < (&piece == &pieces->back() ? 1 : at_once)) continue;
    planned_for_ = 0;
    co_await all(env_, std::exchange(samples, {}));
    co_await sleep(env_, kSamplingPause);
  }
  if (planned_for_ == hosts) co_return Done{};

  auto plan_all = [pieces, hosts] { return plan(*pieces, hosts); };
  Plan planned = co_await offload(env_, Work::costly, std::move(plan_all));
  shares_ = std::move(planned.shares);
  std::map<HostId, std::vector<Key>>& cuts = planned.cuts;
  if (cuts.empty() && std::ranges::none_of(*pieces, &Piece::changed)) planned_for_ = hosts;
  const Duration pause = std::max<Duration>(kPauseOfAHost, kPauseOfTheCluster * std::ssize(cuts));
  std::vector<Task<Status>> cutting;
  size_t count = 0;
  for (auto& [host, keys] : cuts) {
    count += keys.size();
    cutting.push_back(cut(host, std::move(keys), pause));
  }
  if (count > 0) spdlog::info("making {} cuts, so that no shard holds much of a town", count);
  co_await all(env_, std::move(cutting));
  co_return Done{};
}

// The shards on the map, with the samples of the last round.
Task<Result<std::vector<Cutter::Piece>>> Cutter::list_pieces() {
  std::vector<Piece> pieces;
  Meter meter(env_);
  for (Key key = 0; key < kOffMap; key = pieces.back().range.end) {
    charge(500ns);
    co_await meter.pace();
    const Census::ShardRecord* record = census_.shard(state_.shards.at(key).shard.id);
    if (record == nullptr || record->last.report.info.keys.begin != key) co_return Error{Errc::stale};
    const ShardReport& report = record->last.report;
    Piece& piece = pieces.emplace_back(
        Piece{report.info.id, report.info.leader, report.info.keys, report.features * env_.thinning()});
    const auto known = std::ranges::lower_bound(*last_round_, piece.range, {}, &Piece::range);
    if (known != last_round_->end() && known->range == piece.range) piece.sample = known->sample;
  }
  co_return pieces;
}

Task<Status> Cutter::take_sample(Piece& piece, uint64_t every) {
  Sample sample{piece.features, every};
  if (piece.features >= every)
    sample.keys =
        CO_TRY(co_await rpc_.call(piece.leader, SampleKeys{piece.id, every / env_.thinning()}, kPatience));
  std::erase_if(sample.keys, [&](Key key) { return !piece.range.contains(key); });
  piece.sample = std::make_shared<const Sample>(std::move(sample));
  co_return Done{};
}

Cutter::Plan Cutter::plan(const std::vector<Piece>& pieces, size_t hosts) {
  std::vector<Key> keys;
  uint64_t features = 0;
  std::vector<KeyRange> still;
  const size_t breadth = grain::breadth(hosts);
  for (size_t index = 0; index < pieces.size(); ++index) {
    const Piece& piece = pieces[index];
    if (!piece.sample) continue;
    keys.insert(keys.end(), piece.sample->keys.begin(), piece.sample->keys.end());
    features += piece.sample->keys.size() * piece.sample->every;
    const size_t first = index - std::min(index, breadth);
    if (std::ranges::none_of(std::span(pieces).first(std::min(index + breadth, pieces.size())).subspan(first),
                             &Piece::changed))
      still.push_back(piece.range);
  }
  std::map<HostId, std::vector<Key>> cuts;
  for (const Key cut : grain::further_cuts(keys, static_cast<double>(features), still, hosts))
    cuts[std::ranges::upper_bound(pieces, cut, {}, [](const Piece& piece) { return piece.range.end; })
             ->leader]
        .push_back(cut);
  Plan plan{std::move(cuts)};
  const std::vector<double> shares = grain::shares_of_places(keys, static_cast<double>(features), still);
  for (size_t index = 0; index < still.size(); ++index) plan.shares[still[index]] = shares[index];
  return plan;
}

// From the top, so that each piece is free to move while the rest is being cut. What is left waits for the
// next round.
Task<Status> Cutter::cut(HostId host, std::vector<Key> cuts, Duration pause) {
  for (; !cuts.empty(); cuts.pop_back()) {
    co_await sleep(env_, env_.random().between(pause / 2, pause * 3 / 2));
    const auto record = census_.hosts().find(host);
    if (record == census_.hosts().end() || record->second.report.busy > kBusiestToCut) break;
    CO_TRY(co_await rpc_.call(host, CutAt{cuts.back()}, kPatience));
  }
  co_return Done{};
}

}  // namespace varde::catalog
