// What the cursor of a slowly paged feed keeps of the past.
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <simdjson.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

class FeedPin : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(stage_.ask(1, check::post("/collections", R"({"id":"r"})")).status, 201);
    litter_ = add(50, 5000).ids;
    far_ = add(50, 1).ids.at(0);
    const Timestamp since = *commit({write("replace", far_, 1)}).commit;
    next_ = fmt::format("/changes?collections=r&bbox=0,0,2,2&limit=500&since={:016x}", raw(since));
  }

  // The litter makes the clean-up at its home worth while.
  void delete_the_feature_from_afar() {
    commit({write("delete", far_)});
    std::vector<std::string> deletions;
    for (const std::string& id : litter_) deletions.push_back(write("delete", id));
    commit(deletions);
  }

  void turn_pages(NodeId node, int most, Duration pause) {
    for (int i = 0; i < most && !next_.empty(); ++i) {
      const HttpResponse page = *stage_.cluster.call(node, check::get(std::exchange(next_, {})));
      ASSERT_EQ(page.status, 200) << page.body;
      last_page_ = page.body;
      simdjson::dom::parser parser;
      for (const simdjson::dom::element link : parser.parse(last_page_)["links"]) {
        const std::string_view href = link["href"];
        if (std::string_view(link["rel"]) == "next") next_ = href.substr(href.find("/c"));
      }
      stage_.world.run_for(pause);
    }
  }

  static std::string write(std::string_view op, std::string_view id, int place = 0) {
    std::string text = fmt::format(R"({{"op":"{}","collection":"r")", op);
    if (!id.empty()) text += fmt::format(R"(,"id":"{}")", id);
    if (op == "delete") return text + "}";
    return text + fmt::format(R"(,"feature":{{"type":"Feature","properties":{{}},)"
                              R"("geometry":{{"type":"Point","coordinates":[{0},{0}]}}}}}})",
                              place);
  }
  check::Document commit(const std::vector<std::string>& writes) {
    const std::string body = fmt::format(R"({{"writes":[{}]}})", fmt::join(writes, ","));
    const Answered reply = stage_.ask(1, check::post("/transactions", body));
    EXPECT_EQ(reply.status, 200) << reply.body;
    return reply.document;
  }
  check::Document add(int place, size_t count) { return commit({count, write("insert", "", place)}); }

  Stage stage_{{.settings = {.recent_window = 6s}, .memory_bytes = 512 << 20}};
  std::vector<std::string> litter_;
  std::string far_, next_, last_page_;
};

TEST_F(FeedPin, KeepsTheHomesWhenThePagesReturnToANodeThatHasNotSeenTheEnd) {
  for (int i = 0; i < 4; ++i) add(1, 5000);  // More than a node reads ahead.
  delete_the_feature_from_afar();
  turn_pages(1, 11, 0s);
  turn_pages(2, 8, 1200ms);
  turn_pages(1, 100, 1200ms);
  ASSERT_THAT(last_page_, testing::HasSubstr(far_));
  EXPECT_THAT(last_page_, testing::HasSubstr(R"("change":"deleted")"));
}

TEST_F(FeedPin, LastsLikeThatOfASearchWhenTheWindowGrows) {
  add(1, 100);
  const std::string feed = next_.replace(next_.find("limit=500"), 9, "limit=1");
  for (const std::string& first : {feed, std::string("/collections/r/items?limit=1")}) {
    const auto set_window = [&](int seconds) {
      HttpRequest change =
          check::post("/cluster/settings", fmt::format(R"({{"recentSeconds":{}}})", seconds));
      change.method = "PATCH";
      ASSERT_EQ(stage_.cluster.call(1, change)->status, 200);
    };
    set_window(6);
    next_ = first;
    turn_pages(1, 15, 1s);
    set_window(120);
    turn_pages(1, 3, 70s);
    ASSERT_NE(next_, "");
  }
}

// Only its home knows whether a feature exists, and that is outside the pins.
TEST_F(FeedPin, PinsWithABoxNeverCallADeletionLeft) {
  const auto pin = [&] {
    return raw(stage_.ask(1, check::post("/snapshots", R"({"bbox":[0,0,2,2]})")).document.snapshot.value());
  };
  const uint64_t since = pin();
  delete_the_feature_from_afar();
  next_ =
      fmt::format("/changes?collections=r&bbox=0,0,2,2&net=true&since={:016x}&until={:016x}", since, pin());
  stage_.world.run_for(1min);
  turn_pages(1, 1, 0s);
  ASSERT_THAT(last_page_, testing::HasSubstr(far_));
  EXPECT_THAT(last_page_, testing::HasSubstr(R"("change":"removed")"));
}

}  // namespace
}  // namespace varde::sim
