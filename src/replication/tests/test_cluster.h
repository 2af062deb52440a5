// For tests: hosts in a simulated world that replicate a toy machine, and an oracle that watches them all.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/env/known_to_block.h"
#include "base/hash.h"
#include "replication/replicas.h"
#include "replication/restart/override_names.h"
#include "simenv/world.h"

namespace varde::replica::test {

struct Command {
  uint64_t value = 0;
  GroupId fork = 0;
  Bytes padding;
};

struct Oracle {
  std::map<GroupId, std::vector<uint64_t>> applied;  // The longest history that any replica has reached.
  std::map<GroupId, size_t> acknowledged;
  std::map<std::pair<GroupId, uint64_t>, HostId> leaders;
  std::vector<std::string> violations;
  Duration longest_checkpoint{};  // Each takes a random time up to this, beside its writing.
  std::map<HostId, Duration> delays_of_checkpoints;  // Those of these hosts take so much more.
};

// A list of values. Its checkpoint is one checksummed file.
class ListMachine : public Machine {
 public:
  ListMachine(Oracle& oracle, Rpc& rpc, FilePool& files, Group& group, std::vector<uint64_t> values = {})
      : values(std::move(values)), oracle_(oracle), rpc_(rpc), files_(files), group_(group) {}

  static Result<std::vector<uint64_t>> load(const File& file) {
    Bytes bytes(file.size(), '\0');
    const KnownToBlock loading;
    TRY(file.read(0, bytes.data(), bytes.size()));
    const auto [crc, list] = TRY(decode<std::pair<uint32_t, BytesView>>(bytes));
    if (crc != crc32c(list)) return Error{Errc::io, "bad checksum"};
    return decode<std::vector<uint64_t>>(list);
  }

  void apply(BytesView bytes) override {
    const auto command = decode_trusted<Command>(bytes);
    std::vector<uint64_t>& history = oracle_.applied[group_.id()];
    if (values.size() == history.size()) history.push_back(command.value);
    if (history.at(values.size()) != command.value) violate("applied a different command");
    values.push_back(command.value);
    unflushed_ += bytes.size();
    if (command.fork == 0) return;
    oracle_.applied[command.fork];
    group_.fork(command.fork,
                [&](Group& child) { return std::make_unique<ListMachine>(oracle_, rpc_, files_, child); });
  }

  void lead() override {
    if (std::exchange(leading, true)) violate("led twice");
    const auto key = std::pair(group_.id(), group_.term());
    if (!oracle_.leaders.emplace(key, rpc_.self()).second) violate("is the second leader of its term");
  }

  void follow() override {
    if (!std::exchange(leading, false)) violate("followed twice");
  }

  Future<Result<Checkpoint>> checkpoint() override { return start(rpc_.env(), scope_, save()); }
  [[nodiscard]] uint64_t unflushed_bytes() const override { return unflushed_; }

  void write(Command command, const Future<Status>& done) { scope_.spawn(propose(std::move(command), done)); }
  void read(const Future<Status>& done) { scope_.spawn(confirm(done)); }
  [[nodiscard]] Group& group() const { return group_; }

  std::vector<uint64_t> values;
  bool leading = false;

 private:
  void violate(std::string_view what) {
    oracle_.violations.push_back(
        fmt::format("node {} in group {} {}", node_of(rpc_.self()), group_.id(), what));
  }

  Task<> propose(Command command, Future<Status> done) {
    Status status =
        co_await (command.fork != 0 ? group_.propose_fork(encode(command)) : group_.propose(encode(command)));
    if (status) {
      const size_t count = std::ranges::find(values, command.value) - values.begin() + 1;
      if (count > values.size()) violate("acknowledged what it had not applied");
      oracle_.acknowledged[group_.id()] = std::max(oracle_.acknowledged[group_.id()], count);
    }
    done.set(std::move(status));
  }

  Task<> confirm(Future<Status> done) {
    const size_t acknowledged = oracle_.acknowledged[group_.id()];
    Status status = co_await group_.confirm();
    if (status && values.size() < acknowledged) violate("confirmed a stale state");
    done.set(std::move(status));
  }

  Task<Result<Checkpoint>> save() {
    const Bytes list = encode(values);
    const uint64_t saved = unflushed_;
    if (oracle_.longest_checkpoint > 0ns)
      co_await sleep(rpc_.env(), rpc_.env().random().between(0ns, oracle_.longest_checkpoint));
    if (oracle_.delays_of_checkpoints.contains(rpc_.self()))
      co_await sleep(rpc_.env(), oracle_.delays_of_checkpoints.at(rpc_.self()));
    const FileHandle handle = CO_TRY(files_.create());
    CO_TRY(co_await offload(rpc_.env(), Work::background,
                            [&disk = rpc_.env().disk(), file = handle->file, list]() -> Status {
                              TRY(file->write(0, encode(std::pair(crc32c(list), list))));
                              TRY(file->sync());
                              return disk.sync();
                            }));
    unflushed_ -= saved;
    co_return Checkpoint{"list", {handle}};
  }

  Oracle& oracle_;
  Rpc& rpc_;
  FilePool& files_;
  Group& group_;
  uint64_t unflushed_ = 0;
  Scope scope_;
};

constexpr HostId host(NodeId node) { return host_id(node, 0); }
inline constexpr GroupId kGroup = 7;

class Cluster {
 public:
  static ReplicaOptions small_limits() {
    return {.memory_bytes = 256 << 10, .log_bytes = 64 << 10, .reserve_bytes = 64 << 10};
  }

  // Nodes 1 to `voters` found kGroup.
  explicit Cluster(NodeId voters = 3, NodeId nodes = 3, uint64_t seed = 1,
                   ReplicaOptions options = small_limits(), Format format = kFormat)
      : world(seed), format(format), options_(std::move(options)) {
    spdlog::set_level(std::getenv("VARDE_LOG") != nullptr ? spdlog::level::debug : spdlog::level::off);
    options_.verify_file = [](const File& file) -> Status {
      TRY(ListMachine::load(file));
      return Done{};
    };
    std::vector<HostId> founders;
    for (NodeId node = 1; node <= voters; ++node) founders.push_back(host(node));
    for (NodeId node = 1; node <= nodes; ++node) start(node);
    for (NodeId node = 1; node <= voters; ++node) replicas(node).found(kGroup, founders, {});
    oracle.applied[kGroup];
  }

  ~Cluster() {
    while (!programs_.empty()) crash(programs_.begin()->first);
    EXPECT_EQ(oracle.violations, std::vector<std::string>{});
  }

  sim::SimEnv& env(NodeId node) { return world.host(host(node)); }
  sim::SimDisk& disk(NodeId node) { return env(node).disk(); }
  Replicas& replicas(NodeId node) { return programs_.at(node)->replicas; }
  FilePool& files(NodeId node) { return programs_.at(node)->files; }
  Rpc& rpc(NodeId node) { return programs_.at(node)->rpc; }
  [[nodiscard]] bool up(NodeId node) const { return programs_.contains(node); }

  Status try_to_start(NodeId node) {
    if (!env(node).up()) env(node).restart();
    ReplicaOptions options = options_;
    options.replaces_a_disk = replaced_.erase(node) > 0;
    options.node.precedence = precedences[node];
    programs_[node] = std::make_unique<Program>(env(node), oracle, options, format);
    return replicas(node).recover();
  }

  void start(NodeId node) {
    const Status recovered = try_to_start(node);
    EXPECT_TRUE(recovered) << recovered.error().detail;
  }

  void crash(NodeId node, sim::Crash how = sim::Crash::process) {
    env(node).crash(how);
    programs_.erase(node);
  }

  // As `varde node --replace` on another machine.
  void replace(NodeId node) {
    if (up(node)) crash(node, sim::Crash::power);
    disk(node).restore({});
    replaced_.insert(node);
    start(node);
  }

  Result<uint64_t> overrule(NodeId node) {
    return world.run(env(node), replicas(node).overrule(node), 1min).value();
  }

  ListMachine* machine(NodeId node, GroupId id = kGroup) {
    ListMachine* found = nullptr;
    if (!up(node)) return found;
    replicas(node).for_each([&](Group& group, Machine* each) {
      if (group.id() == id) found = static_cast<ListMachine*>(each);
    });
    return found;
  }

  // The node that leads the newest term, or 0.
  NodeId leader(GroupId id = kGroup) {
    std::pair<uint64_t, NodeId> best;
    for (const auto& [node, program] : programs_) {
      const ListMachine* each = machine(node, id);
      if (each != nullptr && each->leading) best = std::max(best, {each->group().term(), node});
    }
    return best.second;
  }

  NodeId await_leader(GroupId id = kGroup, Duration limit = 10s) {
    world.run_until([&] { return leader(id) != 0; }, limit);
    return leader(id);
  }

  Command command(size_t padding = 0, GroupId fork = 0) { return {++last_value_, fork, Bytes(padding, 'x')}; }

  Status finish(const Future<Status>& future, Duration limit = 10s) {
    return world.run(future, limit).value_or(Error{Errc::outcome_unknown, "timed out"});
  }

  Status write(GroupId id = kGroup, size_t padding = 0, GroupId fork = 0) {
    const NodeId node = await_leader(id);
    if (node == 0) return Error{Errc::unavailable, "no leader"};
    const Future<Status> done(env(node));
    machine(node, id)->write(command(padding, fork), done);
    return finish(done);
  }

  // Whether the node comes to hold the group's whole history.
  bool catches_up(NodeId node, GroupId id = kGroup) {
    return world.run_until(
        [&] { return machine(node, id) != nullptr && machine(node, id)->values == oracle.applied[id]; }, 10s);
  }

  std::string describe(GroupId id) {
    std::string text;
    for (const auto& [node, program] : programs_) {
      if (const Group* group = program->replicas.find(id)) {
        text +=
            fmt::format("node {}: term {}, leader {}, voters", node, group->term(), node_of(group->leader()));
        for (const HostId voter : group->members().voters) text += fmt::format(" {}", node_of(voter));
        text += fmt::format(" (version {}) {}\n", group->members().version, group->trouble());
      }
    }
    return text;
  }

  sim::World world;
  Format format;                           // The newest that the nodes know when they next start.
  std::map<NodeId, uint64_t> precedences;  // Of the folders that the nodes next start from.
  Oracle oracle;

 private:
  struct Program {
    Program(sim::SimEnv& env, Oracle& oracle, const ReplicaOptions& options, Format format)
        : rpc(env, env.id(), format),
          files(env),
          replicas(rpc, files, options,
                   [&](Group& group, const Checkpoint* from) -> Result<std::unique_ptr<Machine>> {
                     std::vector<uint64_t> values;
                     if (from != nullptr) values = TRY(ListMachine::load(*from->files.at(0)->file));
                     return std::make_unique<ListMachine>(oracle, rpc, files, group, std::move(values));
                   }) {
      rpc.serve<AskOverrides>(
          [](HostId /*from*/, AskOverrides /*request*/) -> Task<Result<AskOverrides::Reply>> {
            co_return AskOverrides::Reply();
          });
    }
    ~Program() {
      rpc.stop();
      files.keep_all();
    }
    Rpc rpc;
    FilePool files;
    Replicas replicas;
  };

  ReplicaOptions options_;
  std::map<NodeId, std::unique_ptr<Program>> programs_;
  std::set<NodeId> replaced_;
  uint64_t last_value_ = 0;
};

}  // namespace varde::replica::test
