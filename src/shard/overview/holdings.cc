#include "shard/overview/holdings.h"

namespace varde {
namespace {

constexpr Duration kEntry = 300ns, kGlance = 20ns;

}  // namespace

Totals totals_of(KeyRange keys, const Store::LayerInfo& info) {
  if (keys.begin >= kOffMap) return {};
  return {info.rows, kWholeMap.contains(info.bounds) ? std::optional(info.bounds) : std::nullopt};
}

void Holdings::set(GroupId shard, KeyRange keys, const Layers& layers) {
  if (keys_of(shard) != keys) {
    remove(shard);
    coverage_.add(keys);
  }
  Entry& entry = shards_[shard];
  withdraw(shard, entry, layers);
  entry = {keys, {}, ++editions_};
  for (const auto& [layer, info] : layers) {
    if (layer.space == kLiveMap) entry.newest_commit = std::max(entry.newest_commit, info.newest);
    if (layer.kind != Layer::Kind::features && layer.kind != Layer::Kind::edits) continue;
    entry.layers.push_back(layer);
    Holders& holders = layers_[layer];
    holders.shards[{keys.end, shard}] = {keys, info, editions_};
    holders.newest = std::max(holders.newest, info.newest);
    holders.totals.merge(totals_of(keys, info));
    holders.unsurveyed.insert(shard);
  }
  by_newest_commit_.emplace(entry.newest_commit, shard);
  charge(kEntry * (1 + entry.layers.size()) + kGlance * layers.size());
}

void Holdings::remove(GroupId shard) {
  const auto entry = shards_.extract(shard);
  if (!entry) return;
  withdraw(shard, entry.mapped(), {});
  coverage_.remove(entry.mapped().keys);
}

void Holdings::withdraw(GroupId shard, const Entry& entry, const Layers& successors) {
  by_newest_commit_.erase({entry.newest_commit, shard});
  for (const Layer& layer : entry.layers) {
    Holders& holders = layers_.at(layer);
    const Holding held = std::move(holders.shards.extract({entry.keys.end, shard}).mapped());
    const Totals before = totals_of(held.keys, held.info);
    const Totals after = successors.contains(layer) ? totals_of(held.keys, successors.at(layer)) : Totals{};
    holders.totals.features -= before.features;
    holders.bounds_may_shrink |= before.bounds && !(after.bounds && after.bounds->contains(*before.bounds));
    for (const Fields::iterator field : held.fields) {
      if (--field->second == 0) holders.fields.erase(field);
    }
    holders.unsurveyed.erase(shard);
    if (holders.shards.empty()) layers_.erase(layer);
  }
}

std::vector<KeyRange> Holdings::ranges() const {
  charge(kGlance * shards_.size());
  std::vector<KeyRange> ranges;
  ranges.reserve(shards_.size());
  for (const auto& [shard, entry] : shards_) ranges.push_back(entry.keys);
  return ranges;
}

std::optional<KeyRange> Holdings::keys_of(GroupId shard) const {
  const auto entry = shards_.find(shard);
  return entry == shards_.end() ? std::nullopt : std::optional(entry->second.keys);
}

uint64_t Holdings::edition_of(GroupId shard) const {
  return shards_.contains(shard) ? shards_.at(shard).edition : 0;
}

std::vector<GroupId> Holdings::set_since(Layer layer, uint64_t edition) const {
  std::vector<GroupId> ids;
  if (edition == editions_ || !layers_.contains(layer)) return ids;
  for (const auto& [place, held] : layers_.at(layer).shards) {
    charge(kGlance);
    if (held.edition > edition) ids.push_back(place.second);
  }
  return ids;
}

void Holdings::for_each(Layer layer, Key from, Visit visit) const {
  if (!layers_.contains(layer)) return;
  const std::map<Place, Holding>& shards = layers_.at(layer).shards;
  for (auto next = shards.lower_bound({from + 1, 0}); next != shards.end(); ++next) {
    charge(kGlance);
    if (!visit(next->first.second, next->second.keys, next->second.info)) return;
  }
}

void Holdings::for_each_of(const std::set<GroupId>& some, Layer layer, Key from, Visit visit) const {
  if (!layers_.contains(layer)) return;
  charge(4 * kGlance * some.size());
  std::vector<Place> places;
  for (const GroupId shard : some) {
    if (const std::optional<KeyRange> keys = keys_of(shard); keys && keys->end > from)
      places.emplace_back(keys->end, shard);
  }
  std::ranges::sort(places);
  const std::map<Place, Holding>& shards = layers_.at(layer).shards;
  for (const Place& place : places) {
    const auto held = shards.find(place);
    if (held != shards.end() && !visit(place.second, held->second.keys, held->second.info)) return;
  }
}

Timestamp Holdings::newest(Layer layer) const {
  return layers_.contains(layer) ? layers_.at(layer).newest : kNever;
}

std::vector<GroupId> Holdings::committed_after(Timestamp since) const {
  std::vector<GroupId> shards;
  for (auto next = by_newest_commit_.upper_bound({since, UINT64_MAX}); next != by_newest_commit_.end();
       ++next)
    shards.push_back(next->second);
  charge(kGlance * shards.size());
  return shards;
}

Totals Holdings::totals(Layer layer) {
  if (!layers_.contains(layer)) return {};
  Holders& holders = layers_.at(layer);
  if (std::exchange(holders.bounds_may_shrink, false)) {
    charge(kGlance * holders.shards.size());
    holders.totals = {};
    for (const auto& [place, held] : holders.shards) holders.totals.merge(totals_of(held.keys, held.info));
  }
  return holders.totals;
}

std::set<GroupId> Holdings::unsurveyed(Layer layer) const {
  return layers_.contains(layer) ? layers_.at(layer).unsurveyed : std::set<GroupId>();
}

void Holdings::set_traits(GroupId shard, Layer layer, const Traits& traits) {
  if (!layers_.contains(layer) || layers_.at(layer).unsurveyed.erase(shard) == 0) return;
  Holders& holders = layers_.at(layer);
  Holding& held = holders.shards.at({shards_.at(shard).keys.end, shard});
  charge(Duration(400ns) * traits.fields.size());
  for (const auto& [key, field] : traits.fields)
    ++held.fields.emplace_back(holders.fields.try_emplace({key, field.kinds, field.place}).first)->second;
}

Traits Holdings::traits(Layer layer, const std::set<GroupId>& left_out) {
  if (!layers_.contains(layer)) return {};
  Holders& holders = layers_.at(layer);
  const auto count_left_out = [&](int each) {
    for (const GroupId shard : left_out) {
      const auto held = holders.shards.find({keys_of(shard).value_or(KeyRange{}).end, shard});
      if (held == holders.shards.end()) continue;
      for (const Fields::iterator field : held->second.fields) field->second += each;
    }
  };
  Traits traits;
  count_left_out(-1);
  for (const auto& [field, shards] : holders.fields) {
    if (const auto& [key, kinds, place] = field; shards > 0) traits.add(key, {kinds, place});
  }
  count_left_out(1);
  return traits;
}

}  // namespace varde
