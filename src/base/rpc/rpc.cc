#include "base/rpc/rpc.h"

#include <spdlog/spdlog.h>

#include "base/too_old.h"

namespace varde {

Rpc::Rpc(Env& env, HostId self, Format own_format)
    : env_(env),
      self_(self),
      clock_(env, node_of(self)),
      own_format_(own_format),
      oldest_heard_(std::min(own_format, kOldestServedFormat)),
      cluster_format_(oldest_heard_),
      next_call_(env.random().next() >> 1) {
  handlers_[kReply] = [this](HostId from, BytesView body) {
    Decoder decoder(body);
    const auto found = pending_.find(decoder.varint());
    if (found != pending_.end() && found->second->to == from) found->second->finish(decoder.rest());
  };
  on<Cancel>([this](HostId from, Cancel cancel) {
    if (const auto open = errands_.extract({from, cancel.errand})) open.mapped().destroy();
  });
  env_.network().listen(this);
}

Rpc::~Rpc() { stop(); }

void Rpc::stop() {
  env_.network().listen(nullptr);
  scope_.reset();
}

Rpc::Pending::Pending(Rpc& rpc, HostId to, std::function<void(std::optional<BytesView>)> finish)
    : rpc(rpc), id(rpc.next_call_++), to(to), finish(std::move(finish)) {
  rpc.pending_.emplace_hint(rpc.pending_.end(), id, this);
}

bool Rpc::first_delivery(HostId from, uint64_t call) {
  auto& [newest, seen] = delivered_[{from, call >> 28}];  // Two lives meet once in 2^35.
  if (call + seen.size() <= newest) return false;
  if (call >= newest + seen.size()) {
    seen.reset();
    newest = call;
  }
  while (newest < call) seen.reset(++newest % seen.size());
  if (seen.test(call % seen.size())) return false;
  seen.set(call % seen.size());
  return true;
}

void Rpc::learn_format(Format format) {
  if (format <= own_format_) {
    cluster_format_ = std::max(cluster_format_, format);
  } else if (why_too_old_.empty()) {
    why_too_old_ = fmt::format("node {} is too old: {}", node_of(self_),
                               needs_newer("its cluster", format, own_format_));
    spdlog::error(why_too_old_);
  }
}

Bytes Rpc::start_frame(Verb verb) {
  Bytes frame;
  frame.reserve(128);
  encode_to(frame, FrameHead{verb, clock_.now(), cluster_format_});
  return frame;
}

void Rpc::receive(HostId from, BytesView message) {
  Decoder decoder(message);
  const auto [verb, sent_at, format] = decoder.read<FrameHead>();
  if (!decoder.ok()) return;
  if (format < oldest_heard_) return refuse(from);
  complain_at_.erase(from);
  if (format > cluster_format_) learn_format(format);
  if (format > own_format_ || !handlers_[verb] || (admits_ && !admits_(from, verb))) return;
  clock_.observe(sent_at);
  if (paths_ != nullptr) paths_->heard(from);
  handlers_[verb](from, decoder.rest());
}

// The sender may only be new, and have yet to learn the format. Any message teaches it, and one that is too
// old then says so.
void Rpc::refuse(HostId from) {
  constexpr Duration kTimeToLearn = 3s, kComplaintGap = 1min;
  send(from, Cancel{});
  Instant& due = complain_at_.try_emplace(from, env_.now() + kTimeToLearn).first->second;
  if (env_.now() < due) return;
  due = env_.now() + kComplaintGap;
  spdlog::error("node {} is refused: {}", node_of(from), kNeedsEveryNodeUpgraded);
}

void Rpc::transmit(HostId to, Bytes frame) {
  constexpr Verb kLastOfReplication = 31;
  const auto verb = static_cast<Verb>(frame.front());
  if (paths_ != nullptr && (verb == kReply || verb > kLastOfReplication) && paths_->goes_round(to))
    return paths_->send_round(to, std::move(frame));
  env_.network().send(to, std::move(frame));
}

void Rpc::cancel(HostId peer, uint64_t errand) {
  if (scope_) send(peer, Cancel{errand});
}

void Rpc::doubt_link(HostId peer) {
  if (paths_ != nullptr) paths_->doubt(peer);
}

void Rpc::doubt_slow_peers() {
  for (const auto& [id, pending] : pending_) {
    if (id >= slow_below_) break;
    doubt_link(pending->to);
  }
  slow_below_ = next_call_;
}

void Rpc::give_up(HostId peer) {
  if (paths_ != nullptr && paths_->goes_round(peer)) return;
  for (const auto& [id, pending] : pending_) {
    if (pending->to == peer) pending->finish(std::nullopt);
  }
}

void Rpc::closed(HostId peer) {
  if (peer == self_) return;  // News of this host's last life, which nothing would ever correct.
  give_up(peer);
  for (const auto& handler : closed_handlers_) handler(peer);
}

}  // namespace varde
