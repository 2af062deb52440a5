#include "runtime/http/http_server.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <set>
#include <thread>

#include "base/random.h"
#include "runtime/net/socket.h"

namespace varde {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

class HttpServerTest : public testing::Test {
 protected:
  struct Park : std::suspend_always {
    std::coroutine_handle<>& parked;
    void await_suspend(std::coroutine_handle<> handler) { parked = handler; }
  };

  Task<HttpResponse> echo(HttpRequest request) {
    if (request.target == "/park" || request.target == "/cluster") co_await Park{{}, parked_};
    if (request.target == "/slow" || request.target == "/workspaces") std::this_thread::sleep_for(5ms);
    if (request.target == "/throw") throw Damaged("bad block");
    if (request.target == "/parts") {
      co_return HttpResponse{.body = "first,", .more = [left = 2](Bytes& part) mutable {
                               part += left == 2 ? "a second part," : "last";
                               return --left > 0;
                             }};
    }
    ++answered_;
    co_return HttpResponse{.headers = {{"Seen", std::string(find_header(request.headers, "x-name"))}},
                           .body = request.method + " " + request.target + " ",
                           .tail = request.target == "/big" ? Bytes(8 << 20, 'b') : request.body};
  }

  Fd connect() {
    if (!server_) {
      server_.emplace(
          loop_, metrics_, sidelined_, limits_,
          [this](HttpRequest request) { return echo(std::move(request)); },
          [](const HttpRequest& /*request*/) { return Share{}; });
    }
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    server_->adopt({Fd(ends[0])});
    return Fd(ends[1]);
  }

  void turn() {
    loop_.post([this] { loop_.stop(); });
    loop_.run();
  }

  void say(const Fd& client, BytesView bytes) {
    do {
      bytes.remove_prefix(std::max<ssize_t>(0, send(client.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL)));
      turn();
    } while (!bytes.empty());
  }

  // What the server has to say now. "<end>" stands for the end of the connection.
  Bytes hear(const Fd& client) {
    Bytes heard, buffer(1 << 20, '\0');
    for (int quiet = 0; quiet < 8; ++quiet) {
      turn();
      const ssize_t size = read(client.get(), buffer.data(), buffer.size());
      if (size == 0) return heard + "<end>";
      if (size > 0) heard.append(buffer, 0, size), quiet = 0;
    }
    return heard;
  }

  Bytes ask(BytesView request) {
    const Fd client = connect();
    say(client, request);
    return hear(client);
  }

  // Later parts wait for an idle loop, which turn() never leaves.
  Bytes ask_until_idle(BytesView request) {
    const Fd client = connect();
    say(client, request);
    for (int slice = 0; slice < 16; ++slice) {
      loop_.when_idle([this] { loop_.stop(); });
      loop_.run();
    }
    return hear(client);
  }

  Loop loop_;
  Metrics metrics_;
  HttpLimits limits_;
  std::coroutine_handle<> parked_;
  int answered_ = 0;
  Roll sidelined_;
  std::optional<HttpServer> server_;
};

// Replies without the two headers that each must begin with.
Bytes varying(Bytes replies) {
  constexpr BytesView kStatus = " 200 OK\r\n";
  constexpr BytesView kExample = "Date: Sun, 06 Nov 1994 08:49:37 GMT\r\nCache-Control: no-store\r\n";
  for (size_t at = 0; (at = replies.find(kStatus, at)) != Bytes::npos; replies.erase(at, kExample.size())) {
    at += kStatus.size();
    EXPECT_THAT(replies.substr(at, kExample.size()),
                AllOf(StartsWith("Date: "), EndsWith(" GMT\r\nCache-Control: no-store\r\n")));
  }
  return replies;
}

constexpr BytesView kGet = "GET /a HTTP/1.1\r\nHost: h\r\n\r\n";
constexpr BytesView kThree =
    "POST /a HTTP/1.1\r\nHost: h\r\nX-Name: v\r\nContent-Length: 3\r\n\r\nabc"
    "HEAD /b HTTP/1.1\r\nHost: h\r\n\r\n"
    "PUT /c HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
    "2\r\nde\r\n1;x=y\r\nf\r\n0\r\nX-Name: trailer\r\n\r\n";

TEST_F(HttpServerTest, AReplyInPartsIsChunkedOrEndsWithItsConnection) {
  const Bytes head = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nConnection: keep-alive\r\n\r\n";
  EXPECT_EQ(varying(ask_until_idle(
                "GET /parts HTTP/1.1\r\nHost: h\r\n\r\nHEAD /parts HTTP/1.1\r\nHost: h\r\n\r\n")),
            head + "6\r\nfirst,\r\ne\r\na second part,\r\n4\r\nlast\r\n0\r\n\r\n" + head);
  EXPECT_EQ(varying(ask_until_idle("GET /parts HTTP/1.0\r\nConnection: keep-alive\r\n\r\n")),
            "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nfirst,a second part,last<end>");
}

TEST_F(HttpServerTest, AnswersPipelinedRequestsHoweverTheyAreCut) {
  for (const size_t piece : {1, 2, 7, 50, 1000}) {
    const Fd client = connect();
    for (size_t at = 0; at < kThree.size(); at += piece) say(client, kThree.substr(at, piece));
    EXPECT_EQ(varying(hear(client)),
              "HTTP/1.1 200 OK\r\nSeen: v\r\nContent-Length: 11\r\nConnection: keep-alive\r\n\r\nPOST /a abc"
              "HTTP/1.1 200 OK\r\nSeen: \r\nContent-Length: 7\r\nConnection: keep-alive\r\n\r\n"
              "HTTP/1.1 200 OK\r\nSeen: \r\nContent-Length: 10\r\nConnection: close\r\n\r\nPUT /c def<end>");
  }
}

TEST_F(HttpServerTest, TheLastChunkOfAnEmptyBodyMayArriveInPieces) {
  const Fd client = connect();
  for (const char* piece :
       {"PUT /c HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n", "0\r\n", "\r", "\n"})
    say(client, piece);
  EXPECT_THAT(hear(client), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, AsksForTheBodyOnlyIfItWillTakeIt) {
  const Fd client = connect();
  say(client, "POST /a HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 1000000\r\n\r\n");
  EXPECT_EQ(hear(client), "HTTP/1.1 100 Continue\r\n\r\n");
  say(client, Bytes(1'000'000, 'x'));
  EXPECT_TRUE(hear(client).ends_with("POST /a " + Bytes(1'000'000, 'x')));
  EXPECT_EQ(metrics_.buffered_bytes.get(), 0);

  for (const char* size :
       {"Content-Length: 67108865\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n4000001\r\n"}) {
    EXPECT_THAT(ask(Bytes("POST /a HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\n") + size),
                AllOf(StartsWith("HTTP/1.1 413"), HasSubstr("application/problem+json"), EndsWith("<end>")));
  }
}

TEST_F(HttpServerTest, SendsNoInterimReplyToAnOldClient) {
  EXPECT_THAT(ask("POST /a HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n"), IsEmpty());
}

TEST_F(HttpServerTest, TheSeriesOfRefusalsStartAtZero) {
  const std::array<const Metrics*, 1> lanes{&metrics_};
  EXPECT_THAT(format_metrics(lanes, {}),
              AllOf(HasSubstr("{status=\"429\"} 0"), HasSubstr("{status=\"504\"} 0")));
}

// It reads a small part of the socket's buffer within the patience. Both ends share the loop, and its stalls.
TEST_F(HttpServerTest, KeepsAClientThatReadsSlowlyBehindLargeBuffers) {
  limits_.patience = 400ms;
  connect();
  Fd listening = *bind_socket("127.0.0.1:0");
  const Endpoint address = bound_endpoint(listening);
  Scope tasks;
  tasks.spawn(
      accept_all(loop_, std::move(listening), [&](Fd socket) { server_->adopt({std::move(socket)}); }));
  const Fd client = *start_connecting(address);
  const int small_buffer = 64 << 10;
  setsockopt(client.get(), SOL_SOCKET, SO_RCVBUF, &small_buffer, sizeof small_buffer);
  say(client, "GET /big HTTP/1.1\r\nHost: h\r\n\r\n");
  Bytes piece(32 << 10, '\0');
  for (int reads = 0; reads < 40; ++reads) {
    loop_.start_timer(30ms, [this] { loop_.stop(); });
    loop_.run();
    ASSERT_NE(read(client.get(), piece.data(), piece.size()), 0);
  }
  EXPECT_EQ(metrics_.requests.get(), 1);
}

TEST_F(HttpServerTest, RefusesMalformedRequests) {
  for (const char* request :
       {"hello\r\n\r\n", "GET / HTTP/1.1\r\n\r\n", "GET / HTTP/2.0\r\n\r\n",
        "GET / HTTP/1.1\r\nHost: h\r\nNo colon\r\n\r\n",
        "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: -1\r\n\r\n",
        "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
        "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
        "POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: gzip\r\n\r\n",
        "POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"}) {
    EXPECT_THAT(ask(request), AllOf(StartsWith("HTTP/1.1 400"), EndsWith("<end>"))) << request;
  }
  EXPECT_THAT(ask("GET /" + Bytes(kMaxHeadBytes, 'a')), StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(ask("GET / HTTP/1.1\r\nHost: h\r\nA: " + Bytes(70'000, 'a') + "\r\n\r\n"),
              StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(answered_, 1);
}

TEST_F(HttpServerTest, RefusesWhatAProxyMightFrameOtherwise) {
  for (const char* head : {"1.1\r\nTransfer-Encoding: gzip, chunked", "1.1\r\nTransfer-Encoding: chunked x",
                           "1.1\r\nTransfer-Encoding: identity\r\nTransfer-Encoding: chunked",
                           "1.1\r\nTransfer-Encoding:\r\n chunked", "1.0\r\nTransfer-Encoding: chunked",
                           "1.1\r\nA: b\r\n Content-Length: 5", "1.1\r\nContent-Length: 5, 5",
                           "1.1\r\nContent-Length: 5\r\nContent-Length: 5", "1.1\r\nContent-Length : 5",
                           "1.1\r\nContent-Length: +5", "1.1\r\nA: b\nContent-Length: 5", "1.1\r\nHost: a"}) {
    EXPECT_THAT(ask(Bytes("POST / HTTP/") + head + "\r\nHost: h\r\n\r\n0\r\n\r\n"),
                AllOf(StartsWith("HTTP/1.1 400"), EndsWith("<end>")))
        << head;
  }
  EXPECT_EQ(answered_, 0);
}

TEST_F(HttpServerTest, ARequestHasNothingOfTheOneBefore) {
  ask("POST /long HTTP/1.1\r\nHost: h\r\nContent-Length: 6\r\nX-Name: secret\r\n\r\nsecret");
  EXPECT_EQ(varying(ask("GET /a HTTP/1.1\r\nHost: h\r\nA:\r\n\r\n")),
            "HTTP/1.1 200 OK\r\nSeen: \r\nContent-Length: 7\r\nConnection: keep-alive\r\n\r\nGET /a ");
}

TEST_F(HttpServerTest, SurvivesMutatedRequests) {
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    Bytes request(kThree);
    for (uint64_t edits = 1 + random.below(3); edits > 0; --edits) {
      request.replace(random.below(request.size()), random.below(4), random.below(3), char(random.next()));
    }
    say(connect(), request);
  }
  EXPECT_THAT(ask_until_idle(kGet), StartsWith("HTTP/1.1 200"));  // Hang-ups in a long turn wait for that.
  turn();
  EXPECT_EQ(metrics_.connections.get(), 0);
}

TEST_F(HttpServerTest, FinishesARequestWhoseClientHasLeft) {
  say(connect(), "POST /park HTTP/1.1\r\nHost: h\r\n\r\n");
  turn();
  parked_.resume();
  EXPECT_EQ(answered_, 1);
}

TEST_F(HttpServerTest, TurnsAnExceptionIntoAnError) {
  EXPECT_THAT(ask("GET /throw HTTP/1.1\r\nHost: h\r\n\r\n"), StartsWith("HTTP/1.1 500"));
}

TEST_F(HttpServerTest, DropsSlowAndIdleClients) {
  limits_.patience = limits_.idle = 200ms;
  const Fd idle = connect(), slow = connect(), deaf = connect();
  say(slow, "GET / HT");
  say(deaf, "GET /big HTTP/1.1\r\nHost: h\r\n\r\n");
  loop_.start_timer(400ms, [this] { loop_.stop(); });
  loop_.run();
  EXPECT_EQ(hear(idle), "<end>");
  EXPECT_THAT(hear(slow), StartsWith("HTTP/1.1 408"));
  EXPECT_EQ(metrics_.buffered_bytes.get(), 0);
}

TEST_F(HttpServerTest, ShedsRequestsPastTheLimitAndKeepsTheConnection) {
  limits_.requests = 1;
  const Fd first = connect(), second = connect();
  say(first, "GET /park HTTP/1.1\r\nHost: h\r\n\r\n");
  say(second, kGet);
  while (metrics_.replies[429].get() == 0) turn();
  EXPECT_THAT(hear(second), AllOf(StartsWith("HTTP/1.1 429"), HasSubstr(R"("code":"overloaded")")));
  EXPECT_THAT(ask("GET /health HTTP/1.1\r\nHost: h\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  parked_.resume();
  say(second, kGet);
  EXPECT_THAT(hear(second), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, SpreadsABurstOverTurnsAndShedsWhatWaitsTooLong) {
  std::vector<Fd> clients(480);
  for (Fd& client : clients) {
    client = connect();
    const BytesView request = "GET /slow HTTP/1.1\r\nHost: h\r\n\r\n";
    ASSERT_EQ(write(client.get(), request.data(), request.size()), request.size());
  }
  turn();
  EXPECT_LE(answered_, 2);
  while (metrics_.replies[429].get() == 0) turn();
  EXPECT_LE(answered_, 25) << "the first refusal comes after a tenth of a second of work";
  while (metrics_.requests.get() > 0) turn();
  EXPECT_GE(answered_, 64);
  EXPECT_EQ(answered_ + metrics_.replies[429].get(), clients.size());
}

TEST_F(HttpServerTest, LetsABurstOfOpeningsWait) {
  std::vector<Fd> clients(120);
  for (Fd& client : clients) {
    client = connect();
    const BytesView request = "POST /workspaces HTTP/1.1\r\nHost: h\r\nContent-Length: 0\r\n\r\n";
    ASSERT_EQ(write(client.get(), request.data(), request.size()), request.size());
  }
  while (answered_ + metrics_.replies[429].get() < 40) turn();
  EXPECT_EQ(metrics_.replies[429].get(), 0);
}

TEST_F(HttpServerTest, ListsTheClusterForOnlyAFewAtOnce) {
  std::vector<Fd> clients(5);
  std::set<void*> begun;
  for (Fd& client : clients) {
    client = connect();
    say(client, "GET /cluster HTTP/1.1\r\nHost: h\r\n\r\n");
    for (int i = 0; i < 10; ++i) turn();
    begun.insert(parked_.address());
  }
  EXPECT_EQ(begun.size(), 4);
  EXPECT_THAT(ask("GET /health HTTP/1.1\r\nHost: h\r\n\r\n"), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, ShedsConnectionsPastTheLimit) {
  limits_.connections = 1;
  const Fd first = connect();
  EXPECT_THAT(ask(kGet), StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(hear(first), IsEmpty());
}

TEST_F(HttpServerTest, ShedsOnlyLargeBodiesWhenMemoryIsShort) {
  limits_.buffered_bytes = 9 << 20;
  const Fd deaf = connect();
  say(deaf, "GET /big HTTP/1.1\r\nHost: h\r\n\r\n");
  EXPECT_THAT(ask("GET /big HTTP/1.1\r\nHost: h\r\n\r\n"), StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(ask("POST /a HTTP/1.1\r\nHost: h\r\nContent-Length: 2000000\r\n\r\n"),
              StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(ask(kGet), StartsWith("HTTP/1.1 200"));
}

}  // namespace
}  // namespace varde
