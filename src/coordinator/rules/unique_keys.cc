#include "coordinator/rules/unique_keys.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "coordinator/rules/key_search.h"
#include "map/feature/index_keys.h"
#include "map/feature/json.h"

namespace varde {
namespace {

using Values = std::vector<Bytes>;

Violation repetition(const IndexFields& fields, const Values& values, const Violation::Culprit& feature,
                     Violation::Culprit other) {
  std::vector<std::string> named;
  for (size_t i = 0; i < fields.size(); ++i) {
    const bool is_text = values[i].starts_with('"');
    named.push_back(
        fmt::format("{} {}", fields[i], is_text ? json::excerpt(json::unquote(values[i])) : values[i]));
  }
  const std::string whose = other.id.empty() && other.write
                                ? fmt::format("the new feature of write {}", *other.write)
                                : describe(other);
  return {Violation::Rule::unique, feature, fmt::to_string(fmt::join(fields, ",")), std::move(other),
          fmt::format("{}: it has the same {} as {}", describe(feature), fmt::join(named, " and "), whose)};
}

}  // namespace

void UniqueKeys::replace(const FeatureKey& key, const Ruling& ruling, std::optional<Feature> before,
                         const SharedSuspect& after, Violations& violations,
                         const std::set<std::string>& new_uuids) {
  for (const auto& [fields, stands] : ruling.unique_keys) {
    Claims& claims = indexes_[{key.collection, fields}];
    if (const auto earlier = claims.extract(key.id)) taken_ -= earlier.mapped().values.empty() ? 0 : 1;
    // Nobody else can have it, or learn it before the commit.
    if (fields.size() == 1 && new_uuids.contains(fields[0])) continue;
    KeyOf wanted = after ? key_of(after->feature().properties(), fields) : KeyOf{};
    // The commit checks that `before` is what it replaces, so a key that stays is like any other feature's.
    // While the features are being checked, one that moved could be missed.
    Values former = stands && before ? key_of(before->properties(), fields).values : Values();
    if (stands && wanted.unfit == nullptr && wanted.values == former) continue;
    Claim& claim = claims[key.id] = {std::move(wanted.values), std::move(former)};
    if (after) claim.claimant = culprit_of(context_.catalog.view(), *after);
    taken_ += claim.values.empty() ? 0 : 1;
    if (wanted.unfit == nullptr || violations.size() == kMostViolations) continue;
    violations.push_back(
        {Violation::Rule::unique,
         claim.claimant,
         *wanted.unfit,
         {},
         fmt::format(
             "{}: {} is part of a unique key, and must be a number, a boolean or a text of at most {} bytes",
             describe(claim.claimant), *wanted.unfit, kLongestKeyValue)});
  }
}

Task<Status> UniqueKeys::check_index(const Name& name, const Claims& claims, Timestamp at, Leeway leeway,
                                     Violations& violations) {
  const auto report = [&](const Claim& claim, Violation::Culprit other) {
    if (violations.size() < kMostViolations)
      violations.push_back(repetition(name.second, claim.values, claim.claimant, std::move(other)));
  };
  Meter meter(context_.env);
  std::map<std::reference_wrapper<const Values>, const Claim*, std::less<Values>> taken;
  for (const auto& [id, claim] : claims) {
    if (meter.spent()) co_await meter.refill();
    charge(500ns);
    if (claim.values.empty()) continue;
    const auto [first, is_new] = taken.emplace(claim.values, &claim);
    if (is_new) continue;
    const Claim* later = &claim;
    if (later->claimant.write < first->second->claimant.write) std::swap(later, first->second);
    report(*later, first->second->claimant);
  }
  // So keys that only change hands need no search.
  for (const auto& [id, claim] : claims) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    taken.erase(claim.given_up);
  }

  if (violations.size() == kMostViolations) co_return Done{};
  std::vector<const Values*> keys;
  keys.reserve(taken.size());
  for (const auto& [values, claim] : taken) {
    if (meter.spent()) co_await meter.refill();
    charge(30ns);
    keys.push_back(&values.get());
  }
  const auto found = [&](Feature live) {
    const Values values = key_of(live.properties(), name.second).values;
    const auto claim = claims.contains(live.id()) ? taken.end() : taken.find(values);
    if (claim != taken.end())
      report(*claim->second,
             culprit_of(context_.catalog.view(), {{name.first, live.id()}, Bytes(live.bytes())}));
    return violations.size() < kMostViolations;
  };
  Reader reader(context_, leeway);
  KeySearch search(reader, {ReadTime::exactly(at)}, name.first, name.second);
  CO_TRY(co_await search.run(keys, found));
  std::ranges::move(search.searches, std::back_inserter(searches_));
  co_return Done{};
}

Task<Result<Violations>> UniqueKeys::check(Timestamp at, Leeway leeway) {
  searches_.clear();
  Violations violations;
  for (const auto& [name, claims] : indexes_)
    CO_TRY(co_await check_index(name, claims, at, leeway, violations));
  co_return violations;
}

void UniqueKeys::add_premises(Timestamp at, std::vector<Premise>& premises) const {
  for (const Query& search : searches_) premises.push_back({search, at});
}

bool KeysMet::may_repeat(const Ruling& ruling, Feature feature) {
  constexpr size_t kFirstKeys = 4096, kGrowth = 4, kMostFilters = 7;
  bool may_repeat = false;
  for (const auto& [fields, stands] : ruling.unique_keys) {
    const KeyOf key = key_of(feature.properties(), fields);
    may_repeat |= key.unfit != nullptr;
    if (key.values.empty()) continue;
    uint64_t hash = 0;
    for (size_t i = 0; i < fields.size(); ++i) hash = hash64(key.values[i], hash64(fields[i], hash));
    may_repeat |= std::ranges::any_of(filters_, [&](const BloomFilter& met) { return met.may_have(hash); });
    if (room_ == 0 && filters_.size() < kMostFilters)
      room_ = filters_.emplace_back(filters_.empty() ? kFirstKeys : kGrowth * filters_.back().capacity())
                  .capacity();
    filters_.back().add(hash);
    room_ -= room_ > 0 ? 1 : 0;
  }
  return may_repeat;
}

}  // namespace varde
