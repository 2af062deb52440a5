// Everything that a host takes from the outside world. There are two implementations, runtime/ and
// simenv/, and the code above this interface cannot tell them apart: it reads no clock, draws no random
// number, starts no thread and lets no address or hash-table order decide anything.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "base/env/duty.h"
#include "base/env/roll.h"
#include "base/format.h"
#include "base/random.h"
#include "base/result.h"
#include "base/types.h"

namespace varde {

// A loop that works more than this share of the time may have more demand than it can show.
inline constexpr double kSaturatedHost = 0.8;

inline constexpr size_t kNoteBytes = 64;

// Calls block, and any thread may make them. Errors are Errc::disk_full or Errc::io.
class File {
 public:
  virtual ~File() = default;
  [[nodiscard]] virtual uint64_t size() const = 0;
  virtual Status read(uint64_t offset, char* into, size_t size) const = 0;  // All of it, or an error.
  // Reads only if that takes no wait for the disk. Otherwise it may set the disk going.
  virtual bool read_if_cached(uint64_t offset, char* into, size_t size) const = 0;
  virtual Status write(uint64_t offset, BytesView bytes) = 0;
  virtual Status truncate(uint64_t size) = 0;
  // False only if no folder has it. One that is removed here may live on in a copy made by hard links.
  [[nodiscard]] virtual bool has_a_name() const { return false; }
  virtual Status sync() = 0;  // After a failure, what was written since the last success is in doubt.
};

// One host's flat folder. Calls block, and any thread may make them. Creating, renaming and removing
// are durable only after sync().
class Disk {
 public:
  virtual ~Disk() = default;
  virtual Result<std::shared_ptr<File>> create(const std::string& name) = 0;  // Replaces an existing file.
  // create(), for a file that one thread writes from front to back and that no cache need keep. A write may
  // add zeros after its bytes, over whatever was there.
  virtual Result<std::shared_ptr<File>> create_log(const std::string& name) { return create(name); }
  virtual Result<std::shared_ptr<File>> open(const std::string& name) = 0;  // Errc::not_found if absent.
  // A failure to look is an error, and never an absence.
  Result<bool> has(const std::string& name) {
    const Result<std::shared_ptr<File>> file = open(name);
    if (file || file.is(Errc::not_found)) return bool(file);
    return file.error();
  }
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  virtual Status remove(const std::string& name) = 0;
  virtual Result<std::vector<std::string>> list() = 0;  // Sorted.
  virtual Status sync() = 0;
  [[nodiscard]] virtual uint64_t free_bytes() = 0;
};

// Who may never take part in the cluster again.
struct Barred {
  struct Place {
    std::string url, peer;
    bool operator==(const Place&) const = default;
  };
  std::set<NodeId> nodes;
  std::set<CertificateId> certificates;
  std::map<NodeId, Place> places;  // Where some of the nodes last ran.
  static constexpr std::tuple kAdded{Added{3, &Barred::places}};
  [[nodiscard]] bool covers(NodeId node, CertificateId certificate) const {
    return nodes.contains(node) || certificates.contains(certificate);
  }
  bool operator==(const Barred&) const = default;
};

// Messages arrive whole and uncorrupted, but may be lost, repeated or reordered. Those sent to one peer
// in one turn of the loop leave together.
class Network {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual void receive(HostId from, BytesView message) = 0;
    // The peer's machine closed or refused the connection, as it does when the process has died.
    virtual void closed(HostId peer) = 0;
  };

  virtual ~Network() = default;
  virtual void listen(Receiver* receiver) = 0;  // Null stops delivery.
  // A node that has sent us a message can be answered without this.
  virtual void set_address(NodeId node, const std::string& address) = 0;
  virtual void send(HostId to, Bytes message) = 0;
  // The message may wait so long for another to that peer, and share its packet.
  virtual void send_within(Duration patience, HostId to, Bytes message) = 0;
  // Within seconds, nothing more passes to or from them. Does nothing where nobody is a stranger, as in
  // simulation.
  virtual void bar(const Barred& /*barred*/) {}
  // If that barred node runs at the address, it stops. Likewise nothing in simulation.
  virtual void dismiss(NodeId /*node*/, const std::string& /*address*/) {}
};

struct Destination;
class ObjectStore;

enum class Work : uint8_t {
  log,         // Short and urgent. Runs in order, and never behind background work.
  background,  // Long, and something waits for it: snapshots, and flushes that are due.
  spare,   // Long, and can wait. It gets what time the loop leaves, and a few percent of a busy processor.
  read,    // Waits for the disk on behalf of a request. Many run side by side.
  costly,  // Computes for a request, in one step that is too long for the loop.
  remote,  // Waits for the sign-on provider, and never for a disk.
};

// Only the host's own thread may call an Env, and all callbacks run there, never inside the call that
// registered them. None runs after the host has been destroyed.
class Env {
 public:
  using Callback = std::function<void()>;
  using TimerId = uint64_t;

  virtual ~Env() = default;
  [[nodiscard]] virtual Instant now() = 0;
  [[nodiscard]] virtual Timestamp wall_clock() = 0;  // May be wrong, and may jump either way.
  virtual Random& random() = 0;
  // How long the loop has spent working rather than waiting. Zero where work takes no time, as in simulation.
  [[nodiscard]] virtual Duration busy_time() { return {}; }
  // How long the mean one of its processors has had no work from any program, if that is known. It is dear to
  // ask, and moves in steps of about 10 ms.
  [[nodiscard]] virtual std::optional<Duration> spare_time() { return std::nullopt; }
  [[nodiscard]] virtual Instant turn_began() { return now(); }

  // Runs in this turn of the loop, in order.
  virtual void post(Callback callback) = 0;
  // Runs when this turn's input and posts are handled, just before its messages leave: the place to batch.
  virtual void at_turn_end(Callback callback) = 0;
  // Runs in a later turn, so a zero delay lets waiting input go first.
  virtual TimerId start_timer(Duration delay, Callback callback) = 0;
  virtual void cancel_timer(TimerId timer) = 0;  // Harmless once it has fired.
  // For a slice of bulky work. Slices run in order, each when nothing else is waiting; a loop that is never
  // idle gives them a small share of its time. Where work takes no time, that is the next turn.
  virtual void when_idle(Callback slice) { start_timer({}, std::move(slice)); }
  // Likewise, for the host's own work that must come to an end. Each kind has its own share of a busy loop.
  virtual void when_due(Duty /*kind*/, Callback slice) { start_timer({}, std::move(slice)); }
  [[nodiscard]] virtual Duration slice() const { return 400us; }  // How much work such a slice should hold.
  // How many features each stored one stands for: above 1 only where the simulator plays a large map with a
  // sample of it. Multiply a shard's rows or bytes by it before comparing them with a constant.
  [[nodiscard]] virtual uint64_t thinning() const { return 1; }
  // Runs `job` on another thread, then `done` on this one. Both are destroyed on this one.
  virtual void offload(Work kind, Callback job, Callback done) = 0;

  virtual Disk& disk() = 0;
  // kNoteBytes of memory that outlive the process, and are zeros after a reboot. No copy of the disk has
  // them. Empty where there is no such memory.
  virtual std::span<char> note() { return {}; }
  virtual Network& network() = 0;
  // See objects.h. It touches nothing yet. Null where there is no outside, as in a benchmark of the store.
  virtual std::shared_ptr<ObjectStore> objects_at(const Destination& /*destination*/) { return nullptr; }

  // Requests that wait for one shard or feature, such as for a leader or a turn. They cost this host next to
  // nothing, and may be very many, so they must keep no other request from starting.
  Roll& sidelined() { return sidelined_; }

 private:
  Roll sidelined_;
};

}  // namespace varde
