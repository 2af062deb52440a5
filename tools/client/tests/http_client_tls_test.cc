#include <gtest/gtest.h>
#include <openssl/pem.h>

#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <filesystem>

#include "client/http_client.h"

namespace varde {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;

// A server that echoes each target. It holds the reply to /held back until it is released.
class Withdrawal : public testing::Test {
 protected:
  Withdrawal() {
    const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
    const std::shared_ptr<X509> certificate(X509_new(), X509_free);
    X509* own = certificate.get();
    X509_gmtime_adj(X509_getm_notBefore(own), -3600);
    X509_gmtime_adj(X509_getm_notAfter(own), 3600);
    X509_NAME_add_entry_by_txt(X509_get_subject_name(own), "CN", MBSTRING_ASC,
                               reinterpret_cast<const unsigned char*>("localhost"), -1, -1, 0);
    X509_set_issuer_name(own, X509_get_subject_name(own));
    X509_set_pubkey(own, key.get());
    X509_sign(own, key.get(), EVP_sha256());
    SSL_CTX_use_certificate(context_.native_handle(), own);
    SSL_CTX_use_PrivateKey(context_.native_handle(), key.get());
    PEM_write_bio_X509(std::shared_ptr<BIO>(BIO_new_file(ca_file_.c_str(), "w"), BIO_free).get(), own);
    asio::co_spawn(io_, accept(), asio::detached);
  }
  ~Withdrawal() override { std::filesystem::remove(ca_file_); }

  Async<> accept() {
    while (true) {
      tcp::socket socket = co_await acceptor_.async_accept(use_awaitable);
      ++accepted_;
      asio::co_spawn(io_, converse(std::move(socket)), [this](const std::exception_ptr&) { ++ended_; });
    }
  }

  Async<> converse(tcp::socket socket) {
    asio::ssl::stream<tcp::socket> stream(std::move(socket), context_);
    while (crowded_) co_await sleep_for(1ms);
    co_await stream.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    while (true) {
      std::string head;
      co_await asio::async_read_until(stream, asio::dynamic_buffer(head), "\r\n\r\n", use_awaitable);
      const std::string target = head.substr(4, 5);
      if (target != "/next") leash_.pull();
      if (target == "/lost") continue;
      while (target == "/held" && !released_) co_await sleep_for(1ms);
      const std::string reply = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n" + target;
      co_await asio::async_write(stream, asio::buffer(reply), use_awaitable);
      ++replies_;
    }
  }

  Result<HttpResponse> get(std::string target, HttpClient::Leash* leash = nullptr) {
    const HttpRequest request{"GET", std::move(target)};
    return block_on(io_, client_.send(url_, request, 1h, {}, leash));
  }

  asio::ssl::context context_{asio::ssl::context::tls_server};
  HttpClient::Leash leash_;
  asio::io_context io_;
  tcp::acceptor acceptor_{io_, {asio::ip::address_v4::loopback(), 0}};
  std::string port_ = std::to_string(acceptor_.local_endpoint().port()), url_ = "https://localhost:" + port_;
  std::string ca_file_ = testing::TempDir() + "varde-ca-" + port_;
  HttpClient client_{io_, {.ca_file = ca_file_}};
  int accepted_ = 0, ended_ = 0, replies_ = 0;
  bool released_ = false, crowded_ = false;
};

TEST_F(Withdrawal, KeepsTheConnectionAndDropsTheLateReply) {
  EXPECT_TRUE(get("/held", &leash_).is(Errc::outcome_unknown));
  released_ = true;
  while (replies_ + ended_ == 0) io_.run_one();
  io_.run_for(100ms);
  HttpClient::Leash slack;
  const Result<HttpResponse> next = get("/next", &slack);
  ASSERT_TRUE(next);
  EXPECT_EQ(next->body, "/next");
  EXPECT_EQ(accepted_, 1);
}

TEST_F(Withdrawal, ClosesTheConnectionIfNoReplyComes) {
  EXPECT_TRUE(get("/lost", &leash_).is(Errc::outcome_unknown));
  while (ended_ == 0 && io_.run_one_for(30s) > 0) {
  }
  EXPECT_EQ(ended_, 1);
}

using CrowdedNode = Withdrawal;

TEST_F(CrowdedNode, RequestsShareTheConnectionsThatThereAre) {
  ASSERT_TRUE(get("/next"));
  crowded_ = true;
  int answered = 0;
  const HttpRequest request{"GET", "/next"};
  const auto ask = [&]() -> Async<> { answered += co_await client_.send(url_, request, 1h) ? 1 : 0; };
  for (int i = 0; i < 30; ++i) asio::co_spawn(io_, ask, asio::detached);
  while (answered < 30 && io_.run_one_for(30s) > 0 && accepted_ < 30) {
  }
  EXPECT_EQ(answered, 30);
}

}  // namespace
}  // namespace varde
