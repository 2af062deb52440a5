#include "host/host.h"

#include "api/admin/health.h"
#include "api/http/call.h"
#include "base/counted.h"
#include "base/env/planned_stop.h"
#include "coordinator/database.h"
#include "coordinator/tokens.h"
#include "host/forwarder.h"
#include "host/readiness.h"
#include "host/shares.h"
#include "shard/guest/view_board.h"
#include "shard/overview/remnants.h"
#include "shard/shards.h"
#include "store/cache/block_cache.h"

namespace varde {
namespace {

constexpr Duration kJoiningTime = 400ms;  // What a request can spare of its ten seconds.

// Half of the memory caches blocks, and a quarter holds writes. Requests and overviews take the rest.
uint64_t cache_bytes(const HostConfig& config) { return config.memory_bytes / 2; }
uint64_t overview_bytes(const HostConfig& config) { return config.memory_bytes / 20; }

catalog::Member::Config member_config(const HostConfig& config) {
  ReplicaOptions replicas = config.replicas.value_or(ReplicaOptions{.memory_bytes = config.memory_bytes / 4});
  replicas.verify_file = verify_file;
  replicas.replaces_a_disk = config.replaces_a_disk;
  replicas.awaits_peers = config.awaits_peers;
  replicas.node = config.records;
  replicas.lanes = config.lanes;
  return {.node = {node_of(config.id), config.url, config.peer_address, config.zone, config.lanes,
                   NodeInfo::State::active, config.certificate, config.release},
          .seeds = config.seeds,
          .awaited_urls = config.awaited_urls,
          .founding = config.founding,
          .replicas = std::move(replicas)};
}

}  // namespace

std::shared_ptr<MemoryBudget> budget_of(uint64_t memory_bytes) {
  return std::make_shared<MemoryBudget>(memory_bytes / 5);
}

std::shared_ptr<ViewBoard> view_board_for(uint8_t lanes) {
  return lanes > 1 ? std::make_shared<ViewBoard>() : nullptr;
}

struct Host::Parts {
  Parts(Env& env, const HostConfig& config)
      : env(env),
        access(config.access),
        certificate(config.certificate),
        rpc(env, config.id, config.release.format),
        files(env),
        cache(make_block_cache(env, cache_bytes(config))),
        member(rpc, files, member_config(config)),
        shards(rpc, member.router(), member.catalog(), member.replicas().vitals(),
               member.replicas().quorums(), member.replicas().bulletin(), {env, files, cache}, config.views),
        readiness(rpc, member, config.lanes) {}

  // Whatever may be waiting inside a machine goes before the machines, and they go before their shards.
  ~Parts() {
    files.keep_all();
    rpc.stop();
    api.reset();
    database.reset();
    shards.stop();
    member.stop();
  }

  Status start(const HostConfig& config) {
    TRY(member.start({
        .first_checkpoint = Shards::first_checkpoint,
        .open = [this](Group& group, const Checkpoint& checkpoint) { return shards.open(group, checkpoint); },
        .led = {.take_stirred = [this](bool all) { return shards.take_unreported(all); },
                .report = [this](GroupId shard) { return shards.report(shard); }},
        .split_at = [this](Key key, Instant deadline) { return shards.split_at(key, deadline); },
    }));
    shards.readers().start({
        .borrow = [this](GroupId shard, HostId leader) { return member.replicas().borrow(shard, leader); },
        .has_disk_trouble = [this] { return !member.replicas().trouble().empty(); },
        .memory_bytes = config.memory_bytes / 50,
    });
    serve_remnants(env, member.router(), member.replicas());
    database.emplace(rpc, member.router(), member.catalog(),
                     config.budget ? config.budget : budget_of(config.memory_bytes), overview_bytes(config),
                     config.largest_commit);
    api.emplace(Services{env, *database, member.catalog(), member.admin(), access ? &*access : nullptr});
    return Done{};
  }

  // After an override, the operator has given up what the cluster had beyond this disk.
  bool lacks_the_growth_of(const HttpRequest& request) {
    const catalog::CatalogClient& catalog = member.catalog();
    return !catalog.has_grown() && catalog.state().overrides.empty() &&
           is_session_of(Signer::grown, catalog.view().secret, find_header(request.headers, "varde-session"));
  }

  // A cluster's present catalogue knows of all its growth. So one that does not is on an old disk.
  Task<Status> weigh_session(const HttpRequest& request) {
    CO_TRY(co_await member.catalog().refresh(env.now() + kJoiningTime));
    if (!lacks_the_growth_of(request)) co_return Done{};
    member.replicas().diverge(fmt::format(
        "node {} was started from an old copy of its disk: a client's session is from after the cluster grew",
        node_of(rpc.self())));
    co_return Error{Errc::unavailable, member.replicas().divergence()};
  }

  Env& env;
  std::optional<Access> access;
  CertificateId certificate;
  Rpc rpc;
  FilePool files;
  std::shared_ptr<BlockCache> cache;
  catalog::Member member;
  Shards shards;
  Readiness readiness;
  std::optional<Database> database;
  std::optional<Api> api;
  std::optional<Forwarder> forwarder;
  size_t requests = 0;
};

Host::Host(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {
  parts_->forwarder.emplace(
      parts_->rpc, parts_->member.router(), parts_->member.catalog(),
      [this](const HttpRequest& request, Instant began) { return serve(request, began); });
}

Host::~Host() = default;

Result<std::unique_ptr<Host>> Host::open(Env& env, HostConfig config) {
  auto parts = std::make_unique<Parts>(env, config);
  TRY(parts->start(config));
  return std::unique_ptr<Host>(new Host(std::move(parts)));
}

Task<HttpResponse> Host::handle(const HttpRequest& request) {
  const HostId better = parts_->forwarder->destination(request);
  return better == kNoHost ? serve(request, parts_->env.now()) : forward(better, request);
}

Task<HttpResponse> Host::forward(HostId to, const HttpRequest& request) {
  const Counted in_progress(parts_->requests);
  co_return co_await parts_->forwarder->forward(to, request);
}

Task<HttpResponse> Host::serve(const HttpRequest& request, Instant began) {
  const Counted in_progress(parts_->requests);
  if (const std::string& divergence = parts_->member.replicas().divergence(); !divergence.empty())
    co_return with_blank_session(api::problem(Error{Errc::unavailable, divergence}));
  auto& catalog = parts_->member.catalog();
  const bool has_view = catalog.has_view() || co_await catalog.await_view(parts_->env.now() + kJoiningTime);
  if (catalog.too_old())
    co_return with_blank_session(api::problem(Error{Errc::unavailable, parts_->rpc.why_too_old()}));
  if (!has_view) {
    co_return with_blank_session(api::problem(Error{Errc::unavailable, catalog.why_no_view()}));
  }
  if (is_check_of("/ready", request)) {
    if (parts_->member.replicas().is_walled_in()) {
      co_return with_blank_session(api::problem(Error{
          Errc::unavailable, "most of this node's links lose large packets: check its network and its MTU"}));
    }
    if (co_await parts_->readiness.is_in_touch()) co_return all_is_well();
    co_return with_blank_session(api::problem(Error{
        Errc::unavailable, "this node reaches neither the catalogue nor the leaders of most of its shards"}));
  }
  if (parts_->lacks_the_growth_of(request)) {
    if (const Status current = co_await parts_->weigh_session(request); !current)
      co_return with_blank_session(api::problem(current.error()));
  }
  co_return co_await parts_->api->handle(request, began);
}

Share Host::share_of(const HttpRequest& request) const {
  return varde::share_of(request, parts_->member.router().map());
}

Task<> Host::retire() {
  const Instant deadline = parts_->env.now() + kLongestStop;
  parts_->member.catalog().retire();
  if (parts_->database) parts_->database->retire();
  co_await parts_->member.replicas().retire();
  while (parts_->requests > 0 && parts_->env.now() < deadline) co_await sleep(parts_->env, 5ms);
}

void Host::for_each_group(FunctionRef<void(const Group&)> visit) const {
  parts_->member.replicas().for_each([&](const Group& group, Machine* /*machine*/) { visit(group); });
}

void Host::for_each_catalogue(FunctionRef<void(const catalog::Editions&)> visit) const {
  parts_->member.catalog().for_each_copy(visit);
}

Task<> Host::seal() { return parts_->member.replicas().seal(); }

// What its own catalogue says is no sign of another history.
void Host::hear_of_expulsion() {
  if (!parts_->member.catalog().view().barred.covers(node_of(parts_->rpc.self()), parts_->certificate))
    parts_->member.replicas().hear_of_expulsion();
}

FollowerStats Host::follower_stats() const { return parts_->shards.follower_stats(); }

Format Host::format() const { return parts_->member.catalog().format(); }

uint64_t Host::cached_bytes() const { return parts_->cache->bytes(); }

ReplicaStats Host::stats() const { return parts_->member.replicas().stats(); }

}  // namespace varde
