// Random faults under load, then healing. VARDE_SEEDS=first:count chooses other seeds.
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

constexpr NodeId kNodes = 6;
constexpr size_t kMostGroups = 8;

class Chaos {
 public:
  Chaos(uint64_t seed, NodeId replicas, bool with_standbys = false)
      : replicas_(replicas),
        with_standbys_(with_standbys),
        cluster_(replicas_, kNodes, seed),
        random_(cluster_.world.random()) {
    if (random_.chance(0.6)) {
      cluster_.world.network = {.loss = random_.unit() / 20,
                                .repeat = random_.unit() / 20,
                                .straggle = random_.unit() / 20,
                                .straggle_time = random_.between(1ms, 3s)};
    }
    for (NodeId node = 1; node <= kNodes; ++node) cluster_.env(node).job_time = random_.between(100us, 10ms);
    cluster_.world.run_for(1s);
  }

  void run() {
    const double fault_rate = random_.unit() / 20;
    for (int step = 0; step < 2000 && cluster_.oracle.violations.empty(); ++step) {
      random_.chance(fault_rate) ? fault() : work();
      cluster_.world.run_for(random_.between(0ms, 20ms));
    }
    cluster_.world.network = {};
    heal();
    cluster_.world.run_for(30s);
    for (const auto& [id, history] : cluster_.oracle.applied) {
      ASSERT_TRUE(cluster_.write(id)) << "group " << id << "\n" << cluster_.describe(id);
      const Membership members = cluster_.machine(cluster_.leader(id), id)->group().members();
      for (NodeId node = 1; node <= kNodes; ++node) {
        EXPECT_TRUE(members.has(host(node)) ? cluster_.catches_up(node, id)
                                            : cluster_.replicas(node).find(id) == nullptr)
            << "group " << id << " on node " << node << "\n"
            << cluster_.describe(id);
      }
    }
  }

 private:
  NodeId any_node() { return 1 + random_.below(kNodes); }

  void work() {
    const auto& groups = cluster_.oracle.applied;
    const GroupId id = std::next(groups.begin(), static_cast<int>(random_.below(groups.size())))->first;
    for (NodeId node = 1; node <= kNodes; ++node) {
      ListMachine* machine = cluster_.machine(node, id);
      if (machine == nullptr || !machine->leading) continue;
      const Future<Status> ignored(cluster_.env(node));
      const uint64_t choice = random_.below(200);
      if (choice < 2) {
        std::set<HostId> voters;
        while (voters.size() < replicas_) voters.insert(host(any_node()));
        Lineup target{{voters.begin(), voters.end()}};
        if (with_standbys_) target.standbys = {host(any_node()), host(any_node()), host(any_node())};
        machine->group().move_to(std::move(target));
      } else if (choice < 4) {
        machine->group().hand_over(host(any_node()));
      } else if (choice < 6 && groups.size() < kMostGroups) {
        machine->write(cluster_.command(0, next_group_++), ignored);
      } else if (choice < 20) {
        machine->group().propose_lazily(encode(cluster_.command()));
      } else if (choice < 60) {
        machine->read(ignored);
      } else {
        machine->write(cluster_.command(random_.below(3000)), ignored);
      }
    }
  }

  void fault() {
    const NodeId node = any_node();
    switch (random_.below(13)) {
      case 0:
      case 1:
        return crash(node);
      case 2:
        return cluster_.world.cut(node, any_node());
      case 3:
        return cluster_.world.isolate(node);
      case 4:
        return cluster_.env(node).pause(true);
      case 5:
        return cluster_.env(node).stick_disk(true);
      case 6:
        cluster_.disk(node).faults.sync_failure = random_.unit();
        return;
      case 7:
        cluster_.disk(node).faults.capacity = cluster_.disk(node).used_bytes() + random_.below(100'000);
        return;
      case 8:
        return spoil_disk();
      case 9:
        for (NodeId each = 1; each <= kNodes && node <= 2; ++each) crash(each);
        return;
      default:
        return heal();
    }
  }

  void crash(NodeId node) {
    if (!cluster_.up(node)) return;
    cluster_.crash(node, random_.chance(0.5) ? sim::Crash::power : sim::Crash::process);
  }

  // Only one node ever loses data.
  void spoil_disk() {
    if (replicas_ == 1) return;
    const uint64_t choice = random_.below(5);
    if (choice == 0) {
      if (cluster_.up(unlucky_) && cluster_.machine(unlucky_) != nullptr) {
        cluster_.machine(unlucky_)->group().report_damage("a bad block");
      }
      return;
    }
    if (!image_ || choice == 1) {
      image_ = cluster_.disk(unlucky_).image();
      return;
    }
    crash(unlucky_);
    if (choice == 2) cluster_.disk(unlucky_).corrupt();
    if (choice == 3) cluster_.disk(unlucky_).restore({});
    if (choice == 4) cluster_.disk(unlucky_).restore(*image_);
  }

  void heal() {
    cluster_.world.heal();
    for (NodeId node = 1; node <= kNodes; ++node) {
      cluster_.env(node).pause(false);
      cluster_.env(node).stick_disk(false);
      cluster_.disk(node).faults = {};
      if (!cluster_.up(node) && (!cluster_.world.network.loss || random_.chance(0.7))) cluster_.start(node);
    }
  }

  NodeId replicas_;
  bool with_standbys_;
  Cluster cluster_;
  Random& random_;
  NodeId unlucky_ = any_node();
  std::optional<sim::SimDisk::Image> image_;
  GroupId next_group_ = 100;
};

TEST(Chaos, HistoriesAgreeAndEveryGroupRecovers) {
  uint64_t first = 0;
  uint64_t count = 100;
  if (const char* seeds = std::getenv("VARDE_SEEDS")) {
    char* colon = nullptr;
    first = std::strtoull(seeds, &colon, 10);
    count = *colon == ':' ? std::strtoull(colon + 1, nullptr, 10) : 1;
  }
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SCOPED_TRACE(fmt::format("VARDE_SEEDS={}", seed));
    Chaos(seed, seed % 4 == 0 ? 5 : 3).run();
    Chaos(seed, 1).run();
    Chaos(seed, std::array{3, 1, 3, 5}[seed % 4], /*with_standbys=*/true).run();
  }
}

}  // namespace
}  // namespace varde::replica::test
