#include "coordinator/pieces/cuts.h"

#include "base/env/sort.h"
#include "base/rules.h"
#include "coordinator/workspace/draft.h"
#include "coordinator/workspace/merging.h"

namespace varde {
namespace {

constexpr size_t kBytesPerFeature = 256;

bool may_be_tied(uint8_t kinds) { return (Reshaping::partners_of(kinds) & kinds) != 0; }

Task<std::vector<Transfer>> examine(Env& env, Suspicion suspicion) {
  const Duration cost = suspicion.cost();
  charge(is_too_long(env, cost) ? Duration(20ns * suspicion.size()) : cost);
  auto job = [suspicion = std::move(suspicion)] { return suspicion.links(); };
  co_return co_await run_whole(env, cost, std::move(job));
}

Task<Neighbours> find_neighbours(Env& env, std::vector<SharedReshaping> all, Duration cost) {
  if (all.size() < 2 || cost == 0ns || !enforced("neighbouring-pieces")) co_return Neighbours();
  if (!is_too_long(env, cost)) charge(cost);
  auto job = [all = std::move(all)] { return neighbours_among(all); };
  co_return co_await run_whole(env, cost, std::move(job));
}

}  // namespace

Task<std::set<Transfer>> recognise(Env& env, std::vector<SharedReshaping> reshapings) {
  Meter meter(env);
  uint8_t kinds = 0;
  Duration cost_of_neighbours{};
  std::vector<std::pair<Key, size_t>> order;
  for (const SharedReshaping& one : reshapings) {
    if (meter.spent()) co_await meter.refill();
    charge(50ns);
    kinds |= one->kind();
    cost_of_neighbours += cost_to_find_neighbours(*one);
    order.emplace_back(Recogniser::place_of(*one), order.size());
  }
  std::set<Transfer> links;
  if (!may_be_tied(kinds) || !enforced("recognised-pieces")) co_return links;
  co_await sort_in_slices(meter, order);
  Recogniser recogniser(co_await find_neighbours(env, reshapings, cost_of_neighbours));
  for (const auto& [place, index] : order) {
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    recogniser.add(reshapings[index]);
  }
  for (const SharedReshaping& whole : reshapings) {
    if (meter.spent()) co_await meter.refill();
    Suspicion suspicion = recogniser.around(whole);
    charge(200ns);
    if (suspicion.size() == 0) continue;
    for (const Transfer& link : co_await examine(env, std::move(suspicion))) links.insert(link);
  }
  co_return links;
}

Bytes Cuts::Moved::client_id() const {
  return Bytes(Feature(change->before ? *change->before : *change->after).client_id());
}

void Cuts::foresee(const Write& write, FeatureId id, uint32_t index) {
  using enum Write::Op;
  if (write.sources) stated_[{write.collection, id}] = {*write.sources, index};
  if (write.op == update && !write.patch.geometry) return;
  ++writes_;
  if (write.op == erase) {
    kinds_ |= Reshaping::deleted;
  } else if (has_ground(Feature(write.op == update ? *write.patch.geometry : write.feature))) {
    if (write.op == insert || write.op == upsert) kinds_ |= Reshaping::added;
    if (write.op != insert) kinds_ |= Reshaping::reshaped;
  }
}

void Cuts::restart(Format format, bool has_earlier_ones) {
  is_watching_ = format >= kPiecesFormat && (has_statements() || (writes_ > 1 && may_be_tied(kinds_)) ||
                                             (has_earlier_ones && kinds_ != 0));
  moved_.clear();
  bytes_ = 0;
}

void Cuts::note(const FeatureKey& key, const Lookup& was, const std::optional<Bytes>& image,
                bool has_condition) {
  const std::optional<Row>& before = was.visible();
  MovedById& moved = moved_[key.collection];
  moved.erase(key.id);
  if (!moves_ground(before ? std::optional(before->feature()) : std::nullopt, std::optional<Feature>(image)))
    return;
  Moved one{std::make_shared<const Reshaping>(key.id, bytes_of(before), image)};
  if (was.edit) one = {one.change, bytes_of(was.base), false, since_of(was)};
  if (was.base) one.base_version = was.base->version;
  if (before && !has_condition) one.unchecked = before->version;
  size_t bytes = kBytesPerFeature;
  for (const std::optional<Bytes>* side : {&one.change->before, &image, &std::as_const(one.base)})
    bytes += *side ? (*side)->size() : 0;
  charge(300ns + per_kilobyte(200ns, bytes));
  bytes_ += bytes;
  moved.emplace(key.id, std::move(one));
}

Task<Result<std::map<CollectionId, std::set<Transfer>>>> Cuts::links(Env& env) const {
  std::map<CollectionId, std::set<Transfer>> all;
  Meter meter(env);
  for (const auto& [collection, moved] : moved_) {
    std::vector<SharedReshaping> reshapings;
    for (const auto& [id, one] : moved) {
      if (meter.spent()) co_await meter.refill();
      charge(30ns);
      reshapings.push_back(one.change);
    }
    std::set<Transfer>& links = all[collection] = co_await recognise(env, std::move(reshapings));
    if (has_statements())
      std::erase_if(links, [&](const Transfer& link) { return is_stated({collection, link.heir}); });
  }
  for (const auto& [heir, statement] : stated_) {
    const MovedById& moved = moved_.at(heir.collection);
    const auto own = moved.find(heir.id);
    if (!statement.sources.empty() && (own == moved.end() || !own->second.change->after))
      co_return fail(Errc::unprocessable,
                     "write {}: a piece must be a line or a polygon that is new or reshaped",
                     statement.write);
    for (const FeatureId source : statement.sources) {
      if (meter.spent()) co_await meter.refill();
      charge(200ns);
      const auto found = moved.find(source);
      if (source == heir.id || found == moved.end() || !found->second.change->before)
        co_return fail(Errc::unprocessable,
                       "write {}: \"splitFrom\" and \"joinedFrom\" must name other lines or polygons of the "
                       "collection, which exist, and which this transaction reshapes or deletes",
                       statement.write);
      all[heir.collection].insert({source, heir.id});
    }
  }
  co_return all;
}

Task<Result<TiesByFeature>> Cuts::ties(Env& env) const {
  TiesByFeature ties;
  Meter meter(env);
  const auto all = CO_TRY(co_await links(env));
  for (const auto& [collection, links] : all) {
    for (const auto& [source, heir] : links) {
      if (meter.spent()) co_await meter.refill();
      charge(500ns);
      const Moved &from = moved_.at(collection).at(source), &to = moved_.at(collection).at(heir);
      ties[{collection, source}].heirs[heir] = to.client_id();
      Ties& own = ties[{collection, heir}];
      own.sources[source] = from.client_id();
      own.is_new = !to.change->before;
    }
  }
  co_return ties;
}

}  // namespace varde
