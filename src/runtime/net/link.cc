#include "runtime/net/link.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/hash.h"

namespace varde {
namespace {

constexpr size_t kMaxUnsentBytes = 96 << 20;
constexpr size_t kPackedBytes = 8 << 10;
// After a large read more is likely to wait. A turn takes it too, or a host with long turns would ask for
// answers faster than it collects them, and its consensus would queue behind them.
constexpr size_t kLargeRead = 16 << 10, kBurstBytes = 4 << 20;
constexpr Duration kBurstTime = 50ms;  // Small requests can make those bytes seconds of work.
// On a slow processor even one read can be seconds of work, during which the host would send nothing and be
// taken for dead. So once a turn is this long, each link has only a little more of it.
constexpr Duration kLongTurn = 200ms, kTimeInALongTurn = 5ms;
constexpr Duration kPatience = 10s;
constexpr Duration kLongestDelayedAck = 52ms;  // Linux's 40 ms, on a coarse timer.

// The size of the first frame's message, or kGoodbye. Nothing if more must be read.
std::optional<uint32_t> first_frame(BytesView input) {
  if (input.size() < kFrameHeadBytes) return std::nullopt;
  const auto size = load_fixed<uint32_t>(input.data());
  if (size <= kMaxMessageBytes && input.size() < kFrameHeadBytes + size) return std::nullopt;
  return size;
}

class NextTurn {
 public:
  explicit NextTurn(Loop& loop) : loop_(loop) {}
  NextTurn(const NextTurn&) = delete;
  NextTurn& operator=(const NextTurn&) = delete;
  ~NextTurn() {
    if (timer_) loop_.cancel_timer(*timer_);
  }

  [[nodiscard]] bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> waiter) { timer_ = loop_.start_timer(0ns, waiter); }
  void await_resume() { timer_.reset(); }

 private:
  Loop& loop_;
  std::optional<Loop::TimerId> timer_;
};

}  // namespace

Link::Link(Loop& loop, Metrics& metrics, Owner& owner, Hello hello)
    : loop_(loop), metrics_(metrics), owner_(owner), hello_(std::move(hello)), counted_(metrics.links, 1) {
  queue_.push_back(encode_hello(hello_));
}

void Link::dial(Task<Result<Connection>> connecting) { tasks_.spawn(run_dialled(std::move(connecting))); }

void Link::accept(Connection connection, const Hello& theirs) {
  address = theirs.address;
  precedence = theirs.precedence;
  owner_.greeted(theirs);
  stream_.emplace(loop_, std::move(connection)).prefer();
  open_ = true;
  flush();
  tasks_.spawn(read_frames());
}

Task<> Link::run_dialled(Task<Result<Connection>> connecting) {
  Result<Connection> connection = co_await connecting;
  if (!connection) co_return end(Io::failed);
  stream_.emplace(loop_, *std::move(connection)).prefer();
  const Instant deadline = Loop::now() + kPatience;
  if (const Io status = co_await stream_->handshake(deadline); status != Io::ok) co_return end(status);
  open_ = true;
  close_if_barred();
  if (ended_) co_return;
  flush();
  const Result<Hello> hello = co_await read_hello(*stream_, hello_.cluster, deadline);
  if (!hello) co_return end(hello.is(Errc::io) ? Io::failed : Io::closed);
  if (hello->from != peer()) co_return end(Io::closed);
  address = hello->address;
  precedence = hello->precedence;
  owner_.greeted(*hello);
  if (hello->refuses()) co_return end(Io::closed);
  co_await read_frames();
}

Task<> Link::read_frames() {
  Bytes partial;
  for (size_t burst = 0; !ended_ && !peer_left_;) {
    const Stream::Input input = co_await stream_->read(Instant::max(), SIZE_MAX, /*eager=*/burst > 0);
    if (input.status != Io::ok) co_return end(input.status);
    const bool room = burst < kBurstBytes && Loop::now() - loop_.turn_began() < kBurstTime;
    burst = input.bytes.size() >= kLargeRead && room ? burst + input.bytes.size() : 0;
    used_ = may_acknowledge_at_once_ = true;
    heard_at_ = loop_.turn_began();
    metrics_.received_bytes.add(std::ssize(input.bytes));
    BytesView rest = partial.empty() ? input.bytes : BytesView(partial.append(input.bytes));
    for (;;) {
      if (!deliver_frames(rest)) {
        spdlog::warn("a damaged message came from node {}; reconnecting", node_of(peer()));
        co_return end(Io::failed);
      }
      if (!first_frame(rest)) break;
      if (partial.empty()) rest = partial.assign(rest);  // All streams read into one buffer.
      burst = 0;
      co_await NextTurn(loop_);
      if (ended_) co_return;
      heard_at_ = loop_.turn_began();
    }
    if (rest.size() == partial.size()) continue;
    Bytes next;
    if (rest.size() >= kFrameHeadBytes)
      next.reserve(load_fixed<uint32_t>(rest.data()) + 2 * input.bytes.size());
    partial.swap(next.append(rest));
  }
  say_goodbye();
}

// At least one, and more while there is time. False if one is damaged.
bool Link::deliver_frames(BytesView& input) {
  const Instant deadline = std::max(loop_.turn_began() + kLongTurn, Loop::now() + kTimeInALongTurn);
  while (const std::optional<uint32_t> size = first_frame(input)) {
    if (size == kGoodbye) {
      peer_left_ = true;
      input = {};
      break;
    }
    if (size > kMaxMessageBytes) return false;
    const BytesView message = input.substr(kFrameHeadBytes, *size);
    if (crc32c(message) != load_fixed<uint32_t>(input.data() + 4)) return false;
    input.remove_prefix(kFrameHeadBytes + *size);
    owner_.deliver(peer(), message);
    if (!input.empty() && Loop::now() > deadline) break;
  }
  return true;
}

void Link::queue(Bytes message) {
  if (unsent_bytes_ > kMaxUnsentBytes || message.size() > kMaxMessageBytes) {
    return metrics_.dropped_messages.add(1);
  }
  used_ = true;
  unsent_bytes_ += kFrameHeadBytes + message.size();
  if (queue_.empty() || queue_.back().size() >= kPackedBytes) queue_.emplace_back().reserve(1024);
  put_fixed(queue_.back(), static_cast<uint32_t>(message.size()));
  put_fixed(queue_.back(), crc32c(message));
  if (message.size() < kPackedBytes) {
    queue_.back() += message;
  } else {
    queue_.push_back(std::move(message));
  }
}

void Link::flush() {
  if (open_ && !writing_since_ && !ended_) tasks_.spawn(write_queue());
}

Task<> Link::write_queue() {
  writing_since_ = Loop::now();
  while (!queue_.empty()) {
    const std::vector<Bytes> batch = std::exchange(queue_, {});
    const size_t size = unsent_bytes_;
    std::vector<BytesView> pieces(batch.begin(), batch.end());
    if (const Io status = co_await stream_->write(pieces, kPatience); status != Io::ok) co_return end(status);
    unsent_bytes_ -= size;
    metrics_.sent_bytes.add(static_cast<int64_t>(size));
  }
  writing_since_.reset();
  if (leaving_ && peer_left_) end(Io::ok);
}

Duration Link::backlog_age() const {
  return writing_since_ ? Loop::now() - *writing_since_ : Duration::zero();
}

void Link::close_if_idle() {
  if (std::exchange(used_, false)) return;
  leaving_ ? end(Io::timed_out) : say_goodbye();
}

void Link::delay_acknowledgements() {
  if (silence() > kLongestDelayedAck && std::exchange(may_acknowledge_at_once_, false))
    stream_->delay_acknowledgements();
}

void Link::close_if_barred() {
  if (open_ && owner_.bars(peer(), stream_->peer_certificate())) end(Io::closed);
}

// Each side reads on until the other's goodbye, so closing an idle link loses nothing.
void Link::say_goodbye() {
  if (!std::exchange(leaving_, true)) put_fixed(queue_.emplace_back(), uint64_t{kGoodbye});
  flush();
}

void Link::end(Io status) {
  if (!std::exchange(ended_, true)) owner_.ended(*this, peer_left_ ? Io::ok : status);
}

}  // namespace varde
