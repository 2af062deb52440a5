#include "sim/thin_map.h"

#include "api/read/binary.h"
#include "bench/registry.h"
#include "bulk/prepare.h"
#include "catalog/placement/grain.h"
#include "check/user.h"

namespace varde::sim {
namespace {

constexpr size_t kFeaturesPerRequest = 1000;

Status expect(const Result<HttpResponse>& reply) {
  if (!reply) return reply.error();
  if (reply->status >= 300) return error_of(*reply);
  return Done{};
}

Status await_rest(Cluster& cluster) {
  for (int second = 0, calm = 0; second < 600; ++second) {
    cluster.world().run_for(1s);
    const std::optional<Survey> survey = *cluster.run(cluster.survey(1, 15s));
    const bool rests = survey && survey->up.size() == cluster.nodes() && survey->moves == 0 &&
                       std::ranges::all_of(survey->shards, &ShardState::leader);
    calm = rests ? calm + 1 : 0;
    if (calm == 3) return Done{};
  }
  return Error{Errc::unavailable, "the cluster has not come to rest in ten minutes"};
}

}  // namespace

HttpRequest binary_transaction(Bytes body, std::string retry_key) {
  const std::string type(binary::kMediaType);
  return {"POST",
          "/transactions",
          {{"content-type", type}, {"accept", type}, {"idempotency-key", std::move(retry_key)}},
          std::move(body)};
}

ThinMap::ThinMap(bench::MapSpec spec, uint64_t thinning) : map_(spec), thinning_(thinning) {}

Bytes ThinMap::feature(uint64_t index) const {
  const uint64_t block = index * thinning_ / bench::kFeaturesPerBlock;
  return map_.feature(map_.number(block, 1 + bench::kRoadsPerBlock), {});
}

Box ThinMap::building_near(uint64_t block) const {
  const uint64_t index = std::min(block * bench::kFeaturesPerBlock / thinning_, size() - 1);
  return map_.block(index * thinning_ / bench::kFeaturesPerBlock).box();
}

Status ThinMap::load(Cluster& cluster, uint64_t shard_features) const {
  std::vector<std::pair<Key, Bytes>> features;
  for (uint64_t index = 0; index < size(); ++index) {
    Bytes bytes = feature(index);
    const Key key = Feature(bytes).birthplace();
    features.emplace_back(key, std::move(bytes));
  }
  std::ranges::sort(features);

  // As many shards as a loader gives a map that is as much larger as the shards are smaller.
  LoadEstimate estimate{.features = map_.spec().features * Settings().shard_features / shard_features};
  for (const auto& [key, bytes] : features) estimate.sample.push_back(key);
  const std::vector<Key> cuts =
      plan_cuts(std::move(estimate),
                grain::hosts_to_cut_for(cluster.nodes(), cluster.nodes() * cluster.options().lanes));
  TRY(await_rest(cluster));
  TRY(expect(
      cluster.call(1, check::post("/collections", fmt::format(R"({{"id":"{}"}})", bench::kCollection)))));
  for (const std::vector<Key>& round : grain::in_rounds(cuts)) {
    for (auto first = round.begin(), last = first; first != round.end(); first = last) {
      last += std::min<ptrdiff_t>(round.end() - first, 24);
      TRY(expect(cluster.call(1, split_request({first, last}))));
    }
    TRY(await_rest(cluster));
  }

  for (size_t first = 0; first < features.size(); first += kFeaturesPerRequest) {
    binary::Transaction transaction;
    for (size_t index = first; index < std::min(first + kFeaturesPerRequest, features.size()); ++index)
      transaction.writes.push_back(
          {binary::Write::Op::insert, bench::kCollection, {}, features[index].second});
    const auto node = static_cast<NodeId>(1 + first / kFeaturesPerRequest % cluster.nodes());
    const HttpRequest request = binary_transaction(binary::write(transaction), fmt::format("map-{}", first));
    Status stored = expect(cluster.call(node, request));
    for (; stored.is(Errc::overloaded); stored = expect(cluster.call(node, request)))
      cluster.world().run_for(100ms);
    TRY(stored);
  }
  return await_rest(cluster);
}

}  // namespace varde::sim
