#pragma once

#include "catalog/admin.h"
#include "catalog/routing/router.h"
#include "catalog/state/state.h"
#include "replication/group/directory.h"

namespace varde::catalog {

// Tells a host's replicas what its router, its copy of the catalogue and its seeds know.
class KnownCluster final : public Directory {
 public:
  using IsSamePlace = std::function<bool(const std::string&, const std::string&)>;

  // `awaited_urls` are those of the other nodes that this one's options name.
  KnownCluster(NodeId self, const Router& router, const std::vector<NodeAddress>& seeds,
               std::vector<std::string> awaited_urls, IsSamePlace is_same_place);
  void follow(const CatalogState& state) { state_ = &state; }  // Before any other call.

  [[nodiscard]] std::optional<Membership> newer(GroupId group, std::optional<Claim> claim,
                                                uint64_t version) const override;
  [[nodiscard]] std::optional<uint64_t> cluster() const override;
  [[nodiscard]] std::vector<HostId> acquaintances() const override;
  [[nodiscard]] const std::vector<NodeId>& seeds() const override { return seeds_; }
  [[nodiscard]] bool is_removed(NodeId node) const override {
    return state_->view.barred.nodes.contains(node);
  }
  [[nodiscard]] bool awaits_only_the_removed() const override;

 private:
  [[nodiscard]] const ShardInfo* find(GroupId group, std::optional<Claim> claim) const;

  NodeId self_;
  const Router& router_;
  std::vector<NodeId> seeds_;
  std::vector<std::string> awaited_urls_;
  IsSamePlace is_same_place_;
  const CatalogState* state_ = nullptr;
};

}  // namespace varde::catalog
