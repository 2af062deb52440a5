// Where the record of a keyed write lies, and for how long those of 0.3.0 are made beside it.
#include <gtest/gtest.h>

#include "api/read/binary.h"
#include "coordinator/backup/backup_pages.h"
#include "sim/backup.h"
#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr std::string_view kWell =
    R"({"type":"Feature","id":7,"geometry":{"type":"Point","coordinates":[10,60]},"properties":{}})";

class KeyRecords : public testing::Test {
 protected:
  explicit KeyRecords(const Release& release = kNewRelease)
      : stage_({.nodes = 1, .settings = {.retry_window = 5min}, .release = release}) {
    EXPECT_EQ(send(check::post("/collections", R"({"id":"wells"})")).status, 201);
  }

  HttpResponse send(HttpRequest request) { return *stage_.cluster.call(1, std::move(request)); }
  HttpResponse send_keyed(HttpRequest request) {
    return send(check::with_retry_key(std::move(request), ++keys_));
  }
  Backup backup() { return *stage_.cluster.run(take_backup(stage_.cluster)).value(); }

  std::multiset<Key> homes_of(Layer::Kind kind) {
    std::multiset<Key> homes;
    for (const Backup all = backup(); const Bytes& page : all.pages) {
      for (const LayerVersion& version : decode_trusted<std::vector<LayerVersion>>(page)) {
        if (version.layer.kind == kind) homes.insert(Feature(version.feature).id().home);
      }
    }
    return homes;
  }

  Stage stage_;

 private:
  uint64_t keys_ = 0;
};

TEST_F(KeyRecords, LieAtTheFirstFeatureWhateverTheKey) {
  const HttpResponse made = send_keyed(check::post("/collections/wells/items", Bytes(kWell)));
  const std::string_view url = find_header(made.headers, "location");
  const std::string path(url.substr(url.find("/collections")));
  const Key home = *homes_of(Layer::Kind::features).begin();
  HttpRequest north_first = check::post(
      "/transactions", R"({"writes":[{"op":"insert","collection":"wells","feature":{"type":"Feature",
                           "geometry":{"type":"Point","coordinates":[60,10]},"properties":{}}}]})");
  north_first.headers.emplace_back("content-crs", "EPSG:4326");
  EXPECT_EQ(send_keyed(north_first).status, 200);
  EXPECT_EQ(send_keyed({"PATCH", path, {}, R"({"properties":{"depth":3}})"}).status, 204);
  EXPECT_EQ(send_keyed({"DELETE", path}).status, 204);
  EXPECT_EQ(homes_of(Layer::Kind::retries), std::multiset<Key>({home, home, home, home}));
}

TEST_F(KeyRecords, OfEveryRefusalAreOneRowAndNoneIsInTheCatalogue) {
  const std::string upsert =
      fmt::format(R"({{"writes":[{{"op":"upsert","collection":"wells","feature":{}}}]}})", kWell);
  EXPECT_EQ(send_keyed(check::post("/collections/pumps/items", Bytes(kWell))).status, 404);
  EXPECT_EQ(send_keyed(check::post("/transactions", upsert)).status, 422);
  ASSERT_EQ(send({"DELETE", "/collections/wells"}).status, 204);
  EXPECT_EQ(send_keyed(check::post("/collections/wells/items", Bytes(kWell))).status, 404);
  const std::multiset<Key> homes = homes_of(Layer::Kind::retries);
  ASSERT_EQ(homes.size(), 3);
  EXPECT_EQ(homes.count(*homes.begin()), 3);
  EXPECT_TRUE(backup().manifest.requests.empty());
}

class OldKeyRecords : public KeyRecords {
 protected:
  OldKeyRecords() : KeyRecords(kThirdRelease) {}
};

TEST_F(OldKeyRecords, AreMadeUntilTheRetryWindowHasPassedAfterTheUpgrade) {
  const auto records_of_a_write = [&] {
    const size_t before = homes_of(Layer::Kind::retries).size();
    EXPECT_EQ(send_keyed(check::post("/collections/wells/items", Bytes(kWell))).status, 201);
    return homes_of(Layer::Kind::retries).size() - before;
  };
  SimNode& node = stage_.cluster.node(1);
  node.crash(Crash::process);
  node.install(kNewRelease);
  node.start();
  stage_.world.run_for(5min);
  EXPECT_EQ(records_of_a_write(), 2);
  stage_.world.run_for(2min);
  EXPECT_EQ(records_of_a_write(), 1);
}

// The first is named and placed by the converted geometry, which another processor may round otherwise.
TEST_F(OldKeyRecords, OfAConvertedInsertHaveASecondOffTheMap) {
  ASSERT_EQ(send(check::post("/collections", R"({"id":"utm","storageCrs":"EPSG:25833"})")).status, 201);
  ASSERT_EQ(send_keyed(check::post("/collections/utm/items", Bytes(kWell))).status, 201);
  const std::multiset<Key> homes = homes_of(Layer::Kind::retries);
  EXPECT_EQ(homes.count(*homes_of(Layer::Kind::features).begin()), 1);
  EXPECT_EQ(std::ranges::count_if(homes, [](Key home) { return home >= kOffMap; }), 1);
}

}  // namespace
}  // namespace varde::sim
