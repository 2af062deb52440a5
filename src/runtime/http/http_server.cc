#include "runtime/http/http_server.h"

#include <spdlog/spdlog.h>

#include "api/admin/health.h"
#include "api/http/triage.h"
#include "base/env/reply_memory.h"
#include "base/numbers.h"
#include "runtime/called_back.h"

namespace varde {
namespace {

// Smaller bodies have room of their own, so that large ones cannot crowd them out.
constexpr uint64_t kLargeBodyBytes = 64 << 10;
constexpr uint64_t kHugeBodyBytes = 1 << 20;      // From here on, those of the other lanes count too.
constexpr size_t kReplyBytesInATurn = 512 << 10;  // So that small replies pass a large one.
constexpr Duration kLinger = 5s;
constexpr Duration kLongestUnnoticed =
    500ms;                                   // Input that may have waited so long has perhaps only just come.
constexpr Duration kTimeForHangUps = 300us;  // Of a turn.

HttpRefusal overloaded(std::string_view what) {
  return {429, "overloaded", fmt::format("this node has too many {}; try again, or try another node", what)};
}

// What the limit on bodies has to count.
size_t unreserved_bytes(const HttpResponse& response) {
  if (response.reserved && response.reserved->granted()) return 0;
  return response.body.size() + response.tail.size() + (response.more ? response.kept_for_more : 0);
}

// An ordinary head is part of what a connection costs.
size_t held_by(HttpParser& parser, const Bytes& unread) {
  constexpr size_t kOrdinaryHeadBytes = 2 << 10;
  return (parser.head_bytes() > kOrdinaryHeadBytes ? parser.head_bytes() : 0) + parser.request().body.size() +
         unread.size();
}

// These matter most when the node is overloaded, so they do not queue behind other requests.
bool watches_the_node(const HttpRequest& request) {
  const std::string_view target = request.target;
  return is_check_of("/health", request) || is_check_of("/ready", request) ||
         (request.method == "GET" && (target.starts_with("/metrics") || target.starts_with("/cluster")));
}

bool lists_the_cluster(std::string_view target) {
  const std::string_view path = target.substr(0, target.find('?'));
  return path == "/cluster" || path == "/cluster/routes" || (path == "/metrics" && path != target);
}

Task<> idle_time(Loop& loop) {
  co_await CalledBack([&loop](Loop::Callback resume) { loop.when_idle(std::move(resume)); });
}

}  // namespace

int64_t HttpServer::of_node(Counter Metrics::* counter) const {
  if (lanes_ == nullptr) return (metrics_.*counter).get();
  int64_t sum = 0;
  for (const Metrics* lane : lanes_->metrics) sum += (lane->*counter).get();
  return sum;
}

void HttpServer::adopt(Connection connection) {
  // Just past the limit a client is told why. Far past it, telling would use up the descriptors.
  if (connections_of_node() > limits_.connections + limits_.connections / 16) return;
  connections_.spawn(greet(std::move(connection)));
}

Task<> HttpServer::greet(Connection connection) {
  const Charge counted(metrics_.connections, 1);
  const bool surplus = connections_of_node() > limits_.connections;
  if (connection.tls) {
    if (!handshakes_) handshakes_.emplace(loop_, limits_.patience);
    connection = co_await handshakes_->secure(std::move(connection));
    if (!connection.socket) co_return;
  }
  Stream stream(loop_, std::move(connection));
  if (!surplus) co_return co_await converse(stream, {});
  co_await reply(stream, overloaded("connections").response(), true, false);
  co_await stream.linger(Loop::now() + kLinger);
}

Task<> HttpServer::take_over(Connection connection, Backlog backlog) {
  const Charge counted(metrics_.connections, 1);
  Stream stream(loop_, std::move(connection));
  co_await converse(stream, std::move(backlog));
}

Task<> HttpServer::converse(Stream& stream, Backlog backlog) {
  stream.send_in_a_turn_at_most(kReplyBytesInATurn);
  for (bool open = true; open; backlog.request.reset()) {
    if (!backlog.request) {
      const Bytes pipelined = std::exchange(backlog.unread, {});
      Stream::Input input{Io::ok, pipelined, backlog.unread_since};
      if (pipelined.empty()) input = co_await stream.read(loop_.turn_began() + limits_.idle, kLargeBodyBytes);
      if (input.status == Io::timed_out) stream.notify_close();
      if (input.status != Io::ok) co_return;
      HttpParser& parser = backlog.request.emplace(take_parser());
      if (const auto refusal = co_await receive(stream, input, backlog)) {
        const bool with_body = std::exchange(backlog, {}).request->request().method != "HEAD";
        co_await reply(stream, refusal->response(), with_body, false);
        break;
      }
      const HttpRequest& request = parser.request();
      backlog.near = !find_header(request.headers, "accept-encoding").empty() && stream.is_near();
      if (HttpServer* lane = lane_for(request); lane && hand_over(*lane, stream, backlog)) co_return;
    }
    const Charge pipelined(metrics_.buffered_bytes, backlog.unread.size());
    backlog.request->request().near_and_busy = busy_.holds(loop_.turn_began()) && backlog.near;
    open = co_await exchange(stream, *std::move(backlog.request), backlog.arrived);
  }
  std::exchange(backlog, {});  // An assignment would keep the room of its input.
  co_await stream.linger(Loop::now() + kLinger);
}

HttpServer* HttpServer::lane_for(const HttpRequest& request) const {
  if (lanes_ == nullptr || lanes_->servers.size() == 1) return nullptr;
  const auto index = parse_number<size_t>(find_header(request.headers, "varde-thread"));
  if (!index || *index >= lanes_->servers.size() || lanes_->servers[*index] == this) return nullptr;
  return lanes_->servers[*index];
}

bool HttpServer::hand_over(HttpServer& lane, Stream& stream, Backlog& backlog) {
  ++lanes_->moving;
  if (lanes_->stopping) {
    --lanes_->moving;
    return false;
  }
  metrics_.moved_connections.add(1);
  auto moved =
      std::make_shared<std::pair<Connection, Backlog>>(std::move(stream).release(), std::move(backlog));
  lane.loop_.post_from_any_thread([&lane, moved] {
    lane.connections_.spawn(lane.take_over(std::move(moved->first), std::move(moved->second)));
    --lane.lanes_->moving;
  });
  return true;
}

HttpParser HttpServer::take_parser() {
  if (spare_parsers_.empty()) return {};
  HttpParser parser = std::move(spare_parsers_.back());
  spare_parsers_.pop_back();
  return parser;
}

void HttpServer::give_back(HttpParser parser) {
  constexpr size_t kMostSpare = 64;
  if (spare_parsers_.size() < kMostSpare) spare_parsers_.emplace_back(std::move(parser)).reset();
}

Task<bool> HttpServer::exchange(Stream& stream, HttpParser parser, Instant arrived) {
  HttpRequest& request = parser.request();
  request.secure = stream.secure();
  request.gone = [&stream] { return stream.hung_up(); };
  request.age = [arrived] { return Loop::now() - arrived; };
  const bool with_body = request.method != "HEAD";
  if (!with_body) request.method = "GET";
  const bool read = std::string_view(request.method) == "GET";
  const Charge counted(metrics_.requests, 1);
  HttpResponse response = co_await answer(request, held_by(parser, {}));
  const bool keep_alive = parser.keep_alive() && !winding_down_, chunked = parser.reads_chunks();
  give_back(std::move(parser));
  if (!response.more) co_return co_await reply(stream, response, with_body, keep_alive, read);
  co_return co_await reply_in_parts(stream, std::move(response), with_body, keep_alive && chunked, chunked);
}

Task<std::optional<HttpRefusal>> HttpServer::receive(Stream& stream, Stream::Input first, Backlog& backlog) {
  HttpParser& parser = *backlog.request;
  Bytes& unread = backlog.unread;
  BytesView input = first.bytes;
  const Instant began = loop_.turn_began();
  Duration neglected{};
  Instant last_read = Instant::min();
  const auto note_read = [&](Instant since) {
    const Instant now = loop_.turn_began();
    const Duration waited = now - std::max(since, std::exchange(last_read, now));
    if (waited > kLongestUnnoticed) neglected += waited;
    backlog.unread_since = since;
    backlog.arrived = now - neglected;
  };
  note_read(first.since);
  Charge buffered(metrics_.buffered_bytes, 0);
  while (true) {
    const bool had_head = parser.has_head();
    if (auto refusal = parser.feed(input)) co_return refusal;
    const bool new_head = parser.has_head() && !had_head;
    if (new_head && !parser.done() && !input.empty()) {
      if (auto refusal = parser.feed(input)) co_return refusal;
    }
    if (input.size() != unread.size()) Bytes(input).swap(unread);  // An assignment may keep the old room.

    const size_t received = parser.request().body.size(), held = held_by(parser, unread);
    buffered.set(0);
    if (!can_buffer(held +
                    (new_head ? std::max<uint64_t>(parser.declared_length(), received) - received : 0))) {
      co_return overloaded("large requests in progress");
    }
    if (parser.done()) co_return std::nullopt;
    buffered.set(held);

    if (new_head && parser.expects_continue()) {
      co_await stream.write("HTTP/1.1 100 Continue\r\n\r\n", limits_.patience);
    }
    const Duration earned = Duration(1s) * received / limits_.slowest_bytes_per_second;
    const Stream::Input more = co_await stream.read(std::min(began + earned, Loop::now()) + limits_.patience);
    if (more.status == Io::timed_out) co_return HttpRefusal{408, "timeout", "the request arrived too slowly"};
    if (more.status != Io::ok) {
      // Thousands may hang up together, and hardly any of them waits for this.
      if (Loop::now() - loop_.turn_began() > kTimeForHangUps) co_await idle_time(loop_);
      co_return HttpRefusal{400, "invalid", "the request was cut short"};
    }
    note_read(more.since);
    input = unread.empty() ? more.bytes : BytesView(unread.append(more.bytes));
  }
}

bool HttpServer::can_buffer(uint64_t bytes) const {
  if (bytes >= kHugeBodyBytes &&
      std::cmp_greater(of_node(&Metrics::buffered_bytes) + bytes, limits_.buffered_bytes_of_node))
    return false;
  const int64_t limit = limits_.buffered_bytes * (bytes < kLargeBodyBytes ? 2 : 1);
  return std::cmp_less_equal(metrics_.buffered_bytes.get() + bytes, limit);
}

Task<HttpResponse> HttpServer::answer(HttpRequest& request, size_t held) {
  const Instant began = Loop::now();
  const bool read = request.method == "GET";
  const Charge buffered(metrics_.buffered_bytes, held);
  const bool lists = read && lists_the_cluster(request.target);
  auto& door = intake_.door(entrance_of(request));
  bool may_start = true;
  if (lists) {
    may_start = co_await listings_.wait();
  } else if (!watches_the_node(request)) {
    co_await intake_.deference().wait(has_low_priority(request));
    may_start = co_await door.queue().wait([&] { return sorter_(request); });
  }
  if (!may_start) co_return overloaded("requests waiting").response();
  const Instant admitted = std::max(began, loop_.turn_began());
  const Roll::Entry started = door.start();
  const Charge listing(listing_, lists ? 1 : 0);
  HttpResponse response;
  try {
    response = co_await handler_(request);
  } catch (const std::exception& error) {
    spdlog::error("a request failed with an exception: {}", error.what());
    response = HttpRefusal{500, "internal", "the request failed inside the node; see its log"}.response();
  }
  record(request, response, began, admitted);
  if (response.status >= 500 && failures_.allow())
    spdlog::warn("answered {}: {}", response.status, response.body);
  if (read && !can_buffer(std::min<uint64_t>(unreserved_bytes(response), kMaxBodyBytes))) {
    co_return overloaded("large replies in progress").response();
  }
  co_return response;
}

void HttpServer::record(const HttpRequest& request, const HttpResponse& response, Instant began,
                        Instant admitted) {
  const Duration took = Loop::now() - began;
  const RequestKind kind = response.trace.kind;
  (std::string_view(request.method) == "GET" ? metrics_.reads : metrics_.writes).record(took);
  metrics_.by_kind[static_cast<size_t>(kind)].record(took);
  if (commits_features(kind) && (response.status == 409 || response.status == 412)) metrics_.conflicts.add(1);
  if (took <= limits_.slow_request) return;
  metrics_.slow_requests.add(1);
  slow_log_.note(request, response, began, admitted);
}

Task<bool> HttpServer::reply(Stream& stream, const HttpResponse& response, bool with_body, bool keep_alive,
                             bool read) {
  const Bytes head = format_head(response, keep_alive);
  std::array<BytesView, 3> pieces{head, response.body, response.tail};
  const size_t size = response.body.size() + response.tail.size();
  const Charge buffered(metrics_.buffered_bytes, unreserved_bytes(response));
  metrics_.replies.at(response.status).add(1);
  metrics_.reply_bytes.add(static_cast<int64_t>(size));
  // Replies that leave together wake their readers less often, and the kernel stays in the processor's
  // caches.
  co_await stream.flush_time();
  const Instant began = Loop::now();
  Soon<Io> sending = stream.write(std::span(pieces).first(with_body ? 3 : 1), limits_.patience);
  // Polling, receiving, parsing and freeing take about as long again.
  if (read) intake_.door(Entrance::reads).queue().note_own_work((Loop::now() - began) * 2);
  const Io sent = co_await sending;
  co_return sent == Io::ok&& keep_alive;
}

Task<bool> HttpServer::reply_in_parts(Stream& stream, HttpResponse response, bool with_body, bool keep_alive,
                                      bool chunked) {
  const Charge buffered(metrics_.buffered_bytes, unreserved_bytes(response));
  metrics_.replies.at(response.status).add(1);
  if (co_await stream.write(format_head(response, keep_alive, chunked), limits_.patience) != Io::ok)
    co_return false;
  Bytes part = std::move(response.body) + response.tail;
  for (bool more = true; with_body;) {
    const Bytes size = fmt::format("{:x}\r\n", part.size());
    std::array<BytesView, 3> pieces{size, part, more ? "\r\n" : "\r\n0\r\n\r\n"};
    metrics_.reply_bytes.add(std::ssize(part));
    if (co_await stream.write(std::span(pieces).subspan(chunked ? 0 : 1, chunked ? 3 : 1),
                              limits_.patience) != Io::ok)
      co_return false;
    if (!more) break;
    co_await idle_time(loop_);
    part.clear();
    more = response.more(part);
  }
  co_return keep_alive;
}

}  // namespace varde
