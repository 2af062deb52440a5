#include "runtime/net/stream.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

namespace varde {
namespace {

constexpr size_t kReadBufferBytes = 256 << 10;
constexpr size_t kSealBatchBytes = 256 << 10;
// Below this, copying pieces together is cheaper than a TLS record for each.
constexpr size_t kRecordBytes = 16 << 10;

std::span<char> read_buffer(size_t limit) {
  thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kReadBufferBytes);
  return {buffer.get(), std::min(limit, kReadBufferBytes)};
}

tcp_info info_of(const Fd& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

Io socket_failure() {
  return errno == ECONNRESET || errno == ECONNREFUSED || errno == EPIPE ? Io::closed : Io::failed;
}

Io tls_outcome(TlsSession::Step step) {
  return step == TlsSession::Step::done ? Io::ok : step == TlsSession::Step::closed ? Io::closed : Io::failed;
}

// Removes up to `size` bytes from the front of the first piece.
BytesView take(std::span<BytesView>& pieces, size_t size) {
  const BytesView taken = pieces.front().substr(0, size);
  pieces.front().remove_prefix(taken.size());
  while (!pieces.empty() && pieces.front().empty()) pieces = pieces.subspan(1);
  return taken;
}

ssize_t send_some(int socket, std::span<BytesView> pieces, size_t most) {
  std::array<iovec, 64> vectors;  // NOLINT(*-member-init): filled as far as it is used.
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = std::min(pieces.size(), vectors.size())};
  for (size_t i = 0; i < message.msg_iovlen; ++i) {
    vectors[i] = {const_cast<char*>(pieces[i].data()), std::min(pieces[i].size(), most)};
    most -= vectors[i].iov_len;
  }
  return sendmsg(socket, &message, MSG_NOSIGNAL);
}

std::optional<Io> send_now(int socket, std::span<BytesView>& pieces, size_t allowed = SIZE_MAX) {
  if (!pieces.empty()) take(pieces, 0);
  while (!pieces.empty()) {
    if (allowed == 0) return std::nullopt;
    const ssize_t sent = send_some(socket, pieces, allowed);
    if (sent < 0) return errno == EAGAIN || errno == EINTR ? std::nullopt : std::optional(socket_failure());
    allowed -= sent;
    for (ssize_t left = sent; left > 0;) left -= std::ssize(take(pieces, left));
  }
  return Io::ok;
}

bool seal_some(TlsSession& tls, std::span<BytesView>& pieces) {
  for (size_t sealed = 0; sealed < kSealBatchBytes && !pieces.empty(); sealed += kRecordBytes) {
    if (pieces.size() == 1 || pieces.front().size() >= kRecordBytes) {
      if (!tls.seal(take(pieces, kRecordBytes))) return false;
      continue;
    }
    thread_local Bytes record;
    record.clear();
    while (record.size() < kRecordBytes && !pieces.empty())
      record += take(pieces, kRecordBytes - record.size());
    if (!tls.seal(record)) return false;
  }
  return true;
}

}  // namespace

Stream::Stream(Loop& loop, Connection connection)
    : loop_(loop), connection_(std::move(connection)), watch_(std::in_place, loop, connection_.socket.get()) {
  watch_->observe();
  // The kernel dates its last sending from the start of the connection, which may have waited to be accepted.
  if (!connection_.unread_since)
    connection_.unread_since =
        Loop::now() - std::chrono::milliseconds(info_of(connection_.socket).tcpi_last_data_sent);
}

Connection Stream::release() && {
  watch_.reset();
  return std::move(connection_);
}

bool Stream::hung_up() const {
  pollfd polled{connection_.socket.get(), POLLRDHUP};
  return poll(&polled, 1, 0) > 0;
}

bool Stream::is_near() {
  Connection::Distance& distance = connection_.distance;
  if (distance == Connection::Distance::unproven) note_turnaround();
  // A first request answers nothing.
  if (distance == Connection::Distance::untried) distance = Connection::Distance::unproven;
  return distance == Connection::Distance::near;
}

// By the kernel's clocks, so that our own delays do not count.
void Stream::note_turnaround() {
  constexpr uint32_t kNearRoundTripMicroseconds = 1000;
  constexpr uint32_t kNearTurnaroundMs = 10;  // A client's share of a handshake, and a tick of those clocks.
  const tcp_info info = info_of(connection_.socket);
  if (info.tcpi_data_segs_out > 0 && info.tcpi_min_rtt < kNearRoundTripMicroseconds &&
      info.tcpi_last_data_sent >= info.tcpi_last_data_recv &&
      info.tcpi_last_data_sent - info.tcpi_last_data_recv <= kNearTurnaroundMs)
    connection_.distance = Connection::Distance::near;
}

void Stream::delay_acknowledgements() const {
  const int at_once = 0;
  setsockopt(connection_.socket.get(), IPPROTO_TCP, TCP_QUICKACK, &at_once, sizeof at_once);
}

Task<Io> Stream::handshake(Instant deadline) {
  while (secure()) {
    const TlsSession::Step step = connection_.tls->handshake();
    if (const Io sent = co_await write(std::span<BytesView>(), deadline - Loop::now()); sent != Io::ok)
      co_return sent;
    if (step != TlsSession::Step::needs_input) co_return tls_outcome(step);
    if (!co_await watch_->readable(deadline)) co_return Io::timed_out;
    note_turnaround();
  }
  co_return Io::ok;
}

Stream::Input Stream::received(Io status, BytesView bytes, bool has_emptied_socket) {
  const Input input{status, bytes, *connection_.unread_since};
  if (has_emptied_socket) {
    emptied_at_ = loop_.turn_began();
    watch_->observe();
  }
  if (!secure() || !connection_.tls->has_input())
    connection_.unread_since = std::max(input.since, emptied_at_);
  return input;
}

Task<Stream::Input> Stream::read(Instant deadline, size_t limit, bool eager) {
  for (;; eager = false) {
    if (!eager && !(secure() && connection_.tls->has_input())) {
      if (!co_await watch_->readable(deadline)) co_return {Io::timed_out};
      connection_.unread_since = std::max(*connection_.unread_since, watch_->last_empty());
    }
    const std::span<char> buffer = read_buffer(limit);
    if (secure()) {
      size_t size = 0;
      const TlsSession::Step step = connection_.tls->read(buffer, size);
      if (step != TlsSession::Step::needs_input)
        co_return received(tls_outcome(step), {buffer.data(), size}, connection_.tls->has_emptied_socket());
      continue;
    }
    const ssize_t size = recv(connection_.socket.get(), buffer.data(), buffer.size(), 0);
    if (size > 0)
      co_return received(Io::ok, BytesView(buffer.data(), size), std::cmp_less(size, buffer.size()));
    if (size == 0) co_return {Io::closed};
    if (errno != EAGAIN && errno != EINTR) co_return {socket_failure()};
  }
}

Task<Io> Stream::read_exactly(Bytes& into, size_t size, Instant deadline) {
  into.clear();
  while (into.size() < size) {
    const Input input = co_await read(deadline, size - into.size());
    if (input.status != Io::ok) co_return input.status;
    into += input.bytes;
  }
  co_return Io::ok;
}

Soon<Io> Stream::write(std::span<BytesView> pieces, Duration patience) {
  if (const std::optional<Io> sent = write_now(pieces)) return *sent;
  return write_rest(pieces, patience);
}

Task<Io> Stream::write(BytesView bytes, Duration patience) {
  co_return co_await write(std::span(&bytes, 1), patience);
}

std::optional<Io> Stream::write_now(std::span<BytesView>& pieces) {
  if (!secure()) return send_now(connection_.socket.get(), pieces, bytes_in_a_turn_);
  for (size_t sealed = 0; sealed < bytes_in_a_turn_; sealed += kSealBatchBytes) {
    thread_local Bytes batch;  // It stays in the processor's cache.
    const bool is_new = unsent_.empty();
    if (is_new) {
      TlsSession& tls = *connection_.tls;
      batch.clear();
      if (!tls.collect_in(batch, [&] { return seal_some(tls, pieces); })) return Io::failed;
      unsent_ = batch;
    }
    std::span rest(&unsent_, 1);
    if (const std::optional<Io> sent = send_now(connection_.socket.get(), rest); sent != Io::ok) {
      if (is_new) unsent_ = sealed_ = unsent_;
      return sent;
    }
    Bytes().swap(sealed_);
    if (pieces.empty()) return Io::ok;
  }
  return std::nullopt;
}

// A socket becomes writable only once a third of its buffer is free, which may be megabytes. So progress is
// what the other end acknowledges.
Task<Io> Stream::write_rest(std::span<BytesView> pieces, Duration patience) {
  constexpr uint64_t kLeastProgress = 16 << 10;
  constexpr int kLooks = 8;
  uint64_t acknowledged = info_of(connection_.socket).tcpi_bytes_acked;
  for (int looks = 0; looks < kLooks;) {
    if (co_await watch_->writable(Loop::now() + patience / kLooks)) {
      if (const std::optional<Io> sent = write_now(pieces)) co_return *sent;
      looks = 0;
    } else if (const uint64_t now = info_of(connection_.socket).tcpi_bytes_acked;
               now >= acknowledged + kLeastProgress) {
      acknowledged = now;
      looks = 0;
    } else {
      ++looks;
    }
  }
  co_return Io::timed_out;
}

void Stream::notify_close() {
  if (!secure() || !unsent_.empty()) return;
  connection_.tls->close();
  std::span<BytesView> nothing;
  write_now(nothing);
}

Task<> Stream::linger(Instant deadline) {
  notify_close();
  shutdown(connection_.socket.get(), SHUT_WR);
  while (Loop::now() < deadline && (co_await read(deadline)).status == Io::ok) {
  }
}

}  // namespace varde
