#pragma once

#include "base/function_ref.h"
#include "runtime/net/stream.h"
#include "runtime/workers.h"

namespace varde {

// Does the TLS handshakes of one lane's clients on a thread that gives way to the lane. Each costs as much as
// a hundred searches, and after an outage all clients come at once.
//
// They are served in order, unless some have lately waited in vain. Then the newest goes first, since the
// oldest would give up before its handshake was over.
class Handshakes {
 public:
  // A client gets `patience` to begin, as much to wait for its turn, and as much to finish.
  Handshakes(Loop& lane, Duration patience);
  Handshakes(const Handshakes&) = delete;
  Handshakes& operator=(const Handshakes&) = delete;
  ~Handshakes();

  // On the lane. The connection comes back without its socket if it failed.
  Task<Connection> secure(Connection connection);

 private:
  struct Waiter {
    FunctionRef<bool()> is_lost;
    Loop::Callback resume;
  };

  // The rest runs on the other thread.
  Task<> shake_hands(std::shared_ptr<Connection> connection, Loop::Callback done);
  Task<bool> await_turn(const Stream& stream);
  void call_next();

  Loop& lane_;
  Duration patience_;
  Loop loop_;
  std::deque<Waiter> waiting_;
  Instant crowded_until_;
  Scope tasks_;
  Workers thread_{"handshakes", 1, Priority::background};
};

}  // namespace varde
