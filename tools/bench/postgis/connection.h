// libpq connections that run prepared statements on an event loop.
#pragma once

#include <libpq-fe.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "client/http_client.h"

namespace varde::bench::postgis {

using Connection = std::unique_ptr<PGconn, decltype(&PQfinish)>;
using Rows = std::unique_ptr<PGresult, decltype(&PQclear)>;

Result<Connection> connect(const std::string& address);
// Errc::conflict for a serialization failure or a deadlock.
Result<Rows> checked(PGconn* connection, PGresult* result);

// A fixed number of connections with one statement prepared. Callers wait their turn, as they would at
// a connection pooler, whose cost PostgreSQL is spared here.
class StatementPool {
 public:
  explicit StatementPool(boost::asio::io_context& io) : io_(io) {}
  ~StatementPool();

  Status open(const std::string& address, size_t connections, std::string_view isolation,
              const std::string& statement);
  // One transaction in one round trip. Parameters are text and results are binary.
  Async<Result<Rows>> execute(std::vector<std::string> parameters);

 private:
  struct Member {
    Connection connection;
    boost::asio::posix::stream_descriptor socket;  // Borrowed from the connection.
  };
  struct Waiter {
    boost::asio::steady_timer signal;
    Member* given = nullptr;
  };

  Async<Member*> take();
  void give_back(Member* member);

  boost::asio::io_context& io_;
  std::deque<Member> members_;
  std::vector<Member*> idle_;
  std::deque<Waiter*> waiters_;
};

}  // namespace varde::bench::postgis
