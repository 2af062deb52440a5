#include "client/client.h"

#include <gmock/gmock.h>
#include <linux/filter.h>

#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <thread>

namespace varde {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// Node 1 leads every key, and the others pass requests on to it. Every answer takes long.
class SlowCluster : public testing::Test {
 protected:
  SlowCluster() {
    for (int id = 1; id <= 20; ++id) {
      tcp::acceptor& door = doors_.emplace_back(io_, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
      seed_ = fmt::format("http://127.0.0.1:{}", door.local_endpoint().port());
      nodes_ += fmt::format(R"({}{{"id":{},"url":"{}"}})", id > 1 ? "," : "", id, seed_);
      asio::co_spawn(io_, accept(door), asio::detached);
    }
  }

  // The most requests that the cluster held at once.
  size_t ask_together(size_t requests) {
    Client client(io_, {.urls = {seed_}});
    EXPECT_TRUE(block_on(io_, client.refresh()));
    size_t left = requests, asked = 0;
    const auto ask = [&]() -> Async<> {
      EXPECT_TRUE(co_await client.fetch({"GET", "/search"}, {.near = asked++ % threads_}));
      --left;
    };
    for (size_t i = 0; i < requests; ++i) asio::co_spawn(io_, ask, asio::detached);
    while (left > 0) io_.run_one();
    return most_held_;
  }

  // As if their machine had lost power.
  void deafen_connections() {
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog filter{1, &drop};
    for (const int socket : sockets_)
      ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }

  asio::io_context io_{1};
  std::list<tcp::acceptor> doors_;
  std::string seed_;
  size_t threads_ = 1;  // Of node 1. Each leads the key of its number, and the last all further ones.

 private:
  Async<> accept(tcp::acceptor& door) {
    for (;;) asio::co_spawn(io_, serve(co_await door.async_accept(asio::use_awaitable)), asio::detached);
  }

  Async<> serve(tcp::socket socket) {
    sockets_.push_back(socket.native_handle());
    for (;;) {
      std::string head;
      co_await asio::async_read_until(socket, asio::dynamic_buffer(head), "\r\n\r\n", asio::use_awaitable);
      most_held_ = std::max(most_held_, ++held_);
      co_await sleep_for(100ms);
      --held_;
      std::string shards;
      for (Key key = 0; key < threads_; ++key) {
        shards += fmt::format(R"({}{{"keys":["{:016x}","{:016x}"],"leader":1,"thread":{},"replicas":[1]}})",
                              key > 0 ? "," : "", key, key + 1 < threads_ ? key + 1 : kEndKey, key);
      }
      const std::string body = fmt::format(R"({{"nodes":[{}],"shards":[{}]}})", nodes_, shards);
      const std::string reply =
          fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
      co_await asio::async_write(socket, asio::buffer(reply), asio::use_awaitable);
    }
  }

  std::string nodes_;
  std::vector<int> sockets_;
  size_t held_ = 0, most_held_ = 0;
};

TEST_F(SlowCluster, ALeaderGetsFewRequestsAtOnce) { EXPECT_LE(ask_together(24), 10); }

TEST_F(SlowCluster, EachThreadOfANodeGetsItsOwnFew) {
  threads_ = 3;
  EXPECT_THAT(ask_together(3 * 24), testing::AllOf(testing::Gt(20), testing::Le(30)));
}

TEST_F(SlowCluster, GoingRoundAFailedLeaderDoesNotMultiplyThem) {
  doors_.front().close();
  EXPECT_LE(ask_together(24), 10);
}

TEST_F(SlowCluster, ALongRequestIsRepeatedWhenItsConnectionHasDiedUnnoticed) {
  Client client(io_, {.urls = {seed_}});
  ASSERT_TRUE(block_on(io_, client.fetch({"GET", "/search"})));
  deafen_connections();
  EXPECT_TRUE(block_on(io_, client.fetch({"GET", "/search"}, {.timeout = 1min})));
}

// Answers at once, but for /held, which waits to be released, and /busy, which is refused.
class Holding : public testing::Test {
 protected:
  Holding() { asio::co_spawn(io_, accept(), asio::detached); }

  asio::io_context io_{1};
  tcp::acceptor door_{io_, tcp::endpoint(asio::ip::address_v4::loopback(), 0)};
  std::string url_ = fmt::format("http://127.0.0.1:{}", door_.local_endpoint().port());
  bool release_ = false;
  size_t refusals_left_ = 0;  // For requests of any kind.

 private:
  Async<> accept() {
    for (;;) asio::co_spawn(io_, serve(co_await door_.async_accept(asio::use_awaitable)), asio::detached);
  }

  Async<> serve(tcp::socket socket) {
    for (;;) {
      std::string head;
      co_await asio::async_read_until(socket, asio::dynamic_buffer(head), "\r\n\r\n", asio::use_awaitable);
      while (head.find("/held") != std::string::npos && !release_) co_await sleep_for(1ms);
      const std::string body = R"({"detail":"the disk is behind"})";
      const bool refuses = refusals_left_ > 0 || head.find("/busy") != std::string::npos;
      if (refusals_left_ > 0) --refusals_left_;
      const std::string reply = fmt::format("HTTP/1.1 {} X\r\nContent-Length: {}\r\n\r\n{}",
                                            refuses ? 429 : 200, body.size(), body);
      co_await asio::async_write(socket, asio::buffer(reply), asio::use_awaitable);
    }
  }
};

TEST_F(Holding, HeldWritesKeepNeitherSearchesNorOtherWritesWaiting) {
  Client client(io_, {.urls = {url_}, .most_under_way = 4});
  size_t ended = 0;
  const auto hold = [&]() -> Async<> {
    EXPECT_TRUE(co_await client.fetch({"POST", "/held"}));
    ++ended;
  };
  for (int i = 0; i < 8; ++i) asio::co_spawn(io_, hold, asio::detached);
  EXPECT_TRUE(block_on(io_, client.fetch({"GET", "/search"})));
  EXPECT_TRUE(block_on(io_, client.fetch({"POST", "/fix"})));
  EXPECT_EQ(ended, 0);
  release_ = true;
  while (ended < 8) io_.run_one();
}

TEST_F(Holding, TheWaitBehindItsOwnRequestsDoesNotUseUpAClientsPatience) {
  size_t resends = 0;
  Client client(io_, {.urls = {url_}, .patience = 1s, .most_under_way = 1, .on_resend = [&](const Error&) {
                        ++resends;
                      }});
  const auto hold = [&]() -> Async<> { EXPECT_TRUE(co_await client.fetch({"GET", "/held"})); };
  const auto release = [&]() -> Async<> {
    co_await sleep_for(1100ms);
    release_ = true;
  };
  asio::co_spawn(io_, hold, asio::detached);
  asio::co_spawn(io_, release, asio::detached);
  EXPECT_FALSE(block_on(io_, client.fetch({"GET", "/busy"})));
  EXPECT_GT(resends, 0);
}

TEST_F(Holding, ACrowdThatIsRefusedIsSentAgainOnlyInATrickle) {
  size_t resends = 0, left = 1000;
  const auto count = [&](const Error& cause) {
    EXPECT_EQ(cause.detail, "the disk is behind");
    ++resends;
  };
  Client client(io_, {.urls = {url_}, .patience = 1s, .on_resend = count});
  const auto ask = [&]() -> Async<> {
    EXPECT_TRUE((co_await client.fetch({"GET", "/busy"})).is(Errc::overloaded));
    --left;
  };
  const Instant began = std::chrono::steady_clock::now();
  for (size_t i = 0; i < left; ++i) asio::co_spawn(io_, ask, asio::detached);
  while (left > 0) io_.run_one();
  EXPECT_GE(resends, 32);
  EXPECT_LE(resends, 33 + (std::chrono::steady_clock::now() - began) / 50ms);
}

TEST_F(Holding, ResendsThatSucceedCostNothing) {
  refusals_left_ = 3000;  // The trickle alone would take longer than the client's patience.
  size_t left = refusals_left_;
  Client client(io_, {.urls = {url_}});
  const auto ask = [&]() -> Async<> {
    EXPECT_TRUE(co_await client.fetch({"GET", "/search"}));
    --left;
  };
  for (size_t i = 0; i < left; ++i) asio::co_spawn(io_, ask, asio::detached);
  while (left > 0) io_.run_one();
}

TEST_F(Holding, AClientThatMakesNoProgressSaysWhatItWaitsFor) {
  std::string said;
  Client client(io_, {.urls = {url_},
                      .patience = 300ms,
                      .on_long_wait = [&](const std::string& line) { said += line + "\n"; },
                      .long_wait = 10ms});
  EXPECT_FALSE(block_on(io_, client.fetch({"POST", "/held?secret"}, {.timeout = 300ms})));
  EXPECT_THAT(said, testing::ContainsRegex("POST /held has taken [0-9]+ s; waiting for " + url_ + "\n"));
  EXPECT_FALSE(block_on(io_, client.fetch({"POST", "/busy"})));
  EXPECT_THAT(
      said, testing::ContainsRegex("POST /busy has taken [0-9]+ s; the last try failed: the disk is behind"));
}

TEST(HttpClient, NoticesThatAConnectionWasClosedWhileItStalled) {
  asio::io_context io(1);
  tcp::acceptor door(io, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
  const std::string url = fmt::format("http://127.0.0.1:{}", door.local_endpoint().port());
  const auto answer_once_a_connection = [&]() -> Async<> {
    for (;;) {
      tcp::socket socket = co_await door.async_accept(asio::use_awaitable);
      std::string head;
      co_await asio::async_read_until(socket, asio::dynamic_buffer(head), "\r\n\r\n", asio::use_awaitable);
      asio::write(socket, asio::buffer(std::string_view("HTTP/1.1 204 No Content\r\n\r\n")));
      socket.close();
      std::this_thread::sleep_for(200ms);  // The client shares this thread.
    }
  };
  asio::co_spawn(io, answer_once_a_connection, asio::detached);
  HttpClient client(io, {});
  const HttpRequest request{"GET", "/"};
  for (int i = 0; i < 2; ++i) EXPECT_TRUE(block_on(io, client.send(url, request)));
}

// The reply takes longer than the timeout, in pieces that come a hundred times as often. Or it breaks off.
TEST(HttpClient, AwaitsASlowReplyOnlyIfAskedAndWhileItArrives) {
  constexpr size_t kPieces = 150;
  asio::io_context io(1);
  tcp::acceptor door(io, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
  const std::string url = fmt::format("http://127.0.0.1:{}", door.local_endpoint().port());
  const auto trickle = [](tcp::socket socket) -> Async<> {
    std::string head;
    co_await asio::async_read_until(socket, asio::dynamic_buffer(head), "\r\n\r\n", asio::use_awaitable);
    const size_t promised = kPieces + (head.starts_with("GET /stall") ? 1 : 0);
    asio::write(socket, asio::buffer(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", promised)));
    for (size_t piece = 0; piece < kPieces; ++piece) {
      co_await sleep_for(20ms);
      co_await asio::async_write(socket, asio::buffer("x", 1), asio::use_awaitable);
    }
    co_await sleep_for(1h);
  };
  const auto accept = [&]() -> Async<> {
    for (;;) asio::co_spawn(io, trickle(co_await door.async_accept(asio::use_awaitable)), asio::detached);
  };
  asio::co_spawn(io, accept, asio::detached);
  const HttpOptions options{.timeout = 2s};
  HttpClient hasty(io, options), patient(io, options.for_slow_links());
  const HttpRequest whole{"GET", "/"}, stalling{"GET", "/stall"};
  EXPECT_TRUE(block_on(io, hasty.send(url, whole)).is(Errc::outcome_unknown));
  EXPECT_TRUE(block_on(io, patient.send(url, stalling)).is(Errc::outcome_unknown));
  const Result<HttpResponse> reply = block_on(io, patient.send(url, whole));
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->body, std::string(kPieces, 'x'));
}

TEST(HttpClient, AwaitsASlowUploadWhileItMoves) {
  constexpr size_t kPiece = 16 << 10, kPieces = 150;
  asio::io_context io(1);
  tcp::acceptor door(io, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
  door.set_option(tcp::socket::receive_buffer_size(kPiece));
  const std::string url = fmt::format("http://127.0.0.1:{}", door.local_endpoint().port());
  const auto sip = [](tcp::socket socket) -> Async<> {
    std::string piece(kPiece, 0);
    for (size_t count = 0; count < kPieces; ++count) {
      co_await asio::async_read(socket, asio::buffer(piece), asio::use_awaitable);
      co_await sleep_for(piece.starts_with("PUT /stall") ? Duration(1h) : 20ms);
    }
    asio::write(socket, asio::buffer(std::string("HTTP/1.1 204 No Content\r\n\r\n")));
    co_await sleep_for(1h);
  };
  const auto accept = [&]() -> Async<> {
    for (;;) asio::co_spawn(io, sip(co_await door.async_accept(asio::use_awaitable)), asio::detached);
  };
  asio::co_spawn(io, accept, asio::detached);
  HttpClient client(io, HttpOptions{.timeout = 2s}.for_slow_links());
  const HttpRequest whole{"PUT", "/", {}, Bytes(kPiece * kPieces, 'x')},
      stalling{"PUT", "/stall", {}, whole.body};
  EXPECT_TRUE(block_on(io, client.send(url, stalling)).is(Errc::outcome_unknown));
  EXPECT_TRUE(block_on(io, client.send(url, whole)));
}

TEST(HttpClient, OutlastsAStallOfAMobileLink) {
  asio::io_context io(1);
  tcp::acceptor door(io, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
  door.set_option(tcp::socket::receive_buffer_size(16 << 10));
  const HttpRequest request{"PUT", "/", {}, Bytes(2 << 20, 'x')};
  const auto serve = [&]() -> Async<> {
    tcp::socket socket = co_await door.async_accept(asio::use_awaitable);
    co_await sleep_for(4500ms);
    std::string body(request.body.size(), 0);
    co_await asio::async_read(socket, asio::buffer(body), asio::use_awaitable);
    asio::write(socket, asio::buffer(std::string("HTTP/1.1 204 No Content\r\n\r\n")));
    co_await sleep_for(1h);
  };
  asio::co_spawn(io, serve, asio::detached);
  HttpClient client(io, HttpOptions().for_slow_links());
  EXPECT_TRUE(
      block_on(io, client.send(fmt::format("http://127.0.0.1:{}", door.local_endpoint().port()), request)));
}

// Node 0 leads every key, and node 1 follows. Each answers with its number.
class TwoReplicas : public testing::Test {
 protected:
  TwoReplicas() {
    for (size_t node = 0; node < 2; ++node) {
      tcp::acceptor& door = doors_.emplace_back(io_, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
      urls_.push_back(fmt::format("http://127.0.0.1:{}", door.local_endpoint().port()));
      asio::co_spawn(io_, accept(door, node), asio::detached);
    }
    client_.emplace(io_, ClientOptions{.urls = {urls_[0]}});
  }

  Bytes search(Answerer answerer) {
    const Result<Bytes> body =
        block_on(io_, client_->fetch({"GET", "/search"}, {.near = 5, .answerer = answerer}));
    return body ? *body : body.error().detail;
  }

  std::array<bool, 2> frozen_{};
  std::array<std::string, 2> last_head_;

 private:
  Async<> accept(tcp::acceptor& door, size_t node) {
    for (;;)
      asio::co_spawn(io_, serve(co_await door.async_accept(asio::use_awaitable), node), asio::detached);
  }

  Async<> serve(tcp::socket socket, size_t node) {
    for (;;) {
      std::string head;
      co_await asio::async_read_until(socket, asio::dynamic_buffer(head), "\r\n\r\n", asio::use_awaitable);
      last_head_.at(node) = head;
      if (frozen_.at(node)) continue;
      const std::string reply = fmt::format(
          "HTTP/1.1 200 OK\r\nVarde-Route: {:016x} {:016x} {}\r\nVarde-Readers: {} 3\r\nContent-Length: "
          "1\r\n\r\n{}",
          0, kEndKey, urls_[0], urls_[1], node);
      co_await asio::async_write(socket, asio::buffer(reply), asio::use_awaitable);
    }
  }

  asio::io_context io_{1};
  std::list<tcp::acceptor> doors_;
  std::vector<std::string> urls_;
  std::optional<Client> client_;
};

TEST_F(TwoReplicas, ASearchThatTheLeaderLeavesUnansweredGoesToTheFollower) {
  EXPECT_EQ(search(Answerer::quickest), "0");
  EXPECT_THAT(last_head_[0], testing::HasSubstr("varde-readers: ?"));
  frozen_[0] = true;
  for (int i = 0; i < 3; ++i) EXPECT_EQ(search(Answerer::quickest), "1");
  EXPECT_THAT(last_head_[1], testing::HasSubstr("varde-read: here"));
  EXPECT_THAT(last_head_[1], testing::HasSubstr("varde-thread: 3"));

  frozen_ = {false, true};
  EXPECT_EQ(search(Answerer::leader), "0");
  EXPECT_THAT(last_head_[0], testing::HasSubstr("varde-read: leader"));
  EXPECT_EQ(search(Answerer::quickest), "0");
}

}  // namespace
}  // namespace varde
