#include "coordinator/rules/consequences.h"

#include <bit>
#include <ranges>

#include "base/rules.h"
#include "coordinator/rules/completion.h"
#include "map/feature/filter_text.h"
#include "map/feature/json.h"

namespace varde {
namespace {

constexpr size_t kBytesPerFeature = 512, kMostReferrers = 1'000'000;
// Each link of a chain takes a search. So a long one reads all that refer by its field instead, as soon as
// its searches have cost about as much.
constexpr size_t kShortChain = 64, kLongestChain = 2048, kFeaturesPerSearch = 1000;

std::optional<Feature> feature_in(const Lookup& lookup) {
  return lookup.visible() ? std::optional(lookup.visible()->feature()) : std::nullopt;
}

auto with_name(const std::multimap<Bytes, FeatureKey>& features, const Bytes& name) {
  const auto [first, end] = features.equal_range(name);
  return std::views::values(std::ranges::subrange(first, end));
}

// It has the type of the value that it replaces, where an id can have both.
Bytes value_for(const Referral& referral, const Referable& heir, const Referable& referrer) {
  const bool was_text = json::find(referrer.properties, json::quote(referral.field)).starts_with('"');
  return referral.key.empty() && !was_text ? heir.id : heir.own_name(referral);
}

}  // namespace

Result<Bytes> Consequence::with_values(Feature feature) const {
  if (values.empty()) return Bytes(feature.bytes());
  json::ObjectWriter patch;
  for (const auto& [field, value] : values) patch.add({json::quote(field), value});
  return apply_patch(feature, {.properties = patch.finish()});
}

std::shared_ptr<const Ruling> Consequences::ruling_of(CollectionId collection) const {
  const std::shared_ptr<const Ruling> ruling = context_.rule_book.of(context_.catalog.view(), collection);
  return ruling && !ruling->referrals.empty() ? ruling : nullptr;
}

std::optional<Referable> Consequences::names_in(const FeatureKey& key, std::optional<Feature> feature) const {
  const std::shared_ptr<const Ruling> ruling = ruling_of(key.collection);
  return feature && ruling ? std::optional(Referable::of(*feature, key.collection, *ruling)) : std::nullopt;
}

void Consequences::note(const FeatureKey& key, const Lookup& was, const std::optional<Bytes>& image,
                        uint32_t write) {
  const std::shared_ptr<const Ruling> ruling = ruling_of(key.collection);
  if (!ruling) return;
  const Known& one =
      known_[key] = {names_in(key, feature_in(was)), names_in(key, std::optional<Feature>(image)), write};
  bytes_ += kBytesPerFeature;
  for (const auto* names : {&one.before, &one.after}) bytes_ += *names ? (*names)->properties.size() : 0;
  if (!one.after) return;
  for (const Referral& referral : ruling->referrals) {
    charge(300ns);
    if (referral.from == key.collection)
      referrers_[{referral.from, referral.field}].emplace(one.after->named(referral).value_or(""), key);
    if (referral.to == key.collection && !referral.key.empty())
      holders_[{referral.to, referral.key}].emplace(one.after->own_name(referral), key);
  }
}

bool Consequences::hold_for(const FeatureKey& key, const Lookup& was) const {
  const auto known = known_.find(key);
  return known == known_.end() || known->second.before == names_in(key, feature_in(was));
}

Task<Result<std::optional<Referable>>> Consequences::largest_of(Reader& reader, View view, const Cuts& cuts,
                                                                const FeatureKey& deleted,
                                                                const std::set<FeatureId>& heirs) {
  std::optional<Referable> largest;
  PieceSize most{-1, -1};
  const Cuts::MovedById& moved = cuts.moved().at(deleted.collection);
  for (const FeatureId id : heirs) {
    const FeatureKey key{deleted.collection, id};
    std::optional<Bytes> shape;
    if (const auto written = moved.find(id); written != moved.end()) {
      shape = written->second.change->after;
    } else if (const auto lookups = CO_TRY(co_await reader.look_up({&key, 1}, view));
               lookups.found[0].visible()) {
      shape = lookups.found[0].visible()->bytes;
    }
    const auto known = known_.find(key);
    std::optional<Referable> names =
        known != known_.end() ? known->second.after : names_in(key, std::optional<Feature>(shape));
    if (!shape || !names) continue;
    const PieceSize size = co_await size_without_stalling(context_.env, *std::move(shape));
    if (size > most) std::tie(most, largest) = std::pair(size, std::move(names));
  }
  co_return largest;
}

// A workspace has its base only within its bbox, so the present map names the candidates.
Task<Status> Consequences::fetch_referrers(Reader& reader, View view, const Referral& referral,
                                           const std::map<Bytes, Fate>& fates) {
  Search& search = searches_[{referral.from, referral.field}];
  if (!search.has_all && ++search.count >= kShortChain && std::has_single_bit(search.count))
    CO_TRY(co_await fetch_all_referrers(reader, view, referral, kFeaturesPerSearch * search.count));
  if (search.has_all) co_return Done{};
  if (search.count > kLongestChain) {
    co_return fail(Errc::too_large, "a cascade may have {} links where over {} features refer by one field",
                   kLongestChain, kMostReferrers);
  }
  const auto names = std::views::keys(fates);
  std::vector<FeatureKey> candidates;
  const auto found = [&](Feature feature) {
    if (const FeatureKey key{referral.from, feature.id()}; !known_.contains(key)) candidates.push_back(key);
    return known_.size() + candidates.size() <= kMostReferrers;
  };
  CO_TRY(co_await find_referrers(reader, present_of(view), referral, {names.begin(), names.end()}, found));
  if (!candidates.empty() && known_.size() + candidates.size() > kMostReferrers)
    co_return fail(Errc::too_large, "one request's deletions may reach {} features at most", kMostReferrers);
  co_return co_await look_up(reader, view, candidates);
}

// It gives up if there are more than `most`.
Task<Status> Consequences::fetch_all_referrers(Reader& reader, View view, const Referral& referral,
                                               size_t most) {
  Query query{.collection = referral.from, .filter = cql::quoted_name(referral.field) + " IS NOT NULL"};
  query.fields.emplace();
  query.filter_frame.emplace().area = kEverywhere;
  const Predicate read = CO_TRY(co_await reader.compile(query));
  constexpr uint32_t kPage = 10'000;
  std::vector<FeatureKey> features;
  Meter meter(context_.env);
  for (std::optional<Position> from{std::in_place}; from;) {
    PageRoom room;
    const Answer page = CO_TRY(co_await reader.page(read, present_of(view), *from, kPage, room));
    for (BytesView rows = page.rows; !rows.empty();) {
      if (meter.spent()) co_await meter.refill();
      charge(100ns);
      const FeatureKey key{referral.from, take_row(rows).first.id()};
      if (!known_.contains(key)) features.push_back(key);
    }
    if (features.size() > most || known_.size() + features.size() > kMostReferrers) co_return Done{};
    from = page.next;
    CO_TRY(co_await reader.pause());
  }
  // A workspace may lack the history of those that lie far from the chain.
  const Status looked = co_await look_up(reader, view, features);
  searches_[{referral.from, referral.field}].has_all = static_cast<bool>(looked);
  co_return looked.is(Errc::history_gone) ? Done{} : looked;
}

Task<Status> Consequences::look_up(Reader& reader, View view, std::span<const FeatureKey> candidates) {
  Meter meter(context_.env);
  const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const Reader::Lookups lookups = CO_TRY(co_await reader.look_up(candidates.subspan(first, count), view));
    for (const Lookup& lookup : lookups.found) {
      if (meter.spent()) co_await meter.refill();
      CO_TRY(lookup.check_known());
      const FeatureKey key = candidates[first++];
      if (lookup.visible()) note(key, lookup, lookup.visible()->bytes, 0);
    }
    CO_TRY(co_await session_.hold(Session::Need::kept, bytes_, reader.deadline()));
    co_return true;
  };
  co_return co_await reader.in_batches(candidates.size(), take);
}

Task<Status> Consequences::follow(Reader& reader, View view, const Referral& referral,
                                  std::span<const FeatureKey> deleted, std::vector<FeatureKey>& next) {
  Meter meter(context_.env);
  std::map<Bytes, Fate> fates;
  for (const FeatureKey& key : deleted) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    const Known& one = known_.at(key);
    Fate fate{one.write, key.id};
    if (const auto heir = heirs_.find(key); heir != heirs_.end()) fate.heir = &heir->second;
    const bool acts = fate.heir != nullptr ? !fate.heir->own_name(referral).empty()
                                           : referral.on_delete != Reference::OnDelete::refuse;
    if (!acts || !one.before || in_doubt_.contains(key)) continue;
    // A key may only have changed hands.
    const Bytes name = one.before->own_name(referral);
    const auto is_there = [&](const FeatureKey& holder) { return known_.at(holder).after.has_value(); };
    if (!name.empty() &&
        std::ranges::none_of(with_name(holders_[{referral.to, referral.key}], name), is_there))
      fates.emplace(name, fate);
  }
  if (fates.empty()) co_return Done{};

  CO_TRY(co_await fetch_referrers(reader, view, referral, fates));
  std::vector<std::pair<FeatureKey, const std::pair<const Bytes, Fate>*>> reached;
  for (const auto& fate : fates) {
    for (const FeatureKey& key : with_name(referrers_[{referral.from, referral.field}], fate.first)) {
      if (meter.spent()) co_await meter.refill();
      charge(50ns);
      reached.emplace_back(key, &fate);
    }
  }
  for (const auto& [key, fate] : reached) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    Known& one = known_.at(key);
    if (!one.after) continue;
    const Bytes& name = fate->first;
    const auto& [write, cause, heir] = fate->second;
    // To drop what the request has just written would hide a mistake.
    if (heir == nullptr && (!one.before || one.before->named(referral) != name)) continue;
    Consequence& consequence = all_.try_emplace(key, write).first->second;
    const bool erases = heir == nullptr && referral.on_delete != Reference::OnDelete::clear;
    consequence.effects.push_back({referral.to, cause, referral.field, erases});
    if (!erases) {
      consequence.values[referral.field] = heir != nullptr ? value_for(referral, *heir, *one.after) : "null";
      continue;
    }
    consequence.erases = true;
    one.after.reset();
    one.write = write;
    next.push_back(key);
  }
  co_return Done{};
}

Task<Status> Consequences::work_out(View view, const Cuts& cuts, const Heirs& heirs, Instant deadline) {
  Reader reader(context_, deadline);
  Meter meter(context_.env);
  CO_TRY(co_await session_.hold(Session::Need::kept, bytes_, deadline));
  std::vector<FeatureKey> deleted;
  for (const auto& [key, one] : known_) {
    if (meter.spent()) co_await meter.refill();
    charge(50ns);
    if (!one.before || one.after) continue;
    deleted.push_back(key);
    const auto own = heirs.find(key);
    if (own == heirs.end() || !enforced("references-follow-ground")) continue;
    if (own->second.is_in_doubt()) {
      in_doubt_.insert(key);
    } else if (auto heir = CO_TRY(co_await largest_of(reader, view, cuts, key, own->second.heirs))) {
      heirs_.emplace(key, *std::move(heir));
    }
  }
  while (!deleted.empty()) {
    std::map<CollectionId, std::vector<FeatureKey>> wave;
    for (const FeatureKey& key : std::exchange(deleted, {})) wave[key.collection].push_back(key);
    for (const auto& [collection, keys] : wave) {
      const std::shared_ptr<const Ruling> ruling = ruling_of(collection);
      if (!ruling) continue;
      for (const Referral& referral : ruling->referrals) {
        if (referral.to == collection && referral.stands)
          CO_TRY(co_await follow(reader, view, referral, keys, deleted));
      }
    }
    if (!deleted.empty()) CO_TRY(co_await reader.pause());
  }
  co_return Done{};
}

}  // namespace varde
