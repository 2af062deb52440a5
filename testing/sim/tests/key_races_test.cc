// A try of a keyed write stalls at each of its steps, while its collection is deleted or made anew with other
// ids.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

// With the records of 0.3.0 only, with both kinds, and with today's only.
enum class Upgrade : uint8_t { under_way, recent, none };

class KeyRace : public testing::TestWithParam<Upgrade> {
 protected:
  static constexpr NodeId kStalling = 6;

  void SetUp() override {
    if (GetParam() != Upgrade::recent) return;
    for (NodeId id = 1; id <= kStalling; ++id) {
      stage_.cluster.node(id).crash(Crash::process);
      stage_.cluster.node(id).install(kNewRelease);
      stage_.cluster.node(id).start();
    }
    stage_.world.run_for(10s);
  }

  // Each round has a collection and a key of its own.
  void for_each_step(FunctionRef<void()> round, std::string_view prefix = "wells") {
    for (delay_ = 0us; delay_ < 4ms; delay_ += 100us) {
      name_ = fmt::format("{}{}", prefix, delay_ / 1us);
      SCOPED_TRACE(name_);
      make("server");
      let_all_hear();
      round();
    }
  }
  [[nodiscard]] const std::string& name() const { return name_; }
  void let_all_hear() { stage_.world.run_for(3s); }
  void make(std::string_view ids) {
    const std::string body = fmt::format(R"({{"id":"{}","ids":"{}"}})", name_, ids);
    ASSERT_EQ(status_of(check::post("/collections", body)), 201);
  }
  void drop() { ASSERT_EQ(status_of({"DELETE", "/collections/" + name_}), 204); }
  [[nodiscard]] HttpRequest write() const {
    HttpRequest request = check::post("/collections/" + name_ + "/items",
                                      R"({"type":"Feature","id":7,"geometry":null,"properties":{}})");
    request.headers.emplace_back("idempotency-key", name_);
    return request;
  }
  // Also has a geometry that is converted for the collection "utm".
  [[nodiscard]] HttpRequest converted_write() const {
    HttpRequest request = check::post(
        "/transactions",
        fmt::format(R"({{"writes":[
        {{"op":"insert","collection":"utm","feature":{{"type":"Feature",{1}}}}},
        {{"op":"insert","collection":"{0}","feature":{{"type":"Feature","id":7,{1}}}}}]}})",
                    name_, R"("geometry":{"type":"Point","coordinates":[15,60]},"properties":{})"));
    request.headers.emplace_back("idempotency-key", name_);
    return request;
  }
  HttpResponse reply_to(HttpRequest request) { return *stage_.cluster.call(1, std::move(request)); }
  int status_of(HttpRequest request) { return reply_to(std::move(request)).status; }

  HttpResponse stalled(HttpRequest request, FunctionRef<void()> meanwhile) {
    Cluster& cluster = stage_.cluster;
    Scope scope;
    const auto reply = start(cluster.clients(), scope, cluster.send(kStalling - 1, std::move(request), 1min));
    stage_.world.run_for(delay_);
    cluster.node(kStalling).pause(true);
    meanwhile();
    cluster.node(kStalling).pause(false);
    return (*cluster.run(awaited(reply)));
  }

 private:
  static Task<HttpResponse> awaited(Future<Result<HttpResponse>> reply) { co_return *(co_await reply); }

  Stage stage_{{.nodes = kStalling, .release = GetParam() == Upgrade::none ? kNewRelease : kThirdRelease}};
  Duration delay_{};
  std::string name_;
};

INSTANTIATE_TEST_SUITE_P(, KeyRace, testing::Values(Upgrade::under_way, Upgrade::recent, Upgrade::none));

TEST_P(KeyRace, ARefusalThatWasNeverToldDoesNotHideTheCommit) {
  int commits = 0;
  for_each_step([&] {
    drop();
    const int first = stalled(write(), [&] { make("client"); }).status;
    drop();
    commits += first == 201;
    if (first < 500) EXPECT_EQ(status_of(write()), first);
  });
  EXPECT_GT(commits, 0);
}

TEST_P(KeyRace, AWithdrawalBesideADeletionIsFinal) {
  int withdrawals = 0;
  for_each_step([&] {
    HttpRequest withdrawal = write();
    withdrawal.headers.emplace_back("varde-withdraw", "true");
    const int first = stalled(withdrawal, [&] {
                        drop();
                        make("client");
                      }).status;
    withdrawals += first == 412;
    if (first < 500) EXPECT_THAT(status_of(write()), testing::AnyOf(410, 412));
  });
  EXPECT_GT(withdrawals, 0);
}

TEST_P(KeyRace, ATryThatFoundTheNameFreeDoesNotRefuseWhatASuccessorTook) {
  int commits = 0;
  for_each_step([&] {
    drop();
    int second = 0;
    const int first = stalled(write(), [&] {
                        make("client");
                        second = status_of(write());
                        drop();
                      }).status;
    commits += second == 201;
    if (second != 201) return;
    EXPECT_NE(first, 404);
    EXPECT_EQ(status_of(write()), 201);
  });
  EXPECT_GT(commits, 0);
}

TEST_P(KeyRace, ATryThatFoundTheNameFreeGivesTheIdsOfTheCommit) {
  ASSERT_EQ(status_of(check::post("/collections", R"({"id":"utm","storageCrs":"EPSG:25833"})")), 201);
  int commits = 0;
  int other_results = 0;
  for_each_step([&] {
    drop();
    make("client");
    drop();
    HttpResponse second;
    const HttpResponse first = stalled(converted_write(), [&] {
      make("server");
      second = reply_to(converted_write());
    });
    if (first.status != 200 || second.status != 200) return;
    ++commits;
    other_results += first.body != second.body;
  });
  ASSERT_GT(commits, 0);
  EXPECT_EQ(other_results, 0);
}

TEST_P(KeyRace, AWriteThatDoesNotFitASuccessorAndNamesAMissingCollectionHasOneRefusal) {
  std::set<int> seen;
  for (const bool existed : {false, true}) {
    for_each_step(
        [&] {
          const std::string missing = name() + "-other";
          if (existed) {
            ASSERT_EQ(status_of(check::post("/collections", fmt::format(R"({{"id":"{}"}})", missing))), 201);
            ASSERT_EQ(status_of({"DELETE", "/collections/" + missing}), 204);
          }
          drop();
          make("client");
          let_all_hear();
          HttpRequest upsert = check::post(
              "/transactions",
              fmt::format(R"({{"writes":[{{"op":"upsert","collection":"{0}","feature":{2}}},
                                                     {{"op":"insert","collection":"{1}","feature":{2}}}]}})",
                          name(), missing, R"({"type":"Feature","id":7,"geometry":null,"properties":{}})"));
          upsert.headers.emplace_back("idempotency-key", name());
          int second = 0;
          const int first = stalled(upsert, [&] {
                              drop();
                              make("server");
                              second = status_of(upsert);
                            }).status;
          if (first < 500) EXPECT_EQ(first, second);
          EXPECT_EQ(status_of(upsert), second);
          seen.insert(second);
        },
        existed ? "pumps" : "wells");
  }
  EXPECT_THAT(seen, testing::IsSupersetOf({404, 422}));
}

}  // namespace
}  // namespace varde::sim
