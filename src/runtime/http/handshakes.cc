#include "runtime/http/handshakes.h"

#include "runtime/called_back.h"

namespace varde {

Handshakes::Handshakes(Loop& lane, Duration patience) : lane_(lane), patience_(patience) {
  thread_.submit(lane_, [this] { loop_.run(); }, [] {});
}

Handshakes::~Handshakes() {
  loop_.post_from_any_thread([this] { loop_.stop(); });
}

Task<Connection> Handshakes::secure(Connection connection) {
  const auto shared = std::make_shared<Connection>(std::move(connection));
  co_await CalledBack([&](const Loop::Callback& done) {
    loop_.post_from_any_thread([this, shared, done] { tasks_.spawn(shake_hands(shared, done)); });
  });
  co_return std::move(*shared);
}

Task<> Handshakes::shake_hands(std::shared_ptr<Connection> connection, Loop::Callback done) {
  Stream stream(loop_, std::move(*connection));
  if (co_await stream.readable(Loop::now() + patience_) && co_await await_turn() && !stream.hung_up() &&
      co_await stream.handshake(Loop::now() + patience_) == Io::ok)
    *connection = std::move(stream).release();
  lane_.post_from_any_thread(std::move(done));
}

// A turn comes only when those that have begun have nothing to do.
Task<bool> Handshakes::await_turn() {
  const Instant deadline = Loop::now() + patience_;
  loop_.when_idle([this] { call_next(); });
  co_await CalledBack([&](Loop::Callback resume) { waiting_.push_back({deadline, std::move(resume)}); });
  co_return Loop::now() < deadline;
}

void Handshakes::call_next() {
  const bool overdue = waiting_.front().deadline <= Loop::now();
  const Waiter next = std::move(overdue ? waiting_.front() : waiting_.back());
  overdue ? waiting_.pop_front() : waiting_.pop_back();
  next.resume();
}

}  // namespace varde
