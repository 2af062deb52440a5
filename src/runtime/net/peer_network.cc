#include "runtime/net/peer_network.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "runtime/net/socket.h"
#include "runtime/throttle.h"

namespace varde {
namespace {

constexpr size_t kExpressBytes = 4 << 10;
constexpr Duration kLongBacklog = 50ms;
constexpr size_t kMaxInboxBytes = 256 << 20;
constexpr size_t kMostMoved = 8, kMostTurnedAway = 64;
constexpr Duration kRedialPause = 25ms;
// After a partition a new connection works at once, while an old one may back off for minutes.
constexpr Duration kUnacknowledged = 4s;
constexpr Duration kSilenceBeforeMoving = 1s;
constexpr Duration kTimeToAnswerForItself = 2s;
constexpr Duration kGreetingTime = 10s;
// A dial waits so long for a look-up before it takes the last addresses, and for each of those but the last.
constexpr Duration kTimeForNews = 200ms, kTimeForAnAddress = 500ms;
constexpr unsigned kLookUpsAtOnce = 4;
constexpr Duration kDismissalPause = 250ms;
constexpr Duration kTendingGap = 20ms, kGapForALink = 200us;

void log_refusal(const std::string& why) {
  thread_local Throttle throttle;
  if (throttle.allow()) spdlog::warn("refused a connection to the peer port: {}", why);
}

Task<> say_last(Stream& stream, Bytes hello) {
  if (co_await stream.write(hello, 1s) == Io::ok) co_await stream.linger(Loop::now() + 1s);
}

}  // namespace

PeerNetwork::PeerNetwork(Env& env, Loop& loop, Metrics& metrics, const PeerContext& context, uint8_t lane)
    : env_(env),
      loop_(loop),
      metrics_(metrics),
      context_(context),
      self_(host_id(context.node, lane)),
      idle_timer_(env) {
  close_idle_links();
  if (lane == 0 && !context.predecessor.empty()) dismissals_.spawn(dismiss_the_predecessor());
}

void PeerNetwork::set_address(NodeId node, const std::string& address) {
  const std::string before = std::exchange(listed_[node], address);
  if (const auto other = hearsay_.find(node); other != hearsay_.end() && other->second == before)
    hearsay_.erase(other);
  addresses_[node] = address;
}

void PeerNetwork::send(HostId to, Bytes message) {
  Peer& peer = peers_[to];
  queue(to, peer, std::move(message));
  flush_soon(to, peer);
}

void PeerNetwork::send_within(Duration patience, HostId to, Bytes message) {
  Peer& peer = peers_[to];
  queue(to, peer, std::move(message));
  if (patience <= 0ns) return flush_soon(to, peer);
  const Instant due = loop_.turn_began() + patience;
  if (peer.unflushed || (peer.departure && peer.departs_at <= due)) return;
  peer.departs_at = due;
  peer.departure.emplace(env_).start(patience, [this, to] { flush_soon(to, peers_[to]); });
}

void PeerNetwork::queue(HostId to, Peer& peer, Bytes message) {
  if (node_of(to) == context_.node) {
    peer.local.push_back(std::move(message));
  } else {
    Link& main = dialled(peer.main, to, false);
    const bool pass = message.size() <= kExpressBytes && main.backlog_age() > kLongBacklog;
    (pass ? dialled(peer.express, to, true) : main).queue(std::move(message));
  }
}

void PeerNetwork::flush_soon(HostId to, Peer& peer) {
  if (std::exchange(peer.unflushed, true)) return;
  if (unflushed_.empty()) loop_.at_flush([this] { flush(); });
  unflushed_.push_back(to);
}

void PeerNetwork::flush() {
  for (const HostId to : unflushed_) {
    Peer& peer = peers_[to];
    peer.unflushed = false;
    peer.departure.reset();
    if (peer.main) peer.main->flush();
    if (peer.express) peer.express->flush();
    if (!peer.local.empty()) hand_to_lane(lane_of(to), std::exchange(peer.local, {}));
  }
  unflushed_.clear();
  delay_acknowledgements();
}

void PeerNetwork::delay_acknowledgements() {
  if (loop_.turn_began() < links_tended_at_ + kTendingGap + kGapForALink * links_.size()) return;
  links_tended_at_ = loop_.turn_began();
  for (const auto& [key, link] : links_) link->delay_acknowledgements();
}

void PeerNetwork::hand_to_lane(uint8_t lane, std::vector<Bytes> messages) {
  if (lane >= context_.lanes.size() || context_.lanes[lane]->inbox_bytes_ > kMaxInboxBytes) {
    return metrics_.dropped_messages.add(std::ssize(messages));
  }
  PeerNetwork* target = context_.lanes[lane];
  size_t size = 0;
  for (const Bytes& message : messages) size += message.size();
  target->inbox_bytes_ += size;
  target->loop_.post_from_any_thread([target, from = self_, size, messages = std::move(messages)] {
    for (const Bytes& message : messages) target->deliver(from, message);
    target->inbox_bytes_ -= size;
  });
}

void PeerNetwork::bar(const Barred& barred) {
  if (barred == barred_) return;
  barred_ = barred;
  if (barred.covers(context_.node, context_.tls ? context_.tls->certificate() : 0)) context_.expelled();
  tasks_.spawn(close_barred_links());
}

Task<> PeerNetwork::close_barred_links() {
  co_await sleep(env_, context_.grace);
  for (const auto& [key, link] : links_) link->close_if_barred();
}

bool PeerNetwork::bars(HostId peer, CertificateId certificate) const {
  return barred_.covers(node_of(peer), certificate);
}

Hello PeerNetwork::hello_to(HostId peer) const {
  return {.cluster = context_.cluster,
          .from = self_,
          .to = peer,
          .address = context_.address,
          .precedence = context_.precedence};
}

Hello PeerNetwork::refusal_of(HostId peer, std::string rival) const {
  Hello hello = hello_to(peer);
  hello.barred = rival.empty();
  hello.rival = std::move(rival);
  return hello;
}

void PeerNetwork::obey(const Hello& refusal) {
  if (refusal.barred) return context_.expelled();
  // An earlier successor still calls this address if it was once its own predecessor's.
  if (node_of(refusal.from) != context_.node || refusal.precedence > context_.precedence)
    context_.displaced(refusal.rival);
}

Task<> PeerNetwork::turn_away(Hello refusal, Connection connection) {
  log_refusal(refusal.barred
                  ? fmt::format("node {} has been removed, or its certificate revoked", node_of(refusal.to))
                  : fmt::format("node {} already runs at {}", node_of(refusal.to), refusal.rival));
  Stream stream(loop_, std::move(connection));
  co_await say_last(stream, encode_hello(refusal));
}

void PeerNetwork::dismiss(NodeId node, const std::string& address) {
  if (dismissing_.insert(node).second)
    dismissals_.spawn(call_to_refuse(address, refusal_of(host_id(node, 0))));
}

Task<> PeerNetwork::call_to_refuse(std::string address, Hello refusal) {
  if (Result<Connection> connection = co_await connect(std::move(address), resolver_of_barred_)) {
    Stream stream(loop_, *std::move(connection));
    if (co_await stream.handshake(Loop::now() + 1s) == Io::ok)
      co_await say_last(stream, encode_hello(refusal));
  }
  dismissing_.erase(node_of(refusal.to));
}

// Replaced nodes may reach only each other, and would revive the groups that they once had.
Task<> PeerNetwork::dismiss_the_predecessor() {
  for (;;) {
    co_await sleep(env_, kDismissalPause);
    co_await call_to_refuse(context_.predecessor, refusal_of(self_, context_.address));
  }
}

bool PeerNetwork::note_process(NodeId node, const Process& process) {
  const std::string& address = process.address;
  const std::string known = std::exchange(addresses_[node], address);
  const bool moved = !known.empty() && known != address;
  if (moved) {
    if (moved_.size() >= kMostMoved) moved_.erase(moved_.begin());
    moved_[node] = address;
  }
  hearsay_.erase(node);
  // The caller may be an older process of that node, which is about to stop.
  if (const auto listed = listed_.find(node); listed != listed_.end() && listed->second != address)
    hearsay_[node] = listed->second;
  return std::exchange(processes_[node], process) != process || moved;
}

void PeerNetwork::greeted(const Hello& theirs) {
  if (theirs.refuses()) return obey(theirs);
  const NodeId node = node_of(theirs.from);
  // While the catalogue is down, nothing else tells the lanes that the node has no reason to call.
  if (const Process process{theirs.address, theirs.precedence}; note_process(node, process)) {
    for (PeerNetwork* lane : context_.lanes) {
      if (lane != this) lane->loop_.post_from_any_thread([=] { lane->note_process(node, process); });
    }
  }
  for (const auto& [other, address] : theirs.moved) {
    if (address != addresses_[other]) hearsay_[other] = address;
  }
  if (std::exchange(peers_[theirs.from].lost, false)) spdlog::info("connected to node {}", node);
}

void PeerNetwork::deliver(HostId from, BytesView message) {
  if (receiver_) receiver_->receive(from, message);
}

Link& PeerNetwork::add_link(HostId to, bool express) {
  Link::Owner& owner = *this;
  Hello hello = hello_to(to);
  hello.express = express;
  hello.moved = moved_;
  auto link = std::make_unique<Link>(loop_, metrics_, owner, std::move(hello));
  Link* key = link.get();
  return *(links_[key] = std::move(link));
}

Link& PeerNetwork::dialled(Link*& slot, HostId to, bool express) {
  // The kernel of a hung process goes on acknowledging, so nothing else would end a link to it.
  if (slot && slot->silence() > kSilenceBeforeMoving) {
    const auto known = processes_.find(node_of(to));
    const bool is_replaced =
        known != processes_.end() && slot->precedence && *slot->precedence != known->second.precedence;
    if (is_replaced || slot->address != addresses_[node_of(to)]) slot->abandon();
  }
  if (slot && slot->usable()) return *slot;
  Link& link = add_link(to, express);
  link.address = addresses_[node_of(to)];
  slot = &link;
  link.dial(connect(to));
  return link;
}

Task<Result<Connection>> PeerNetwork::connect(HostId to) {
  if (const Duration pause = peers_[to].redial_at - Loop::now(); pause > 0s) co_await sleep(env_, pause);
  co_return co_await connect(addresses_[node_of(to)], resolver_);
}

void PeerNetwork::look_up(const std::string& address, std::optional<Workers>& resolver) {
  if (!context_.names->claim_look_up(address, Loop::now())) return;
  if (!resolver) resolver.emplace("resolver", kLookUpsAtOnce, Priority::usual);
  resolver->submit(loop_, [names = context_.names, address] { names->look_up(address); }, [] {});
}

Task<Result<Fd>> PeerNetwork::connect_by_name(std::string address, std::optional<Workers>& resolver) {
  const Instant began = Loop::now();
  look_up(address, resolver);
  Names::Known known = context_.names->known(address);
  for (Duration pause = 1ms;
       known.is_sought && (known.endpoints.empty() || Loop::now() < began + kTimeForNews);
       pause = std::min(2 * pause, kRedialPause)) {
    co_await sleep(env_, pause);
    known = context_.names->known(address);
  }
  if (known.endpoints.empty()) co_return fail(Errc::unavailable, "{} has no address", address);
  for (const Endpoint& endpoint : std::span(known.endpoints).first(known.endpoints.size() - 1)) {
    if (Result<Fd> socket = co_await connect_within(loop_, endpoint, kTimeForAnAddress)) co_return socket;
    context_.names->note_failure(address, endpoint);
  }
  co_return start_connecting(known.endpoints.back());
}

Task<Result<Connection>> PeerNetwork::connect(std::string address, std::optional<Workers>& resolver) {
  const Result<Endpoint> numeric = Endpoint::resolve(address, false);
  Result<Fd> socket = numeric ? start_connecting(*numeric) : co_await connect_by_name(address, resolver);
  Connection connection{CO_TRY(std::move(socket))};
  set_patience(connection.socket, kUnacknowledged);
  if (context_.tls) connection.tls = context_.tls->for_peer(connection.socket.get(), false);
  co_return connection;
}

Task<> PeerNetwork::admit(Loop& loop, const PeerContext& context, Fd socket) {
  set_patience(socket, kUnacknowledged);
  auto tls = context.tls ? context.tls->for_peer(socket.get(), true) : nullptr;
  Stream stream(loop, {std::move(socket), std::move(tls)});
  const Instant deadline = Loop::now() + kGreetingTime;
  if (const Io status = co_await stream.handshake(deadline); status != Io::ok) {
    if (status == Io::failed) log_refusal("TLS failed: " + tls_failure());
    co_return;
  }
  const Result<Hello> hello = co_await read_hello(stream, context.cluster, deadline);
  if (hello.is(Errc::forbidden)) log_refusal(hello.error().detail);
  if (!hello || (hello->refuses() && node_of(hello->to) != context.node)) co_return;
  if (node_of(hello->to) != context.node || lane_of(hello->to) >= context.lanes.size()) {
    co_return log_refusal(fmt::format("node {} asked for lane {} of node {}", node_of(hello->from),
                                      lane_of(hello->to), node_of(hello->to)));
  }
  PeerNetwork* lane = context.lanes[lane_of(hello->to)];
  lane->loop_.post_from_any_thread(
      [lane, hello = *hello, connection = std::make_shared<Connection>(std::move(stream).release())] {
        lane->adopt(hello, std::move(*connection));
      });
}

bool PeerNetwork::outranks(const Process& process, const Hello& caller) const {
  if (process.precedence != caller.precedence) return process.precedence > caller.precedence;
  const auto listed = listed_.find(node_of(caller.from));
  return process.address != caller.address && listed != listed_.end() && listed->second == process.address;
}

void PeerNetwork::adopt(const Hello& hello, Connection connection) {
  const bool barred = bars(hello.from, connection.peer_certificate());
  if (!barred && hello.refuses()) return obey(hello);
  const auto known = processes_.find(node_of(hello.from));
  if (!barred && (known == processes_.end() || !outranks(known->second, hello)))
    return link_up(hello, std::move(connection));
  if (tasks_.size() >= kMostTurnedAway) return;
  tasks_.spawn(barred ? turn_away(refusal_of(hello.from), std::move(connection))
                      : contest(hello, std::move(connection)));
}

// Who answers there now. An older link shows nothing: it may be idle, or its process may since have moved.
Task<std::optional<PeerNetwork::Process>> PeerNetwork::find_process(HostId host, std::string address) {
  Link* link = &add_link(host, /*express=*/false);
  link->address = address;
  link->dial(connect(address, resolver_));
  for (const Instant deadline = Loop::now() + kTimeToAnswerForItself; Loop::now() < deadline;) {
    co_await sleep(env_, kRedialPause);
    if (!links_.contains(link) || link->peer() != host || !link->usable()) break;
    if (!link->precedence) continue;
    const Process found{link->address, *link->precedence};
    link->say_goodbye();
    co_return found;
  }
  co_return std::nullopt;
}

Task<> PeerNetwork::contest(Hello hello, Connection connection) {
  const std::optional<Process> rival =
      co_await find_process(hello.from, processes_.at(node_of(hello.from)).address);
  if (!rival || !outranks(*rival, hello)) co_return link_up(hello, std::move(connection));
  co_await turn_away(refusal_of(hello.from, rival->address), std::move(connection));
}

void PeerNetwork::link_up(const Hello& hello, Connection connection) {
  Link& link = add_link(hello.from, hello.express);
  Peer& peer = peers_[hello.from];
  Link*& slot = hello.express ? peer.express : peer.main;
  // The other process would never again be answered on that link, and must dial anew.
  if (slot && slot->usable() &&
      (slot->address != hello.address || slot->precedence.value_or(hello.precedence) != hello.precedence))
    slot->abandon();
  if (!slot || !slot->usable()) slot = &link;
  if (slot != &link && !hello.express) peer.spare = &link;
  // This node may have to call back when the name server is away.
  if (Endpoint::resolve(hello.address, false).is(Errc::unavailable) &&
      context_.names->known(hello.address).endpoints.empty())
    look_up(hello.address, resolver_);
  link.accept(std::move(connection), hello);
}

void PeerNetwork::ended(Link& link, Io status) {
  Peer& peer = peers_[link.peer()];
  if (peer.spare == &link) peer.spare = nullptr;
  // Or a node that cannot dial would be for ever trying to, and never answer.
  const bool failed_to_dial = status != Io::closed && !link.precedence;
  if (peer.main == &link) peer.main = failed_to_dial ? std::exchange(peer.spare, nullptr) : nullptr;
  if (peer.express == &link) peer.express = nullptr;
  if (status != Io::ok) peer.redial_at = Loop::now() + kRedialPause;
  if (status != Io::ok && self_ == host_id(context_.node, 0) && lane_of(link.peer()) == 0 &&
      !std::exchange(peer.lost, true)) {
    spdlog::warn("no connection to node {} at {}: it {}", node_of(link.peer()),
                 addresses_[node_of(link.peer())],
                 status == Io::closed ? "was closed or refused" : "failed or timed out");
  }
  if (const auto other = hearsay_.find(node_of(link.peer()));
      status != Io::ok && other != hearsay_.end() && other->second != link.address) {
    std::swap(addresses_[other->first], other->second);
  }
  // A live link in its place shows that the peer is there, whatever became of this one.
  const bool gone = status == Io::closed && !peer.main;
  loop_.post([this, key = &link, to = link.peer(), gone] {
    links_.erase(key);
    if (gone && receiver_) receiver_->closed(to);
  });
}

void PeerNetwork::close_idle_links() {
  for (const auto& [key, link] : links_) link->close_if_idle();
  idle_timer_.start(context_.idle, [this] { close_idle_links(); });
}

std::optional<Hello> await_a_call(const Fd& bound, const std::optional<Tls>& tls, Duration patience) {
  Loop loop;
  std::optional<Hello> caller;
  const Instant deadline = Loop::now() + patience;
  const auto greet = [&](Fd socket) -> Task<> {
    auto session = tls ? tls->for_peer(socket.get(), true) : nullptr;
    Stream stream(loop, {std::move(socket), std::move(session)});
    if (co_await stream.handshake(deadline) != Io::ok) co_return;
    const Result<Hello> hello = co_await read_hello(stream, "", deadline);
    if (!hello || hello->refuses()) co_return;
    caller = *hello;
    loop.stop();
  };
  Scope tasks;
  tasks.spawn(accept_all(loop, Fd(fcntl(bound.get(), F_DUPFD_CLOEXEC, 0)),
                         [&](Fd socket) { tasks.spawn(greet(std::move(socket))); }));
  loop.start_timer(patience, [&] { loop.stop(); });
  if (!caller) loop.run();
  return caller;
}

}  // namespace varde
