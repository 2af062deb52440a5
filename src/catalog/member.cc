#include "catalog/member.h"

#include <algorithm>

#include "catalog/state/piece_file.h"

namespace varde::catalog {
namespace {

std::optional<CatalogState> first_state(const Member::Config& config) {
  if (!config.founding) return std::nullopt;
  CatalogState state =
      founding_state(config.founding->founders, config.founding->settings, config.founding->secret);
  // Founders run one program, so a new cluster need not wait for their reports to have its format.
  command::Observe founders;
  for (const auto& [id, node] : state.nodes)
    founders.nodes.push_back({.id = id, .release = {.format = config.node.release.format}});
  VARDE_CHECK(execute(state, founders));
  state.view.edition = 1;
  state.shared = state.view.forming = config.replicas.awaits_peers && state.view.settings.replicas > 1;
  return state;
}

}  // namespace

Member::Member(Rpc& rpc, FilePool& files, Config config)
    : rpc_(rpc),
      files_(files),
      founding_(first_state(config)),
      router_(rpc),
      known_(node_of(rpc.self()), router_, config.seeds, std::move(config.awaited_urls),
             config.replicas.node.is_same_place),
      server_(rpc, files, {.gather_caches = [this] { return catalog_.gather_caches(); }}),
      replicas_(std::in_place, rpc, files, completed(config.replicas),
                [this](Group& group, const Checkpoint* checkpoint) { return open(group, checkpoint); }),
      catalog_(rpc, router_, *replicas_, server_,
               {std::move(config.node), std::move(config.seeds), founding_}),
      admin_(rpc, catalog_, router_, *replicas_,
             [this](Key key, Instant deadline) { return shards_.split_at(key, deadline); }),
      mover_(rpc, *replicas_, catalog_) {
  known_.follow(catalog_.state());
  files.format = [&rpc] { return rpc.cluster_format(); };
}

ReplicaOptions Member::completed(ReplicaOptions options) const {
  options.directory = &known_;
  options.verify_file = [of_a_shard = std::move(options.verify_file)](const File& file) {
    return of_a_shard && !holds_pieces(file) ? of_a_shard(file) : verify_pieces(file);
  };
  return options;
}

Status Member::start(ShardKeeper shards) {
  shards_ = std::move(shards);
  TRY(catalog_.loaded());
  TRY(replicas_->recover());
  if (founding_ && replicas_->disk_was_empty()) found(*founding_);
  founding_.reset();
  router_.set_local_witness([this](GroupId shard) {
    const Group* group = replicas_ ? replicas_->find(shard) : nullptr;
    return group != nullptr ? group->witness() : std::nullopt;
  });
  router_.set_local_trouble([this](GroupId shard) {
    const Group* group = replicas_->find(shard);
    return group ? group->trouble() : std::string();
  });
  catalog_.start(shards_.led, [this](GroupId shard) { return mover_.regrouping(shard); });
  relief_.emplace(rpc_, *replicas_, catalog_, shards_.led);
  return Done{};
}

void Member::stop() {
  if (!replicas_) return;
  rpc_.stop();
  files_.keep_all();
  relief_.reset();
  replicas_.reset();
}

Result<std::unique_ptr<Machine>> Member::open(Group& group, const Checkpoint* checkpoint) {
  const Checkpoint empty;
  const Checkpoint& from = checkpoint ? *checkpoint : empty;
  return group.id() == kCatalogGroup ? server_.open(group, from) : shards_.open(group, from);
}

void Member::found(const CatalogState& state) {
  if (std::ranges::count(state.catalog_replicas, rpc_.self()) == 0) return;
  replicas_->found(kCatalogGroup, state.catalog_replicas, CatalogServer::first_checkpoint(state));
  for (const ShardInfo& shard : state.shards.shards()) {
    replicas_->found(shard.id, shard.replicas, shards_.first_checkpoint(shard.keys));
  }
}

}  // namespace varde::catalog
