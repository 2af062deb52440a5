#include "runtime/http/handshakes.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

namespace varde {
namespace {

class HandshakesTest : public testing::Test {
 protected:
  HandshakesTest() {
    const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
    const std::shared_ptr<X509> own(X509_new(), X509_free);
    X509_gmtime_adj(X509_getm_notBefore(own.get()), 0);
    X509_gmtime_adj(X509_getm_notAfter(own.get()), 3600);
    X509_set_pubkey(own.get(), key.get());
    X509_sign(own.get(), key.get(), EVP_sha256());
    SSL_CTX_use_certificate(context_.get(), own.get());
    SSL_CTX_use_PrivateKey(context_.get(), key.get());
  }

  Connection with_tls(int socket, bool server) {
    return {Fd(socket), std::make_unique<TlsSession>(context_.get(), socket, server)};
  }

  Connection connect() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    tasks_->spawn(hear(with_tls(ends[0], true)));
    return with_tls(ends[1], false);
  }

  Task<> hear(Connection connection) {
    ++awaited_;
    connection = co_await handshakes_->secure(std::move(connection));
    if (connection.socket) {
      Stream stream(loop_, std::move(connection));
      heard_.emplace_back((co_await stream.read(Instant::max())).bytes);
    }
    if (--awaited_ == 0) loop_.stop();
  }

  Task<> say(Bytes words) {
    Stream stream(loop_, connect());
    EXPECT_EQ(co_await stream.handshake(Loop::now() + 1min), Io::ok);
    co_await stream.write(words, 1min);
    co_await stream.linger(Loop::now() + 1min);
  }

  std::shared_ptr<SSL_CTX> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  Loop loop_;
  std::optional<Handshakes> handshakes_;
  std::vector<Bytes> heard_;
  int awaited_ = 0;
  std::optional<Scope> tasks_{std::in_place};
};

TEST_F(HandshakesTest, LetsClientsInAmongSomeThatLeaveOrTalkNonsense) {
  handshakes_.emplace(loop_, 1min);
  tasks_->spawn(say("first"));
  connect();
  const Connection plain = connect();
  ASSERT_EQ(write(plain.socket.get(), "GET / HTTP/1.1\r\n\r\n", 18), 18);
  for (const char* words : {"second", "third"}) tasks_->spawn(say(words));
  loop_.run();
  EXPECT_THAT(heard_, testing::UnorderedElementsAre("first", "second", "third"));
}

TEST_F(HandshakesTest, ClosesOnASilentClient) {
  handshakes_.emplace(loop_, 20ms);
  const Connection silent = connect();
  loop_.run();
  handshakes_.reset();
  char byte = 0;
  EXPECT_EQ(read(silent.socket.get(), &byte, 1), 0);
}

TEST_F(HandshakesTest, StopsWithClientsWaiting) {
  handshakes_.emplace(loop_, 1min);
  const Connection silent = connect();
  tasks_.reset();
  handshakes_.reset();
  char byte = 0;
  EXPECT_EQ(read(silent.socket.get(), &byte, 1), 0);
}

}  // namespace
}  // namespace varde
