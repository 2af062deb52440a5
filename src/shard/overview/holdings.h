// Which of a host's shards have rows of each layer, and what those add up to.
#pragma once

#include <set>

#include "shard/protocol/canvass.h"
#include "store/store.h"

namespace varde {

Totals totals_of(KeyRange keys, const Store::LayerInfo& info);  // What one shard adds.

class Holdings {
 public:
  using Layers = std::map<Layer, Store::LayerInfo>;

  // Replaces what is known of a shard.
  void set(GroupId shard, KeyRange keys, const Layers& layers);
  void remove(GroupId shard);

  [[nodiscard]] const Coverage& coverage() const { return coverage_; }
  [[nodiscard]] std::vector<KeyRange> ranges() const;
  [[nodiscard]] std::optional<KeyRange> keys_of(GroupId shard) const;

  // The shards that have the layer and have been set since edition() had that value, by their keys.
  [[nodiscard]] std::vector<GroupId> set_since(Layer layer, uint64_t edition) const;
  [[nodiscard]] uint64_t edition() const { return editions_; }
  // Visits, in key order, the shards that end after `from`, until `visit` returns false.
  using Visit = FunctionRef<bool(GroupId, KeyRange, const Store::LayerInfo&)>;
  void for_each(Layer layer, Key from, Visit visit) const;
  void for_each_of(const std::set<GroupId>& some, Layer layer, Key from, Visit visit) const;
  [[nodiscard]] Timestamp newest(Layer layer) const;  // No shard's version began or ended later.
  Totals totals(Layer layer);
  // The shards in which a version of the live map, or a note of its commits, began or ended after that.
  [[nodiscard]] std::vector<GroupId> committed_after(Timestamp since) const;

  // The shards whose traits have not been given since they were last set.
  [[nodiscard]] std::set<GroupId> unsurveyed(Layer layer) const;
  [[nodiscard]] uint64_t edition_of(GroupId shard) const;  // Changes when it is set or removed.
  void set_traits(GroupId shard, Layer layer, const Traits& traits);
  [[nodiscard]] Traits traits(Layer layer, const std::set<GroupId>& left_out);

 private:
  using Place = std::pair<Key, GroupId>;                                // By the end of its keys.
  using Fields = std::map<std::tuple<Bytes, uint32_t, uint32_t>, int>;  // How many shards have each.
  struct Holding {
    KeyRange keys;
    Store::LayerInfo info;
    uint64_t edition = 0;
    std::vector<Fields::iterator> fields;
  };
  struct Holders {
    std::map<Place, Holding> shards;
    Timestamp newest{};
    Totals totals;
    bool bounds_may_shrink = false;
    Fields fields;
    std::set<GroupId> unsurveyed;
  };
  struct Entry {
    KeyRange keys;
    std::vector<Layer> layers;
    uint64_t edition = 0;
    Timestamp newest_commit{};
  };

  void withdraw(GroupId shard, const Entry& entry, const Layers& successors);

  std::map<GroupId, Entry> shards_;
  std::map<Layer, Holders> layers_;
  std::set<std::pair<Timestamp, GroupId>> by_newest_commit_;
  Coverage coverage_;
  uint64_t editions_ = 0;
};

}  // namespace varde
