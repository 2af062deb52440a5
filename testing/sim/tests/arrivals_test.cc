// Undeletions and restores of one collection, under the faults that seeds do not play or hardly meet.
#include <simdjson.h>

#include "api/read/binary.h"
#include "client/http_client.h"
#include "coordinator/archive/scribe.h"
#include "shard/protocol/messages.h"
#include "sim/backup.h"
#include "sim/narrow.h"

namespace varde::sim {
namespace {

constexpr const char* kShelf = "/cluster/deleted-collections";

class NarrowArrival : public Narrow {
 protected:
  explicit NarrowArrival(uint32_t nodes = 5, Duration window = 1s)
      : Narrow({.nodes = nodes, .settings = {.recent_window = window, .repair_after = 1h}}) {}

  void SetUp() override {
    Narrow::SetUp();
    for (int32_t index = 0; index < kTowns; ++index)
      ids_.push_back(stage_.commit(1, {house_in(town(index))}).document.ids.at(0));
    world_.run_for(2s);
  }

  SimNode& node(NodeId id) { return stage_.cluster.node(id); }

  void expect_houses(NodeId asked, std::string_view name, size_t count) {
    const Answered found = stage_.ask(asked, check::get(fmt::format("/collections/{}/items", name)));
    ASSERT_EQ(found.status, 200) << found.body;
    if (const size_t houses = found.document.features.size(); houses != count)
      history_.complaints.push_back(
          {"revived", fmt::format("{} has {} houses, not {}", name, houses, count)});
  }

  HttpRequest undeletion(NodeId asked, std::string_view name) {
    simdjson::dom::parser parser;
    const uint64_t number =
        parser.parse(stage_.ask(asked, check::get(kShelf)).body)["collections"].at(0)["number"];
    return check::post(fmt::format("{}/{}/undelete", kShelf, number), fmt::format(R"({{"as":"{}"}})", name));
  }

  void complete(NodeId asked, const HttpRequest& request) {
    int status = 202;
    for (int tries = 0; tries < 10 && status == 202; ++tries) status = stage_.ask(asked, request).status;
    ASSERT_EQ(status, 201);
  }

  World& world_ = stage_.world;
  const std::string roads_ = check::collection_name(check::Layer::roads);
  std::vector<std::string> ids_;
};

TEST_F(NarrowArrival, APageFromANodeThatWasCutOffRevivesNothing) {
  Backup backup = *stage_.cluster.run(take_backup(stage_.cluster)).value();
  std::erase_if(backup.manifest.collections, [&](const Collection& one) { return one.name != roads_; });
  backup.manifest.collections.at(0).name = "copy";
  const auto step = [](const char* method, uint64_t id, const char* name, Bytes body) {
    return HttpRequest{method, fmt::format("/cluster/restores/{:016x}/{}", id, name), {}, std::move(body)};
  };
  Cluster& cluster = stage_.cluster;
  const auto number = *binary::read<uint64_t>(
      cluster.call(1, step("PUT", 77, "arrival", binary::write(backup.manifest)))->body);
  const auto page_of = [&](BytesView page) { return step("POST", number, "pages", binary::write(page)); };
  for (const Bytes& page : backup.pages) ASSERT_EQ(cluster.call(5, page_of(page))->status, 204);
  world_.isolate(5);
  world_.run_for(5s);
  ASSERT_EQ(cluster.call(1, step("POST", number, "arrival", binary::write(uint64_t{kTowns})))->status, 204);
  for (const std::string& id : ids_)
    ASSERT_EQ(stage_.ask(1, {"DELETE", "/collections/copy/items/" + id}).status / 100, 2);
  world_.run_for(2min);

  Scope late;
  for (const Bytes& page : backup.pages) start(cluster.clients(), late, cluster.send(4, page_of(page), 11s));
  world_.run_for(100ms);
  world_.heal();
  world_.run_for(12s);
  expect_houses(1, "copy", 0);
}

TEST_F(NarrowArrival, ARefusedUndeletionDoesNotWaitForItsName) {
  ASSERT_EQ(stage_.ask(1, {"DELETE", "/collections/" + roads_}).status, 204);
  const HttpRequest request = undeletion(1, "back");
  const Answered first = stage_.ask(1, request, [&] {
    world_.run_for(10ms);
    ASSERT_EQ(stage_.ask(2, check::post("/collections", R"({"id":"back"})")).status, 201);
  });
  EXPECT_EQ(first.status, 409);
  ASSERT_EQ(stage_.ask(1, request).status, 409);
  ASSERT_EQ(stage_.ask(1, {"DELETE", "/collections/back"}).status, 204);
  world_.run_for(10s);
  if (stage_.ask(1, check::get("/collections/back/items")).status != 404)
    history_.complaints.push_back({"revived", "a refused undeletion took effect"});
}

class NarrowArrivalInTowns : public NarrowArrival {
 protected:
  NarrowArrivalInTowns() : NarrowArrival(7, 5min) {}  // With a short window, the towns' shards merge.

  std::set<NodeId> catalogue() { return stage_.cluster.run(stage_.cluster.survey(1, 5s)).value()->catalogue; }
};

TEST_F(NarrowArrivalInTowns, AFollowerThatLacksAPageDoesNotAnswerUnderItsOldGrant) {
  int32_t index = 0;
  while (catalogue().contains(stage_.shard_of(index).leader)) ASSERT_LT(++index, kTowns);
  const ShardState shard = stage_.shard_of(index);
  const NodeId follower =
      *std::ranges::find_if(shard.replicas, [&](NodeId id) { return id != shard.leader; });
  ASSERT_EQ(stage_.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  const Result<HttpResponse> deleted = stage_.cluster.call(1, {"DELETE", "/collections/" + roads_});
  const std::string token(find_header(deleted->headers, "varde-session"));
  const auto search = [&](std::string_view name) {
    return stage_.ask(follower,
                      {"GET",
                       fmt::format("/collections/{}/items?bbox={}", name, check::format_bbox(town(index))),
                       {{"varde-session", token}, {"varde-read", "here"}}});
  };
  world_.watch = [&, is_cut = false](HostId /*from*/, HostId /*to*/, BytesView message) mutable {
    if (Decoder(message).read<Verb>() != archive::WritePart::kVerb || std::exchange(is_cut, true)) return;
    world_.after(0s, [&] { world_.cut(shard.leader, follower); });
    world_.after(20ms, [&] { world_.heal(); });
  };
  Scope asking;
  start(stage_.cluster.clients(), asking, stage_.cluster.send(0, undeletion(1, "back"), 11s));
  Answered found;
  for (const Duration until = world_.now() + 10s; found.status != 200 && world_.now() < until;) {
    search("wells");  // Keeps its grant young.
    found = search("back");
  }
  world_.watch = nullptr;
  world_.run_for(1s);
  ASSERT_EQ(found.status, 200);
  if (found.document.features.empty())
    history_.complaints.push_back({"revived", "a follower found no house"});
}

// One of a town's replicas is down while the collection is deleted and undeleted. The other two lose their
// disks, and the operator has the shard go on from the first.
class NarrowOverride : public NarrowArrivalInTowns {
 protected:
  void SetUp() override {
    NarrowArrival::SetUp();
    const auto steers = [steering = catalogue()](NodeId id) { return steering.contains(id); };
    for (int32_t index = 0; index < kTowns; ++index) {
      const std::vector<NodeId> replicas = stage_.shard_of(index).replicas;
      if (std::ranges::count_if(replicas, steers) < 2) team_ = replicas;
    }
    ASSERT_FALSE(team_.empty()) << "the placement has no town apart from the catalogue";
    std::ranges::partition(team_, steers);  // So the catalogue keeps its leader when the disks are lost.
    while (std::ranges::count(team_, admin_) > 0) ++admin_;
    ASSERT_EQ(stage_.ask(admin_, {"DELETE", "/collections/" + roads_}).status, 204);
    world_.run_for(2s);
    node(team_[0]).crash(Crash::process);
    world_.run_for(5s);
  }

  void lose_two_disks() {
    for (const NodeId id : {team_[1], team_[2]}) {
      node(id).crash(Crash::power);
      node(id).replace_disks();
    }
  }

  void overrule() {
    for (const NodeId id : team_) node(id).start();
    world_.run_for(10s);
    for (int round = 0; round < 4; ++round) {
      for (const NodeId id : team_)
        stage_.ask(id,
                   check::post(fmt::format("/cluster/nodes/{}/trust-disk", id), R"({"acceptLoss":true})"));
      world_.run_for(3s);
    }
    world_.run_for(20s);
  }

  std::vector<NodeId> team_;
  NodeId admin_ = 1;
};

TEST_F(NarrowOverride, AfterAnUndeletionLeavesTheOriginal) {
  complete(admin_, undeletion(admin_, "back"));
  world_.run_for(10s);
  lose_two_disks();
  overrule();
  ASSERT_LT(stage_.ask(admin_, check::get("/collections/back/items")).document.features.size(), kTowns);
  if (stage_.ask(admin_, check::get(kShelf)).body.find(roads_) == std::string::npos)
    return history_.complaints.push_back({"revived", "the original went, although its copy lacks houses"});
  complete(admin_, undeletion(admin_, "again"));
  expect_houses(admin_, "again", kTowns);
}

TEST_F(NarrowOverride, DuringAnUndeletionStartsItAgain) {
  const HttpRequest request = check::with_retry_key(undeletion(admin_, "back"), 1);
  bool has_copied = false, is_counting = false;
  world_.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
    const auto verb = Decoder(message).read<Verb>();
    has_copied |= verb == archive::WritePart::kVerb;
    is_counting |= has_copied && verb == SearchRequest::kVerb;
  };
  Scope asking;
  start(stage_.cluster.clients(), asking, stage_.cluster.send(admin_ - 1, request, 11s));
  ASSERT_TRUE(world_.run_until([&] { return is_counting; }));
  world_.watch = nullptr;
  lose_two_disks();
  overrule();
  complete(admin_, request);
  expect_houses(admin_, "back", kTowns);
}

}  // namespace
}  // namespace varde::sim
