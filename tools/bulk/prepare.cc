#include "bulk/prepare.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>

#include "api/collection/crs.h"
#include "api/http/url.h"
#include "base/numbers.h"
#include "catalog/placement/grain.h"
#include "map/feature/json.h"

namespace varde {
namespace {

// Half of the sizes at which shards split by default.
constexpr uint64_t kFeaturesPerShard = 125'000, kBytesPerShard = 128 << 20;
constexpr uint64_t kFewestFeaturesPerShard = 20'000, kShardsPerHost = 4;
constexpr size_t kCutsPerRequest = 512, kFewestCutsToShare = 50;

Instant now() { return std::chrono::steady_clock::now(); }

std::vector<Key> missing_cuts(const ClusterMap& map, std::vector<Key> cuts) {
  std::erase_if(cuts, [&](Key cut) {
    const ClusterMap::Shard* shard = map.shard_at(cut);
    return shard != nullptr && shard->keys.begin == cut;
  });
  return cuts;
}

// The pieces of a cut begin on one team. Beyond the few that may stay so, as they do in a small cluster.
size_t huddled_shards(const ClusterMap& map) {
  constexpr size_t kShardsToOneThatStays = 100;
  if (!grain::keeps_teams_apart(map.nodes.size())) return 0;
  size_t huddled = 0;
  for (size_t index = 1; index < map.shards.size(); ++index) {
    const auto has_the_last = [&](NodeId node) {
      return std::ranges::count(map.shards[index - 1].replicas, node) > 0;
    };
    huddled += std::ranges::count_if(map.shards[index].replicas, has_the_last) > 1 ? 1 : 0;
  }
  return huddled - std::min(huddled, map.shards.size() / kShardsToOneThatStays);
}

// A request cuts one shard and goes to its leader, so no node has to reach the others for it.
Async<Status> ask_in_turn(Client& client, std::span<const Key> cuts) {
  while (!cuts.empty()) {
    const ClusterMap::Shard* shard = client.map().shard_at(cuts.front());
    const auto inside =
        std::ranges::lower_bound(cuts, shard != nullptr ? shard->keys.end : kEndKey) - cuts.begin();
    const std::span<const Key> some = cuts.first(std::clamp<size_t>(inside, 1, kCutsPerRequest));
    cuts = cuts.subspan(some.size());
    const Bytes body = fmt::format(R"({{"keys":["{:016x}"]}})", fmt::join(some, R"(",")"));
    const Result<Bytes> split = co_await client.fetch(json_request("POST", "/cluster/splits", body),
                                                      {.near = some.front(), .repeatable = true});
    if (!split) co_return split.error();
  }
  co_return Done{};
}

Async<Status> ask_for_cuts(Client& client, std::span<const Key> cuts, size_t at_once) {
  using boost::asio::experimental::awaitable_operators::operator&&;
  if (at_once < 2 || cuts.size() < 2 * kFewestCutsToShare) co_return co_await ask_in_turn(client, cuts);
  const size_t half = cuts.size() / 2;
  const auto [lower, upper] = co_await (ask_for_cuts(client, cuts.first(half), at_once / 2) &&
                                        ask_for_cuts(client, cuts.subspan(half), at_once / 2));
  co_return lower ? upper : lower;
}

// Full shards spread too, though far more slowly. So the wait ends when things stop improving.
Async<Status> await_spread(Client& client, std::vector<Key> cuts) {
  constexpr Duration kPatience = 6s, kPatienceForCuts = 15s;
  std::pair fewest(SIZE_MAX, SIZE_MAX);
  const auto pause = [&] { return 100ms + 100us * std::ssize(client.map().shards); };
  for (Instant improved = now();
       fewest != std::pair<size_t, size_t>() &&
       now() - improved < 2 * pause() + (fewest.first > 0 ? kPatienceForCuts : kPatience);) {
    co_await sleep_for(pause());
    if (Status known = co_await client.refresh(); !known) co_return known;
    const std::pair left(missing_cuts(client.map(), cuts).size(), misplaced_shards(client.map()));
    if (left < fewest) improved = now();
    fewest = std::min(fewest, left);
  }
  co_return Done{};
}

}  // namespace

// Leaders move as easily during the load, so theirs matter only as a sign that replicas have yet to move.
size_t misplaced_shards(const ClusterMap& map) {
  const size_t hosts = map.hosts();
  if (std::ranges::all_of(map.shards, [&](const auto& shard) { return shard.replicas.size() >= hosts; }))
    return 0;
  std::map<HostId, size_t> led;
  for (const ClusterMap::Shard& shard : map.shards) ++led[host_id(shard.leader, shard.thread.value_or(0))];
  const size_t share = map.shards.size() * 5 / (4 * hosts) + 1;
  size_t misplaced = huddled_shards(map);
  for (const auto& [host, count] : led)
    misplaced += node_of(host) == 0 ? count : count - std::min(count, share);
  return misplaced;
}

std::string short_crs_name(std::string_view name) {
  // A compound URN names its horizontal system first.
  if (name.starts_with("urn:ogc:def:crs,")) name = name.substr(0, name.find(',', name.find(',') + 1));
  const std::string_view code = name.substr(name.find_last_of(":/") + 1);
  if (name.empty() || code == "CRS84" || code == "CRS84h") return {};
  const std::optional<uint32_t> epsg = parse_number<uint32_t>(code);
  if (!epsg || (name != code && !boost::icontains(name, "EPSG"))) return std::string(name);
  const uint32_t flat = api::horizontal_part(*epsg);
  return flat == api::kWgs84 ? "" : fmt::format("EPSG:{}", flat);
}

Async<Result<CollectionShape>> describe_collection(Client& client, std::string name) {
  const Result<Bytes> body =
      co_await client.fetch(json_request("GET", "/collections/" + api::percent_encode(name)));
  if (!body) co_return body.error();
  simdjson::dom::parser parser;
  const auto root = parser.parse(*body);
  const auto text_of = [&](std::string_view member) {
    std::string_view text;
    return root[member].get(text) == simdjson::SUCCESS ? text : "";
  };
  if (!text_of("closed").empty()) co_return Error{Errc::unprocessable, std::string(text_of("closed"))};
  std::vector<Filling> fillings;
  if (simdjson::dom::object generated; root["generated"].get(generated) == simdjson::SUCCESS) {
    for (const auto one : generated) fillings.push_back({std::string(one.key), rules::kind_named(one.value)});
  }
  if (simdjson::dom::element defaults; root["defaults"].get(defaults) == simdjson::SUCCESS) {
    const Bytes stored = CO_TRY(make_feature({}, simdjson::minify(defaults)));
    for (const auto& [key, value] : json::members(Feature(stored).properties()))
      fillings.push_back({json::unquote(key), Filling::Kind::by_default, Bytes(value)});
  }
  co_return CollectionShape{std::move(name), text_of("ids") == "client",
                            short_crs_name(text_of("storageCrs")), rules::Filler(std::move(fillings)),
                            root["joints"].is_array()};
}

Async<Result<CollectionShape>> ensure_collection(Client& client, CollectionShape wanted) {
  Result<CollectionShape> existing = co_await describe_collection(client, wanted.name);
  if (!existing.is(Errc::not_found)) co_return existing;
  Bytes body = R"({"id":)";
  json::append_string(body, wanted.name);
  if (wanted.client_ids) body += R"(,"ids":"client")";
  if (!wanted.crs.empty()) json::append_string(body += R"(,"storageCrs":)", wanted.crs);
  const Result<Bytes> created =
      co_await client.fetch(json_request("POST", "/collections", body + "}"), {.repeatable = true});
  if (!created && !created.is(Errc::conflict)) co_return created.error();
  co_return co_await describe_collection(client, wanted.name);
}

std::vector<Key> plan_cuts(LoadEstimate estimate, size_t hosts) {
  const uint64_t for_hosts = std::min(hosts * kShardsPerHost, estimate.features / kFewestFeaturesPerShard);
  const uint64_t wanted =
      std::max({estimate.features / kFeaturesPerShard, estimate.bytes / kBytesPerShard, for_hosts});
  const auto features = static_cast<double>(estimate.features);
  std::ranges::sort(estimate.sample);
  return grain::cuts_for(estimate.sample, features,
                         features / static_cast<double>(std::max<uint64_t>(wanted, 1)), hosts);
}

Async<Status> spread_shards(Client& client, LoadEstimate estimate, bool ask) {
  if (Status known = co_await client.refresh(); !known) co_return known;
  const size_t hosts = grain::hosts_to_cut_for(client.map().nodes.size(), client.map().hosts());
  co_return co_await spread_shards_at(client, plan_cuts(std::move(estimate), hosts), ask);
}

Async<Status> spread_shards_at(Client& client, std::vector<Key> cuts, bool ask) {
  if (Status known = co_await client.refresh(); !known) co_return known;
  std::ranges::sort(cuts);
  cuts = missing_cuts(client.map(), std::move(cuts));
  if (cuts.empty()) co_return Done{};
  if (!ask) {
    if (Status spread = co_await await_spread(client, cuts); !spread) co_return spread;
    // The loader that was to ask may have stopped, or have known of fewer nodes.
    cuts = missing_cuts(client.map(), std::move(cuts));
    if (cuts.empty()) co_return Done{};
  }
  for (const std::vector<Key>& round : grain::in_rounds(cuts)) {
    if (Status made = co_await ask_for_cuts(client, round, client.map().hosts() / 4); !made) co_return made;
    if (Status spread = co_await await_spread(client, round); !spread) co_return spread;
  }
  co_return Done{};
}

}  // namespace varde
