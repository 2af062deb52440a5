// A simulated cluster for tests: real replication, catalogue and routing, under shards that hold no data.
#pragma once

#include <gtest/gtest.h>

#include "catalog/member.h"
#include "simenv/world.h"

namespace varde::catalog {

// Splits the shard at `key`, unless it begins there.
struct Cut {
  static constexpr Verb kVerb = 64;
  using Reply = Done;
  Key key = 0;
};

class TestNode {
 public:
  TestNode(sim::SimEnv& env, Member::Config config, const std::function<double(KeyRange)>& load)
      : env(env), rpc(env, env.id()), files(env), member(rpc, files, std::move(config)) {
    member.router().serve<Cut>([this](const Cut& cut) { return serve(cut); });
    member.router().set_local_knowledge([this](Key key) {
      std::vector<ShardInfo> known;
      for (const auto& [id, shard] : shards_) {
        if (shard->extent.first.contains(key)) known.push_back(shard->info());
      }
      return known;
    });
    EXPECT_TRUE(member.start({
        .first_checkpoint = [](KeyRange keys) { return Checkpoint{encode(Extent{keys, 1})}; },
        .open =
            [this](Group& group, const Checkpoint& from) {
              return std::make_unique<EmptyShard>(*this, group, decode_trusted<Extent>(from.state));
            },
        .led = {.take_stirred =
                    [this](bool /*all*/) {
                      const auto ids = std::views::keys(shards_);
                      return std::vector(ids.begin(), ids.end());
                    },
                .report = [this, &load](GroupId id) -> std::optional<ShardReport> {
                  const EmptyShard* shard = shards_.contains(id) ? shards_.at(id) : nullptr;
                  if (shard == nullptr || !shard->leading) return std::nullopt;
                  return ShardReport{.info = shard->info(), .load = load(shard->extent.first)};
                }},
        .split_at = [this](Key key, Instant deadline) { return member.router().call(Cut{key}, deadline); },
    }));
  }
  ~TestNode() { member.stop(); }

  sim::SimEnv& env;
  Rpc rpc;
  FilePool files;
  Member member;

 private:
  using Extent = std::pair<KeyRange, uint64_t>;  // With its epoch.

  struct EmptyShard final : Machine {
    EmptyShard(TestNode& node, Group& group, Extent extent)
        : node(node), group(group), id(group.id()), extent(extent) {
      node.shards_.try_emplace(id, this);
    }
    ~EmptyShard() override {
      std::erase_if(node.shards_, [&](const auto& shard) { return shard.second == this; });
    }

    void apply(BytesView command) override {
      const auto [key, child] = decode_trusted<std::pair<Key, GroupId>>(command);
      auto& [keys, epoch] = extent;
      if (!keys.contains(key) || key == keys.begin) return;
      const Extent right{{key, std::exchange(keys.end, key)}, ++epoch};
      group.fork(child, [&](Group& forked) { return std::make_unique<EmptyShard>(node, forked, right); });
      if (leading) node.member.catalog().report_soon();
    }
    void lead() override {
      leading = true;
      node.member.catalog().report_soon();
    }
    void follow() override { leading = false; }
    Future<Result<Checkpoint>> checkpoint() override {
      Future<Result<Checkpoint>> done(node.env);
      done.set(Checkpoint{encode(extent)});
      return done;
    }
    [[nodiscard]] ShardInfo info() const {
      return {id,           extent.first,  extent.second, group.members().version, group.members().voters,
              group.term(), group.leader()};
    }

    TestNode& node;
    Group& group;
    GroupId id;
    Extent extent;
    bool leading = false;
  };

  Task<Status> serve(Cut cut) {
    for (const auto& [id, shard] : shards_) {
      if (!shard->leading || !shard->extent.first.contains(cut.key)) continue;
      if (shard->extent.first.begin == cut.key) co_return co_await shard->group.confirm();
      CO_TRY(co_await shard->group.propose(encode(std::pair(cut.key, env.random().next() >> 12))));
      break;
    }
    co_return Error{Errc::moved};
  }

  std::map<GroupId, EmptyShard*> shards_;
};

// Node n is in zone n % 3, and knows only of node 1 and the other founders.
class TestCluster : public testing::Test {
 protected:
  TestCluster() { world_.addresses_needed = true; }
  ~TestCluster() override {
    while (!nodes_.empty()) crash(nodes_.begin()->first);
  }

  void found(NodeId nodes, Settings settings = {}) {
    for (NodeId id = 1; id <= (nodes < 3 ? 1 : 3); ++id) founders_.push_back(id);
    for (NodeId id = 1; id <= nodes; ++id) {
      start(id,
            id <= founders_.size() ? std::optional(Founding{founders_, settings, "secret"}) : std::nullopt);
    }
  }
  void start(NodeId id, std::optional<Founding> founding = {}) {
    sim::SimEnv& env = world_.host(host_id(id, 0));
    if (!env.up()) env.restart();
    Member::Config config{.node = {id, "url", fmt::format("peer{}", id), fmt::format("zone{}", id % 3)},
                          .founding = std::move(founding),
                          .replicas = {.log_bytes = 256 << 10, .reserve_bytes = 0}};
    config.node.release.format = kFormat;
    config.node.certificate = certificate_;
    for (const NodeId seed : founders_) config.seeds.push_back({seed, fmt::format("peer{}", seed)});
    nodes_[id] = std::make_unique<TestNode>(env, std::move(config), load_);
  }
  void crash(NodeId id, sim::Crash how = sim::Crash::process) {
    nodes_.at(id)->env.crash(how);
    nodes_.erase(id);
  }

  CatalogClient& catalog(NodeId id) { return nodes_.at(id)->member.catalog(); }
  Admin& admin(NodeId id) { return nodes_.at(id)->member.admin(); }
  Instant soon(NodeId id) { return nodes_.at(id)->env.now() + 8s; }
  template <class T>
  T run(NodeId id, Task<T> task) {
    return world_.run(nodes_.at(id)->env, std::move(task)).value();
  }

  Status reach(NodeId from, Key key) { return run(from, admin(from).split_at(key, soon(from))); }
  void split_into(Key shards) {
    for (Key key = 1; key < shards - 1; ++key) ASSERT_TRUE(reach(1, key));
  }
  ClusterStatus status() {
    const NodeId id = nodes_.begin()->first;
    return run(id, admin(id).status(soon(id)));
  }
  [[nodiscard]] bool within(Duration limit, FunctionRef<bool(const ClusterStatus&)> holds) {
    for (const Duration end = world_.now() + limit; world_.now() < end; world_.run_for(100ms)) {
      const ClusterStatus now = status();
      if (now.catalog_trouble.empty() && holds(now)) return true;
    }
    return false;
  }

  sim::World world_{1};
  std::function<double(KeyRange)> load_ = [](KeyRange /*keys*/) { return 0; };
  CertificateId certificate_ = 0;  // Of the nodes that start from now on.
  std::vector<NodeId> founders_;
  std::map<NodeId, std::unique_ptr<TestNode>> nodes_;
};

}  // namespace varde::catalog
