#include "bench/postgis/connection.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace varde::bench::postgis {
namespace {

namespace asio = boost::asio;
constexpr auto kAwait = asio::as_tuple(asio::use_awaitable);

}  // namespace

Result<Connection> connect(const std::string& address) {
  Connection connection(PQconnectdb(address.c_str()), PQfinish);
  if (PQstatus(connection.get()) != CONNECTION_OK)
    return Error{Errc::unavailable, PQerrorMessage(connection.get())};
  return connection;
}

Result<Rows> checked(PGconn* connection, PGresult* result) {
  Rows rows(result, PQclear);
  if (result != nullptr && PQresultStatus(result) != PGRES_FATAL_ERROR) return rows;
  const char* state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const bool conflict = state != nullptr && std::string_view(state).starts_with("40");
  return Error{conflict ? Errc::conflict : Errc::io, PQerrorMessage(connection)};
}

StatementPool::~StatementPool() {
  for (Member& member : members_) member.socket.release();
}

Status StatementPool::open(const std::string& address, size_t connections, std::string_view isolation,
                           const std::string& statement) {
  const std::string setting = fmt::format("SET default_transaction_isolation = '{}'", isolation);
  while (members_.size() < connections) {
    Connection connection = TRY(connect(address));
    PGconn* raw = connection.get();
    TRY(checked(raw, PQexec(raw, setting.c_str())));
    TRY(checked(raw, PQprepare(raw, "statement", statement.c_str(), 0, nullptr)));
    idle_.push_back(
        &members_.emplace_back(std::move(connection), asio::posix::stream_descriptor(io_, PQsocket(raw))));
  }
  return Done{};
}

Async<Result<Rows>> StatementPool::execute(std::vector<std::string> parameters) {
  std::vector<const char*> values;
  values.reserve(parameters.size());
  for (const std::string& parameter : parameters) values.push_back(parameter.c_str());
  Member* member = co_await take();
  PGconn* raw = member->connection.get();
  PQsendQueryPrepared(raw, "statement", static_cast<int>(values.size()), values.data(), nullptr, nullptr, 1);
  Result<Rows> rows = Error{Errc::io, "the connection to PostgreSQL is lost"};
  while (PQstatus(raw) == CONNECTION_OK) {
    if (PQisBusy(raw) != 0) {
      co_await member->socket.async_wait(asio::posix::stream_descriptor::wait_read, kAwait);
      PQconsumeInput(raw);
    } else if (PGresult* result = PQgetResult(raw)) {
      rows = checked(raw, result);
    } else {
      break;
    }
  }
  give_back(member);
  co_return rows;
}

Async<StatementPool::Member*> StatementPool::take() {
  if (!idle_.empty()) {
    Member* member = idle_.back();
    idle_.pop_back();
    co_return member;
  }
  Waiter waiter{asio::steady_timer(io_, asio::steady_timer::time_point::max())};
  waiters_.push_back(&waiter);
  co_await waiter.signal.async_wait(kAwait);
  co_return waiter.given;
}

void StatementPool::give_back(Member* member) {
  if (waiters_.empty()) return idle_.push_back(member);
  waiters_.front()->given = member;
  waiters_.front()->signal.cancel();
  waiters_.pop_front();
}

}  // namespace varde::bench::postgis
