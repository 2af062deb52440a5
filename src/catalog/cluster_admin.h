#pragma once

#include "catalog/cache/client.h"

namespace varde::catalog {

class ClusterAdmin final : public Admin {
 public:
  using SplitAt = std::function<Task<Status>(Key, Instant deadline)>;
  ClusterAdmin(Rpc& rpc, CatalogClient& catalog, Router& router, Replicas& replicas, SplitAt split_at);

  Task<ClusterStatus> status(Instant deadline) override;
  [[nodiscard]] std::vector<NodeInfo> known_nodes() const override;
  [[nodiscard]] Timestamp clock() const override { return rpc_.clock().now(); }
  [[nodiscard]] Timestamp latest_date() const override {
    const std::optional<Duration> lead = rpc_.clock().lead();
    return std::max(rpc_.env().wall_clock(), lead ? clock() - *lead : kNever);
  }
  [[nodiscard]] std::vector<ShardInfo> known_shards() const override { return router_.map().shards(); }
  [[nodiscard]] std::optional<Lead> route_of(Key key, bool even_here) const override;
  [[nodiscard]] double load() const override { return router_.local_load(); }
  [[nodiscard]] const LeadChanges& lead_changes() const override { return router_.lead_changes(); }
  Task<Result<Admission>> admit_node(Instant deadline) override;
  Task<Status> drain_node(NodeId node, bool drain, Errand errand) override;
  Task<Status> remove_node(NodeId node, Errand errand) override;
  Task<Status> change_settings(Settings settings, Errand errand) override;
  Task<Status> change_access(AccessChange change, Errand errand) override;
  Task<Status> set_account(std::string name, std::optional<Account> account, Errand errand) override;
  Task<Result<uint64_t>> trust_disk(NodeId node) override;
  Task<std::set<NodeId>> awaited_nodes(const ClusterStatus& status) override;
  Task<std::vector<KeyRange>> lost_areas() override { return ask_for_lost_areas(std::nullopt); }
  Task<Status> accept_loss(KeyRange keys, Instant deadline) override;
  Task<Result<std::vector<NodeId>>> announce(Instant deadline) override;
  Task<Status> split_at(Key key, Instant deadline) override { return split_at_(key, deadline); }

 private:
  Task<Census> call_the_roll();
  Task<> ask_the_unheard(ClusterStatus& status);
  template <class Request>
  Task<std::vector<Result<typename Request::Reply>>> ask_each(const std::vector<HostId>& hosts,
                                                              Request request, Duration timeout);
  Task<std::vector<NodeId>> tell_every_host();  // Of this host's edition. Returns the nodes that it missed.
  Task<Status> remove_from_the_catalogue(NodeId node, Errand errand);
  Task<std::vector<KeyRange>> ask_for_lost_areas(std::optional<KeyRange> accepted);

  Rpc& rpc_;
  CatalogClient& catalog_;
  Router& router_;
  Replicas& replicas_;
  SplitAt split_at_;
};

}  // namespace varde::catalog
