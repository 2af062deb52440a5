#pragma once

#include <span>

#include "base/soon.h"
#include "runtime/loop.h"
#include "runtime/net/tls.h"
#include "runtime/posix.h"

namespace varde {

// A connection that belongs to no loop, and so may move between threads.
struct Connection {
  Fd socket;
  std::unique_ptr<TlsSession> tls;                                       // Null for plain TCP.
  enum class Distance : uint8_t { untried, unproven, near } distance{};  // See Stream::is_near().
  std::optional<Instant> unread_since;  // No input that has yet to be read came before this.

  [[nodiscard]] CertificateId peer_certificate() const { return tls ? tls->peer_certificate() : 0; }
};

enum class Io : uint8_t {
  ok,
  closed,  // The other machine ended, reset or refused the connection.
  timed_out,
  failed,
};

// A connection on a loop. One coroutine may read while another writes. It holds no buffer while idle.
class Stream {
 public:
  struct Input {
    Io status;
    BytesView bytes;
    Instant since{};  // They reached this machine no earlier, and as a rule hardly later.
  };

  Stream(Loop& loop, Connection connection);
  Connection release() &&;
  void prefer() { watch_->prefer(); }

  [[nodiscard]] bool secure() const { return connection_.tls != nullptr; }
  [[nodiscard]] CertificateId peer_certificate() const { return connection_.peer_certificate(); }
  [[nodiscard]] bool hung_up() const;  // The other end has closed at least its own direction.
  // Whether the other end has shown that it is on the local network, by answering a handshake or a reply at
  // once. A tunnel or a TCP balancer cannot do that in its place. Ask just after reading a request.
  bool is_near();
  void delay_acknowledgements() const;   // Until the kernel next has to send one alone.
  Task<Io> handshake(Instant deadline);  // Nothing to do without TLS.
  Watch::Wait readable(Instant deadline) { return watch_->readable(deadline); }
  // Some bytes, at most `limit`. They lie in the thread's one read buffer: use them before suspending.
  // They come in a later turn, unless the reader is `eager` and they are there already.
  Task<Input> read(Instant deadline, size_t limit = SIZE_MAX, bool eager = false);
  Task<Io> read_exactly(Bytes& into, size_t size, Instant deadline);
  // All the pieces, in one system call if they fit. Consumes the views. Times out if the other end takes
  // next to nothing for `patience`.
  Soon<Io> write(std::span<BytesView> pieces, Duration patience);
  Task<Io> write(BytesView bytes, Duration patience);
  // For the writer: waits until this turn of the loop has done its work, and sends what it has to send.
  Watch::Wait flush_time() { return watch_->flush(); }
  // Tells a TLS client that it has all that was written, if it has. Nothing may be written afterwards.
  void notify_close();
  // Ends our side, and discards input until the other side ends too. Closing with input unread would
  // reset the connection, and could destroy our last words.
  Task<> linger(Instant deadline);
  // A longer write lets the loop turn before it goes on.
  void send_in_a_turn_at_most(size_t bytes) { bytes_in_a_turn_ = bytes; }

 private:
  Input received(Io status, BytesView bytes, bool has_emptied_socket);
  void note_turnaround();  // What has just come was sent in answer to what left last.
  // Sends what is sealed, and then the pieces. Nothing, if the socket has no room for the rest.
  std::optional<Io> write_now(std::span<BytesView>& pieces);
  Task<Io> write_rest(std::span<BytesView> pieces, Duration patience);

  Loop& loop_;
  Connection connection_;
  Instant emptied_at_ = Instant::min();  // The socket. TLS may still hold what was in it.
  size_t bytes_in_a_turn_ = SIZE_MAX;
  std::optional<Watch> watch_;
  Bytes sealed_;
  BytesView unsent_;  // Of that.
};

}  // namespace varde
