// Counts that take longer than a request's usual time.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "base/env/promises.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

class SlowCount : public testing::Test {
 protected:
  void add_points(size_t commits, size_t each, size_t note_bytes) {
    ASSERT_EQ(stage_.ask(1, check::post("/collections", R"({"id":"marks"})")).status, 201);
    Random random(1);
    while (commits-- > 0) {
      std::vector<std::string> writes(each);
      for (std::string& write : writes) {
        const uint64_t place = random.below(1'000'000);
        write = fmt::format(R"({{"op":"insert","collection":"marks","feature":{{"type":"Feature",)"
                            R"("properties":{{"n":1,"note":"{}"}},)"
                            R"("geometry":{{"type":"Point","coordinates":[6.{:03},58.{:03}]}}}}}})",
                            std::string(note_bytes, 'x'), place / 1000, place % 1000);
      }
      const Bytes body = fmt::format(R"({{"writes":[{}]}})", fmt::join(writes, ","));
      ASSERT_EQ(stage_.cluster.call(1, check::post("/transactions", body))->status, 200);
      stage_.world.run_for(1s);
    }
  }

  void expect_slow_count(Duration job_time, size_t count) {
    stage_.for_each_env([&](SimEnv& env) { env.job_time = job_time; });
    const Duration began = stage_.world.now();
    Scope scope;
    const Result<HttpResponse> reply =
        *stage_.world.run(start(stage_.cluster.clients(), scope,
                                stage_.cluster.send(0, check::get("/collections/marks/count"), 50s)));
    ASSERT_TRUE(reply);
    EXPECT_THAT(reply->body, testing::HasSubstr(fmt::format(R"("count":{},)", count)));
    EXPECT_GT((stage_.world.now() - began) / 1s, kAnswerWithin / 1s);
  }

  Stage stage_{{.nodes = 1, .memory_bytes = 16 << 20}};
};

TEST_F(SlowCount, TakesTheTimeThatItsDiskNeeds) {
  add_points(100, 50, 6000);
  expect_slow_count(1s, 5000);
}

// Its receipt is too old for the votes, so the commit counts again.
TEST_F(SlowCount, HasThatTimeAlsoInACommit) {
  add_points(100, 50, 6000);
  const std::string receipt = stage_.ask(1, check::get("/collections/marks/count")).document.receipt;
  stage_.world.run_for(10min);
  stage_.for_each_env([&](SimEnv& env) { env.job_time = 1s; });
  const Duration began = stage_.world.now();
  const HttpRequest commit =
      check::post("/transactions", check::transaction_body({receipt}, {house_in(town(0))}));
  Scope scope;
  const Result<HttpResponse> reply =
      *stage_.world.run(start(stage_.cluster.clients(), scope, stage_.cluster.send(0, commit, 50s)));
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->status, 200) << reply->body;
  EXPECT_GT((stage_.world.now() - began) / 1s, kAnswerWithin / 1s);
}

constexpr size_t kCommits = 4, kEach = 5000, kCounts = 32;

void add_a_pile(Stage& stage, const std::string& every_tenth_text = "abab") {
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"marks"})")).status, 201);
  std::vector<std::string> writes(kEach);
  for (size_t i = 0; i < kEach; ++i) {
    writes[i] =
        fmt::format(R"({{"op":"insert","collection":"marks","feature":{{"type":"Feature",)"
                    R"("properties":{{"t":"{}"}},"geometry":{{"type":"Point","coordinates":[10,60]}}}}}})",
                    i % 10 == 0 ? every_tenth_text : "abab");
  }
  const Bytes body = fmt::format(R"({{"writes":[{}]}})", fmt::join(writes, ","));
  for (size_t i = 0; i < kCommits; ++i)
    ASSERT_EQ(stage.cluster.call(1, check::post("/transactions", body))->status, 200);
}

HttpRequest count_where(const std::vector<std::string>& terms) {
  return check::get(fmt::format("/collections/marks/count?filter={}", fmt::join(terms, "%20AND%20")));
}

// Together they keep the thread busy for far longer than a request has.
TEST(CountsOfAPile, WithACostlyFilterEarnTheirTimeAndLetOthersThrough) {
  Stage stage({.nodes = 1});
  ASSERT_NO_FATAL_FAILURE(add_a_pile(stage));
  const std::vector<std::string> terms(12, "ACCENTI(CASEI(t))%20NOT%20LIKE%20'%25a_b%25x%25'");
  const HttpRequest count = count_where(terms);

  stage.world.costs = CpuCosts{.turn = 10ms};
  const Duration began = stage.world.now();
  Scope scope;
  std::vector<Future<Result<HttpResponse>>> counts;
  while (counts.size() < kCounts)
    counts.push_back(start(stage.cluster.clients(), scope, stage.cluster.send(0, count, 10min)));
  while (!std::ranges::all_of(counts, [](const auto& one) { return one.ready(); })) {
    const Duration asked = stage.world.now();
    ASSERT_EQ(stage.search(1, town(0)).status, 200);
    ASSERT_LT(stage.world.now() - asked, 1s);
    stage.world.run_for(1s);
  }
  EXPECT_GT(stage.world.now() - began, kAnswerWithin);
  for (const auto& one : counts) {
    const Result<HttpResponse> reply = *stage.world.run(one);
    ASSERT_TRUE(reply) << reply.error().detail;
    ASSERT_THAT(reply->body, testing::HasSubstr(fmt::format(R"("count":{},)", kCommits * kEach)));
  }
}

TEST(CountsOfAPile, WithAFewLongTextsEarnTheirTime) {
  Stage stage({.nodes = 1});
  ASSERT_NO_FATAL_FAILURE(add_a_pile(stage, std::string(4000, 'a')));
  const HttpRequest count =
      check::get("/collections/marks/count?filter=ACCENTI(CASEI(t))%20NOT%20LIKE%20'%25a_b%25x%25'");
  stage.world.costs = CpuCosts{.turn = 8ms};
  const Duration began = stage.world.now();
  const Result<HttpResponse> reply = *stage.cluster.run(stage.cluster.send(0, count, 10min));
  ASSERT_TRUE(reply) << reply.error().detail;
  EXPECT_THAT(reply->body, testing::HasSubstr(fmt::format(R"("count":{},)", kCommits * kEach)));
  EXPECT_GT(stage.world.now() - began, 8s);  // The time that it has without earning any.
}

// Each row's test goes to another thread, which gets to it only after up to 0.6 s.
TEST(CountsOfAPile, WithTestsOnACrowdedOtherThreadEarnTheirTime) {
  constexpr size_t kRows = 150;
  Stage stage({.nodes = 1});
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"marks"})")).status, 201);
  std::vector<std::string> writes, terms;
  for (size_t i = 0; i < kRows; ++i) {
    writes.push_back(
        fmt::format(R"({{"op":"insert","collection":"marks","feature":{{"type":"Feature",)"
                    R"("properties":{{"n":{}}},"geometry":{{"type":"Point","coordinates":[10,60]}}}}}})",
                    i % 3));
  }
  const Bytes body = fmt::format(R"({{"writes":[{}]}})", fmt::join(writes, ","));
  ASSERT_EQ(stage.cluster.call(1, check::post("/transactions", body))->status, 200);
  for (int factor = 1; factor < 15'000; ++factor) terms.push_back(fmt::format("n*{}=0", factor));

  stage.for_each_env([&](SimEnv& env) { env.job_time = 600ms; });
  const Duration began = stage.world.now();
  const Result<HttpResponse> reply = *stage.cluster.run(stage.cluster.send(0, count_where(terms), 10min));
  ASSERT_TRUE(reply) << reply.error().detail;
  EXPECT_THAT(reply->body, testing::HasSubstr(fmt::format(R"("count":{},)", kRows / 3)));
  EXPECT_GT(stage.world.now() - began, kAnswerWithin);
}

// These change to a sweep.
class CheapCountsOfAPile : public testing::Test {
 protected:
  void begin(size_t counts) {
    ASSERT_NO_FATAL_FAILURE(add_a_pile(stage_, "abba"));
    stage_.world.costs = CpuCosts{.turn = 50ms};
    const HttpRequest count = count_where({"t%20LIKE%20'%25b'", "t%20LIKE%20'a_a%25'", "t%20LIKE%20'%25a_'"});
    while (counts_.size() < counts)
      counts_.push_back(start(stage_.cluster.clients(), scope_, stage_.cluster.send(0, count, 10min)));
    stage_.world.run_for(5s);
    ASSERT_FALSE(counts_.front().ready());
  }

  void expect_right_answers() {
    for (const auto& count : counts_) {
      const Result<HttpResponse> reply = *stage_.world.run(count);
      ASSERT_TRUE(reply) << reply.error().detail;
      EXPECT_THAT(reply->body, testing::HasSubstr(fmt::format(R"("count":{},)", kCommits * kEach / 10 * 9)));
    }
  }

  Stage stage_{{.nodes = 1}};
  Scope scope_;
  std::vector<Future<Result<HttpResponse>>> counts_;
};

TEST_F(CheapCountsOfAPile, EarnTheirTimeOnACrowdedThread) {
  ASSERT_NO_FATAL_FAILURE(begin(3));
  expect_right_answers();
}

TEST_F(CheapCountsOfAPile, KeepToTheirSnapshotAcrossTheirPauses) {
  ASSERT_NO_FATAL_FAILURE(begin(1));
  const Bytes one_more = R"({"writes":[{"op":"insert","collection":"marks","feature":{"type":"Feature",)"
                         R"("properties":{"t":"abab"},"geometry":{"type":"Point","coordinates":[10,60]}}}]})";
  ASSERT_EQ(stage_.cluster.call(1, check::post("/transactions", one_more))->status, 200);
  expect_right_answers();
}

}  // namespace
}  // namespace varde::sim
