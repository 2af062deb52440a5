// Rules and deletions when nodes die, hosts are behind, and edits never pause. varde-sim --rules has the
// races.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "shard/protocol/messages.h"
#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;
using testing::HasSubstr;
using testing::Not;

const std::string kRoads = "/collections/" + check::collection_name("roads");
constexpr std::string_view kNoOverlap = R"({"enforce":true,"noOverlap":true})";

HttpRequest patch(std::string_view rules) { return {"PATCH", kRoads, {}, Bytes(rules)}; }

// Each height makes another geometry.
Write plot(int32_t x, int32_t y, uint64_t height = 1, std::string id = {}) {
  const Write::Op op = id.empty() ? Write::Op::insert : Write::Op::replace;
  return {op,
          {check::Layer::roads, std::move(id)},
          {check::Shape{check::Shape::Kind::rectangle, {x, y, x + 1, y + 1}, height}}};
}

// It stops the replicas of one town's shard, and gives them and a node that has none of them.
std::pair<std::vector<NodeId>, NodeId> silence_a_town(Stage& stage) {
  const Survey survey = stage.cluster.run(stage.cluster.survey(1, 5s))->value();
  for (int32_t index = 0; index < kTowns; ++index) {
    std::vector<NodeId> replicas = stage.shard_of(index).replicas;
    std::erase_if(replicas, [&](NodeId id) { return survey.catalogue.contains(id); });
    if (replicas.size() < 2) continue;
    for (const NodeId id : replicas) stage.cluster.node(id).crash(Crash::process);
    stage.world.run_for(3s);
    return {replicas, *survey.catalogue.begin()};
  }
  ADD_FAILURE() << "every shard shares its majority with the catalogue";
  return {{}, 1};
}

TEST(Rules, ACheckWaitsForEveryShardAndOutlivesItsNode) {
  for (const bool overlaps : {false, true}) {
    Stage stage({.nodes = 7});
    ASSERT_EQ(stage.commit(1, {plot(0, 0), plot(overlaps ? 0 : 1, 0)}).status, 200);
    const auto [silent, asked] = silence_a_town(stage);
    EXPECT_EQ(stage.ask(asked, patch(kNoOverlap)).status, 202);
    stage.cluster.node(asked).crash(Crash::process);
    for (const NodeId id : silent) stage.cluster.node(id).start();
    stage.cluster.node(asked).start();
    stage.world.run_for(30s);

    const std::string described = stage.ask(1, check::get(kRoads)).body;
    EXPECT_THAT(described, Not(HasSubstr("checking")));
    EXPECT_EQ(described.find(R"("state":"refused")") != std::string::npos, overlaps) << described;
    EXPECT_EQ(stage.commit(2, {plot(0, 0)}).status, overlaps ? 200 : 422);
  }
}

TEST(Rules, ANameIsFreeOnlyWhenEveryShardHasHeardOfTheDeletion) {
  Stage stage({.nodes = 7});
  ASSERT_EQ(stage.commit(1, {river()}).status, 200);
  const auto [silent, asked] = silence_a_town(stage);
  const HttpRequest create = check::post("/collections", R"({"id":"check-roads"})");
  EXPECT_EQ(stage.ask(asked, {"DELETE", kRoads}).status, 504);
  EXPECT_EQ(stage.ask(asked, create).status, 503);
  for (const NodeId id : silent) stage.cluster.node(id).start();
  stage.world.run_for(5s);
  EXPECT_EQ(stage.ask(asked, create).status, 201);
  for (NodeId id = 1; id <= 7; ++id) {
    const Answered found = stage.search(id, kValley);
    EXPECT_EQ(found.status, 200);
    EXPECT_TRUE(found.document.features.empty());
  }
}

TEST(Rules, ANodeThatWasCutOffDoesNotTakeItsCacheForTheTruth) {
  Stage stage({.nodes = 5});
  const NodeId behind = 5;
  ASSERT_EQ(stage.ask(behind, patch(kNoOverlap)).status, 200);
  stage.world.isolate(behind);
  stage.world.run_for(5s);
  ASSERT_EQ(stage.ask(1, patch(R"({"enforce":false})")).status, 200);
  const auto heal_late = [&] {
    stage.world.run_for(1500ms);
    stage.world.heal();
  };
  ASSERT_EQ(stage.ask(behind, patch(kNoOverlap), heal_late).status, 200);
  EXPECT_EQ(stage.commit(1, {plot(0, 0), plot(0, 0)}).status, 422);
}

// No shard need have a fence for a new collection, and the node that lands may never have heard of it.
TEST(Rules, OfANewCollectionBindALandingAtAnyNode) {
  const auto member = [](const HttpResponse& answer, const std::string& name) {
    const size_t key = answer.body.find('"' + name + R"(":")");
    EXPECT_NE(key, std::string::npos) << answer.body;
    const size_t begin = key + name.size() + 4;
    return answer.body.substr(begin, answer.body.find('"', begin) - begin);
  };
  Stage stage({.nodes = 7, .accounts = true});
  const std::string token =
      member(*stage.cluster.call(1, {"PUT", "/accounts/ola", {}, R"({"role":"admin"})"}), "token");
  const auto as_ola = [&](HttpRequest request) {
    request.headers.emplace_back("authorization", "Bearer " + token);
    return *stage.cluster.call(1, std::move(request));
  };
  for (const bool approved : {false, true}) {
    for (NodeId lander = 2; lander <= 7; ++lander) {
      const std::string root = stage.open_workspace(), name = fmt::format("plots-{}-{}", approved, lander);
      stage.world.run_for(5s);
      const std::string wanted = fmt::format(R"({{"id":"{}","enforce":true,"noOverlap":true}})", name);
      ASSERT_EQ(stage.cluster.call(1, check::post("/collections", wanted))->status, 201);
      const HttpRequest add =
          check::post(fmt::format("{}/collections/{}/items", root, name), R"({"type":"Feature",
          "properties":{},"geometry":{"type":"Polygon","coordinates":[[[0,0],[1e-4,0],[0,1e-4],[0,0]]]}})");
      for (int copy = 0; copy < 2; ++copy) ASSERT_EQ(stage.cluster.call(1, add)->status, 201);
      if (approved) {
        const std::string shown = member(as_ola(check::get(root + "/changes")), "shown");
        ASSERT_EQ(as_ola(check::post(root + "/approval", R"({"shown":")" + shown + R"("})")).status, 200);
      }
      EXPECT_THAT(stage.cluster.call(lander, check::post(root + "/commit"))->body, HasSubstr("noOverlap"))
          << name;
    }
  }
}

// The PATCH stalls at each of its steps, while a commit overwrites a receipt. After it, an overlapping plot
// that rests on that receipt could only go beneath the commit, where the rule still stood.
TEST(Rules, ThatHaveEndedStillHoldInEarlierSnapshots) {
  constexpr NodeId kStalling = 6;
  Stage stage({.nodes = kStalling});
  int covered = 0;
  for (int32_t step = 0; step < 30; ++step) {
    ASSERT_EQ(stage.ask(1, patch(kNoOverlap)).status, 200);
    std::string receipt;
    bool stood = false;
    const auto overwrite = [&] {
      stage.world.run_for(step * 150us);
      stage.cluster.node(kStalling).pause(true);
      receipt = stage.search(1, {0, 2 * step, 1, 2 * step + 1}).document.receipt;
      stage.world.run_for(10ms);
      EXPECT_EQ(stage.commit(1, {plot(0, 2 * step)}).status, 200);
      stood = stage.ask(1, check::get(kRoads)).body.find(R"("noOverlap":true)") != std::string::npos;
      stage.cluster.node(kStalling).pause(false);
    };
    ASSERT_EQ(stage.ask(kStalling, patch(R"({"enforce":false})"), overwrite).status, 200);
    if (!stood) continue;
    ++covered;
    ASSERT_THAT(stage.ask(1, check::get(kRoads)).body, Not(HasSubstr("noOverlap")));
    ASSERT_EQ(stage.commit(1, {plot(4, 2 * step), plot(4, 2 * step)}, {receipt}).status, 409) << step;
  }
  EXPECT_GT(covered, 3);
}

// The old rule binds for as long as the new ones are checked. The check stalls as it asks for the features.
TEST(Rules, ThatEndAfterACheckStillHoldInSnapshotsOfItsTime) {
  constexpr NodeId kChecking = 6;
  for (int stalls_at = 1; stalls_at <= 2; ++stalls_at) {
    Stage stage({.nodes = kChecking});
    ASSERT_EQ(stage.ask(1, patch(kNoOverlap)).status, 200);
    int searches = 0;
    stage.world.watch = [&](HostId from, HostId /*to*/, BytesView message) {
      searches += node_of(from) == kChecking && Decoder(message).read<Verb>() == SearchRequest::kVerb;
    };
    std::string receipt;
    const auto overwrite = [&] {
      ASSERT_TRUE(stage.world.run_until([&] { return searches >= stalls_at; }, 5s)) << stalls_at;
      stage.cluster.node(kChecking).pause(true);
      receipt = stage.search(1, {0, 0, 1, 1}).document.receipt;
      stage.world.run_for(10ms);
      EXPECT_EQ(stage.commit(1, {plot(0, 0)}).status, 200);
      EXPECT_THAT(stage.ask(1, check::get(kRoads)).body, HasSubstr("checking"));
      stage.cluster.node(kChecking).pause(false);
    };
    const HttpRequest ending =
        patch(R"({"noOverlap":false,"schema":{"properties":{"name":{"type":"string"}}}})");
    ASSERT_EQ(stage.ask(kChecking, ending, overwrite).status, 200);
    stage.world.watch = nullptr;
    ASSERT_THAT(stage.ask(1, check::get(kRoads)).body, Not(HasSubstr(R"("noOverlap":true)")));
    EXPECT_EQ(stage.commit(1, {plot(4, 0), plot(4, 0)}, {receipt}).status, 409) << stalls_at;
  }
}

// The upgrade ends at some moment of the request, which has read its schema by then.
TEST(Rules, AskedForAsAnUpgradeEndsHaveTheWholeSchema) {
  constexpr std::string_view kWanted = R"("enforce":true,"schema":{"required":["name"],"properties":{}}})";
  for (const bool creates : {false, true}) {
    Stage stage({.release = kFirstRelease});
    for (NodeId id = 1; id <= stage.cluster.nodes(); ++id) {
      stage.cluster.node(id).crash(Crash::process);
      stage.cluster.node(id).install(kNewRelease);
      stage.cluster.node(id).start();
    }
    const HttpRequest request =
        creates ? check::post("/collections", fmt::format(R"({{"id":"plots",{})", kWanted))
                : patch(fmt::format("{{{}", kWanted));
    int status = 503;
    for (int tries = 0; status >= 500 && tries < 100'000; ++tries)
      status = stage.cluster.call(2, request)->status;
    ASSERT_EQ(status, creates ? 201 : 200);
    const HttpRequest nameless = check::post((creates ? "/collections/plots" : kRoads) + "/items",
                                             R"({"type":"Feature","properties":{},"geometry":null})");
    EXPECT_EQ(stage.cluster.call(2, nameless)->status, 422);
  }
}

// Plots in a chequer over two shards. Half are the long edit's, and fixers keep reshaping the others.
TEST(Rules, ALongEditLandsAmongFixesOfItsNeighbours) {
  constexpr int32_t kSide = 24;
  for (const bool in_workspace : {true, false}) {
    Stage stage;
    ASSERT_EQ(stage.ask(1, patch(kNoOverlap)).status, 200);
    std::vector<Write> plots, mine;
    for (int32_t place = 0; place < kSide * kSide; ++place)
      plots.push_back(plot(place / kSide, place % kSide));
    const std::vector<std::string> ids = stage.commit(1, plots).document.ids;
    const auto reshaped = [&](int32_t place, uint64_t height) {
      return plot(place / kSide, place % kSide, height, ids.at(place));
    };
    for (int32_t place = 0; place < kSide * kSide; place += 2) mine.push_back(reshaped(place, 2));

    int fixed = 0, failed = 0;
    const auto keep_fixing = [&](size_t fixer) -> Task<> {
      for (Random random(fixer);;) {
        const Write fix =
            reshaped(1 + 2 * static_cast<int32_t>(random.below(kSide * kSide / 2)), random.below(1 << 30));
        const auto reply = co_await stage.cluster.send(
            fixer % 3, check::post("/transactions", check::transaction_body({}, {fix})), 11s);
        ++(reply && reply->status == 200 ? fixed : failed);
      }
    };
    const std::string root = in_workspace ? stage.open_workspace() : "";
    const HttpRequest write = check::post(root + "/transactions", check::transaction_body({}, mine));
    if (in_workspace) ASSERT_EQ(stage.ask(1, write).status, 200);
    Scope fixers;
    for (size_t fixer = 0; fixer < 12; ++fixer) fixers.spawn(keep_fixing(fixer));
    stage.world.run_for(50ms);

    EXPECT_EQ(stage.ask(1, in_workspace ? check::post(root + "/commit") : write).status, 200);
    const int before = fixed;
    stage.world.run_for(100ms);
    EXPECT_GT(fixed, before + 12);  // The hold has ended with the commit.
    EXPECT_EQ(failed, 0);
  }
}

// Titles come faster than any of these requests can be checked.
TEST(Rules, NewTitlesDoNotPutOffALongEdit) {
  enum class Flaw : uint8_t { none, overlap, syntax };
  for (const auto& [in_workspace, flaw, status] : {std::tuple{true, Flaw::none, 200},
                                                   {true, Flaw::overlap, 422},
                                                   {false, Flaw::none, 200},
                                                   {false, Flaw::overlap, 422},
                                                   {false, Flaw::syntax, 400}}) {
    Stage stage({.largest_commit = 1000});
    ASSERT_EQ(stage.ask(1, patch(kNoOverlap)).status, 200);
    std::vector<Write> plots;
    for (int32_t place = 0; place < 80 * 80; ++place) plots.push_back(plot(place / 80, place % 80));
    if (flaw == Flaw::overlap) plots.push_back(plots.back());
    const std::string root = in_workspace ? stage.open_workspace() : "";
    HttpRequest write = check::post(root + "/transactions", check::transaction_body({}, plots));
    if (flaw == Flaw::syntax) write.body.replace(write.body.rfind("insert"), 6, "invent");
    if (in_workspace) ASSERT_EQ(stage.ask(1, write).status, 200);

    const auto keep_retitling = [&]() -> Task<> {
      for (int title = 0;; ++title) {
        std::ignore = co_await stage.cluster.send(2, patch(fmt::format(R"({{"title":"{}"}})", title)), 11s);
        co_await stage.cluster.sleep(flaw == Flaw::syntax ? 0ms : 5ms);
      }
    };
    Scope retitling;
    retitling.spawn(keep_retitling());
    EXPECT_EQ(stage.ask(1, in_workspace ? check::post(root + "/commit") : write).status, status)
        << in_workspace;
  }
}

TEST(Rules, OfAnotherCollectionDoNotPutOffALongEdit) {
  Stage stage({.largest_commit = 1000});
  ASSERT_EQ(stage.ask(1, patch(kNoOverlap)).status, 200);
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  std::vector<Write> plots;
  for (int32_t place = 0; place < 80 * 80; ++place) plots.push_back(plot(place / 80, place % 80));
  const std::string root = stage.open_workspace();
  ASSERT_EQ(stage.ask(1, check::post(root + "/transactions", check::transaction_body({}, plots))).status,
            200);

  const auto keep_changing = [&]() -> Task<> {
    for (int turn = 0;; ++turn) {
      const std::string rules =
          fmt::format(R"({{"enforce":true,"schema":{{"required":["p{}"],"properties":{{}}}}}})", turn);
      std::ignore = co_await stage.cluster.send(2, {"PATCH", "/collections/wells", {}, rules}, 11s);
      co_await stage.cluster.sleep(5ms);
    }
  };
  Scope changing;
  changing.spawn(keep_changing());
  EXPECT_EQ(stage.ask(1, check::post(root + "/commit")).status, 200);
}

// Among distant nodes, eight clients keep giving the wells new titles.
class Retitling {
 public:
  explicit Retitling(Stage& stage) {
    stage.for_each_env([](SimEnv& env) { env.send_delay = 30ms; });
    for (int client = 0; client < 8; ++client) {
      clients_.spawn(keep_on(stage));
      stage.world.run_for(45ms);
    }
  }

 private:
  Task<> keep_on(Stage& stage) {
    while (true) {
      const std::string body = fmt::format(R"({{"title":"{}"}})", ++title_);
      std::ignore = co_await stage.cluster.send(2, {"PATCH", "/collections/wells", {}, body}, 11s);
    }
  }

  int title_ = 0;
  Scope clients_;
};

// Its last review and its votes take longer than the time between two changes.
TEST(Rules, NewTitlesOfAnotherCollectionDoNotPutOffADistantLanding) {
  Stage stage({.nodes = 5});
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  const std::string root = stage.open_workspace();
  std::vector<Write> houses;
  for (int32_t index = 0; index < kTowns; ++index) houses.push_back(house_in(town(index)));
  ASSERT_EQ(stage.ask(1, check::post(root + "/transactions", check::transaction_body({}, houses))).status,
            200);
  Retitling retitling(stage);
  EXPECT_EQ(stage.ask(1, check::post(root + "/commit")).status, 200);
}

// Or its hold would keep others waiting for as long as it is refused.
TEST(Rules, NewTitlesOfAnotherCollectionDoNotPutOffAStagedTransaction) {
  Stage stage({.nodes = 5, .largest_commit = 50});
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  ASSERT_EQ(stage.ask(1, patch(kNoOverlap)).status, 200);  // Each attempt then takes more rounds.
  std::vector<Write> plots;
  for (int32_t index = 0; index < 100; ++index) plots.push_back(plot(index % 20 * 4, index / 20 * 2));
  Retitling retitling(stage);
  EXPECT_EQ(stage.commit(1, plots).status, 200);
}

// Its staged rows name no collections, so a shard that has heard of any newer definition refuses it.
TEST(OpenRules, NewTitlesOfAnotherCollectionDoNotPutOffAHugeWriteInAWorkspace) {
  Stage stage({.nodes = 5, .largest_commit = 50});
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  std::vector<Write> houses;
  for (int32_t index = 0; index < 100; ++index) houses.push_back(house_in(town(index % kTowns)));
  std::vector<std::string> roots(30);
  for (std::string& root : roots) root = stage.open_workspace();
  stage.for_each_env([](SimEnv& env) { env.send_delay = 60ms; });
  int title = 0;
  const auto keep_retitling = [&]() -> Task<> {
    while (true) {
      const std::string body = fmt::format(R"({{"title":"{}"}})", ++title);
      std::ignore = co_await stage.cluster.send(2, {"PATCH", "/collections/wells", {}, body}, 11s);
    }
  };
  Scope retitling;
  for (int client = 0; client < 40; ++client) {
    retitling.spawn(keep_retitling());
    stage.world.run_for(15ms);
  }
  int refused = 0;
  for (NodeId turn = 0; turn < roots.size(); ++turn) {
    const std::string body = check::transaction_body({}, houses);
    const Answered written = stage.ask(turn % 5 + 1, check::post(roots[turn] + "/transactions", body));
    EXPECT_THAT(written.status, testing::AnyOf(200, 429, 503));
    refused += written.status == 200 ? 0 : 1;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

TEST(Rules, OfItsOwnCollectionBindAStagedTransactionThatHasBegun) {
  for (Duration delay{}; delay < 600ms; delay += 40ms) {
    Stage stage({.largest_commit = 2});
    stage.for_each_env([](SimEnv& env) { env.send_delay = 20ms; });
    const HttpRequest overlapping =
        check::post("/transactions", check::transaction_body({}, {plot(0, 0), plot(0, 0), plot(20, 0)}));
    Scope scope;
    const auto written = start(stage.cluster.clients(), scope, stage.cluster.send(2, overlapping, 1min));
    stage.world.run_for(delay);
    const int ruled = stage.ask(1, patch(kNoOverlap)).status;
    EXPECT_NE(ruled == 200, (*stage.world.run(written))->status == 200) << delay / 1ms;
  }
}

// The rule comes while the landing's check is under way, or just before its votes.
TEST(Rules, OfItsOwnCollectionBindALandingThatHasBegun) {
  for (Duration delay{}; delay < 400ms; delay += 40ms) {
    Stage stage;
    const std::string root = stage.open_workspace();
    const std::string overlapping = check::transaction_body({}, {plot(0, 0), plot(0, 0)});
    ASSERT_EQ(stage.ask(1, check::post(root + "/transactions", overlapping)).status, 200);
    stage.for_each_env([](SimEnv& env) { env.send_delay = 20ms; });
    Scope scope;
    const auto ruled = start(stage.cluster.clients(), scope, stage.cluster.send(2, patch(kNoOverlap), 1min));
    stage.world.run_for(delay);
    const int landed = stage.ask(1, check::post(root + "/commit")).status;
    const int status = (*stage.world.run(ruled))->status;
    EXPECT_TRUE(landed == 200 || status == 200) << delay / 1ms;
    EXPECT_FALSE(landed == 200 && status == 200) << delay / 1ms;
  }
}

}  // namespace
}  // namespace varde::sim
