#include "coordinator/rules/references.h"

#include <ranges>

#include "base/numbers.h"
#include "base/rules.h"
#include "map/feature/json.h"

namespace varde {
namespace {

bool is_integer(std::string_view text) {
  if (const auto whole = parse_number<int64_t>(text)) return std::to_string(*whole) == text;
  const auto large = parse_number<uint64_t>(text);
  return large && std::to_string(*large) == text;
}

// An id is the same as a number and as a text, as in a URL.
Bytes name_of_id(BytesView id) { return id.starts_with('"') ? Bytes(id) : json::quote(id); }

FeatureId id_named(BytesView name, const Referral& referral) {
  const std::string text = json::unquote(name);
  const std::optional<FeatureId> made_here = referral.to_client_ids ? std::nullopt : parse_id(text);
  return made_here ? *made_here : id_for_name(text);
}

Bytes id_of(Feature feature) {
  return feature.client_id().empty() ? json::quote(format_id(feature.id())) : Bytes(feature.client_id());
}

Referable whole_names(Feature feature) { return {id_of(feature), Bytes(feature.properties())}; }

std::string shown(BytesView name) {
  return name.starts_with('"') ? json::excerpt(json::unquote(name)) : std::string(name);
}

Violation orphan(const Referral& referral, const Violation::Culprit& feature, std::string_view complaint,
                 std::optional<Violation::Culprit> other = {}) {
  return {Violation::Rule::reference, feature, referral.field, std::move(other),
          fmt::format("{}: its {} {}", describe(feature), referral.field, complaint)};
}

}  // namespace

Referable Referable::of(Feature feature, CollectionId collection, const Ruling& ruling) {
  charge(300ns + per_kilobyte(500ns, feature.properties().size()) * ruling.referrals.size());
  std::set<Bytes> keys;
  for (const Referral& referral : ruling.referrals) {
    if (referral.from == collection) keys.insert(json::quote(referral.field));
    if (referral.to == collection && !referral.key.empty()) keys.insert(json::quote(referral.key));
  }
  json::ObjectWriter kept;
  for (const Bytes& key : keys) {
    if (const BytesView value = json::find(feature.properties(), key); !value.empty()) kept.add({key, value});
  }
  return {id_of(feature), kept.finish()};
}

Bytes Referable::own_name(const Referral& referral) const {
  if (referral.key.empty()) return name_of_id(id);
  KeyOf key = key_of(properties, {&referral.key, 1});
  return key.values.empty() ? Bytes() : std::move(key.values.front());
}

std::optional<Bytes> Referable::named(const Referral& referral) const {
  KeyOf key = key_of(properties, {&referral.field, 1});
  if (key.unfit != nullptr) return std::nullopt;
  if (key.values.empty()) return Bytes();
  Bytes& value = key.values.front();
  if (!referral.key.empty()) return std::move(value);
  return value.starts_with('"') || is_integer(value) ? std::optional(name_of_id(value)) : std::nullopt;
}

Task<Result<std::vector<Query>>> find_referrers(Reader& reader, View view, const Referral& referral,
                                                const std::set<Bytes>& names, KeySearch::Visit visit) {
  std::set<Bytes> values;
  Meter meter(reader.env());
  for (const Bytes& name : names) {
    if (meter.spent()) co_await meter.refill();
    charge(400ns);
    values.insert(values.end(), name);
    if (referral.key.empty() && is_integer(json::unquote(name))) values.insert(json::unquote(name));
  }
  KeySearch search(reader, view, referral.from, {referral.field});
  CO_TRY(co_await search.run(values, visit));
  co_return std::move(search.searches);
}

Task<Result<std::vector<Query>>> find_targets(Reader& reader, View view, const Referral& referral,
                                              const std::set<Bytes>& names,
                                              FunctionRef<void(const Bytes&, FeatureId)> found) {
  if (!referral.key.empty()) {
    KeySearch search(reader, view, referral.to, {referral.key});
    const auto visit = [&](Feature target) {
      const auto name = names.find(whole_names(target).own_name(referral));
      if (name != names.end()) found(*name, target.id());
      return true;
    };
    CO_TRY(co_await search.run(names, visit));
    co_return std::move(search.searches);
  }
  std::vector<FeatureKey> keys;
  std::vector<Query> reads;
  Meter meter(reader.env());
  for (const Bytes& name : names) {
    if (meter.spent()) co_await meter.refill();
    charge(400ns);
    keys.push_back({referral.to, id_named(name, referral)});
    reads.push_back({.collection = referral.to, .id = keys.back().id, .ids_only = true});
  }
  auto name = names.begin();
  const auto look = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const Reader::Lookups lookups =
        CO_TRY(co_await reader.look_up(std::span(keys).subspan(first, count), view));
    charge(Duration(200ns) * count);
    for (const Lookup& lookup : lookups.found) {
      CO_TRY(lookup.check_known());
      if (lookup.visible()) found(*name, keys[first].id);
      ++name;
      ++first;
    }
    co_return true;
  };
  CO_TRY(co_await reader.in_batches(keys.size(), look));
  co_return reads;
}

void References::replace(const FeatureKey& key, const Ruling& ruling, std::optional<Feature> before,
                         const SharedSuspect& after, std::optional<uint32_t> write) {
  const auto names_of = [&](Feature feature) {
    return std::optional(Referable::of(feature, key.collection, ruling));
  };
  const std::optional<Referable> was = before ? names_of(*before) : std::nullopt;
  const std::optional<Referable> is = after ? names_of(after->feature()) : std::nullopt;
  const CatalogView& view = context_.catalog.view();
  for (const Referral& referral : ruling.referrals) {
    Changes& changes = changes_[{referral.from, referral.to, referral.field, referral.key}];
    changes.referral = referral;
    // The commit checks that `before` is what it replaces, so what stays is like any other feature's. While
    // the features are being checked, one that moved could be missed.
    if (referral.from == key.collection) {
      changes.claims.erase(key.id);
      std::optional<Bytes> name = is ? is->named(referral) : Bytes();
      if (!referral.stands || name != (was ? was->named(referral) : Bytes()))
        changes.claims[key.id] = {std::move(name), after ? culprit_of(view, *after) : Violation::Culprit()};
    }
    if (referral.to != key.collection) continue;
    changes.renamings.erase(key.id);
    Renaming renaming{was ? was->own_name(referral) : Bytes(), is ? is->own_name(referral) : Bytes()};
    if (renaming.before == renaming.after) continue;
    if (const Collection* collection = view.collection_with(key.collection); collection != nullptr && was)
      renaming.holder = {collection->name, was->id, write};
    changes.renamings[key.id] = std::move(renaming);
  }
}

bool References::needs_check() const {
  return std::ranges::any_of(std::views::values(changes_), [](const Changes& changes) {
    return !changes.claims.empty() || !changes.renamings.empty();
  });
}

Task<Status> References::check(Reader& reader, const Changes& changes, Timestamp at, Violations& violations) {
  const Referral& referral = changes.referral;
  const auto report = [&](Violation violation) {
    if (violations.size() < kMostViolations) violations.push_back(std::move(violation));
    return violations.size() < kMostViolations;
  };
  Meter meter(context_.env);
  std::set<std::string_view> given;
  std::map<std::string_view, const Renaming*> gone;
  for (const Renaming& renaming : std::views::values(changes.renamings)) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    given.insert(renaming.after);
    if (!renaming.before.empty()) gone.emplace(renaming.before, &renaming);
  }
  std::set<Bytes> lost, missing;
  for (const std::string_view name : std::views::keys(gone)) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    if (!given.contains(name)) lost.emplace_hint(lost.end(), name);
  }
  for (const Claim& claim : std::views::values(changes.claims)) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    if (claim.name && !claim.name->empty() && !given.contains(*claim.name) && !lost.contains(*claim.name))
      missing.insert(*claim.name);
  }
  const auto left_by = [&](const Violation::Culprit& feature, const Bytes& name) {
    const Renaming& renaming = *gone.at(name);
    return orphan(
        referral, feature,
        fmt::format("refers to {}, which would {}", describe(renaming.holder),
                    renaming.after.empty() && referral.key.empty() ? "be deleted"
                                                                   : "no longer have that " + referral.key),
        renaming.holder);
  };

  const std::set<Bytes> wanted = missing;
  const auto exists = [&](const Bytes& name, FeatureId /*id*/) { missing.erase(name); };
  std::vector<Query> targets =
      CO_TRY(co_await find_targets(reader, {ReadTime::exactly(at)}, referral, wanted, exists));
  if (enforced("targets-are-premises")) std::ranges::move(targets, std::back_inserter(reads_));
  for (const auto& [name, claimant] : std::views::values(changes.claims)) {
    if (meter.spent()) co_await meter.refill();
    charge(200ns);
    if (name && lost.contains(*name)) {
      report(left_by(claimant, *name));
    } else if (!name || missing.contains(*name)) {
      // The writer may not be allowed to know that collection's name.
      report(orphan(referral, claimant,
                    fmt::format("{} names no feature of the collection that it refers to",
                                name ? shown(*name) : "value")));
    }
  }

  const auto found = [&](Feature live) {
    const std::optional<Bytes> name = whole_names(live).named(referral);
    if (changes.claims.contains(live.id()) || !name || !lost.contains(*name)) return true;
    return report(left_by(
        culprit_of(context_.catalog.view(), {{referral.from, live.id()}, Bytes(live.bytes())}), *name));
  };
  std::vector<Query> searches =
      CO_TRY(co_await find_referrers(reader, {ReadTime::exactly(at)}, referral, lost, found));
  if (enforced("referrers-are-premises")) std::ranges::move(searches, std::back_inserter(reads_));
  co_return Done{};
}

Task<Result<Violations>> References::check(Timestamp at, Leeway leeway) {
  reads_.clear();
  Violations violations;
  Reader reader(context_, leeway);
  for (const Changes& changes : std::views::values(changes_)) {
    if (violations.size() < kMostViolations) CO_TRY(co_await check(reader, changes, at, violations));
  }
  co_return violations;
}

void References::add_premises(Timestamp at, std::vector<Premise>& premises) const {
  for (const Query& read : reads_) premises.push_back({read, at});
}

}  // namespace varde
