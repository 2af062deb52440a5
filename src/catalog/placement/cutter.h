// Gives any map the cuts of grain.h, however it came to be and however the cluster has grown since.
//
// The catalogue's leader keeps an even sample of the map, and renews a shard's part when that has changed
// much. It cuts where the sample has stood still for a round, so that it does not judge a town by half a
// load.
#pragma once

#include "catalog/leader/census.h"

namespace varde::catalog {

class Cutter {
 public:
  Cutter(Rpc& rpc, const CatalogState& state, const Census& census);

  // As in grain::shares_of_places(), if the last sample was of a shard with these keys.
  [[nodiscard]] std::optional<double> share_of(KeyRange keys) const;

 private:
  struct Sample {
    uint64_t features = 0, every = 0;
    std::vector<Key> keys;
  };
  struct Piece {
    GroupId id = 0;
    HostId leader = kNoHost;
    KeyRange range;
    uint64_t features = 0;
    std::shared_ptr<const Sample> sample;
    bool changed = false;  // In this round.
  };

  struct Plan {
    std::map<HostId, std::vector<Key>> cuts;
    std::map<KeyRange, double> shares;
  };

  Task<> run();
  Task<Status> make_a_round();
  Task<Result<std::vector<Piece>>> list_pieces();
  Task<Status> take_sample(Piece& piece, uint64_t every);
  static Plan plan(const std::vector<Piece>& pieces, size_t hosts);
  Task<Status> cut(HostId host, std::vector<Key> cuts, Duration pause);

  Rpc& rpc_;
  Env& env_;
  const CatalogState& state_;
  const Census& census_;
  std::shared_ptr<const std::vector<Piece>> last_round_ = std::make_shared<std::vector<Piece>>();
  size_t planned_for_ = 0;  // The number of hosts for which the present samples call for no cut.
  std::map<KeyRange, double> shares_;
  Scope scope_;
};

}  // namespace varde::catalog
