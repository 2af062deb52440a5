// Takes a request to the leader of the shard that owns a key. The map is only a cache: the catalogue
// feeds it, and so does every host that turns a request away, so routing works while the catalogue is down.
#pragma once

#include <set>

#include "base/env/promises.h"
#include "base/finally.h"
#include "base/function_ref.h"
#include "base/rpc/rpc.h"
#include "catalog/routing/detours.h"
#include "catalog/routing/host_tree.h"
#include "catalog/routing/lead_changes.h"
#include "catalog/routing/popularity.h"
#include "catalog/routing/shard_map.h"
#include "catalog/state/lost_areas.h"
#include "replication/group.h"

namespace varde {

template <class Loop>
class AdmissionQueue;

class Router {
 public:
  explicit Router(Rpc& rpc);
  ~Router();

  // The keys of the shard believed to own `key`. Always contains it.
  [[nodiscard]] KeyRange cell_of(Key key) const { return map_.at(key).keys; }
  [[nodiscard]] bool is_led_on_this_node(Key key) const { return is_on_this_node(map_.at(key).shard.leader); }
  [[nodiscard]] bool is_on_this_node(HostId host) const { return node_of(host) == node_of(rpc_.self()); }
  [[nodiscard]] const ShardMap& map() const { return map_; }
  [[nodiscard]] const LeadChanges& lead_changes() const { return lead_changes_; }
  HostTree& hosts() { return hosts_; }
  Popularity& popularity() { return popularity_; }
  [[nodiscard]] const Popularity& popularity() const { return popularity_; }
  LostAreas& lost_areas() { return lost_areas_; }
  [[nodiscard]] const LostAreas& lost_areas() const { return lost_areas_; }
  // Whether the host has closed its connection or left a request unanswered, and not been heard since.
  [[nodiscard]] bool suspects(HostId host) const { return suspects_.contains(host); }
  // The more nodes may ask one host who leads, the less often each of them does.
  void set_cluster_size(size_t nodes);
  // Keeps whatever is newer than what is known.
  void learn(const ShardInfo& shard);
  // Where to find what this host's own replicas know about a key, or became when they split or merged.
  void set_local_knowledge(std::function<std::vector<ShardInfo>(Key)> knowledge);

  // Why this host's replica of a shard cannot serve, or empty. Errors pass it on to the client.
  void set_local_trouble(std::function<std::string(GroupId)> trouble) { trouble_ = std::move(trouble); }

  // How busy this host is, as it tells those who search.
  void set_local_load(std::function<double()> load) { load_ = std::move(load); }
  [[nodiscard]] double local_load() const { return load_ ? load_() : 0; }

  // The word of this host's replica of a shard, if it has one. A request with a `witness` takes it along to
  // another host if it needs_witness(), or else picks one up on its way.
  void set_local_witness(std::function<std::optional<Witness>(GroupId)> witness) {
    witness_ = std::move(witness);
  }

  // Sends the request to the leader for `request.key`, which answers Errc::moved if it is not that. Follows
  // leader changes, splits and moves, and tries again after silence, so the request must be idempotent.
  // At the deadline the error names the shard: Errc::unavailable if no try can have been acted on, and
  // Errc::outcome_unknown otherwise. An error from the leader also becomes outcome_unknown if it is
  // `overloaded`, `unavailable` or `disk_full` and an earlier try may have been acted on.
  // However late the deadline, it looks for a leader for only kRequestTime.
  // A leader on this host is called directly, and must answer within kLongestLocalCall.
  template <class Request>
  Task<Result<typename Request::Reply>> call(Request request, Instant deadline) {
    using Reply = typename Request::Reply;
    Errand errand{request.key, env_.now(), deadline};
    do {
      errand.asked = leader_for(errand.key);
      if (errand.tries > 0) errand.asked_at = env_.now();
      if (errand.asked == kNoHost) continue;
      if constexpr (requires { request.witness; }) {
        if (witness_ && errand.asked != rpc_.self() && request.needs_witness())
          request.witness = witness_(map_.at(errand.key).shard.id);
      }
      Result<Reply> reply =
          errand.asked == rpc_.self() ? co_await ask_here(request, deadline) : co_await ask(request, errand);
      if (reply) co_return reply;
      if constexpr (requires { Request::kSheddable; }) {
        if (reply.is(Errc::overloaded)) co_return reply;  // It changes nothing, so nothing is in doubt.
      }
      if (std::optional<Error> verdict = give_up_on(errand, reply.error())) co_return *std::move(verdict);
    } while (co_await find_leader(errand));
    co_return out_of_time(errand);
  }

  // One try at a host that need not lead. It may wait until the deadline for a dead one.
  template <class Request>
  Task<Result<typename Request::Reply>> call_at(HostId host, Request request, Instant deadline) {
    if (host == rpc_.self()) co_return co_await ask_here(request, deadline);
    Errand errand{request.key, env_.now(), deadline, host};
    co_return co_await ask(request, errand, /*of_leader=*/false);
  }

  // The request outlives the task that the server returns, so the server need not copy it. A request
  // type that declares `kSheddable` waits behind the host's other work when it comes from a peer, and
  // gets Errc::overloaded if too many do. One that declares `kCancellable` ends when its caller stops
  // waiting.
  template <class Request>
  using Server = std::function<Task<Result<typename Request::Reply>>(const Request&)>;

  template <class Request>
  void serve(Server<Request> server) {
    const auto kept = std::make_shared<Server<Request>>(std::move(server));
    servers_[Request::kVerb] = kept;
    rpc_.serve<Routed<Request>>([this, kept](HostId /*from*/, Routed<Request> routed) {
      if constexpr (requires { routed.request.witness; }) {
        if (const std::optional<Witness> witness = detours_.take_witness()) routed.request.witness = witness;
      }
      return answer(*kept, std::move(routed.request));
    });
  }

  // How many calls have failed for want of a leader, and not merely of time.
  [[nodiscard]] uint64_t outages() const { return outages_; }

 private:
  struct Locate {
    static constexpr Verb kVerb = 32;
    Key key = 0;
  };
  struct Located {
    static constexpr Verb kVerb = 33;
    std::vector<ShardInfo> shards;
    GroupId troubled = 0;
    std::string trouble;
  };
  // Encoded exactly as the request is.
  template <class Request>
  struct Routed {
    static constexpr Verb kVerb = Request::kVerb;
    using Reply = std::variant<typename Request::Reply, Located>;
    Request request;
  };

  // The latest search for a shard's leader.
  struct Inquiry {
    Instant at;
    std::string trouble;
    Instant trouble_heard_at;
    std::optional<Instant> leader_heard_at;
  };
  // Another host's latest inquiry: which shard it waited for, and who led that then.
  struct Asker {
    GroupId shard = 0;
    HostId leader = kNoHost;
    Instant at;
  };
  struct LastAnswer {
    Instant at, asked_at;
  };
  // One call's progress.
  struct Errand {
    Key key = 0;
    Instant began, deadline;
    HostId asked = kNoHost;
    Instant asked_at = began, gives_up = began + kRequestTime;
    uint32_t tries = 0;
    bool in_doubt = false;  // Some try may have been acted on.
    std::string excuse;     // The last one given.
    std::optional<Roll::Entry> sidelined;
  };

  template <class Request, class Answer = typename Routed<Request>::Reply>
  Task<Result<Answer>> answer(const Server<Request>& server, Request request) {
    if constexpr (requires { Request::kSheddable; }) {
      if (!co_await admit(request.key))
        co_return fail(Errc::overloaded, "node {} has too many searches waiting", node_of(rpc_.self()));
    }
    Result<typename Request::Reply> reply = co_await server(request);
    if (reply) co_return Answer(std::in_place_index<0>, *std::move(reply));
    if (reply.is(Errc::moved)) co_return Answer(std::in_place_index<1>, locate_here(request.key));
    co_return reply.error();
  }

  template <class Request, class Answer = typename Routed<Request>::Reply>
  Task<Result<typename Request::Reply>> ask(const Request& request, Errand& errand, bool of_leader = true) {
    const Future<Result<Answer>> first(env_);
    const uint64_t id = env_.random().next() | 1;
    bool answered = false;
    Scope tries;
    std::optional<FunctionRef<void(Bytes)>> courier;  // Of the first try.
    const auto send = [&] {
      const Duration left = errand.deadline - env_.now();
      tries.spawn(detail::fulfil(rpc_.call_remote<const Request&, Answer>(errand.asked, request, left, id,
                                                                          std::exchange(courier, {})),
                                 first));
    };
    const auto abandon = [&] { first.set(Error{Errc::outcome_unknown, "its leader fell silent"}); };
    const Finally cancel([&] {
      if constexpr (requires { Request::kCancellable; }) {
        if (!answered) rpc_.cancel(errand.asked, id);
      }
    });
    Timer hedge(env_);
    const auto detour = [&](Bytes frame) {
      detours_.send(map_.at(errand.key).shard, std::move(frame), hedge);
    };
    if constexpr (requires { request.witness; }) {
      if (of_leader && errand.tries == 0 && request.needs_witness() && !request.witness)
        courier.emplace(detour);
    }
    send();
    if (of_leader) tries.spawn(watch(errand, send, abandon));
    Answer answer = CO_TRY(co_await first);
    answered = true;
    answers_[errand.asked] = {env_.turn_began(), errand.asked_at};
    if (answer.index() == 0) co_return std::get<0>(std::move(answer));
    for (const ShardInfo& shard : std::get<1>(answer).shards) learn(shard);
    co_return Error{Errc::moved};
  }

  // Only a call that might overrun the deadline pays for a timer.
  template <class Request>
  Task<Result<typename Request::Reply>> ask_here(const Request& request, Instant deadline) {
    auto work = (*static_cast<Server<Request>*>(servers_[Request::kVerb].get()))(request);
    if (deadline - env_.now() >= kLongestAtALeader) return work;
    return within(env_, deadline - env_.now(), std::move(work), Error{Errc::outcome_unknown});
  }

  Task<bool> admit(Key key);  // Each shard has a fair share.
  // kNoHost if it is unknown or suspected dead. A request sent to a dead host would be in doubt for nothing.
  [[nodiscard]] HostId leader_for(Key key) const {
    const HostId leader = map_.at(key).shard.leader;
    return suspects_.contains(leader) ? kNoHost : leader;
  }
  // While an answer is slow to come: looks for a new leader, and repeats the request in case it was lost.
  Task<> watch(Errand& errand, FunctionRef<void()> resend, FunctionRef<void()> abandon);
  // Whether the host is still answering calls of about this one's age. It is then only slow, and in a large
  // cluster the inquiries and repeats of all its callers would make it slower.
  bool waits_in_line(const Errand& errand);
  // The error to return, or nothing to try again.
  std::optional<Error> give_up_on(Errand& errand, const Error& error);
  Task<bool> find_leader(Errand& errand);  // False at the deadline.
  // Ends early at news of the errand's own shard, and of no other.
  Task<> pause(const Errand& errand, Duration time);
  [[nodiscard]] Duration longest_pause(Duration usual) const;
  void wake(KeyRange keys, FunctionRef<bool(const ShardInfo&)> concerns);
  [[nodiscard]] Error out_of_time(const Errand& errand);
  // Asks the shard's replicas who leads, unless that was done within `gap`.
  void locate(Key key, Duration gap);
  Located locate_here(Key key);
  // This host now leads the shard. Those who wait for it, or for its last leader, need not ask again.
  void tell_askers(const ShardInfo& shard, HostId last_leader);

  Rpc& rpc_;
  Env& env_;
  ShardMap map_;
  LeadChanges lead_changes_;
  HostTree hosts_{rpc_};
  Popularity popularity_;
  LostAreas lost_areas_;
  std::function<std::vector<ShardInfo>(Key)> knowledge_;
  std::function<std::string(GroupId)> trouble_;
  std::function<double()> load_;
  std::function<std::optional<Witness>(GroupId)> witness_;
  std::set<HostId> suspects_;  // Until they answer a Locate.
  Detours detours_{rpc_, witness_, suspects_};
  std::map<GroupId, Inquiry> inquiries_;
  std::map<HostId, Instant> next_inquiry_, last_heard_;
  std::map<HostId, LastAnswer> answers_;
  std::map<HostId, Asker> askers_;
  Duration inquiry_gap_{};                                       // To one host, about whichever shard.
  std::map<std::pair<Key, uint64_t>, Future<Duration>> paused_;  // Each is told how soon to go on.
  uint64_t pauses_ = 0;
  std::unique_ptr<AdmissionQueue<Env>> admission_;
  std::array<std::shared_ptr<void>, 256> servers_;
  uint64_t outages_ = 0;
};

}  // namespace varde
