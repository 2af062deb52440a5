#include "client/http_client.h"

#include <fmt/format.h>
#include <isa-l/igzip_lib.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/read.hpp>
#include <deque>
#include <list>
#include <numeric>

#include "base/finally.h"
#include "client/handshake_pace.h"

namespace varde {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::beast::error_code;
using Text = boost::beast::string_view;

constexpr auto kAwait = asio::as_tuple(asio::use_awaitable);
constexpr size_t kReadBufferBytes = 64 << 10;
constexpr uint64_t kMaxReplyBytes = 1ULL << 30;
// Of a mobile link, with the time that TCP then takes to try again.
constexpr Duration kLongestStall = 20s, kOrdinaryStall = 9s;

// A machine without power or network closes no connection, so the kernel must end one whose bytes or probes
// go unacknowledged.
void watch_for_death(tcp::socket& socket, Duration patience) {
  const auto set = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(patience / 1ms));
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 3);
}

// Each thread keeps a connection to every node that it has used, and the usual limit is 1,024 in all.
void allow_many_connections() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

// Parses straight into an HttpResponse, without Beast's container of fields.
class ReplyParser final : public http::basic_parser<false> {
 public:
  ReplyParser() { body_limit(kMaxReplyBytes); }
  HttpResponse response;

 private:
  void on_response_impl(int status, Text, int, error_code&) override { response.status = status; }
  void on_field_impl(http::field, Text name, Text value, error_code&) override {
    for (char& letter : response.headers.emplace_back(name, value).first) {
      if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
    }
  }
  void on_body_init_impl(const boost::optional<uint64_t>& size, error_code&) override {
    response.body.reserve(size.value_or(0));
  }
  size_t on_body_impl(Text part, error_code&) override {
    response.body.append(part);
    return part.size();
  }
  size_t on_chunk_body_impl(uint64_t, Text part, error_code& error) override {
    return on_body_impl(part, error);
  }
  void on_request_impl(http::verb, Text, Text, int, error_code&) override {}
  void on_header_impl(error_code&) override {}
  void on_chunk_header_impl(uint64_t, Text, error_code&) override {}
  void on_finish_impl(error_code&) override {}
};

struct Address {
  std::string authority, host, port;
  bool secure = false;
};

Result<Address> parse_origin(std::string_view origin) {
  const bool secure = origin.starts_with("https://");
  if (!secure && !origin.starts_with("http://")) {
    return fail(Errc::invalid, "the URL '{}' must start with http:// or https://", origin);
  }
  std::string_view host = origin.substr(origin.find("//") + 2);
  if (host.ends_with('/')) host.remove_suffix(1);
  if (host.find_first_of("/?#@") != std::string_view::npos)
    return fail(Errc::invalid, "the URL '{}' must be just a node's address, like http://HOST:PORT", origin);
  Address address{.authority = std::string(host), .port = secure ? "443" : "80", .secure = secure};
  if (const size_t colon = host.rfind(':'); colon != std::string_view::npos && !host.ends_with(']')) {
    address.port = host.substr(colon + 1);
    host = host.substr(0, colon);
  }
  if (host.empty()) return fail(Errc::invalid, "the URL '{}' names no host", origin);
  address.host = host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
  return address;
}

std::string request_head(const HttpRequest& request, const Address& address, const HttpOptions& options,
                         std::optional<uint8_t> thread) {
  std::string head;
  head.reserve(request.target.size() + 320);
  const auto add = [&](std::string_view name, std::string_view value) {
    head.append(name).append(": ").append(value).append("\r\n");
  };
  head.append(request.method).append(" ").append(request.target).append(" HTTP/1.1\r\n");
  add("host", address.authority);
  if (address.secure && !options.token.empty() && find_header(request.headers, "authorization").empty())
    add("authorization", "Bearer " + options.token);
  for (const auto& [name, value] : request.headers) {
    if (address.secure || name != "authorization") add(name, value);
  }
  if (options.gzip) add("accept-encoding", "gzip");
  if (options.as_a_proxy) add("via", "1.1 varde");
  if (thread) add("varde-thread", std::to_string(*thread));
  if (request.method != "GET") add("content-length", std::to_string(request.body.size()));
  return head.append("\r\n");
}

Result<Bytes> gunzip(BytesView packed) {
  thread_local const auto state = std::make_unique<inflate_state>();
  isal_inflate_init(state.get());
  state->crc_flag = ISAL_GZIP;
  state->next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(packed.data()));
  state->avail_in = packed.size();
  Bytes text;
  for (state->avail_out = 0; state->avail_out == 0 && text.size() < kMaxReplyBytes;) {
    const size_t done = text.size();
    text.resize(std::min<size_t>(2 * done + 6 * packed.size() + 1, kMaxReplyBytes));
    state->next_out = reinterpret_cast<uint8_t*>(&text[done]);
    state->avail_out = text.size() - done;
    if (isal_inflate(state.get()) != ISAL_DECOMP_OK) break;
    if (state->block_state == ISAL_BLOCK_FINISH) {
      text.resize(text.size() - state->avail_out);
      return text;
    }
  }
  return Error{Errc::outcome_unknown, "a compressed reply is damaged or too large"};
}

Result<asio::ssl::context> tls_context(const Address& address, const HttpOptions& options) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  error_code error;
  error = options.ca_file.empty() ? context.set_default_verify_paths(error)
                                  : context.load_verify_file(options.ca_file, error);
  if (error) return fail(Errc::invalid, "cannot read the CA file {}: {}", options.ca_file, error.message());
  context.set_verify_mode(asio::ssl::verify_peer);
  context.set_verify_callback(asio::ssl::host_name_verification(address.host));
  return context;
}

Error no_connection(std::string_view url, error_code why) {
  return fail(Errc::unavailable, "cannot connect to {}: {}", url, why.message());
}

Error withdrawal() { return {Errc::unavailable, "the request was withdrawn"}; }

}  // namespace

class HttpClient::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::io_context& io, bool awaits_slow_replies)
      : socket_(io), timer_(io), awaits_slow_replies_(awaits_slow_replies) {}

  Async<error_code> open(const tcp::resolver::results_type& endpoints, Duration timeout) {
    close_after(timeout);
    auto [error, endpoint] = co_await asio::async_connect(socket_, endpoints, kAwait);
    if (!error) error = socket_.set_option(tcp::no_delay(true), error);
    if (!error) watch_for_death(socket_, awaits_slow_replies_ ? kLongestStall : 3s);
    co_return finish(error);
  }

  Async<error_code> secure(asio::ssl::context& context, const std::string& host, Duration timeout) {
    close_after(timeout);
    tls_.emplace(socket_, context);
    SSL_set_tlsext_host_name(tls_->native_handle(), host.c_str());
    const auto [error] = co_await tls_->async_handshake(asio::ssl::stream_base::client, kAwait);
    co_return finish(error);
  }

  Async<error_code> exchange(BytesView head, BytesView body, ReplyParser& parser,
                             boost::beast::flat_buffer& buffer, Duration timeout) {
    return tls_ ? exchange_on(*tls_, head, body, parser, buffer, timeout)
                : exchange_on(socket_, head, body, parser, buffer, timeout);
  }

  template <class Stream>
  Async<error_code> exchange_on(Stream& stream, BytesView head, BytesView body, ReplyParser& parser,
                                boost::beast::flat_buffer& buffer, Duration timeout) {
    close_after(timeout);
    const std::array<asio::const_buffer, 2> parts{asio::buffer(head), asio::buffer(body)};
    const auto [unsent, sent] = co_await asio::async_write(stream, parts, kAwait);
    // A server may answer and close before it has read a body that it refuses.
    error_code unread;
    parser.eager(true);
    while (!unread && !parser.is_done()) {
      unread = std::get<error_code>(co_await http::async_read_some(stream, buffer, parser, kAwait));
      if (awaits_slow_replies_ && !parser.is_done()) start_timer(timeout);
    }
    if (unsent || unread || !parser.keep_alive()) close();
    co_return finish(unread && unsent == asio::error::timed_out ? unsent : unread);
  }

  [[nodiscard]] bool is_open() const { return socket_.is_open(); }

  // A new connection may fail in a stall that this one will outlast.
  bool may_only_stall() { return since_upload_moved() < kOrdinaryStall; }

  // Whether the server has left this idle connection alone. Sending on a closed one would leave the
  // caller not knowing whether the request was served.
  bool still_quiet() {
    // A reply that was read just now is recent only if its request is: this process may have stalled.
    constexpr Duration kRecentReply = 5ms, kRecentRequest = 100ms;
    const Instant now = std::chrono::steady_clock::now();
    if (now - finished_at_ < kRecentReply && now - began_at_ < kRecentRequest) return true;
    char byte = 0;
    return ::recv(socket_.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN;
  }

  void close() {
    error_code ignored;
    ignored = socket_.close(ignored);
  }

  std::optional<uint8_t> thread;  // The server's, if a request has named one.

 private:
  void close_after(Duration timeout) {
    began_at_ = std::chrono::steady_clock::now();
    start_timer(timeout);
  }

  void start_timer(Duration timeout, Duration passed = {}) {
    timer_.expires_after(timeout - passed);
    timer_.async_wait([weak = weak_from_this(), use = uses_, timeout](error_code cancelled) {
      const auto self = weak.lock();
      if (!self || cancelled || self->uses_ != use) return;
      if (const Duration idle = self->since_upload_moved(); idle < timeout)
        return self->start_timer(timeout, idle);
      self->timed_out_ = true;
      self->close();
    });
  }

  // The kernel takes megabytes at once, so only it can tell. A dead peer acknowledges nothing, and a frozen
  // one is sent nothing.
  Duration since_upload_moved() {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (!awaits_slow_replies_ ||
        ::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
        info.tcpi_state != TCP_ESTABLISHED)
      return Duration::max();
    return std::chrono::milliseconds(std::max(info.tcpi_last_data_sent, info.tcpi_last_ack_recv));
  }

  error_code finish(error_code error) {
    ++uses_;
    timer_.cancel();
    finished_at_ = std::chrono::steady_clock::now();
    return error && timed_out_ ? asio::error::timed_out : error;
  }

  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_;
  asio::steady_timer timer_;
  bool awaits_slow_replies_;
  Instant began_at_, finished_at_;  // Of the last use.
  uint64_t uses_ = 0;
  bool timed_out_ = false;
};

struct HttpClient::Origin : std::enable_shared_from_this<Origin> {
  using Pool = std::deque<std::shared_ptr<Connection>>;

  Origin(asio::io_context& io, HttpOptions options, std::string url, Address address,
         std::optional<asio::ssl::context> tls)
      : io(io),
        options(std::move(options)),
        url(std::move(url)),
        address(std::move(address)),
        tls(std::move(tls)) {}

  Async<Result<HttpResponse>> exchange(const HttpRequest& request, Duration limit,
                                       std::optional<uint8_t> thread, Leash* leash);
  Async<Result<HttpResponse>> exchange_aside(const HttpRequest& request, Duration limit,
                                             std::optional<uint8_t> thread, Leash& leash);

  using Opened = Result<std::shared_ptr<Connection>>;
  // It is shown in `entry`, which is in `busy`, while it opens.
  Async<Opened> open(Duration limit, Connection*& entry, const Leash* leash);
  Async<Opened> await_connection(Duration limit, Leash* leash);
  void open_for_waiters(Duration limit);
  void release(std::shared_ptr<Connection> connection);

  struct Waiter {
    asio::steady_timer timer;
    std::optional<Opened> given;
  };
  void give_to_first_waiter(Opened opened) {
    waiters.front()->given = std::move(opened);
    waiters.front()->timer.cancel();
    waiters.pop_front();
  }

  // A new connection costs more than moving one, so a thread that has none to spare takes another's.
  std::shared_ptr<Connection> take_idle(size_t min_connections, std::optional<uint8_t> thread) {
    constexpr size_t kKeptForAThread = 4;
    const auto size = [](const auto& pool) { return pool.second.size(); };
    while (std::transform_reduce(idle.begin(), idle.end(), size_t{0}, std::plus(), size) > min_connections) {
      Pool* pool = &idle[thread];
      if (pool->empty()) {
        auto& [other, largest] = *std::ranges::max_element(idle, {}, size);
        if (thread && other && largest.size() <= kKeptForAThread) break;
        pool = &largest;
      }
      std::shared_ptr<Connection> connection = std::move(min_connections > 0 ? pool->front() : pool->back());
      min_connections > 0 ? pool->pop_front() : pool->pop_back();
      if (connection->still_quiet()) return connection;
    }
    return nullptr;
  }

  asio::io_context& io;
  HttpOptions options;
  std::string url;
  std::list<Connection*> busy;
  std::deque<std::shared_ptr<Waiter>> waiters;
  size_t opening = 0;  // For them.
  HandshakePace pace;
  Address address;
  std::optional<asio::ssl::context> tls;
  tcp::resolver::results_type endpoints;                 // Of the last connection, unless that failed.
  tcp::resolver::results_type last_found;                // They stand in for a look-up that fails.
  std::map<std::optional<uint8_t>, Pool> idle;           // By their threads.
  std::vector<boost::beast::flat_buffer> spare_buffers;  // Pooled, so that idle connections stay small.
};

HttpClient::HttpClient(asio::io_context& io, HttpOptions options) : io_(io), options_(std::move(options)) {
  allow_many_connections();
}
HttpClient::~HttpClient() = default;

Async<Result<HttpResponse>> HttpClient::send(std::string origin_url, const HttpRequest& request,
                                             std::optional<Duration> timeout, std::optional<uint8_t> thread,
                                             Leash* leash) {
  auto known = origins_.find(origin_url);
  if (known == origins_.end()) {
    Address address = CO_TRY(parse_origin(origin_url));
    std::optional<asio::ssl::context> tls;
    if (address.secure) tls = CO_TRY(tls_context(address, options_));
    auto origin = std::make_shared<Origin>(io_, options_, origin_url, std::move(address), std::move(tls));
    known = origins_.emplace(origin_url, std::move(origin)).first;
  }
  Origin& origin = *known->second;
  const Duration limit = timeout.value_or(options_.timeout);
  if (leash != nullptr && leash->pulled()) co_return withdrawal();
  if (leash != nullptr && origin.tls)
    co_return co_await origin.exchange_aside(request, limit, thread, *leash);
  co_return co_await origin.exchange(request, limit, thread, leash);
}

// A handshake costs a node as much as dozens of searches. If each withdrawn request led to one, a slow moment
// would feed itself. So the exchange outlives its caller for a while, and mostly saves its connection.
Async<Result<HttpResponse>> HttpClient::Origin::exchange_aside(const HttpRequest& request, Duration limit,
                                                               std::optional<uint8_t> thread, Leash& leash) {
  constexpr Duration kGrace = 1s;
  struct Aside {
    HttpRequest request;
    asio::steady_timer timer;  // For the caller, and then for the grace.
    Leash leash;
    std::optional<Result<HttpResponse>> reply;
  };
  const auto aside = std::make_shared<Aside>(Aside{request, asio::steady_timer(io, Instant::max())});
  const auto run = [origin = shared_from_this(), aside, limit, thread]() -> Async<> {
    aside->reply = co_await origin->exchange(aside->request, limit, thread, &aside->leash);
    aside->timer.cancel();
  };
  asio::co_spawn(io, run, asio::detached);
  leash.wait_ = &aside->timer;
  const Finally done([&] { leash.wait_ = nullptr; });
  if (!aside->reply) co_await aside->timer.async_wait(kAwait);
  if (aside->reply) co_return *std::move(aside->reply);
  aside->timer.expires_after(kGrace);
  aside->timer.async_wait([aside](error_code cancelled) {
    if (!cancelled) aside->leash.pull();
  });
  co_return Error{Errc::outcome_unknown, withdrawal().detail};
}

Async<HttpClient::Origin::Opened> HttpClient::Origin::open(Duration limit, Connection*& entry,
                                                           const Leash* leash) {
  error_code error;
  tcp::resolver::results_type found = endpoints;
  if (found.empty()) {
    tcp::resolver resolver(io);
    std::tie(error, found) = co_await resolver.async_resolve(address.host, address.port, kAwait);
    if (!error) last_found = found;
    if (!last_found.empty()) std::tie(error, found) = std::pair(error_code(), last_found);
  }
  if (leash != nullptr && leash->pulled()) error = asio::error::operation_aborted;
  const auto connection = std::make_shared<Connection>(io, options.awaits_slow_replies);
  entry = connection.get();
  const Finally hide([kept = shared_from_this(), &entry] { entry = nullptr; });
  if (!error) error = co_await connection->open(found, std::min(limit, options.connect_timeout));
  if (!error && tls) error = co_await connection->secure(*tls, address.host, limit);
  if (error.category() == asio::error::get_ssl_category()) {
    co_return fail(Errc::invalid, "TLS with {} failed: {}. Does VARDE_CA name the cluster's ca.crt?", url,
                   error.message());
  }
  endpoints = error ? tcp::resolver::results_type() : found;
  if (error) co_return no_connection(url, error);
  co_return connection;
}

// A node with a crowd at its door may take seconds over a handshake, and still answer at once on the
// connections that it has. So a request takes whichever comes first: a new one, or one that another request
// is done with.
Async<HttpClient::Origin::Opened> HttpClient::Origin::await_connection(Duration limit, Leash* leash) {
  const auto waiter = std::make_shared<Waiter>(Waiter{asio::steady_timer(io, limit)});
  waiters.push_back(waiter);
  open_for_waiters(std::max(limit, options.timeout));
  if (leash) leash->wait_ = &waiter->timer;
  const auto [cancelled] = co_await waiter->timer.async_wait(kAwait);
  if (leash) leash->wait_ = nullptr;
  if (waiter->given) co_return *std::move(waiter->given);
  std::erase(waiters, waiter);
  co_return no_connection(url, cancelled ? cancelled : asio::error::timed_out);
}

void HttpClient::Origin::open_for_waiters(Duration limit) {
  constexpr size_t kMostAtOnce = 8;
  const auto open_one = [self = shared_from_this(), limit]() -> Async<> {
    while (!self->waiters.empty()) {
      const Duration delay = self->pace.ask(std::chrono::steady_clock::now());
      if (delay == 0ns) break;
      co_await sleep_for(delay);
    }
    if (self->waiters.empty()) {
      --self->opening;
      co_return;
    }
    const auto entry = self->busy.emplace(self->busy.end());
    const Opened opened = co_await self->open(limit, *entry, nullptr);
    self->busy.erase(entry);
    --self->opening;
    if (opened) self->release(*opened);
    while (!opened && !self->waiters.empty()) self->give_to_first_waiter(opened);
    self->open_for_waiters(limit);
  };
  while (opening < std::min(waiters.size(), kMostAtOnce)) {
    ++opening;
    asio::co_spawn(io, open_one, asio::detached);
  }
}

void HttpClient::Origin::release(std::shared_ptr<Connection> connection) {
  if (!waiters.empty()) return give_to_first_waiter(std::move(connection));
  Pool& pool = idle[connection->thread];
  pool.push_back(std::move(connection));
}

Async<Result<HttpResponse>> HttpClient::Origin::exchange(const HttpRequest& request, Duration limit,
                                                         std::optional<uint8_t> thread, Leash* leash) {
  if (leash != nullptr && leash->pulled()) co_return withdrawal();
  const auto entry = busy.emplace(busy.end());
  if (leash) leash->connection_ = &*entry;
  const Finally done([kept = shared_from_this(), entry, leash] {
    if (leash) leash->connection_ = nullptr;
    kept->busy.erase(entry);
  });

  const bool alone = options.reconnects && request.method == "GET";
  std::shared_ptr<Connection> connection = alone ? nullptr : take_idle(options.min_connections, thread);
  *entry = connection.get();
  if (!connection) {
    const bool may_share = tls && busy.size() > 1 && options.min_connections == 0 && !options.reconnects;
    Async<Opened> opened = may_share ? await_connection(limit, leash) : open(limit, *entry, leash);
    connection = CO_TRY(co_await std::move(opened));
    *entry = connection.get();
    if (leash != nullptr && leash->pulled()) co_return withdrawal();
  }

  boost::beast::flat_buffer buffer;
  if (!spare_buffers.empty()) {
    buffer = std::move(spare_buffers.back());
    spare_buffers.pop_back();
  }
  buffer.reserve(kReadBufferBytes);
  if (thread) connection->thread = thread;
  ReplyParser parser;
  parser.skip(request.method == "HEAD");
  const std::string head = request_head(request, address, options, thread);
  const error_code error = co_await connection->exchange(head, request.body, parser, buffer, limit);
  buffer.clear();
  spare_buffers.push_back(std::move(buffer));
  if (error) {
    if (error == asio::error::timed_out) idle.clear();  // They would look sound, and be as dead.
    const bool hung_up = !tls && error == http::error::end_of_stream;
    co_return fail(Errc::outcome_unknown, "no reply from {}: {}{}", url, error.message(),
                   hung_up ? " (a node with TLS needs https://)" : "");
  }
  if (tls && connection->is_open()) pace.note_reply(std::chrono::steady_clock::now());
  if (connection->is_open() && !alone) release(std::move(connection));
  HttpResponse& response = parser.response;
  if (!response.body.empty() && find_header(response.headers, "content-encoding") == "gzip")
    response.body = CO_TRY(gunzip(response.body));
  co_return std::move(response);
}

void HttpClient::Leash::pull() {
  pulled_ = true;
  if (wait_) wait_->cancel();
  if (connection_ && *connection_) (*connection_)->close();
}

void HttpClient::abandon(std::string_view origin_url, bool spares_the_stalled) {
  const auto known = origins_.find(origin_url);
  if (known == origins_.end()) return;
  Origin& origin = *known->second;
  origin.idle.clear();
  while (!origin.waiters.empty()) origin.give_to_first_waiter(withdrawal());
  for (Connection* connection : origin.busy) {
    if (connection && !(spares_the_stalled && connection->may_only_stall())) connection->close();
  }
}

Result<HttpResponse> http_call(const std::string& origin, const HttpRequest& request, HttpOptions options) {
  asio::io_context io(1);
  HttpClient client(io, std::move(options));
  return block_on(io, client.send(origin, request));
}

std::string environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return boost::trim_copy(std::string(value ? value : ""));
}

Async<> sleep_for(Duration duration) {
  asio::steady_timer timer(co_await asio::this_coro::executor, duration);
  co_await timer.async_wait(kAwait);
}

}  // namespace varde
