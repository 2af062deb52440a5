// Reads that need more round trips than one request has time for.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using Ids = std::vector<std::string>;

// Nodes far apart, and a map of many shards with a house in a few of them.
class LongReads : public testing::Test {
 protected:
  void SetUp() override {
    std::vector<Key> keys;
    std::vector<check::Write> houses;
    for (int32_t i = 0; i < 3000; ++i) {
      const int32_t x = i % 60, y = i / 60;
      keys.push_back(key_at({x, y}));
      if (keys.size() == 600) ASSERT_EQ(stage_.ask(1, split_request(std::exchange(keys, {}))).status, 204);
      if (i % 17 == 0) houses.push_back(house_in({x, y, x, y}));
    }
    stage_.world.run_for(5s);
    ids_ = stage_.commit(1, houses).document.ids;
    ASSERT_EQ(ids_.size(), houses.size());
  }

  // The features of all pages, in order, and the number of pages.
  std::pair<Ids, size_t> follow(std::string target) {
    std::pair<Ids, size_t> found;
    for (; !target.empty() && found.second < 20; ++found.second) {
      const Answered page = stage_.ask(1, check::get(target));
      EXPECT_EQ(page.status, 200) << page.body;
      for (const auto& [id, item] : page.document.features) found.first.push_back(id);
      target = page.document.next;
    }
    return found;
  }

  void expect_short_pages(const std::string& target, Duration delay = 100ms) {
    const auto [at_once, pages] = follow(target);
    ASSERT_THAT(at_once, testing::UnorderedElementsAreArray(ids_));
    ASSERT_EQ(pages, 1);
    stage_.for_each_env([&](SimEnv& env) { env.send_delay = delay; });
    const auto [in_parts, more_pages] = follow(target);
    EXPECT_EQ(in_parts, at_once);
    EXPECT_GT(more_pages, 1);
  }

  Stage stage_{{.nodes = 3, .settings = {.recent_window = 1h}}};
  Ids ids_;
};

TEST_F(LongReads, ALaterPageByDistanceOutlastsAChange) {
  const Answered first = stage_.ask(1, check::get(check::items_target({}, 100) + "&near=0,0"));
  ASSERT_EQ(stage_.commit(1, {house_in(town(0))}).status, 200);
  EXPECT_EQ(follow(first.document.next).first.size() + 100, ids_.size());
}

TEST_F(LongReads, ASearchEndsItsPageEarly) { expect_short_pages(check::items_target({}, 10'000), 200ms); }

TEST_F(LongReads, GdalIsGivenNoEmptyPageBeforeTheLast) {
  HttpRequest request = check::get(check::items_target({}, 10) + "&filter=a%3D7");
  request.headers.emplace_back("user-agent", "GDAL/3.6.2");
  stage_.for_each_env([](SimEnv& env) { env.send_delay = 100ms; });
  const Result<HttpResponse> reply = *stage_.cluster.run(stage_.cluster.send(0, std::move(request), 2min));
  ASSERT_EQ(reply->status, 200) << reply->body;
  EXPECT_EQ(check::parse_document(reply->body)->next, "");
}

TEST_F(LongReads, ASearchByDistanceEndsItsPageEarly) {
  expect_short_pages(check::items_target({}, 10'000) + "&near=0,0");
}

TEST_F(LongReads, TheReceiptOfAShortPageByDistanceEndsAtTheLastFeature) {
  stage_.for_each_env([](SimEnv& env) { env.send_delay = 100ms; });
  const Answered first = stage_.ask(1, check::get(check::items_target({}, 10) + "&near=0,0&filter=a%3D7"));
  ASSERT_THAT(first.document.features, testing::IsEmpty()) << first.body;
  ASSERT_NE(first.document.next, "");
  const Answered second = stage_.ask(1, check::get(first.document.next));
  ASSERT_NE(second.document.next, "");
  stage_.for_each_env([](SimEnv& env) { env.send_delay = 0ms; });

  check::Write found = house_in({0, 0, 0, 0});
  found.item.fields[0] = 7;
  const std::string id = stage_.commit(1, {found}).document.ids.at(0);
  const check::Write after_it{check::Write::Op::erase, {found.ref.layer, id}};
  EXPECT_EQ(stage_.commit(1, {found}, {first.document.receipt}).status, 200);
  EXPECT_EQ(stage_.commit(1, {after_it}, {first.document.receipt, second.document.receipt}).status, 200);
}

// These cannot end early, and take longer than other requests may.
class WideRequests : public LongReads {
 protected:
  Answered ask_from_afar(HttpRequest request) {
    stage_.for_each_env([](SimEnv& env) { env.send_delay = 150ms; });
    const Result<HttpResponse> reply = *stage_.cluster.run(stage_.cluster.send(0, std::move(request), 2min));
    return {reply->status, *check::parse_document(reply->body), reply->body};
  }

  static HttpRequest keyed_post(const std::string& target, const std::string& body) {
    HttpRequest request = check::post(target, body);
    request.headers.emplace_back("idempotency-key", "once");
    return request;
  }

  const std::string count_ = check::items_target({.counted = true}, 1);
};

TEST_F(WideRequests, ACountTakesTheTimeThatItsShardsNeed) {
  EXPECT_THAT(ask_from_afar(check::get(count_)).body,
              testing::HasSubstr(fmt::format(R"("count":{},)", ids_.size())));
}

TEST_F(WideRequests, ASearchByDistanceInABoxGoesOn) {
  const std::string target = check::items_target({.area = check::Area{0, 0, 60, 50}}, 10'000) + "&near=0,0";
  Ids found;
  for (Answered page{.document = {.next = target}}; !page.document.next.empty();) {
    page = ask_from_afar(check::get(page.document.next));
    ASSERT_EQ(page.status, 200) << page.body;
    for (const auto& [id, item] : page.document.features) found.push_back(id);
  }
  EXPECT_THAT(found, testing::UnorderedElementsAreArray(ids_));
}

TEST_F(WideRequests, EndAsSoonAsOthersWithoutAMajority) {
  for (const NodeId node : {2, 3}) stage_.cluster.node(node).pause(true);
  const Duration began = stage_.world.now();
  const Answered count = stage_.ask(1, check::get(count_));
  EXPECT_EQ(count.status, 503);
  EXPECT_THAT(count.body, testing::HasSubstr("needs a majority"));
  EXPECT_LT(stage_.world.now() - began, 10s);
}

TEST_F(WideRequests, AnOldReceiptIsRenewed) {
  const Answered count = stage_.ask(1, check::get(count_));
  const check::Write house = house_in({1, 1, 1, 1});
  const std::string id = stage_.commit(1, {house}).document.ids.at(0);
  ASSERT_EQ(stage_.commit(1, {{check::Write::Op::erase, {house.ref.layer, id}}}).status, 200);
  const Answered commit =
      ask_from_afar(keyed_post("/transactions", check::transaction_body({count.document.receipt}, {house})));
  EXPECT_EQ(commit.status, 200) << commit.body;
}

TEST_F(WideRequests, AWorkspaceThatHasReadEverythingIsRebased) {
  const std::string root = stage_.open_workspace();
  ASSERT_EQ(stage_.ask(1, check::get(root + count_)).status, 200);
  ASSERT_EQ(stage_.commit(1, {house_in({1, 1, 1, 1})}).status, 200);
  const std::string up_to = stage_.ask(1, check::get(root + "/conflicts")).document.up_to;
  const Answered rebase =
      ask_from_afar(keyed_post(root + "/rebase", fmt::format(R"({{"upTo":"{}","others":"theirs"}})", up_to)));
  EXPECT_EQ(rebase.status, 200) << rebase.body;
}

TEST(Cursors, LeaveMostPinsToOthers) {
  Stage stage({.nodes = 1, .settings = {.recent_window = 1h}});
  const Timestamp at = stage.commit(1, {house_in(town(0)), house_in(town(0))}).document.commit.value();
  stage.world.run_for(21min);
  const std::string target = check::items_target({.area = town(0)}, 1);
  for (uint64_t later = 0; later < 10'100; ++later) {
    const auto page =
        stage.cluster.call(1, check::get(fmt::format("{}&snapshot={:016x}", target, raw(at) + later)));
    ASSERT_EQ(page->status, 200);
  }
  EXPECT_THAT(stage.cluster.call(1, check::get("/metrics"))->body, testing::HasSubstr("varde_pins 10000\n"));
}

TEST(Cursors, OfOneReaderDoNotShortenAnothers) {
  Stage stage({.nodes = 1, .settings = {.recent_window = 1h}, .accounts = true});
  const std::string issued = stage.ask(1, {"PUT", "/accounts/ola", {}, R"({"role":"reader"})"}).body;
  const std::string token = issued.substr(issued.find("ola."), 36);
  const Timestamp at = stage.commit(1, {house_in(town(0)), house_in(town(0))}).document.commit.value();
  stage.world.run_for(21min);
  const auto search = [&](uint64_t later) {
    return check::get(
        fmt::format("{}&snapshot={:016x}", check::items_target({.area = town(0)}, 1), raw(at) + later));
  };
  for (uint64_t later = 0; later < 10'100; ++later) {
    HttpRequest request = search(later);
    request.headers.emplace_back("authorization", "Bearer " + token);
    ASSERT_EQ(stage.cluster.call(1, std::move(request))->status, 200);
  }
  const Answered first = stage.ask(1, search(20'000));
  ASSERT_NE(first.document.next, "");
  stage.world.run_for(50min);
  EXPECT_EQ(stage.ask(1, check::get(first.document.next)).status, 200);
}

TEST(OldReceipts, AreRenewedSideBySide) {
  Stage stage({.nodes = 5});
  const check::Write house = house_in(town(0));
  const Ids ids = stage.commit(1, std::vector(150, house)).document.ids;
  Ids receipts;
  for (const std::string& id : ids) {
    const auto reply = stage.cluster.call(1, check::get(check::items_target({.id = id}, 1)));
    receipts.emplace_back(find_header(reply->headers, "varde-receipt"));
  }
  const auto set_to = [&](uint64_t value) {
    return check::Write{check::Write::Op::update, {house.ref.layer, ids.front()}, {.fields = {value}}, 1};
  };
  for (const uint64_t value : {2, 1}) ASSERT_EQ(stage.commit(1, {set_to(value)}).status, 200);
  stage.for_each_env([](SimEnv& env) { env.send_delay = 50ms; });
  const Answered commit = stage.commit(stage.shard_of(0).leader % 5 + 1, {set_to(3)}, receipts);
  EXPECT_EQ(commit.status, 200) << commit.body;
}

}  // namespace
}  // namespace varde::sim
