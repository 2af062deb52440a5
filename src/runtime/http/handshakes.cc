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
  if (co_await stream.readable(Loop::now() + patience_) && co_await await_turn(stream) &&
      co_await stream.handshake(Loop::now() + patience_) == Io::ok)
    *connection = std::move(stream).release();
  lane_.post_from_any_thread(std::move(done));
}

// A turn comes only when those that have begun have nothing to do.
Task<bool> Handshakes::await_turn(const Stream& stream) {
  const auto is_lost = [&, deadline = Loop::now() + patience_] {
    return Loop::now() >= deadline || stream.hung_up();
  };
  loop_.when_idle([this] { call_next(); });
  co_await CalledBack([&](Loop::Callback resume) { waiting_.push_back({is_lost, std::move(resume)}); });
  co_return !is_lost();
}

void Handshakes::call_next() {
  const bool lost = waiting_.front().is_lost();
  if (lost) crowded_until_ = Loop::now() + 1s;
  const bool oldest = lost || Loop::now() >= crowded_until_;
  const Waiter next = std::move(oldest ? waiting_.front() : waiting_.back());
  oldest ? waiting_.pop_front() : waiting_.pop_back();
  next.resume();
}

}  // namespace varde
