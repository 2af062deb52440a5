// The leader first meets a bad block while a large change lands or is folded. Searches, feeds and fixes of
// the same features are waiting for that change.
#include <gtest/gtest.h>
#include <simdjson.h>

#include "base/env/file_pool.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;

constexpr size_t kReaders = 4;
constexpr uint64_t kOld = 1, kNew = 2;
constexpr check::Parts kChanged = 1, kFixed = 2;

enum class Harm : uint8_t { one_failed_read, unreadable, flipped_bits };

struct Plan {
  size_t houses = 0;
  bool staged = false;  // Or else it is a workspace.
  bool wide = false;    // The map has so many shards that a search of all canvasses their hosts.
  bool fixes = false, edits_in_files = false;
  uint64_t memory_bytes = 0;
  Harm harm{};
  Duration harm_after{};  // The commit's request.

  static Plan draw(Random& random) {
    return {.houses = random.chance(0.5) ? 60U : 400U,
            .staged = random.chance(0.3),
            .wide = random.chance(0.3),
            .fixes = random.chance(0.5),
            .edits_in_files = random.chance(0.4),
            .memory_bytes = random.chance(0.5) ? 128U << 10 : 64U << 20,
            .harm = random.chance(0.6) ? Harm::one_failed_read : static_cast<Harm>(1 + random.below(2)),
            .harm_after = random.between(0ns, 150ms)};
  }
};

Write patch(const std::string& id, check::Parts parts, uint64_t value) {
  return {Write::Op::update, {check::Layer::roads, id}, {{}, {value, value}}, parts};
}

class BadFold : public testing::TestWithParam<uint64_t> {
 protected:
  void put_rows_in_files() {
    std::vector<Key> cuts;
    for (Key cut = 1; cut <= (plan_.wide ? 100 : 1); ++cut) cuts.push_back(cut << 54);
    ASSERT_EQ(stage_.ask(1, split_request(cuts)).status, 204);
    stage_.world.run_for(3s);
  }

  void empty_the_caches() {
    for (NodeId id = 1; id <= stage_.cluster.nodes(); ++id) stage_.cluster.node(id).crash(Crash::process);
    for (NodeId id = 1; id <= stage_.cluster.nodes(); ++id) stage_.cluster.node(id).start();
    stage_.world.run_for(5s);
  }

  NodeId leader_of_the_houses() {
    EXPECT_EQ(stage_.search(1, town(0)).status, 200);
    stage_.world.run_for(2s);
    const std::string key = fmt::format("{:016x}", key_at({town(0).west, town(0).south}));
    simdjson::dom::parser parser;
    for (const auto shard : parser.parse(stage_.ask(1, check::get("/cluster")).body)["shards"]) {
      if (key < std::string_view(shard["keys"].at(1))) return uint64_t(shard["leader"]);
    }
    return 0;
  }

  // A node with little memory turns some writes away, and one with a bad disk may fail them.
  Answered insist(NodeId node, HttpRequest request) {
    request = check::with_retry_key(std::move(request), random_.next());
    Answered reply = stage_.ask(node, request);
    for (int tries = 0; reply.status / 100 != 2 && tries < 5; ++tries) {
      stage_.world.run_for(500ms);
      reply = stage_.ask(node % 3 + 1, request);
    }
    return reply;
  }

  void harm(SimDisk& disk) {
    if (plan_.harm == Harm::one_failed_read)
      disk.faults.reads_before_failure = random_.below(1 + random_.below(4));
    disk.faults.data_unreadable = plan_.harm == Harm::unreadable;
    if (plan_.harm != Harm::flipped_bits) return;
    const std::vector<std::string> names = *disk.list();
    for (const std::string& name : names) {
      for (int flip = 0; FilePool::is_data_file(name) && flip < 30; ++flip) disk.corrupt(name);
    }
  }

  // Repeats it, a write only thrice, and keeps the replies that have 200.
  void keep_sending(NodeId node, HttpRequest request, Duration delay, std::vector<check::Document>& replies) {
    clients_.spawn([](Cluster& cluster, NodeId node, HttpRequest request, Duration delay,
                      std::vector<check::Document>& replies) -> Task<> {
      co_await cluster.sleep(delay);
      for (int sent = 0; request.method == "GET" || sent < 3; ++sent, co_await cluster.sleep(5ms)) {
        const Result<HttpResponse> reply = co_await cluster.send(node - 1, request, 10s);
        if (reply && reply->status == 200) replies.push_back(*check::parse_document(reply->body));
      }
    }(stage_.cluster, node, std::move(request), delay, replies));
  }

  Random random_{GetParam()};
  const Plan plan_ = Plan::draw(random_);
  Stage stage_{{.memory_bytes = plan_.memory_bytes, .largest_commit = plan_.staged ? 30 : kLargestCommit},
               GetParam()};
  std::vector<check::Document> searches_, feeds_, fixes_;
  Scope clients_;
};

TEST_P(BadFold, ShowsAllOfTheChangeOrNone) {
  const check::Document built = stage_.commit(1, std::vector(plan_.houses, house_in(town(0)))).document;
  ASSERT_EQ(built.ids.size(), plan_.houses);
  if (!plan_.edits_in_files) put_rows_in_files();
  std::vector<Write> writes;
  for (const std::string& id : built.ids) writes.push_back(patch(id, kChanged, kNew));
  HttpRequest commit = check::post("/transactions", check::transaction_body({}, writes));
  if (!plan_.staged) {
    const std::string root =
        "/workspaces/" + insist(1, check::post("/workspaces", R"({"name":"w"})")).document.id;
    ASSERT_EQ(insist(1, check::post(root + commit.target, commit.body)).status, 200);
    commit = check::post(root + "/commit");
  }
  if (plan_.edits_in_files) put_rows_in_files();
  empty_the_caches();

  const NodeId leader = leader_of_the_houses();
  ASSERT_NE(leader, 0);
  stage_.world.network = {10ms, 0ms};
  const check::Query query{.area = plan_.wide ? std::nullopt : std::optional(town(0))};
  for (size_t index = 0; index < kReaders; ++index) {
    keep_sending(leader, check::get(check::items_target(query, 1000)), 7ms * index, searches_);
    keep_sending(leader, check::get(check::changes_target(query, *built.commit, 1000)), 5ms * index, feeds_);
    const Bytes fix = check::transaction_body({}, {patch(built.ids[index], kFixed, 7)});
    if (plan_.fixes)
      keep_sending(leader, check::post("/transactions", fix), 100ms + random_.between(60ms, 150ms), fixes_);
  }
  stage_.world.run_for(100ms);
  stage_.world.after(plan_.harm_after, [&] {
    stage_.cluster.node(leader).for_each_env([&](SimEnv& env) { harm(env.disk()); });
  });
  const Answered done = insist(leader, commit);
  ASSERT_EQ(done.status, 200) << done.body;
  const Timestamp at = *done.document.commit;
  const auto has_passed = [&](const check::Document& feed) { return check::parse_stamp(feed.up_to) >= at; };
  ASSERT_TRUE(stage_.world.run_until([&] {
    return !searches_.empty() && searches_.back().snapshot >= at && !feeds_.empty() &&
           has_passed(feeds_.back());
  }));
  stage_.world.run_for(100ms);
  searches_.push_back(stage_.search(leader % 3 + 1, town(0)).document);

  for (const check::Document& search : searches_) {
    ASSERT_EQ(search.features.size(), plan_.houses);
    for (const auto& [id, house] : search.features)
      ASSERT_EQ(house.fields[0], search.snapshot >= at ? kNew : kOld);
  }
  for (const check::Document& feed : feeds_) {
    size_t changes = 0;
    for (const check::FeedCommit& each : feed.commits) changes += each.at == at ? each.changes.size() : 0;
    ASSERT_EQ(changes, has_passed(feed) ? plan_.houses : 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BadFold, testing::Range<uint64_t>(1, 121));

}  // namespace
}  // namespace varde::sim
