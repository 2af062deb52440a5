// Every host's tie to the catalogue. Its heartbeats carry up what changed among the shards that it leads,
// and bring down what changed in the catalogue, which feeds the view, the router and the network.
#pragma once

#include "catalog/cache/catch_up.h"
#include "catalog/cache/clock_guesses.h"
#include "catalog/cache/courier.h"
#include "catalog/cache/reporter.h"
#include "catalog/cache/view_file.h"
#include "catalog/leader/heartbeat_relay.h"
#include "catalog/placement/grain.h"
#include "catalog/routing/router.h"
#include "catalog/state/machine.h"

namespace varde::catalog {

class CatalogClient final : public Catalog {
 public:
  struct Config {
    NodeInfo node;
    std::vector<NodeAddress> seeds;
    std::optional<CatalogState> founding;
  };

  // It calls `replicas` only after start().
  CatalogClient(Rpc& rpc, Router& router, Replicas& replicas, const CatalogServer& server, Config config);
  // The cached view was loaded when this was made. Fails if it could not be read.
  [[nodiscard]] const Status& loaded() const { return loaded_; }
  void start(LedShards shards, Reporter::Regrouping regrouping);  // Begins the heartbeats.
  // Asks for no more replicas or leaderships.
  void retire();
  // A new host has none to answer from, and nor has one whose cache is astray.
  [[nodiscard]] bool has_view() const { return view().edition != 0 && editions_.soundness(); }
  Task<bool> await_view(Instant deadline);  // False at the deadline.
  [[nodiscard]] std::string why_no_view() const;

  [[nodiscard]] const CatalogState& state() const { return editions_.state(); }
  // The cache, and this host's replica if it has one.
  void for_each_copy(FunctionRef<void(const Editions&)> visit) const {
    visit(editions_);
    if (const Editions* replica = server_.applied()) visit(*replica);
  }
  // Whether the cluster has left this node's program behind. A stranger's word is not enough for that: the
  // catalogue must have stopped answering too.
  [[nodiscard]] bool too_old() const {
    return !rpc_.why_too_old().empty() && (!has_answered() || !trouble_.empty());
  }
  // As in CatalogServer.
  Task<const CatalogState*> gather_caches();
  LeaderLink& link() { return link_; }
  // Applies the command once, however often it has to be sent. On success, state() shows it.
  Task<Result<uint64_t>> submit(Command command, Errand errand);
  Task<Status> change(Command command, Errand errand);  // For a command that makes no id.

  [[nodiscard]] const CatalogView& view() const override { return state().view; }
  [[nodiscard]] std::optional<Pin> pin_of(Pin::Kind kind, uint64_t owner) const override;
  Task<Status> refresh(Instant deadline) override;
  Task<Result<Duration>> await_present_lead(Instant deadline) override;
  Task<Status> compare_copies(Instant deadline) override;
  [[nodiscard]] bool has_answered() const override { return roll_call_ != 0; }
  [[nodiscard]] Format format() const override;
  [[nodiscard]] const Release& release() const override { return node_.release; }
  [[nodiscard]] bool leading() const override { return server_.leading() && format() >= kOldestServedFormat; }
  [[nodiscard]] ClusterLoad cluster_load() const override { return cluster_load_; }
  [[nodiscard]] bool has_other_hosts() const override { return state().nodes.size() > 1 || node_.lanes > 1; }
  [[nodiscard]] bool has_grown() const override {
    return state().nodes.size() + view().barred.nodes.size() > 1;
  }
  [[nodiscard]] std::vector<HostId> hosts() const override { return hosts_; }
  [[nodiscard]] size_t breadth() const override {
    const auto& nodes = state().nodes;
    const bool only_nodes_count = nodes.size() >= grain::kHostsOfTheBroadest;
    return grain::breadth(only_nodes_count ? nodes.size() : grain::hosts_to_cut_for(nodes));
  }
  [[nodiscard]] const HostReport& host_report() const { return host_; }
  void report_soon() override;
  void report(const HostReport& host) override;
  Task<Result<Collection>> create_collection(Collection collection, Errand errand) override;
  Task<Status> describe_collection(const Collection& was, SharedBytes description, Errand errand) override;
  Task<Status> redefine_collection(Collection was, Collection wanted, Errand errand) override;
  Task<Status> delete_collection(CollectionId id, uint64_t request, Bytes dialect, Errand errand) override;
  Task<Status> remember(KeyedRequest request, std::string absent, std::optional<uint64_t> since,
                        Instant deadline) override;
  Task<Status> drop_stored_requests(std::map<RequestDigest, uint64_t> attempts, Timestamp at,
                                    Instant deadline) override;
  Task<Status> confirm_fence(uint64_t revision, Timestamp at, Instant deadline) override;
  Task<Status> confirm_mended(std::set<uint64_t> overrides, std::optional<std::vector<Tear>> tears,
                              Instant deadline) override;
  Task<Status> add_pin(Pin pin, Errand errand) override;
  Task<Status> release_pins(Pin::Kind kind, uint64_t owner, Timestamp below, Errand errand) override;
  Task<Status> add_pins(std::vector<Pin> pins, Instant deadline) override;
  Task<Status> renew_pins(Pin::Kind kind, uint64_t owner, std::optional<Duration> lifetime,
                          Errand errand) override;
  Task<Status> begin_restore(uint64_t backup, Timestamp at, Timestamp resumed, std::vector<Pin> pins,
                             Instant deadline) override;
  Task<Status> finish_restore(command::FinishRestore finish, Instant deadline) override;
  Task<Status> safekeep(command::Safekeep command, Errand errand) override;

 private:
  Status load_cache();
  void accept(const CatalogUpdate& update);
  void set_clock();
  void list_hosts();
  void act_on(const Result<Editions::News>& update);
  Task<> replace_cache();
  Task<bool> accept_in_full(const CatalogUpdate& update, Instant deadline);  // False at the deadline.
  Task<bool> await_edition(uint64_t edition, Instant deadline);
  Task<> keep_beating();
  Task<> beat(bool urgent);
  Task<> learn_elsewhere();
  Task<> insist_on(Command command);
  Task<Result<Submit::Reply>> send_while_awaited(Submit request, UnkeyedChange change, Instant deadline);
  std::vector<GroupId> waiting();
  Task<Result<WhatWaits::Reply>> answer(WhatWaits request);
  Task<Status> answer(Announce announce);
  Task<CompareCopies::Reply> answer(CompareCopies request);
  Task<bool> take_cache_of(HostId host);  // False if it had a newer one that has not arrived.
  Task<> fetch_from(HostAddress relay);
  Task<Result<CatalogUpdate>> relay(HostId from, uint64_t edition);
  Task<> run_refreshes();
  Task<Status> refresh_directly(Instant deadline);

  Rpc& rpc_;
  Env& env_;
  Router& router_;
  Replicas& replicas_;
  const CatalogServer& server_;
  NodeInfo node_;
  Editions editions_;
  std::vector<HostId> hosts_;
  ViewFile file_;
  LeaderLink link_;
  HeartbeatRelay heartbeats_;
  Courier courier_;
  Signal updated_;
  CatchUp catch_up_;

  Status loaded_ = Done{};
  std::optional<Reporter> reporter_;  // From start() on.
  uint64_t roll_call_ = 0;
  Duration period_ = kShortestHeartbeatPeriod, rest_{};
  Instant rest_until_;   // Until then, a heartbeat that would say nothing is not sent.
  bool active_ = false;  // The last heartbeat had reports.
  HostReport host_;
  ClusterLoad cluster_load_;
  bool hurry_ = false, retiring_ = false, relay_failed_ = false;
  bool lacks_replicas_ = true;  // The disk may be old or empty, and lack replicas that the map lists here.
  std::string trouble_;         // The last one logged.
  std::string obstacle_;        // To replacing the cache.
  Signal hurried_;

  std::vector<Future<Status>> next_refresh_;  // Callers whose round has not begun.
  Instant refresh_deadline_;                  // The latest of any caller.
  ClockGuesses guesses_;
  Scope refresher_, replacer_, scope_;
};

}  // namespace varde::catalog
