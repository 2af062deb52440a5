// Puts one question to many hosts, each once. Hosts pass it on and merge the replies, so none has to talk to
// more than a few dozen.
//
// A request has `static constexpr Verb kVerbOfTree`, and a `Reply` with merge(Reply), to which the default
// Reply adds nothing. A host may be asked twice.
#pragma once

#include <span>

#include "base/rpc/rpc.h"

namespace varde {

template <class Reply>
struct Gathered {
  Reply merged;
  std::set<HostId> silent;
  std::vector<HostId> unreached;  // Behind a silent one. Always empty in what ask() returns.

  void merge(Gathered other) {
    merged.merge(std::move(other.merged));
    silent.merge(other.silent);
    unreached.insert(unreached.end(), other.unreached.begin(), other.unreached.end());
  }
};

class HostTree {
 public:
  static constexpr Duration kTimeToAnswer = 300ms;  // For a server. One that takes longer may seem silent.

  explicit HostTree(Rpc& rpc) : rpc_(rpc) {}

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
    std::vector<std::vector<HostId>> stranded;
    for (const HostId host : std::exchange(gathered.unreached, {})) stranded.push_back({host});
    gathered.merge(co_await ask_each(request, std::move(stranded)));
    silent_.insert(gathered.silent.begin(), gathered.silent.end());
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
  template <class Request>
  struct Branch {
    static constexpr Verb kVerb = Request::kVerbOfTree;
    using Reply = Gathered<typename Request::Reply>;
    Request request;
    std::vector<HostId> hosts;  // The first gets the message, and asks the others.
  };

  [[nodiscard]] std::vector<std::vector<HostId>> branches_of(std::span<const HostId> hosts) const;
  static Duration patience_for(size_t hosts);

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
    std::vector<Task<Reply>> calls;
    calls.reserve(branches.size());
    for (std::vector<HostId>& hosts : branches) calls.push_back(ask_branch(request, std::move(hosts)));
    Reply gathered;
    for (Reply& reply : co_await all(rpc_.env(), std::move(calls))) gathered.merge(std::move(reply));
    co_return gathered;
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
