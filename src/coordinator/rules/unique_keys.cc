#include "coordinator/rules/unique_keys.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "map/feature/filter.h"
#include "map/feature/filter_text.h"
#include "map/feature/index_keys.h"
#include "map/feature/json.h"

namespace varde {
namespace {

using Values = std::vector<Bytes>;

constexpr size_t kLongestValue = 1024, kLongestEscape = 6;
// For one search. A text that spells a number may have two prefixes.
constexpr size_t kMostKeys = kMostPrefixes / 4, kMostBytes = kMaxFilterBytes / 4;

struct KeyOf {
  Values values;  // Empty if one is null or missing.
  const std::string* unfit = nullptr;
};

KeyOf key_of(Feature feature, const IndexFields& fields) {
  charge((300ns + per_kilobyte(200ns, feature.properties().size())) * fields.size());
  KeyOf key;
  for (const std::string& field : fields) {
    const BytesView stored = json::find(feature.properties(), json::quote(field));
    if (stored.size() > kLongestEscape * kLongestValue + 2) return {.unfit = &field};
    const cql::Value value = cql::stored_value(stored);
    const auto* text = std::get_if<std::string>(&value);
    if (std::holds_alternative<cql::Opaque>(value) || (text != nullptr && text->size() > kLongestValue))
      return {.unfit = &field};
    if (std::holds_alternative<cql::Null>(value)) continue;
    const auto* number = std::get_if<cql::Number>(&value);
    key.values.push_back(number != nullptr ? *cql::spelling_of(*number + 0) : Bytes(stored));
  }
  return key.values.size() == fields.size() ? key : KeyOf{};
}

std::string cql_literal(BytesView value) {
  return value.starts_with('"') ? cql::quoted_text(json::unquote(value)) : std::string(value);
}

// It also finds values of other types, and other combinations of the same values unless those are very many.
class SearchText {
 public:
  explicit SearchText(const IndexFields& fields) : fields_(fields), lists_(fields.size()) {}

  void add(const Values& values) {
    std::vector<std::string> terms;
    for (size_t i = 0; i < values.size(); ++i) {
      const auto [literal, is_new] = lists_[i].insert(cql_literal(values[i]));
      bytes_ += is_new ? literal->size() + 1 : 0;
      if (values.size() > 1) terms.push_back(fmt::format("{}={}", cql::quoted_name(fields_[i]), *literal));
    }
    bytes_ += keys_.emplace_back(fmt::to_string(fmt::join(terms, " AND "))).size();
  }
  [[nodiscard]] bool is_full() const { return keys_.size() >= kMostKeys || bytes_ >= kMostBytes; }

  [[nodiscard]] Query query(CollectionId collection) const {
    std::vector<std::string> terms;
    size_t combinations = 1;
    for (size_t i = 0; i < fields_.size(); ++i) {
      combinations *= lists_[i].size();
      terms.push_back(fmt::format("{} IN ({})", cql::quoted_name(fields_[i]), fmt::join(lists_[i], ",")));
    }
    if (combinations > 2 * kMostKeys) terms.push_back(fmt::format("({})", fmt::join(keys_, " OR ")));
    Query query{.collection = collection, .filter = fmt::to_string(fmt::join(terms, " AND "))};
    query.fields.emplace();
    query.filter_frame.emplace().area = kEverywhere;
    return query;
  }

 private:
  const IndexFields& fields_;
  std::vector<std::set<std::string>> lists_;
  std::vector<std::string> keys_;  // The condition for each, if they have several fields.
  size_t bytes_ = 0;
};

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
                         const SharedSuspect& after, Violations& violations) {
  for (const auto& [fields, stands] : ruling.unique_keys) {
    Claims& claims = indexes_[{key.collection, fields}];
    if (const auto earlier = claims.extract(key.id)) taken_ -= earlier.mapped().values.empty() ? 0 : 1;
    KeyOf wanted = after ? key_of(after->feature(), fields) : KeyOf{};
    // The commit checks that `before` is what it replaces, so a key that stays is like any other feature's.
    // While the features are being checked, one that moved could be missed.
    Values former = stands && before ? key_of(*before, fields).values : Values();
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
             describe(claim.claimant), *wanted.unfit, kLongestValue)});
  }
}

Task<Status> UniqueKeys::check_index(const Name& name, const Claims& claims, Timestamp at, Leeway leeway,
                                     Violations& violations) {
  const auto& [collection, fields] = name;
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

  Reader reader(context_, leeway);
  bool is_long = false;  // Keys that fit one search earn no time: its pages end early only after a wait.
  for (auto next = taken.begin(); next != taken.end() && violations.size() < kMostViolations;) {
    SearchText text(fields);
    for (; next != taken.end() && !text.is_full(); ++next) {
      if (meter.spent()) co_await meter.refill();
      charge(300ns * fields.size());
      text.add(next->first);
    }
    is_long |= next != taken.end();
    const Predicate read = CO_TRY(co_await reader.compile(searches_.emplace_back(text.query(collection))));
    for (std::optional<Position> from{std::in_place}; from && violations.size() < kMostViolations;) {
      PageRoom room;
      const Answer page = CO_TRY(co_await reader.page(read, {ReadTime::exactly(at)}, *from, kMostKeys, room));
      for (BytesView rows = page.rows; !rows.empty();) {
        if (meter.spent()) co_await meter.refill();
        const Feature live = take_row(rows).first;
        const Values values = key_of(live, fields).values;
        const auto claim = claims.contains(live.id()) ? taken.end() : taken.find(values);
        if (claim == taken.end()) continue;
        report(*claim->second,
               culprit_of(context_.catalog.view(), {{collection, live.id()}, Bytes(live.bytes())}));
      }
      from = page.next;
      if (!from && next == taken.end()) break;
      if (is_long) reader.note_progress();
      CO_TRY(co_await reader.pause());
    }
  }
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
    const KeyOf key = key_of(feature, fields);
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
