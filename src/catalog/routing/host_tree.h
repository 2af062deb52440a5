// Puts one question to many hosts, each once. Hosts pass it on and merge the replies, so none has to talk to
// more than a few dozen.
//
// A request has `static constexpr Verb kVerbOfTree`, and a `Reply` with merge(Reply), to which the default
// Reply adds nothing. A host may be asked twice.
//
// A request whose member `brief` is true does not wait for the slowest hosts. They still get it, unless both
// relays that were tried are slow too, and they count as silent.
#pragma once

#include <span>

#include "base/rpc/rpc.h"

namespace varde {

template <class Reply>
struct Gathered {
  Reply merged;
  std::set<HostId> silent;
  std::vector<HostId> unreached;  // Behind a silent one, or late. Always empty in what ask() returns.

  void merge(Gathered other) {
    merged.merge(std::move(other.merged));
    silent.merge(other.silent);
    unreached.insert(unreached.end(), other.unreached.begin(), other.unreached.end());
  }
};

// Waits for some calls, but not for long once most of them have ended.
class Stragglers {
 public:
  Stragglers(Env& env, size_t calls) : env_(env), began_(env.now()), calls_(calls), ended_(env) {}

  void note_an_end();
  // For two thirds of them. Then for the rest, as long again as it has taken, and `grace` at least.
  Task<> wait(Duration grace);

 private:
  Env& env_;
  Instant began_;
  size_t calls_, ends_ = 0;
  Signal ended_;
};

class HostTree {
 public:
  static constexpr Duration kTimeToAnswer = 300ms;  // For a server. One that takes longer may seem silent.
  static constexpr Format kBriefFormat = 6;

  explicit HostTree(Rpc& rpc) : rpc_(rpc) {}

  [[nodiscard]] bool can_be_brief() const { return rpc_.cluster_format() >= kBriefFormat; }
  // Whether they are so many that one is likely to be slow, and that a question goes by relays.
  [[nodiscard]] bool are_many(size_t hosts) const { return hosts > kMostAskedDirectly && can_be_brief(); }
  [[nodiscard]] bool was_silent(HostId host) const { return silent_.contains(host); }  // And not just late.

  template <class Request>
  using Server = std::function<Task<typename Request::Reply>(const Request&)>;

  template <class Request>
  void serve(Server<Request> server) {
    rpc_.serve<Branch<Request>>([this, server = std::move(server)](HostId /*from*/, Branch<Request> branch) {
      return answer(server, std::move(branch));
    });
  }

  // A host that was silent the last time is asked too, but not waited for unless `waits_for_all`.
  template <class Request, class Reply = Gathered<typename Request::Reply>>
  Task<Reply> ask(Request request, std::vector<HostId> hosts, bool waits_for_all = false) {
    std::vector<std::pair<HostId, Future<Reply>>> probes;
    std::erase_if(hosts, [&](HostId host) {
      if (waits_for_all || host == rpc_.self() || !silent_.contains(host)) return false;
      probes.emplace_back(host, start(rpc_.env(), probes_, probe(request, host)));
      return true;
    });
    Reply gathered = co_await ask_each(request, branches_of(hosts));
    if (!is_brief(request)) {
      std::vector<std::vector<HostId>> stranded;
      for (const HostId host : std::exchange(gathered.unreached, {})) stranded.push_back({host});
      gathered.merge(co_await ask_each(request, std::move(stranded)));
    }
    silent_.insert(gathered.silent.begin(), gathered.silent.end());
    for (const HostId late : std::exchange(gathered.unreached, {})) gathered.silent.insert(late);
    for (const auto& [host, reply] : probes) {
      if (reply.ready()) {
        gathered.merge(co_await reply);
      } else {
        gathered.silent.insert(host);
      }
    }
    co_return gathered;
  }

 private:
  static constexpr size_t kMostAskedDirectly = 32;

  template <class Request>
  struct Branch {
    static constexpr Verb kVerb = Request::kVerbOfTree;
    using Reply = Gathered<typename Request::Reply>;
    Request request;
    std::vector<HostId> hosts;  // The first gets the message, and asks the others.
  };

  [[nodiscard]] std::vector<std::vector<HostId>> branches_of(std::span<const HostId> hosts) const;
  static size_t hosts_in_a_branch(size_t hosts);
  static Duration patience_for(size_t hosts);  // Of a branch.
  static Duration grace_for(size_t hosts);
  static bool is_brief(const auto& request) {
    if constexpr (requires { request.brief; }) return request.brief;
    return false;
  }

  template <class Request, class Reply = Gathered<typename Request::Reply>>
  Task<Result<Reply>> answer(const Server<Request>& server, Branch<Request> branch) {
    if (branch.hosts.size() == 1) co_return Reply{co_await server(branch.request)};
    co_return co_await ask_each(branch.request, branches_of(branch.hosts));
  }

  template <class Request, class Reply = Gathered<typename Request::Reply>>
  Task<Reply> ask_branch(const Request& request, std::vector<HostId> hosts) {
    Result<Reply> reply =
        co_await rpc_.call(hosts.front(), Branch<Request>{request, hosts}, patience_for(hosts.size()));
    if (reply) co_return *std::move(reply);
    co_return Reply{{}, {hosts.front()}, {hosts.begin() + 1, hosts.end()}};
  }

  template <class Request, class Reply = Gathered<typename Request::Reply>>
  Task<Reply> ask_each(const Request& request, std::vector<std::vector<HostId>> branches) {
    if (is_brief(request)) co_return co_await ask_most(request, std::move(branches));
    std::vector<Task<Reply>> calls;
    calls.reserve(branches.size());
    for (std::vector<HostId>& hosts : branches) calls.push_back(ask_branch(request, std::move(hosts)));
    Reply gathered;
    for (Reply& reply : co_await all(rpc_.env(), std::move(calls))) gathered.merge(std::move(reply));
    co_return gathered;
  }

  // A branch whose relay is late is also asked by its next host. Only the first reply counts.
  template <class Request, class Reply = Gathered<typename Request::Reply>>
  Task<Reply> ask_most(const Request& request, std::vector<std::vector<HostId>> branches) {
    Reply gathered;
    Stragglers stragglers(rpc_.env(), branches.size());
    const auto call = [&](std::vector<HostId>& branch) -> Task<> {
      std::vector<HostId> hosts = branch;
      Reply reply = co_await ask_branch(request, hosts);
      while (hosts.size() > 1 && reply.silent.contains(hosts.front())) {
        gathered.silent.insert(hosts.front());
        hosts.erase(hosts.begin());
        reply = co_await ask_branch(request, hosts);
      }
      if (std::exchange(branch, {}).empty()) co_return;
      gathered.merge(std::move(reply));
      stragglers.note_an_end();
    };
    const auto has_a_relay = [](const std::vector<HostId>& branch) { return branch.size() > 1; };
    const Duration grace = grace_for(branches.empty() ? 1 : branches.front().size());
    Scope calls;
    for (std::vector<HostId>& branch : branches) calls.spawn(call(branch));
    co_await stragglers.wait(grace);
    if (std::ranges::any_of(branches, has_a_relay)) {
      for (std::vector<HostId>& branch : branches) {
        if (!has_a_relay(branch)) continue;
        std::swap(branch[0], branch[1]);
        calls.spawn(call(branch));
      }
      co_await stragglers.wait(grace);
    }
    for (const std::vector<HostId>& late : branches)
      gathered.unreached.insert(gathered.unreached.end(), late.begin(), late.end());
    co_return std::move(gathered);
  }

  template <class Request, class Reply = Gathered<typename Request::Reply>>
  Task<Reply> probe(Request request, HostId host) {
    Reply reply = co_await ask_branch(request, std::vector{host});
    if (reply.silent.empty()) silent_.erase(host);
    co_return reply;
  }

  Rpc& rpc_;
  std::set<HostId> silent_;
  Scope probes_;
};

}  // namespace varde
