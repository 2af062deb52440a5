// Costly requests on a large map. The world stops a host that does too much in one turn, so each of these
// fails if a path forgets its meter.
#include <gtest/gtest.h>

#include "api/http/url.h"
#include "check/wire.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::get;
using check::post;

constexpr int kPoints = 10'000;

class Neighbours : public testing::Test {
 protected:
  Neighbours() {
    EXPECT_EQ(ask(post("/collections", R"({"id":"c"})")).status, 201);
    stage_.world.most_effort = 3ms;
  }

  // Any JSON is a document here.
  Answered ask(HttpRequest request) {
    const HttpResponse response = *stage_.cluster.call(1, std::move(request));
    return {response.status, {}, response.body};
  }

  static std::string member(const Answered& reply, std::string_view name) {
    const size_t start = reply.body.find(fmt::format(R"("{}":")", name)) + name.size() + 4;
    return reply.body.substr(start, reply.body.find('"', start) - start);
  }

  static size_t count(const Answered& reply, std::string_view text) {
    EXPECT_LT(reply.status, 500) << reply.body;
    size_t found = 0;
    for (size_t at = 0; (at = reply.body.find(text, at)) != std::string::npos; ++at) ++found;
    return found;
  }

  Answered search(const std::string& filter, const std::string& root = {}) {
    return ask(get(root + "/collections/c/items?limit=10000&filter=" + api::percent_encode(filter)));
  }

  Answered commit(const std::vector<std::string>& properties, const std::vector<std::string>& receipts = {},
                  const std::string& root = {}, double spread = 0) {
    std::vector<std::string> writes;
    for (const std::string& each : properties) {
      writes.push_back(
          fmt::format(R"({{"op":"insert","collection":"c","feature":{{"type":"Feature","properties":{{{}}},)"
                      R"("geometry":{{"type":"Point","coordinates":[{},60]}}}}}})",
                      each, 10 + spread * static_cast<double>(writes.size())));
    }
    return ask(post(root + "/transactions",
                    fmt::format(R"({{"reads":[{}],"writes":[{}]}})",
                                receipts.empty() ? "" : fmt::format(R"("{}")", fmt::join(receipts, R"(",")")),
                                fmt::join(writes, ","))));
  }

  void add_points(double spread, int points = kPoints) {
    for (int first = 0; first < points; first += 200) {
      std::vector<std::string> properties;
      for (int v = first; v < first + 200; ++v) properties.push_back(fmt::format(R"("v":{})", v));
      ASSERT_EQ(commit(properties, {}, {}, spread).status, 200);
    }
  }

  std::vector<std::string> receipts(int many, const std::string& root = {}) {
    std::vector<std::string> all;
    for (int v = 1; v <= many; ++v) all.push_back(member(search(fmt::format("v = -{}", v), root), "receipt"));
    return all;
  }

  // Only -1 and 7 pass it.
  static std::string sums() {
    std::string filter = "v = 7 OR v = -1";
    for (int v = 1; v < 8000; ++v) filter += fmt::format(" OR v+9<-{}", v);
    return filter;
  }

  Stage stage_;
};

TEST_F(Neighbours, APileAndARowAreCountedAndRanked) {
  add_points(0);
  add_points(1e-5);
  const auto read = [&](const std::string& rest) { return ask(get("/collections/c/" + rest)); };
  EXPECT_EQ(count(read("count"), fmt::format(R"("count":{},)", 2 * kPoints)), 1);
  EXPECT_EQ(count(read("count?filter=v%3D7"), R"("count":2,)"), 1);
  for (const std::string near : {"10,60", "10.01,60", "-170,-60"}) {
    EXPECT_EQ(count(read("items?limit=3000&near=" + near), R"("distance":)"), 3000);
    EXPECT_EQ(count(read("items?filter=v%3D7&near=" + near), R"("distance":)"), 2);
  }
}

TEST_F(Neighbours, APileOnOneKeyIsSearchedAndFollowedWhole) {
  const std::string since = member(search("v = 0"), "snapshot");
  add_points(0);
  EXPECT_EQ(count(search("v % 10 = 3"), R"("v":)"), kPoints / 10);
  const std::string filter = api::percent_encode("v % 10 = 3");
  EXPECT_EQ(
      count(ask(get(fmt::format("/changes?collections=c&limit=2000&since={}&filter={}", since, filter))),
            R"("v":)"),
      kPoints / 10);
}

TEST_F(Neighbours, ACostlyFilterIsTestedAside) {
  const std::string receipt = member(search(sums()), "receipt");
  ASSERT_EQ(commit({R"("v":1)", R"("v":2)"}).status, 200);
  EXPECT_EQ(commit({R"("v":3)"}, {receipt}).status, 200);
  add_points(1e-4, 200);
  EXPECT_EQ(count(search(sums()), R"("v":)"), 1);
  EXPECT_EQ(commit({R"("v":3)"}, {receipt}).status, 409);
}

TEST_F(Neighbours, AHugeFeatureIsTestedAndShownAside) {
  stage_.world.most_effort = World::kMostEffort;
  const std::string text(2 << 20, 'a');
  ASSERT_EQ(commit({fmt::format(R"("text":"{}b")", text)}).status, 200);
  stage_.world.run_for(1s);
  stage_.world.most_effort = 3ms;
  EXPECT_EQ(count(search("text LIKE '%c%' OR text LIKE '%d%'"), "aab"), 0);
  EXPECT_EQ(count(search("text LIKE '%c%' OR text LIKE '%b'"), '"' + text + "b\""), 1);
}

TEST_F(Neighbours, ManyReceiptsStandOrFallByOneChange) {
  const std::vector<std::string> reads = receipts(2000);
  add_points(1e-4);
  EXPECT_EQ(commit({R"("v":1)"}, reads).status, 200);
  ASSERT_EQ(commit({R"("v":-1234)"}).status, 200);
  const Answered refused = commit({R"("v":1)"}, reads);
  EXPECT_EQ(refused.status, 409);
  EXPECT_EQ(count(refused, R"("inserted")"), 1);
}

TEST_F(Neighbours, AWorkspaceOfManyReadsIsReviewedHeldAndLanded) {
  const std::string space = stage_.open_workspace();
  receipts(500, space);
  ASSERT_EQ(commit({R"("v":1)"}, {}, space).status, 200);
  add_points(1e-4);
  ASSERT_EQ(commit({R"("v":-321)"}).status, 200);
  const Answered listed = ask(get(space + "/conflicts"));
  EXPECT_EQ(count(listed, R"("inserted")"), 1);
  const std::string answer = fmt::format(R"({{"upTo":"{}","others":"merge"}})", member(listed, "upTo"));
  ASSERT_EQ(ask(post(space + "/rebase", answer)).status, 200);

  ASSERT_EQ(ask(post(space + "/hold", "")).status, 200);
  const Duration held = stage_.world.now();
  EXPECT_EQ(commit({R"("v":-501)"}).status, 200);
  EXPECT_LT(stage_.world.now() - held, 1s);
  EXPECT_EQ(commit({R"("v":-500)"}).status, 200);
  EXPECT_GT(stage_.world.now() - held, 4s);
  EXPECT_EQ(ask(post(space + "/commit", "")).status, 409);
}

TEST(NeighboursDeathTest, TheWorldStopsATurnThatIsTooLong) {
  World world(1);
  world.host(host_id(1, 0)).start_timer(1ms, [] { charge(World::kMostEffort + 1ns); });
  EXPECT_DEATH(world.run_for(1s), "most_effort");
}

}  // namespace
}  // namespace varde::sim
