#include "check/workload.h"

#include "check/approval.h"
#include "check/archivist.h"
#include "check/draw.h"
#include "check/syncer.h"
#include "check/tablet.h"
#include "check/team.h"
#include "check/viewer.h"

namespace varde::check {
namespace {

// Within this time a node answers or drops a request, and locks that nobody tends are released.
constexpr Duration kPromisedTime = 10s;

}  // namespace

User& Workload::add_user(bool uses_token) {
  return users_.emplace_back(recorder_, users_.size() + 1, uses_token);
}

Task<bool> Workload::set_up() {
  User& user = add_user(false);
  user.patience = 30s;
  const bool calm = std::exchange(recorder_.options.calm, false);  // The cluster may still be forming.
  for (const std::string_view layer : {kLayerNames[0], kLayerNames[1], kLayerNames[2], kMarks}) {
    const std::string body =
        fmt::format(R"({{"id":"{}"{}}})", collection_name(layer),
                    layer == kLayerNames[static_cast<size_t>(Layer::parcels)] ? R"(,"ids":"client")" : "");
    if ((co_await user.ask(post("/collections", body), {201, 409})).status == 0) co_return false;
  }
  if (recorder_.options.accounts && !co_await set_up_approval(user)) co_return false;
  Fixer& fixer = fixers_.emplace_back(user);
  const Area map = whole_map(recorder_.options);
  for (int32_t rounds = map.east * map.north / 400 + 1; rounds > 0; --rounds) {
    Transaction transaction;
    while (transaction.writes.size() < 8) {
      const Write write = draw_insert(user.random(), draw_area(user.random(), map, 32));
      if (write.ref.id.empty() || transaction.writes.empty()) transaction.writes.push_back(write);
    }
    co_await fixer.commit(std::move(transaction), {});
  }
  Transaction crowd;
  while (crowd.writes.size() < recorder_.options.crowd) crowd.writes.push_back(draw_road(user.random(), map));
  if (!crowd.writes.empty()) co_await fixer.commit(std::move(crowd), {});
  std::vector<Item> ballast;
  while (ballast.size() < recorder_.options.ballast)
    ballast.push_back({Shape{.bounds = draw_area(user.random(), map, 1)}});
  if (!ballast.empty()) co_await user.ask(post("/transactions", transaction_body({}, {}, ballast)), {200});
  if (recorder_.options.blanket) co_await demand_progress(user);
  recorder_.options.calm = calm;
  co_return true;
}

Task<> Workload::keep_busy(User& user, std::function<Task<>()> step) {
  while (!recorder_.stopping) {
    co_await step();
    co_await user.think();
  }
}

void Workload::start() {
  const WorkloadOptions& options = recorder_.options;
  Random random(options.seed);
  for (uint32_t count = 0; count < options.fixers; ++count) {
    User& user = add_user(random.chance(0.5));
    if (random.chance(0.7)) user.patience = 0s;  // It turns to other shards while one is away.
    busy_.spawn(keep_busy(user, [&fixer = fixers_.emplace_back(user)] { return fixer.step(); }));
  }
  for (uint32_t count = 0; count < options.editors; ++count) {
    User& user = add_user(random.chance(0.5));
    busy_.spawn(keep_busy(user, [&editor = editors_.emplace_back(user)] { return editor.step(); }));
  }
  if (options.accounts) {
    User& user = add_user(random.chance(0.5));
    busy_.spawn(keep_busy(user, [&user] { return try_to_bypass_approval(user); }));
  }
  for (uint32_t count = 0; count < options.archivists; ++count) {
    User &pinner = add_user(random.chance(0.5)), &visitor = add_user(random.chance(0.5));
    busy_.spawn(keep_busy(
        pinner, [&] { return read_a_pin(pinner, pinner.random().between(0s, 200 * options.think_time)); }));
    busy_.spawn(keep_busy(
        visitor, [&] { return visitor.random().chance(0.1) ? follow_changes(visitor) : revisit(visitor); }));
  }
  if (options.history > 0s) {
    User& user = add_user(random.chance(0.5));
    busy_.spawn(keep_busy(user, [&historian = historian_.emplace(user)] { return historian.step(); }));
  }
  if (options.accounts) busy_.spawn(work_in_teams(add_user(true)));
}

void Workload::start_viewer() {
  for (const bool uses_token : {false, true}) {
    User& user = add_user(uses_token);
    busy_.spawn(keep_busy(user, [&user] { return view_a_tile(user); }));
  }
}

void Workload::start_syncs() {
  for (const bool uses_token : {false, true}) {
    User& user = add_user(uses_token);
    busy_.spawn(keep_busy(user, [&user] { return sync_a_district(user); }));
  }
}

void Workload::start_tablets() {
  const auto keep_browsing = [](User& user) -> Task<> {
    while (!user.recorder().stopping) co_await browse(user);
  };
  for (int count = 0; count < 12; ++count) {
    User& user = add_user(/*uses_token=*/count > 1);
    user.patience = 0s;
    busy_.spawn(keep_browsing(user));
  }
}

// A feature that covers the map needs the vote of every shard on it, and a new parcel that of one off it.
Task<> Workload::demand_progress(User& user) {
  Write write = draw_road(user.random(), whole_map(recorder_.options));
  write.ref = {Layer::parcels, fmt::format("probe-{:x}", user.random().next())};
  write.item.shape = {Shape::Kind::rectangle, whole_map(recorder_.options), 1};
  Write beside = write;
  beside.ref = {Layer::roads};
  if (!co_await fixers_.emplace_back(user).commit({.writes = {write, beside}}, {})) {
    user.complain("progress", "the map cannot be written, long after the last fault");
  }
}

Task<Done> Workload::finish() {
  Gateway& gateway = recorder_.gateway;
  stop();
  co_await gateway.sleep(kPromisedTime);
  recorder_.options.calm = true;
  User& auditor = add_user(false);
  co_await demand_progress(auditor);

  while (busy_.size() > 0) co_await gateway.sleep(100ms);
  co_await gateway.sleep(std::max(recorder_.last_doubt + kPromisedTime - gateway.now(), 0ns));
  for (Fixer& fixer : fixers_) {
    if (!co_await fixer.settle()) co_return Done{};
  }
  for (Editor& editor : editors_) {
    if (!co_await editor.settle()) co_return Done{};
  }
  if (historian_ && !co_await historian_->settle()) co_return Done{};
  for (const Layer layer : kLayers) {
    const std::optional<Evidence> all =
        co_await auditor.search({{.layer = layer, .area = everywhere(recorder_.options)}});
    if (!all) co_return Done{};
    recorder_.history.reads.push_back(all->read);
  }
  recorder_.history.settled = true;
  co_return Done{};
}

}  // namespace varde::check
