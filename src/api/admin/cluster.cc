// The cluster's state, and the operator's routes.
#include "api/admin/archive.h"
#include "api/collection/dataset.h"
#include "api/http/json_object.h"
#include "api/http/json_stream.h"
#include "api/old/damage.h"
#include "api/routes.h"
#include "catalog/admin.h"
#include "catalog/cache/view.h"

namespace varde::api {
namespace {

using Members = std::vector<JsonText::Member>;

constexpr size_t kMaxSplits = 1024;

JsonText node_id(HostId host) { return host == kNoHost ? JsonText(nullptr) : node_of(host); }

// Where features can be. Degrees and metres share one plane, which is far larger than the world.
Box inhabited_plane(const CatalogView& view) {
  constexpr double kReach = 1 << 25;
  return has_projected_collection(view) ? Box{-kReach, -kReach, kReach, kReach} : kWorld;
}

JsonText clipped_box(const GridBox& cells, const Box& plane) {
  if (!cells.touches(to_grid(plane))) return nullptr;
  const Box box = from_grid(cells.clipped(kWholeMap));
  const auto x = [&](double value) { return std::clamp(value, plane.min_x, plane.max_x); };
  const auto y = [&](double value) { return std::clamp(value, plane.min_y, plane.max_y); };
  return Box{x(box.min_x), y(box.min_y), x(box.max_x), y(box.max_y)};
}

JsonText describe(KeyRange keys) { return JsonText::array({format_hex(keys.begin), format_hex(keys.end)}); }

JsonText describe(const ShardInfo& shard, const Box& plane, Members more = {}) {
  more.insert(more.begin(), {{"id", shard.id},
                             {"bbox", clipped_box(bounds_of(shard.keys), plane)},
                             {"keys", describe(shard.keys)},
                             {"leader", node_id(shard.leader)},
                             {"replicas", JsonText::array_of(shard.replicas, node_id)},
                             {"readers", JsonText::array_of(shard.readers, node_id)}});
  return JsonText::object(more);
}

JsonText describe(const NodeInfo& node, Members more) {
  more.insert(more.begin(), {{"id", node.id},
                             {"url", node.url},
                             {"peer", node.peer_address},
                             {"zone", unless_empty(node.zone)},
                             {"threads", node.lanes},
                             {"version", unless_empty(node.release.version)},
                             {"format", node.release.format},
                             {"draining", node.state == NodeInfo::State::draining}});
  return JsonText::object(more);
}

JsonText known_nodes(const Call& call) {
  return JsonText::array_of(call.admin.known_nodes(),
                            [](const NodeInfo& node) { return describe(node, {}); });
}

JsonText describe(const Pin& pin, Timestamp taken, const Box& plane) {
  constexpr std::array<std::string_view, 5> kKinds{"snapshot", "workspace", "review", "cursor", "backup"};
  return JsonText::object({{"kind", kKinds.at(static_cast<size_t>(pin.kind))},
                           {"owner", format_hex(pin.owner)},
                           {"snapshot", pin.at},
                           {"taken", taken},
                           {"bbox", pin.area ? clipped_box(*pin.area, plane) : JsonText()}});
}

JsonText describe(const Settings& settings) {
  return JsonText::object({{"replicas", settings.replicas},
                           {"shardFeatures", settings.shard_features},
                           {"shardBytes", settings.shard_bytes},
                           {"copyBytes", settings.copy_bytes},
                           {"recentSeconds", seconds(settings.recent_window)},
                           {"retrySeconds", seconds(settings.retry_window)},
                           {"undoSeconds", seconds(settings.undo_window)},
                           {"undeleteSeconds", seconds(settings.undelete_window)},
                           {"repairSeconds", seconds(settings.repair_after)},
                           {"fewestReaders", settings.fewest_readers},
                           {"mostReaders", settings.most_readers},
                           {"leaderZone", settings.leader_zone},
                           {"awaitsRestore", settings.awaits_restore ? JsonText(true) : JsonText()}});
}

Result<Settings> patched(Settings settings, BytesView patch) {
  JsonParser parser;
  const JsonObject body = TRY(JsonObject::parse(
      parser, patch,
      {"replicas", "shardFeatures", "shardBytes", "copyBytes", "recentSeconds", "retrySeconds", "undoSeconds",
       "undeleteSeconds", "repairSeconds", "fewestReaders", "mostReaders", "leaderZone", "awaitsRestore"}));
  for (const auto& [name, count] : {std::pair("replicas", &settings.replicas),
                                    {"fewestReaders", &settings.fewest_readers},
                                    {"mostReaders", &settings.most_readers}}) {
    const uint64_t given = TRY(body.find<uint64_t>(name)).value_or(*count);
    *count = static_cast<uint32_t>(std::min<uint64_t>(given, UINT32_MAX));
  }
  settings.shard_features = TRY(body.find<uint64_t>("shardFeatures")).value_or(settings.shard_features);
  settings.shard_bytes = TRY(body.find<uint64_t>("shardBytes")).value_or(settings.shard_bytes);
  settings.copy_bytes = TRY(body.find<uint64_t>("copyBytes")).value_or(settings.copy_bytes);
  settings.recent_window = TRY(body.find<Duration>("recentSeconds")).value_or(settings.recent_window);
  settings.retry_window = TRY(body.find<Duration>("retrySeconds")).value_or(settings.retry_window);
  settings.undo_window = TRY(body.find<Duration>("undoSeconds")).value_or(settings.undo_window);
  settings.undelete_window = TRY(body.find<Duration>("undeleteSeconds")).value_or(settings.undelete_window);
  settings.repair_after = TRY(body.find<Duration>("repairSeconds")).value_or(settings.repair_after);
  settings.leader_zone = TRY(body.find<std::string_view>("leaderZone")).value_or(settings.leader_zone);
  settings.awaits_restore = TRY(body.find<bool>("awaitsRestore")).value_or(settings.awaits_restore);
  return settings;
}

Result<NodeId> named_node(const Call& call) {
  const auto node = parse_number<NodeId>(call.id);
  if (!node) return fail(Errc::not_found, "there is no node '{}'", call.id);
  return *node;
}

Result<std::vector<Key>> parse_splits(BytesView text) {
  JsonParser parser;
  const JsonObject body = TRY(JsonObject::parse(parser, text, {"keys"}));
  std::vector<Key> keys;
  for (const std::string& digits : TRY(body.require<std::vector<std::string>>("keys"))) {
    const std::optional<Key> key = parse_hex(digits);
    if (!key || *key == kEndKey) return fail(Errc::invalid, "'{}' is not a key of 16 hex digits", digits);
    keys.push_back(*key);
  }
  if (keys.size() > kMaxSplits) return fail(Errc::too_large, "one request takes at most {} keys", kMaxSplits);
  std::ranges::sort(keys);
  return keys;
}

// A shard splits once at a time, so the middle goes first and the two halves then proceed side by side.
Task<Status> split_at_all(Call& call, std::span<const Key> keys) {
  if (keys.empty()) co_return Done{};
  const size_t middle = keys.size() / 2;
  CO_TRY(co_await call.admin.split_at(keys[middle], call.deadline()));
  std::vector<Task<Status>> halves;
  halves.push_back(split_at_all(call, keys.first(middle)));
  halves.push_back(split_at_all(call, keys.subspan(middle + 1)));
  for (const Status& half : co_await all(call.env, std::move(halves))) CO_TRY(half);
  co_return Done{};
}

}  // namespace

Reply get_cluster(Call& call) {
  const ClusterStatus status = co_await call.admin.status(call.env.now() + kCatalogPatience);
  std::vector<KeyRange> lost;
  if (status.mending) lost = co_await call.admin.lost_areas();
  const std::set<NodeId> awaited = co_await call.admin.awaited_nodes(status);
  const CatalogView& view = call.catalog.view();
  const Box plane = inhabited_plane(view);
  const auto describe_link = [](const BrokenLink& link) {
    return JsonText::object({{"to", link.to}, {"via", link.via == 0 ? JsonText() : JsonText(link.via)}});
  };
  const JsonText nodes = JsonText::array_of(status.nodes, [&](const NodeStatus& node) {
    return describe(node.info, {{"up", node.up},
                                {"replicas", node.replicas},
                                {"leaders", node.leaders},
                                {"waiting", node.waiting},
                                {"cutOff", node.cut_off},
                                {"behind", node.behind.replicas},
                                {"behindBytes", node.behind.bytes},
                                {"brokenLinks", JsonText::array_of(node.broken_links, describe_link)},
                                {"awaited", awaited.contains(node.info.id)},
                                {"freeBytes", node.free_bytes},
                                {"load", node.load},
                                {"trouble", unless_empty(node.trouble)},
                                {"warning", unless_empty(node.warning)}});
  });
  const auto area = [&](KeyRange keys) {
    return JsonText::object({{"id", format_hex(keys.begin) + "-" + format_hex(keys.end)},
                             {"bbox", clipped_box(bounds_of(keys), plane)},
                             {"keys", describe(keys)}});
  };
  const JsonText shards = JsonText::array_of(status.shards, [&](const ShardReport& shard) {
    return describe(shard.info, plane,
                    {{"features", shard.features},
                     {"oldVersions", shard.old_versions},
                     {"prepared", shard.prepared},
                     {"bytes", shard.bytes},
                     {"historyBytes", shard.history_bytes},
                     {"load", shard.load},
                     {"cleanedTo", shard.cleaned_horizon},
                     {"lost", shard.lost.empty() ? JsonText() : JsonText::array_of(shard.lost, area)}});
  });
  const JsonText catalogue =
      JsonText::object({{"leader", node_id(status.catalog_leader)},
                        {"replicas", JsonText::array_of(status.catalog_replicas, node_id)},
                        {"trouble", unless_empty(status.catalog_trouble)}});
  std::vector<std::pair<Pin, Timestamp>> pins;
  pins.reserve(view.pins.size());
  for (const auto& [at, pin] : view.pins) pins.emplace_back(pin, view.history.date_of(at));
  JsonText rest = JsonText::object(
      {{"name", cluster_name(view.secret)},
       {"format", status.format},
       {"edition", view.edition},
       {"clock", call.admin.clock()},
       {"wallClock", call.env.wall_clock()},
       {"nodes", nodes},
       {"shards", shards},
       {"catalogue", catalogue},
       {"replicasDue", status.replicas_due},
       {"moves", status.moves},
       {"mending", status.mending},
       {"overridden", !view.history.overrides.empty()},
       {"lostAreas", JsonText::array_of(lost, area)},
       {"closedCollections", describe_closed(view)},
       {"settings", describe(view.settings)},
       {"archive", describe_archive(call)},
       {"horizon", view.horizon},
       {"readableFrom", std::max(view.horizon, view.restore ? view.restore->resumed : kNever)}});
  co_return respond_with_each(std::move(rest), "pins", std::move(pins),
                              [plane](const auto& pin) { return describe(pin.first, pin.second, plane); });
}

Reply get_cluster_nodes(Call& call) {
  Members members;
  if (CO_TRY(call.flag("confirm", false))) {
    const std::vector<NodeId> missed = CO_TRY(co_await call.admin.announce(call.deadline()));
    members.push_back({"unconfirmed", JsonText::array_of(missed, std::identity())});
  }
  const JsonText removed = JsonText::array_of(call.catalog.view().barred.nodes, std::identity());
  members.insert(members.begin(), {{"nodes", known_nodes(call)}, {"removed", removed}});
  co_return respond(200, JsonText::object(members));
}

Reply get_cluster_routes(Call& call) {
  const Box plane = inhabited_plane(call.catalog.view());
  const JsonText shards = JsonText::array_of(call.admin.known_shards(), [&](const ShardInfo& shard) {
    return describe(shard, plane, {{"thread", shard.leader == kNoHost ? JsonText() : lane_of(shard.leader)}});
  });
  co_return respond(200, JsonText::object({{"nodes", known_nodes(call)}, {"shards", shards}}));
}

Reply admit_node(Call& call) {
  const Admission admission = CO_TRY(co_await call.admin.admit_node(call.deadline()));
  const JsonText seeds = JsonText::array_of(admission.seeds, [](const NodeAddress& seed) {
    return JsonText::object({{"id", seed.id}, {"peer", seed.peer}});
  });
  co_return respond(201, JsonText::object({{"id", admission.id},
                                           {"cluster", cluster_name(call.catalog.view().secret)},
                                           {"format", call.catalog.view().format},
                                           {"seeds", seeds}}));
}

Reply drain_node(Call& call) {
  const NodeId node = CO_TRY(named_node(call));
  CO_TRY(co_await call.admin.drain_node(node, call.request.method == "PUT", call.errand(call.deadline())));
  co_return no_content();
}

Reply remove_node(Call& call) {
  const NodeId node = CO_TRY(named_node(call));
  CO_TRY(co_await call.admin.remove_node(node, call.errand(call.deadline())));
  co_return no_content();
}

Reply trust_disk(Call& call) {
  const NodeId node = CO_TRY(named_node(call));
  JsonParser parser;
  const JsonObject body = CO_TRY(JsonObject::parse(parser, call.request.body, {"acceptLoss"}));
  if (!CO_TRY(body.find<bool>("acceptLoss")).value_or(false)) {
    co_return Error{
        Errc::invalid,
        "if this disk is older than it should be, acknowledged commits will be lost. Bring back the "
        R"(other nodes if you can; otherwise repeat this with the body {"acceptLoss": true})"};
  }
  const uint64_t resumed = CO_TRY(co_await call.admin.trust_disk(node));
  co_return respond(200, JsonText::object({{"replicas", resumed}}));
}

Reply accept_loss(Call& call) {
  const std::string_view id = call.id;
  const size_t dash = id.find('-');
  const std::optional<Key> begin = parse_hex(id.substr(0, dash)), end = parse_hex(id.substr(dash + 1));
  if (!begin || !end) co_return fail(Errc::not_found, "'{}' is not the id of a lost area", id);
  CO_TRY(co_await call.admin.accept_loss({*begin, *end}, call.deadline()));
  co_return no_content();
}

Reply get_settings(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  co_return respond(200, describe(call.catalog.view().settings));
}

Reply patch_settings(Call& call) {
  const Instant deadline = call.deadline();
  CO_TRY(co_await call.catalog.refresh(deadline));
  for (;;) {
    const Settings settings = CO_TRY(patched(call.catalog.view().settings, call.request.body));
    const std::string& zone = settings.leader_zone;
    if (!zone.empty() && zone != call.catalog.view().settings.leader_zone &&
        std::ranges::count(call.admin.known_nodes(), zone, &NodeInfo::zone) == 0)
      co_return fail(Errc::unprocessable, "no node is in a zone called {:?}", zone);
    const Status changed =
        co_await call.admin.change_settings(settings, call.errand(deadline, describe(settings).text()));
    if (changed.is(Errc::stale)) continue;
    CO_TRY(changed);
    co_return respond(200, describe(settings));
  }
}

Reply split_shards(Call& call) {
  const std::vector<Key> keys = CO_TRY(parse_splits(call.request.body));
  CO_TRY(co_await split_at_all(call, keys));
  co_return no_content();
}

}  // namespace varde::api
