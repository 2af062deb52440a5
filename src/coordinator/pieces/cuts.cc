#include "coordinator/pieces/cuts.h"

#include <ranges>

#include "base/rules.h"
#include "coordinator/workspace/draft.h"
#include "coordinator/workspace/merging.h"

namespace varde {
namespace {

constexpr size_t kBytesPerFeature = 512, kCopies = 3;  // With its edges and its ties.
constexpr size_t kStatedTies = 1000, kStatedTiesPerWrite = 4;

bool may_be_tied(uint8_t kinds) { return (Reshaping::partners_of(kinds) & kinds) != 0; }

}  // namespace

Task<Transfers> recognise(Env& env, std::vector<SharedReshaping> reshapings) {
  Meter meter(env);
  uint8_t kinds = 0;
  Duration cost{};
  for (const SharedReshaping& one : reshapings) {
    if (meter.spent()) co_await meter.refill();
    charge(50ns);
    kinds |= one->kind();
    cost += cost_to_find_ties(*one);
  }
  if (reshapings.size() < 2 || !may_be_tied(kinds) || !enforced("recognised-pieces")) co_return Transfers();
  if (!is_too_long(env, cost)) charge(cost);
  auto job = [all = std::move(reshapings)] { return find_ties(all); };
  co_return co_await run_whole(env, cost, std::move(job));
}

void Legacy::add(FeatureId heir, Tie tie) {
  if (tie != Tie::doubtful) heirs.insert(heir);
  has_doubts |= tie == Tie::doubtful;
  is_whole |= tie == Tie::whole;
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
  format_ = format;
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
  bytes_ += kCopies * bytes;
  moved.emplace(key.id, std::move(one));
}

Task<Result<std::map<CollectionId, Transfers>>> Cuts::links(Env& env) const {
  size_t stated = 0;
  for (const Statement& one : std::views::values(stated_)) stated += one.sources.size();
  if (const size_t most = kStatedTies + kStatedTiesPerWrite * writes_; stated > most)
    co_return fail(Errc::too_large,
                   R"(these writes may name {} features in all in "splitFrom" and "joinedFrom")", most);
  std::map<CollectionId, Transfers> all;
  Meter meter(env);
  for (const auto& [collection, moved] : moved_) {
    std::vector<SharedReshaping> reshapings;
    for (const auto& [id, one] : moved) {
      if (meter.spent()) co_await meter.refill();
      charge(30ns);
      reshapings.push_back(one.change);
    }
    Transfers& links = all[collection] = co_await recognise(env, std::move(reshapings));
    if (has_statements())
      std::erase_if(links, [&](const auto& link) { return is_stated({collection, link.first.heir}); });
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
      all[heir.collection][{source, heir.id}] = Tie::whole;
    }
  }
  co_return all;
}

Task<Result<TiesByFeature>> Cuts::ties(Env& env) const {
  TiesByFeature ties;
  Meter meter(env);
  const auto all = CO_TRY(co_await links(env));
  for (const auto& [collection, links] : all) {
    for (const auto& [link, tie] : links) {
      if (meter.spent()) co_await meter.refill();
      charge(500ns);
      const Moved &from = moved_.at(collection).at(link.source), &to = moved_.at(collection).at(link.heir);
      ties[{collection, link.source}].relate(&Ties::heirs, link.heir, to.client_id(), tie != Tie::doubtful);
      Ties& own = ties[{collection, link.heir}];
      own.relate(&Ties::sources, link.source, from.client_id(), tie != Tie::doubtful);
      own.is_new = !to.change->before;
    }
  }
  for (Ties& one : std::views::values(ties)) {
    if (meter.spent()) co_await meter.refill();
    charge(30ns);
    one.fit_to(format_);
  }
  co_return ties;
}

Task<Result<Legacies>> Cuts::legacies(Env& env) const {
  Legacies legacies;
  Meter meter(env);
  const auto all = CO_TRY(co_await links(env));
  for (const auto& [collection, links] : all) {
    for (const auto& [link, tie] : links) {
      if (meter.spent()) co_await meter.refill();
      charge(200ns);
      legacies[{collection, link.source}].add(link.heir, tie);
    }
  }
  co_return legacies;
}

}  // namespace varde
