#pragma once

#include <map>

#include "base/env/async.h"
#include "runtime/net/link.h"
#include "runtime/net/names.h"
#include "runtime/workers.h"

namespace varde {

class PeerNetwork;

// What the lanes of one node share. Fixed before any of them runs.
struct PeerContext {
  std::string cluster, address;
  NodeId node = 0;
  uint64_t precedence = 0;  // As in Identity.
  std::string predecessor;  // The address of the process that this folder has replaced, if any.
  std::optional<Tls> tls;
  Duration idle = 30s;  // A link closes after one to two of these without a message.
  // For this long after a node is barred, the links that it has stay open, so that it can finish its
  // requests.
  Duration grace = 5s;
  std::function<void()> expelled = [] {};  // This node is barred. Any lane may call it, and more than once.
  std::function<void(const std::string&)> displaced = [](auto) {};  // Likewise, by the process at an address.
  std::vector<PeerNetwork*> lanes;
  std::shared_ptr<Names> names = std::make_shared<Names>();
};

// One host's Network. It dials a peer at the first message, or answers on the link that the peer dialled.
// Messages to a peer keep their order, except that small ones take a second link while the first has a
// long backlog, so that a snapshot in transit does not look like a dead node.
//
// Of two processes of one node, the higher in precedence stays. Of equals, the one at the listed address
// does, if it still answers. The other is told to stop, and leaves no mark: without its rival it may return.
class PeerNetwork final : public Network, Link::Owner {
 public:
  PeerNetwork(Env& env, Loop& loop, Metrics& metrics, const PeerContext& context, uint8_t lane);

  void listen(Receiver* receiver) override { receiver_ = receiver; }
  void set_address(NodeId node, const std::string& address) override;
  void send(HostId to, Bytes message) override;
  void send_within(Duration patience, HostId to, Bytes message) override;
  void bar(const Barred& barred) override;
  void dismiss(NodeId node, const std::string& address) override;

  // Greets a connection to the node's peer port on `loop`, and hands it to the lane that it asks for.
  static Task<> admit(Loop& loop, const PeerContext& context, Fd socket);

 private:
  struct Peer {
    Link *main = nullptr, *express = nullptr;
    Link* spare = nullptr;  // The peer dialled it while `main` was taken.
    Instant redial_at;
    std::vector<Bytes> local;        // For a lane of this node.
    std::optional<Timer> departure;  // Of messages that wait for company.
    Instant departs_at;
    bool unflushed = false;
    bool lost = false;  // The log says so.
  };

  // An address is only a name, which a replacement may take over.
  struct Process {
    std::string address;
    uint64_t precedence = 0;
    bool operator==(const Process&) const = default;
  };

  [[nodiscard]] bool bars(HostId peer, CertificateId certificate) const override;
  void greeted(const Hello& theirs) override;
  void deliver(HostId from, BytesView message) override;
  void ended(Link& link, Io status) override;

  Link& add_link(HostId to, bool express);
  Link& dialled(Link*& slot, HostId to, bool express);
  Task<Result<Connection>> connect(HostId to);
  Task<Result<Connection>> connect(std::string address, std::optional<Workers>& resolver);
  void look_up(const std::string& address, std::optional<Workers>& resolver);  // Unless that is too soon.
  Task<Result<Fd>> connect_by_name(std::string address, std::optional<Workers>& resolver);
  [[nodiscard]] Hello hello_to(HostId peer) const;
  [[nodiscard]] Hello refusal_of(HostId peer,
                                 std::string rival = "") const;  // Without a rival, it is barred.
  bool note_process(NodeId node, const Process& process);        // Returns whether that is news.
  void obey(const Hello& refusal);
  Task<> call_to_refuse(std::string address, Hello refusal);
  Task<> dismiss_the_predecessor();
  [[nodiscard]] bool outranks(const Process& process, const Hello& caller) const;
  Task<std::optional<Process>> find_process(HostId host, std::string address);
  void adopt(const Hello& hello, Connection connection);
  void link_up(const Hello& hello, Connection connection);
  Task<> contest(Hello hello, Connection connection);
  Task<> turn_away(Hello refusal, Connection connection);
  void queue(HostId to, Peer& peer, Bytes message);
  void flush_soon(HostId to, Peer& peer);
  void flush();
  void delay_acknowledgements();
  void hand_to_lane(uint8_t lane, std::vector<Bytes> messages);
  void close_idle_links();
  Task<> close_barred_links();

  Env& env_;
  Loop& loop_;
  Metrics& metrics_;
  const PeerContext& context_;
  HostId self_;
  Receiver* receiver_ = nullptr;
  std::map<NodeId, std::string> addresses_;
  std::map<NodeId, std::string> listed_;   // By set_address(), whereas a hello changes `addresses_` too.
  std::map<NodeId, std::string> moved_;    // As in Hello.
  std::map<NodeId, std::string> hearsay_;  // Tried in turn with the known address, while that fails.
  std::map<NodeId, Process> processes_;    // The last of each node to have greeted any lane.
  std::map<HostId, Peer> peers_;
  std::vector<HostId> unflushed_;
  std::atomic<size_t> inbox_bytes_ = 0;  // Sent by this node's lanes, and not yet delivered here.
  std::optional<Workers> resolver_, resolver_of_barred_;  // Their names may be slow to fail.
  std::set<NodeId> dismissing_;
  std::map<Link*, std::unique_ptr<Link>> links_;
  Instant links_tended_at_;
  Barred barred_;
  Timer idle_timer_;
  Scope tasks_, dismissals_;
};

// Listens at a peer port that no node serves yet, and returns the hello of the first node that calls there.
std::optional<Hello> await_a_call(const Fd& bound, const std::optional<Tls>& tls, Duration patience);

}  // namespace varde
