#pragma once

#include "runtime/metrics.h"
#include "runtime/net/peer_protocol.h"

namespace varde {

// One connection between two hosts, used in both directions. Messages keep their order on it.
class Link {
 public:
  // It calls these from its own coroutines, so they must not destroy it.
  class Owner {
   public:
    virtual ~Owner() = default;
    [[nodiscard]] virtual bool bars(HostId peer, CertificateId certificate) const = 0;
    virtual void greeted(const Hello& theirs) = 0;
    virtual void deliver(HostId from, BytesView message) = 0;
    // The last call. The status is Io::ok after a goodbye.
    virtual void ended(Link& link, Io status) = 0;
  };

  // Messages wait until dial() or accept() has connected it. `hello` is ours.
  Link(Loop& loop, Metrics& metrics, Owner& owner, Hello hello);
  void dial(Task<Result<Connection>> connecting);
  void accept(Connection connection, const Hello& theirs);

  [[nodiscard]] HostId peer() const { return hello_.to; }
  [[nodiscard]] bool usable() const { return !leaving_ && !ended_; }
  [[nodiscard]] Duration backlog_age() const;
  [[nodiscard]] Duration silence() const { return loop_.turn_began() - heard_at_; }

  std::string address;                 // Where the process at its other end listens.
  std::optional<uint64_t> precedence;  // Of that process, once it has said hello.

  void queue(Bytes message);  // Drops it if too much is waiting.
  void flush();
  // Call it now and then. A link that has carried nothing since the last call says goodbye.
  void close_if_idle();
  void close_if_barred();
  // Call it often. Once TCP has waited in vain for a message to carry its acknowledgement, it no longer
  // waits. On a quiet link, each request would then be acknowledged in a packet just ahead of its reply.
  void delay_acknowledgements();
  void say_goodbye();
  void abandon() { end(Io::timed_out); }

 private:
  Task<> run_dialled(Task<Result<Connection>> connecting);
  Task<> read_frames();
  bool deliver_frames(BytesView& input);
  Task<> write_queue();
  void end(Io status);

  Loop& loop_;
  Metrics& metrics_;
  Owner& owner_;
  Hello hello_;
  Charge counted_;
  std::optional<Stream> stream_;
  std::vector<Bytes> queue_;  // Small messages are packed together, and large ones are not copied.
  size_t unsent_bytes_ = 0;
  Instant heard_at_ = Loop::now();
  std::optional<Instant> writing_since_;
  bool may_acknowledge_at_once_ = false;
  bool open_ = false, used_ = true, leaving_ = false, peer_left_ = false, ended_ = false;
  Scope tasks_;
};

}  // namespace varde
