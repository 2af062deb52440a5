// Typed messages between hosts. A message is an aggregate with `static constexpr Verb kVerb`; a request
// also names its `Reply`. Every message carries the sender's cluster time and the cluster's format.
#pragma once

#include <array>
#include <bitset>
#include <map>
#include <set>

#include "base/codec.h"
#include "base/env/async.h"
#include "base/rpc/clock.h"

namespace varde {

// replica/ uses 1-31, catalog/ 32-63, shard/ 64-95 and host/ 96-127. The rest are Rpc's own.
using Verb = uint8_t;

// Every release must be able to read this, so it never gains a field.
struct FrameHead {
  Verb verb = 0;
  Timestamp sent_at{};
  Format format = kFirstFormat;
};

class Rpc : Network::Receiver {
 public:
  // Learns who speaks and who does not answer, and may know a way round a broken link.
  class Paths {
   public:
    virtual ~Paths() = default;
    virtual void heard(HostId from) = 0;
    virtual void doubt(HostId peer) = 0;
    [[nodiscard]] virtual bool goes_round(HostId peer) const = 0;
    virtual void send_round(HostId to, Bytes frame) = 0;
  };

  Rpc(Env& env, HostId self, Format own_format = kFormat);
  ~Rpc() override;

  [[nodiscard]] HostId self() const { return self_; }
  Env& env() { return env_; }
  ClusterClock& clock() { return clock_; }

  // The cluster uses this format or a later one. The news travels with every message, so it is never behind
  // data of that format, and a host that does not know the format drops the message unread.
  //
  // Messages name kOldestServedFormat at least, even while the catalogue has an earlier one. So an older node
  // reads none of this host's, and its own are known by their format.
  void learn_format(Format format);
  [[nodiscard]] Format cluster_format() const { return cluster_format_; }
  // Empty unless this host has heard of a format that it does not know.
  [[nodiscard]] const std::string& why_too_old() const { return why_too_old_; }

  // One way. A message's BytesView fields are valid only during the handler.
  template <class Message>
  void send(HostId to, const Message& message) {
    transmit(to, frame_of(message));
  }
  // Replication's own messages never go round a broken link, so that leaders move away from it.
  void transmit(HostId to, Bytes frame);

  template <class Message>
  Bytes frame_of(const Message& message) {
    Bytes frame = start_frame(Message::kVerb);
    encode_to(frame, message);
    return frame;
  }

  template <class Message>
  void on(std::function<void(HostId from, Message)> handler) {
    handlers_[Message::kVerb] = [handler = std::move(handler)](HostId from, BytesView body) {
      if (Result<Message> message = decode<Message>(body)) handler(from, *std::move(message));
    };
  }

  // Errc::outcome_unknown if no reply comes in time, or the peer's connection closes, or give_up() names
  // it. A request is served at most once, even if the network repeats it. A call to this host runs the
  // handler directly, with no encoding.
  template <class Request, class Reply = typename Request::Reply>
  Task<Result<Reply>> call(HostId to, Request request, Duration timeout) {
    if (to == self_) {
      const auto& server = *static_cast<Server<Request>*>(servers_[Request::kVerb].get());
      return within(env_, timeout, server(self_, std::move(request)),
                    Error{Errc::outcome_unknown, "this node did not finish in time"});
    }
    return call_remote(to, std::move(request), timeout);
  }

  // call() to another host. With a reference for `Request`, it borrows the request instead of copying it.
  // Calls with the same `errand`, unless it is zero, are repeats: one is ignored while another is being
  // served. A `courier` takes the frame instead of the network, for the peer to deliver().
  template <class Request, class Reply = typename Request::Reply>
  Task<Result<Reply>> call_remote(HostId to, Request request, Duration timeout, uint64_t errand = 0,
                                  std::optional<FunctionRef<void(Bytes)>> courier = {}) {
    const Future<Result<Reply>> reply(env_);
    const Pending pending(*this, to, [&](std::optional<BytesView> body) {
      auto decoded = decode<std::variant<Reply, Error>>(body.value_or(""));
      if (!decoded) return reply.set(fail(Errc::outcome_unknown, "node {} did not answer", node_of(to)));
      std::visit([&](auto& held) { reply.set(std::move(held)); }, *decoded);
    });
    Bytes frame = start_frame(std::remove_cvref_t<Request>::kVerb);
    encode_to(frame, Call{pending.id, errand});
    encode_to(frame, request);
    courier ? (*courier)(std::move(frame)) : transmit(to, std::move(frame));
    Timer timer(env_);
    timer.start(timeout, [&] {
      doubt_link(to);
      pending.finish(std::nullopt);
    });
    co_return co_await reply;
  }

  template <class Request>
  using Server = std::function<Task<Result<typename Request::Reply>>(HostId from, Request)>;

  template <class Request>
  void serve(Server<Request> server) {
    auto kept = std::make_shared<Server<Request>>(std::move(server));
    servers_[Request::kVerb] = kept;
    handlers_[Request::kVerb] = [this, kept](HostId from, BytesView body) {
      auto call = decode<std::pair<Call, Request>>(body);
      if (call && first_delivery(from, call->first.id) && begin_errand(from, call->first.errand)) {
        const auto serving =
            scope_->spawn_with_handle(answer(from, call->first, (*kept)(from, std::move(call->second))));
        if (const auto open = errands_.find({from, call->first.errand}); open != errands_.end())
          open->second = serving;
      }
    };
  }

  void deliver(HostId caller, BytesView frame) { receive(caller, frame); }
  // Asks the peer to stop serving an errand.
  void cancel(HostId peer, uint64_t errand);
  // Ends the calls that are waiting for a peer that seems to be dead.
  void give_up(HostId peer);
  void set_paths(Paths* paths) { paths_ = paths; }
  void doubt_link(HostId peer);
  void doubt_slow_peers();  // Those with a call that has waited since this was last called.
  void on_closed(std::function<void(HostId)> handler) { closed_handlers_.push_back(std::move(handler)); }
  // From now on, a message that `admits` refuses is dropped, as if it were lost.
  void screen(std::function<bool(HostId from, Verb verb)> admits) { admits_ = std::move(admits); }
  // Cancels the requests being served and ignores new ones. Call it before destroying what they use.
  void stop();

 private:
  static constexpr Verb kReply = 0;

  struct Call {
    uint64_t id = 0, errand = 0;
  };
  struct Cancel {
    static constexpr Verb kVerb = 128;
    uint64_t errand = 0;
  };
  // Registers a call for as long as its caller waits.
  struct Pending {
    Pending(Rpc& rpc, HostId to, std::function<void(std::optional<BytesView>)> finish);
    ~Pending() { rpc.pending_.erase(id); }
    Rpc& rpc;
    uint64_t id;
    HostId to;
    std::function<void(std::optional<BytesView>)> finish;
  };

  template <class Reply>
  Task<> answer(HostId to, Call call, Task<Result<Reply>> work) {
    const Result<Reply> reply = co_await work;
    errands_.erase({to, call.errand});
    Bytes frame = start_frame(kReply);
    encode_to(frame, call.id);
    encode_to(frame, !reply);  // The index into variant<Reply, Error>.
    reply ? encode_to(frame, *reply) : encode_to(frame, reply.error());
    transmit(to, std::move(frame));
  }

  // The recent calls of one life of one peer. An older call than these counts as lost.
  struct Delivered {
    uint64_t newest = 0;
    std::bitset<4096> seen;  // Indexed by call id, modulo its size.
  };
  bool first_delivery(HostId from, uint64_t call);
  bool begin_errand(HostId from, uint64_t errand) {
    return errand == 0 || errands_.try_emplace({from, errand}).second;
  }

  Bytes start_frame(Verb verb);
  void receive(HostId from, BytesView message) override;
  void refuse(HostId from);
  void closed(HostId peer) override;

  Env& env_;
  HostId self_;
  ClusterClock clock_;
  Format own_format_, oldest_heard_, cluster_format_;
  std::string why_too_old_;
  std::map<HostId, Instant> complain_at_;  // Of hosts that have been refused since they were last heard.
  // Starts at random, so that a reply to an earlier life matches nothing, and no call looks like its repeat.
  uint64_t next_call_, slow_below_ = 0;
  Paths* paths_ = nullptr;
  std::map<uint64_t, const Pending*> pending_;
  std::map<std::pair<HostId, uint64_t>, Delivered> delivered_;
  std::map<std::pair<HostId, uint64_t>, std::coroutine_handle<>> errands_;  // That are being served.
  std::array<std::function<void(HostId, BytesView)>, 256> handlers_;
  std::array<std::shared_ptr<void>, 256> servers_;
  std::vector<std::function<void(HostId)>> closed_handlers_;
  std::function<bool(HostId, Verb)> admits_;
  std::optional<Scope> scope_{std::in_place};
};

}  // namespace varde
