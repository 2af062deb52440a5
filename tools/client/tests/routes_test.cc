#include "client/routes.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

constexpr Instant kNow{1h};

TEST(Routes, ACorrectionReplacesOnlyItsOwnKeys) {
  Routes routes({"http://seed"}, 1);
  routes.learn({0, 0x100}, routes.peer_at("http://a"));
  routes.learn("0000000000000040 0000000000000080 http://b");
  EXPECT_EQ(routes.choose(0x3f, kNow).url, "http://a");
  EXPECT_EQ(routes.choose(0x40, kNow).url, "http://b");
  EXPECT_EQ(routes.choose(0x7f, kNow).url, "http://b");
  EXPECT_EQ(routes.choose(0x80, kNow).url, "http://a");

  routes.learn("0000000000000020 0000000000000090 http://c");
  EXPECT_EQ(routes.choose(0x1f, kNow).url, "http://a");
  EXPECT_EQ(routes.choose(0x50, kNow).url, "http://c");
  EXPECT_EQ(routes.choose(0x90, kNow).url, "http://a");
}

TEST(Routes, MalformedCorrectionsAreIgnored) {
  Routes routes({"http://seed"}, 1);
  for (const char* text : {"", "1 2 http://b", "0000000000000080 0000000000000040 http://b"})
    routes.learn(text);
  EXPECT_EQ(routes.peer_count(), 1);
}

TEST(Routes, AShardsReplicasAreTriedBeforeStrangers) {
  Routes routes({"http://x", "http://y", "http://z"}, 1);
  Routes::Peer &first = routes.peer_at("http://a"), &second = routes.peer_at("http://b");
  routes.learn({0, 0x100}, first, {}, {&first, &second});
  routes.learn("0000000000000000 0000000000000100 http://c")->down = true;
  first.down = true;
  for (int i = 0; i < 20; ++i) EXPECT_EQ(routes.choose(5, kNow).url, "http://b");
  second.down = true;
  EXPECT_GE(routes.choose(5, kNow).url, "http://x");
}

class OneLeader : public testing::Test {
 protected:
  OneLeader() { routes_.learn({0, kEndKey}, leader_); }

  void ask_and_get(const Result<HttpResponse>& reply) {
    Routes::Trip trip = routes_.plan(5, Answerer::unspecified, kNow);
    std::ignore = routes_.begin(trip, kNow);
    routes_.end(trip, reply, /*withdrawn=*/false, kNow);
  }

  Routes routes_{{"http://seed"}, 1};
  Routes::Peer& leader_ = routes_.peer_at("http://a");
};

TEST_F(OneLeader, ThatFailedGetsNoRequestUntilAProbeFindsItReady) {
  ask_and_get(Error{Errc::unavailable});
  int probes = 0;
  for (Instant now = kNow; now < kNow + 10min; now += 100ms) {
    ASSERT_EQ(routes_.choose(5, now).url, "http://seed");
    ASSERT_EQ(routes_.choose({}, now).url, "http://seed");
    for (Routes::Peer* peer : routes_.begin_probes(now)) {
      routes_.end_probe(*peer, HttpResponse{503}, now);
      ++probes;
    }
  }
  EXPECT_NEAR(probes, 150, 10);
  ASSERT_EQ(routes_.begin_probes(kNow + 1h), std::vector{&leader_});
  EXPECT_TRUE(routes_.begin_probes(kNow + 2h).empty());
  routes_.end_probe(leader_, HttpResponse{200}, kNow + 2h);
  EXPECT_EQ(routes_.choose(5, kNow + 2h).url, "http://a");
  EXPECT_TRUE(routes_.begin_probes(kNow + 3h).empty());
}

TEST_F(OneLeader, ThatAnswers503IsAvoidedOnlyIfItIsNotReady) {
  ask_and_get(HttpResponse{503});
  EXPECT_EQ(routes_.choose(5, kNow).url, "http://a");
  ASSERT_EQ(routes_.begin_probes(kNow), std::vector{&leader_});
  routes_.end_probe(leader_, HttpResponse{503}, kNow);
  EXPECT_EQ(routes_.choose(5, kNow).url, "http://seed");
}

// Of 1,000 searches of a popular shard on a, b and c, once each has answered after its delay with its load.
int searches_at_copies(const std::string& seed, std::array<Duration, 3> delays, std::array<int, 3> loads) {
  Routes routes({seed}, 1);
  const std::array urls{"http://a", "http://b", "http://c"};
  for (size_t i = 0; i < urls.size(); ++i) {
    const Routes::Place place{&routes.peer_at(urls[i]), 0};
    place.peer->reached = true;
    place.promptness().ask(kNow - delays[i] - 10ms);
    place.promptness().note_load(static_cast<StatedLoad>(loads[i]), kNow);
  }
  routes.learn("0000000000000000 0000000000000100 http://a", "0", "http://b 0 http://c 0", kNow);
  int searches = 0;
  for (int i = 0; i < 1000; ++i) searches += routes.plan(5, Answerer::quickest, kNow).to_follower ? 1 : 0;
  return searches;
}

TEST(Routes, OverloadedCopiesRelieveALeaderOnlyWhereThereAreOtherNodes) {
  EXPECT_EQ(searches_at_copies("http://a", {50ms, 50ms, 50ms}, {100, 100, 97}), 0);
  EXPECT_GT(searches_at_copies("http://d", {50ms, 50ms, 50ms}, {100, 100, 97}), 800);
}

TEST(Routes, AmongThreeNodesCopiesStillHelpIfTheyHaveRoomOrAreQuicker) {
  EXPECT_GT(searches_at_copies("http://a", {50ms, 50ms, 50ms}, {100, 0, 0}), 800);
  EXPECT_GT(searches_at_copies("http://a", {200ms, 5ms, 5ms}, {100, 100, 97}), 800);
}

class ManyThreads : public testing::Test {
 protected:
  ManyThreads() {
    routes_.learn({0, 0x100}, routes_.peer_at("http://a"), 2);
    Routes::Trip trip = routes_.plan(5, Answerer::quickest, kNow);
    std::ignore = routes_.begin(trip, kNow);
    const Headers popular{{"varde-route", "0000000000000000 0000000000000100 http://a"},
                          {"varde-thread", "2"},
                          {"varde-threads", "4"}};
    routes_.end(trip, HttpResponse{200, popular}, /*withdrawn=*/false, kNow);
  }
  // How many of 4,000 searches each thread gets, while the shard's own states this load.
  std::array<int, 4> shares(Answerer answerer, Instant now, const std::string& load = "0") {
    std::array<int, 4> searches{};
    for (int i = 0; i < 4000; ++i) {
      Routes::Trip trip = routes_.plan(5, answerer, now);
      const Headers sent = routes_.begin(trip, now);
      ++searches.at(*trip.place.thread);
      if (trip.place.thread != 2) EXPECT_EQ(find_header(sent, "varde-read"), "here");
      routes_.end(trip, HttpResponse{200, {{"varde-load", trip.place.thread == 2 ? load : "0"}}}, false, now);
    }
    return searches;
  }

  Routes routes_{{"http://seed"}, 1};
};

TEST_F(ManyThreads, ShareThePopularSearchesThatAnyReplicaMayAnswer) {
  for (const int share : shares(Answerer::quickest, kNow)) EXPECT_NEAR(share, 1000, 100);
  EXPECT_EQ(shares(Answerer::leader, kNow)[2], 4000);
  EXPECT_FALSE(routes_.plan(5, Answerer::quickest, kNow, /*has_token=*/false).to_any_thread);
  EXPECT_EQ(shares(Answerer::quickest, kNow + 4s)[2], 4000);
}

TEST_F(ManyThreads, SpareABusyOne) { EXPECT_LT(shares(Answerer::quickest, kNow, "80")[2], 400); }

class ManyRanges : public testing::Test {
 protected:
  ManyRanges() {
    for (Key key = 0; key < 100; ++key) routes_.learn({key, key + 1}, lost_, 0);
  }
  // Returns what the request asked of changes.
  std::string exchange(Key key, Headers in_reply, Instant now = kNow) {
    Routes::Trip trip = routes_.plan(key, Answerer::unspecified, now);
    const Headers sent = routes_.begin(trip, now);
    lesson_ = routes_.end(trip, HttpResponse{200, std::move(in_reply)}, /*withdrawn=*/false, now);
    return std::string(find_header(sent, "varde-changes"));
  }
  void find_an_heir() {
    exchange(0, {{"varde-route", "0000000000000000 0000000000000001 http://heir"}, {"varde-thread", "0"}});
  }
  static Headers gains(Key first, Key end) {
    std::string list = "00000000000000aa";
    for (Key key = first; key < end; ++key) list += fmt::format(",{:016x} {:016x}", key, key + 1);
    return {{"varde-changes", list}};
  }

  Routes routes_{{"http://seed"}, 1};
  Routes::Peer& lost_ = routes_.peer_at("http://lost");
  Routes::Lesson lesson_;
};

TEST_F(ManyRanges, AreAllCorrectedAfterOneHasGoneAstray) {
  EXPECT_EQ(exchange(0, {}), "");
  find_an_heir();
  EXPECT_EQ(exchange(0, gains(1, 50)), "0000000000000000");
  EXPECT_EQ(routes_.leader_of(49)->url, "http://heir");
  EXPECT_EQ(routes_.leader_of(50), &lost_);
  EXPECT_EQ(exchange(0, {{"varde-changes",
                          "00000000000000ab,0000000000000001 0000000000000002 http://next 3,nonsense"}}),
            "00000000000000aa");
  EXPECT_EQ(routes_.plan(1, Answerer::leader, kNow).place,
            (Routes::Place{&routes_.peer_at("http://next"), 3}));
  EXPECT_EQ(exchange(0, {}), "00000000000000ab");
  EXPECT_EQ(exchange(0, {}), "");
}

TEST_F(ManyRanges, ThatLeaveASilentNodeEndTheRequestsThatWaitThere) {
  find_an_heir();
  Routes::Trip stuck = routes_.plan(5, Answerer::leader, kNow);
  std::ignore = routes_.begin(stuck, kNow);
  exchange(0, gains(1, 100), kNow + 1s);
  EXPECT_EQ(lesson_.deposed, nullptr);
  EXPECT_EQ(routes_.begin_probes(kNow + 1s), std::vector{&lost_});
  exchange(0, {}, kNow + 1200ms);
  EXPECT_EQ(lesson_.deposed, &lost_);
}

TEST_F(ManyRanges, ThatLeaveAReadyNodeDoNotEndItsSlowRequests) {
  find_an_heir();
  Routes::Trip slow = routes_.plan(99, Answerer::leader, kNow);
  std::ignore = routes_.begin(slow, kNow);
  exchange(0, gains(1, 50), kNow + 1s);
  ASSERT_EQ(routes_.begin_probes(kNow + 1s), std::vector{&lost_});
  routes_.end_probe(lost_, HttpResponse{200}, kNow + 1s);
  exchange(0, {}, kNow + 2s);
  EXPECT_EQ(lesson_.deposed, nullptr);
}

TEST(Routes, NodesThatAFirewallHidesAreNotDialledInTurn) {
  std::vector<std::string> urls{"http://proxy"};
  for (int node = 0; node < 100; ++node) urls.push_back("http://node" + std::to_string(node));
  Routes routes(urls, 1);
  for (Key key = 0; key < 100; ++key) routes.learn({key, key + 1}, routes.peer_at(urls[1 + key]));
  int served = 0, dialled = 0;
  for (Instant now = kNow; now < kNow + 2min;) {
    Routes::Trip trip = routes.plan((served + dialled) % 100, Answerer::unspecified, now);
    std::ignore = routes.begin(trip, now);
    const bool is_hidden = trip.place.peer->url != urls[0];
    ++(is_hidden ? dialled : served);
    now += is_hidden ? 2s : 100ms;
    routes.end(trip, is_hidden ? Result<HttpResponse>(Error{Errc::unavailable}) : HttpResponse{200}, false,
               now);
  }
  EXPECT_LE(dialled, 4);

  routes.peer_at(urls[0]).down = true;
  EXPECT_NE(routes.plan(5, Answerer::unspecified, kNow + 2min).place.peer->url, urls[0]);
}

TEST(Routes, AFewRequestsGoRoundASilentLeaderUntilItAnswers) {
  Routes routes({"http://seed"}, 1);
  Routes::Peer& leader = routes.peer_at("http://a");
  routes.learn({0, kEndKey}, leader);
  leader.unanswered = 2;
  leader.owes_since = kNow;
  EXPECT_EQ(routes.choose(5, kNow + 100ms).url, "http://a");
  EXPECT_EQ(routes.choose(5, kNow + 1s).url, "http://seed");
  EXPECT_EQ(routes.choose(5, kNow + 1100ms).url, "http://a");
  leader.owes_since = kNow + 2s;
  EXPECT_EQ(routes.choose(5, kNow + 2s).url, "http://a");
}

TEST(Routes, SearchesAvoidALeaderThatOwesOnlyTheReadsOfFixes) {
  Routes routes({"http://seed"}, 1);
  routes.learn("0000000000000000 0000000000000080 http://a", "0", "http://b 2", kNow);
  EXPECT_EQ(routes.plan(5, Answerer::quickest, kNow).place.peer->url, "http://a");
  Routes::Trip stuck = routes.plan(5, Answerer::leader, kNow);
  EXPECT_EQ(routes.begin(stuck, kNow), (Headers{{"varde-read", "leader"}}));

  const Routes::Trip search = routes.plan(5, Answerer::quickest, kNow + 300ms);
  EXPECT_EQ(search.place.peer->url, "http://b");
  EXPECT_EQ(search.place.thread, 2);
  EXPECT_EQ(routes.plan(5, Answerer::leader, kNow + 300ms).place.peer->url, "http://a");
}

TEST(Routes, SearchesLeaveALeaderThatStatesAHighLoadForAWhileButFixesStay) {
  Routes routes({"http://seed"}, 1);
  Routes::Peer &leader = routes.peer_at("http://a"), &follower = routes.peer_at("http://b");
  routes.learn({0, kEndKey}, leader, 0, {&leader, &follower});
  const auto at_follower = [&](Answerer answerer, Instant now) {
    int count = 0;
    for (int i = 0; i < 1000; ++i) count += routes.plan(5, answerer, now).place.peer == &follower ? 1 : 0;
    return count;
  };
  EXPECT_EQ(at_follower(Answerer::quickest, kNow), 0);
  Routes::Trip trip = routes.plan(5, Answerer::quickest, kNow);
  std::ignore = routes.begin(trip, kNow);
  routes.end(trip, HttpResponse{200, {{"varde-load", "85"}}}, /*withdrawn=*/false, kNow);
  EXPECT_NEAR(at_follower(Answerer::quickest, kNow + 1s), 500, 60);
  EXPECT_EQ(at_follower(Answerer::leader, kNow + 1s), 0);
  EXPECT_EQ(at_follower(Answerer::quickest, kNow + 4s), 0);
}

TEST(Routes, AnOverloadedLeadersSearchesNeverGoToADeadFollower) {
  for (const Duration slowness : {200ms, 3000ms}) {
    Routes routes({"http://seed"}, 1);
    routes.learn("0000000000000000 0000000000000080 http://a", "0", "http://dead 0 http://b 0", kNow);
    routes.peer_at("http://dead").down = true;
    for (const char* url : {"http://a", "http://b"}) {
      Promptness& host = routes.peer_at(url).threads[0];
      host.ask(kNow - slowness);
      host.note_load(100, kNow);
    }
    std::map<std::string, int> asked;
    for (int i = 0; i < 1000; ++i) ++asked[routes.plan(5, Answerer::quickest, kNow).place.peer->url];
    EXPECT_EQ(asked["http://dead"], 0);
    EXPECT_GT(asked["http://b"], 300);
  }
}

}  // namespace
}  // namespace varde
