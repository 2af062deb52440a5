// A staged commit is held up at a random step while clocks leap, so that shards drop its rows. Whatever the
// client is told, the map or workspace must get all of them or none. The general workload hardly ever waits
// so long at such a moment.
#include "shard/protocol/messages.h"
#include "sim/leaps.h"
#include "sim/narrow.h"

namespace varde::sim {
namespace {

using check::Write;

ClusterOptions options_for(uint64_t seed) {
  return {.nodes = 6, .settings = {.recent_window = 1s * (1 + seed % 4)}, .largest_commit = 1};
}

class HeldUpStaging : public Narrow, public testing::WithParamInterface<uint64_t> {
 protected:
  HeldUpStaging() : Narrow(options_for(GetParam()), GetParam()) {}

  Write house() {
    Write write = house_in(town(static_cast<int32_t>(random_.below(towns_))));
    write.item.fields[0] = 1 + random_.below(check::kValueLimit - 1);
    return write;
  }

  // Inserts, and a move, a patch or a deletion of each of some features that exist.
  std::vector<Write> choose_writes() {
    std::vector<Write> writes{house(), house()};
    if (random_.chance(0.2)) writes.push_back(river());
    for (int left = random_.chance(0.5) ? 3 : 0; left > 0 && !untouched_.empty(); --left) {
      const check::Parts parts = random_.chance(0.5) ? check::kShape : 1;
      writes.push_back(random_.chance(0.7) ? Write{Write::Op::update, untouched_.back(), house().item, parts}
                                           : Write{Write::Op::erase, untouched_.back()});
      untouched_.pop_back();
    }
    return writes;
  }

  // Returns the receiver of some later step of the commit, which is then on its way.
  std::optional<NodeId> await_step(NodeId coordinator) {
    std::optional<NodeId> receiver;
    uint64_t skipped = random_.below(random_.chance(0.5) ? 2 : 6);
    const Verb verb = std::array{VoteRequest::kVerb, VoteRequest::kVerb, ReviewRequest::kVerb,
                                 FinishRequest::kVerb}[random_.below(4)];
    world_.watch = [&](HostId from, HostId to, BytesView message) {
      if (node_of(from) == coordinator && Decoder(message).read<Verb>() == verb && skipped-- == 0)
        receiver = node_of(to);
    };
    world_.run_until([&] { return receiver.has_value(); }, 300ms);
    world_.watch = nullptr;
    return receiver;
  }

  void hold_up(NodeId coordinator, NodeId leader) {
    const auto delay_sending = [&](Duration delay) {
      stage_.cluster.node(coordinator).for_each_env([&](SimEnv& env) { env.send_delay = delay; });
    };
    const Duration window = stage_.cluster.options().settings.recent_window;
    const Duration outage = random_.between(window / 4, random_.chance(0.7) ? 3 * window / 2 : 12s);
    switch (random_.below(8)) {
      case 0:
        world_.cut(coordinator, leader);
        break;
      case 1:
        world_.isolate(coordinator);
        break;
      case 2:
        stage_.cluster.node(coordinator).pause(true);
        break;
      case 3:
        stage_.cluster.node(leader).pause(true);
        break;
      case 4:
        delay_sending(outage);
        break;
      default:
        world_.cut(leader, coordinator);
    }
    world_.run_for(random_.between(0ms, 10ms));
    delay_sending(0s);  // Later messages stay behind those that are late.
    if (random_.chance(0.9)) {
      const NodeId only = random_.chance(0.5) ? 1 + random_.below(6) : 0;
      for (NodeId node = 1; node <= 6; ++node) {
        if (only == 0 || node == only)
          stage_.cluster.node(node).for_each_env(
              [](SimEnv& env) { set_both_clocks(env, env.wall_clock_error + 1h); });
      }
    }
    const Duration before = random_.between(0s, outage);
    world_.run_for(before);
    if (random_.chance(0.2)) stage_.cluster.node(leader).crash(Crash::process);
    if (random_.chance(0.3)) {
      const Key cut = key_at({16 * static_cast<int32_t>(random_.below(towns_)) + 1, 0});
      std::ignore = start(stage_.cluster.clients(), scope_, stage_.cluster.send(0, split_request({cut}), 1s));
    }
    world_.run_for(outage - before);
    world_.heal();
    for (const NodeId node : {coordinator, leader}) stage_.cluster.node(node).pause(false);
    stage_.cluster.node(leader).start();
  }

  // Retries, as a client would, until it has committed.
  Timestamp commit_despite_trouble(const std::string& root, std::vector<Write>& writes) {
    const HttpRequest request = check::with_retry_key(
        check::post(root + "/transactions", check::transaction_body({}, writes)), random_.next());
    // With so short a window, small shards merge again within seconds.
    std::vector<Key> cuts;
    for (int32_t index = 1; index < kTowns; ++index) cuts.push_back(key_at({town(index).west, 0}));
    stage_.ask(1, split_request(cuts));
    world_.run_for(random_.between(0s, 1s));
    const NodeId coordinator = 1 + random_.below(6);
    Answered reply = stage_.ask(coordinator, request, [&] {
      for (int steps = 0; steps < 3; ++steps) {
        if (const std::optional<NodeId> leader = await_step(coordinator)) hold_up(coordinator, *leader);
      }
    });
    for (int tries = 0; reply.status != 200 && tries < 5; ++tries) {
      EXPECT_TRUE(std::set({0, 429, 503, 504}).contains(reply.status)) << reply.body;
      reply = stage_.ask(1, request);
    }
    EXPECT_EQ(reply.status, 200) << reply.body;
    for (size_t index = 0; index < writes.size(); ++index)
      writes[index].ref.id = reply.document.ids.at(index);
    return reply.document.commit.value();
  }

  void SetUp() override {
    Narrow::SetUp();
    std::vector<Write> houses(9);
    std::ranges::generate(houses, [&] { return house(); });
    ASSERT_EQ(commit(1, houses), 200);
    for (const Write& write : history_.transactions[0].writes) untouched_.push_back(write.ref);
  }

  World& world_ = stage_.world;
  Random random_{GetParam()};
  const uint64_t towns_ = 1 + random_.below(kTowns);
  std::vector<check::Ref> untouched_;
  Scope scope_;
};

TEST_P(HeldUpStaging, OnTheMap) {
  for (int round = 0; round < 3; ++round) {
    check::Transaction transaction{.call = {.sent = world_.now()},
                                   .writes = choose_writes(),
                                   .outcome = check::Transaction::Outcome::committed};
    transaction.at = commit_despite_trouble("", transaction.writes);
    transaction.call.answered = world_.now();
    history_.transactions.push_back(transaction);
    search(1, kValley);
  }
  world_.run_for(15s);
  search(1, kValley);
}

TEST_P(HeldUpStaging, InAWorkspace) {
  const check::Document opened = stage_.ask(1, check::post("/workspaces", R"({"name":"w"})")).document;
  const std::string root = "/workspaces/" + opened.id;
  check::Edit& edit = history_.edits.emplace_back(opened.id, opened.base.value());
  for (int round = 0; round < 3; ++round) {
    std::vector<Write> writes = choose_writes();
    const Timestamp at = commit_despite_trouble(root, writes);
    edit.steps.insert(edit.steps.end(), writes.begin(), writes.end());
    edit.written_at.insert(edit.written_at.end(), writes.size(), at);
  }
  world_.run_for(15s);
  edit.commit_call.sent = world_.now();
  const Answered landing = stage_.ask(1, check::post(root + "/commit"));
  ASSERT_EQ(landing.status, 200) << landing.body;
  edit.commit_call.answered = world_.now();
  edit.commit = landing.document.commit;
  search(1, kValley);
}

uint64_t seeds() {
  const char* wanted = std::getenv("STAGING_SEEDS");
  return wanted != nullptr ? std::stoull(wanted) : 100;
}

INSTANTIATE_TEST_SUITE_P(Seeds, HeldUpStaging, testing::Range<uint64_t>(0, seeds()));

}  // namespace
}  // namespace varde::sim
