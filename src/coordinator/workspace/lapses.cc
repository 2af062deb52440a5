#include "coordinator/workspace/lapses.h"

#include <ranges>

#include "base/rules.h"
#include "coordinator/pieces/fetch_each.h"
#include "coordinator/rules/consequences.h"
#include "coordinator/rules/references.h"
#include "coordinator/workspace/merging.h"
#include "map/feature/json.h"

namespace varde {
namespace {

using Effect = Provenance::Effect;

struct Referrer {
  std::optional<Bytes> base;
  Restored now;
};

// Only a field's first effect lapses, and with it the later ones, which rested on it. The cause of a later
// one returns without the ground that had been joined to it.
void undo(Referrer& referrer, const FeatureKey& cause) {
  auto& [image, provenance, causes] = referrer.now;
  std::map<std::string, Effect> lapsed;
  std::vector<Effect> kept;
  std::set<std::string> fields;
  for (Effect& effect : provenance.effects) {
    if (lapsed.contains(effect.field)) continue;
    if (fields.insert(effect.field).second && FeatureKey{effect.collection, effect.cause} == cause) {
      lapsed.emplace(effect.field, effect);
    } else {
      kept.push_back(std::move(effect));
    }
  }
  provenance.effects = std::move(kept);
  std::optional<Bytes> feature = image ? image : provenance.erased ? provenance.erased : referrer.base;
  if (lapsed.empty() || !feature) return;
  for (const auto& [field, effect] : lapsed) {
    charge(1us + per_kilobyte(2us, feature->size()));
    json::ObjectWriter value;
    if (effect.was) value.add({json::quote(field), *effect.was});
    const std::optional<Bytes> earlier =
        effect.was ? with_properties(Feature(*feature), value.finish()) : referrer.base;
    if (earlier) feature = lay_over(Feature(*feature), Feature(*earlier), {.properties = {field}});
  }
  provenance.erased.reset();
  (std::ranges::any_of(provenance.effects, &Effect::erases) ? provenance.erased : image) = std::move(feature);
  causes.insert(cause);
}

// The edits that have effects.
Task<Result<std::map<FeatureKey, Referrer>>> referrers_in(const Context& context, const Draft& draft,
                                                          const Session& session, Leeway leeway) {
  constexpr size_t kBytesPerReferrer = 512;
  std::map<FeatureKey, Referrer> referrers;
  Reader reader(context, leeway);
  size_t bytes = 0;
  const auto take = [&](std::span<const EditMark> marks) -> Task<Status> {
    std::vector<FeatureKey> keys;
    for (const EditMark& mark : marks) {
      if (draft.record.referring.contains(mark.collection))
        keys.push_back({mark.collection, mark.position.id});
    }
    const auto look = [&](size_t first, size_t count) -> Task<Result<bool>> {
      const Reader::Lookups lookups =
          CO_TRY(co_await reader.look_up(std::span(keys).subspan(first, count), draft.view()));
      Meter meter(context.env);
      for (const Lookup& found : lookups.found) {
        if (meter.spent()) co_await meter.refill();
        const FeatureKey key = keys[first++];
        Provenance provenance = provenance_of(found);
        if (provenance.effects.empty()) continue;
        CO_TRY(found.check_known());
        for (const auto* row : {&found.base, &found.image, &found.edit})
          bytes += kBytesPerReferrer + (*row ? (*row)->bytes.size() : 0);
        referrers[key] = {bytes_of(found.base), {bytes_of(found.image), std::move(provenance)}};
      }
      CO_TRY(co_await session.hold(Session::Need::kept, bytes, reader.deadline()));
      co_return true;
    };
    co_return co_await reader.in_batches(keys.size(), look);
  };
  CO_TRY(co_await draft.for_each_edit(context, leeway.deadline(), take, /*with_void=*/true));
  co_return referrers;
}

// Of a reference by key: the target's collection, the key's field, and its value.
using KeyedName = std::tuple<CollectionId, std::string, Bytes>;

std::optional<KeyedName> name_before(const Effect& effect, const Referrer& referrer, CollectionId from,
                                     const Ruling& ruling) {
  const auto referral = std::ranges::find_if(ruling.referrals, [&](const Referral& one) {
    return one.from == from && one.field == effect.field && one.to == effect.collection && !one.key.empty();
  });
  if (referral == ruling.referrals.end() || !(effect.was || referrer.base)) return std::nullopt;
  json::ObjectWriter value;
  if (effect.was) value.add({json::quote(effect.field), *effect.was});
  const Referable names =
      effect.was ? Referable{{}, value.finish()} : Referable::of(Feature(*referrer.base), from, ruling);
  std::optional<Bytes> name = names.named(*referral);
  if (!name || name->empty()) return std::nullopt;
  return KeyedName{referral->to, referral->key, *std::move(name)};
}

// A key may have changed hands before its holder was deleted, which has no effects. Those that came later are
// then due to the feature that returns with that key.
Task<Status> blame_first_holders(const std::set<FeatureKey>& lapsed,
                                 std::map<FeatureKey, Referrer>& referrers, const Context& context,
                                 const Draft& draft, Leeway leeway) {
  const auto ruling_of = [&](CollectionId id) { return context.rule_book.of(context.catalog.view(), id); };
  std::map<KeyedName, std::vector<Effect*>> by_name;
  std::set<CollectionId> targets;
  Meter meter(context.env);
  for (auto& [key, referrer] : referrers) {
    const std::shared_ptr<const Ruling> ruling = ruling_of(key.collection);
    for (Effect& effect : referrer.now.provenance.effects) {
      if (meter.spent()) co_await meter.refill();
      charge(500ns);
      if (!ruling || lapsed.contains({effect.collection, effect.cause})) continue;
      if (std::optional<KeyedName> name = name_before(effect, referrer, key.collection, *ruling)) {
        by_name[*std::move(name)].push_back(&effect);
        targets.insert(effect.collection);
      }
    }
  }
  std::vector<FeatureKey> keys;
  for (const FeatureKey& key : lapsed) {
    if (meter.spent()) co_await meter.refill();
    charge(50ns);
    if (targets.contains(key.collection)) keys.push_back(key);
  }
  Reader reader(context, leeway);
  const auto look = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const Reader::Lookups lookups =
        CO_TRY(co_await reader.look_up(std::span(keys).subspan(first, count), draft.view()));
    for (const Lookup& found : lookups.found) {
      const FeatureKey key = keys[first++];
      const std::shared_ptr<const Ruling> ruling = ruling_of(key.collection);
      if (!found.base || !ruling) continue;
      const Referable names = Referable::of(found.base->feature(), key.collection, *ruling);
      for (const Referral& referral : ruling->referrals) {
        if (referral.to != key.collection || referral.key.empty()) continue;
        const auto named = by_name.extract({referral.to, referral.key, names.own_name(referral)});
        if (!named) continue;
        for (Effect* effect : named.mapped()) effect->cause = key.id;
      }
    }
    co_return true;
  };
  co_return co_await reader.in_batches(keys.size(), look);
}

// A reference of a feature that has come back. Its target may have been deleted while it was away.
struct Claim {
  FeatureKey referrer, target;
  Referral referral;
};

// Those whose targets the live map has, and the workspace has not.
Task<Result<std::vector<Claim>>> claims_on_the_deleted(const std::map<FeatureKey, Referrer>& referrers,
                                                       Reader& reader, const Draft& draft) {
  const Context& context = reader.context();
  std::vector<Claim> claims;
  Meter meter(context.env);
  for (const CollectionId collection : draft.record.referring) {
    const std::shared_ptr<const Ruling> ruling = context.rule_book.of(context.catalog.view(), collection);
    if (!ruling) continue;
    for (const Referral& referral : ruling->referrals) {
      if (referral.from != collection || !referral.stands ||
          referral.on_delete == Reference::OnDelete::refuse)
        continue;
      std::map<Bytes, std::vector<FeatureKey>> by_name;
      for (const auto& [key, one] : referrers) {
        if (meter.spent()) co_await meter.refill();
        charge(50ns);
        if (key.collection != collection || one.now.causes.empty() || !one.now.image) continue;
        const auto name = Referable::of(Feature(*one.now.image), collection, *ruling).named(referral);
        if (name && !name->empty()) by_name[*name].push_back(key);
      }
      const auto find_in = [&](View view, FunctionRef<void(const Bytes&, FeatureId)> found) -> Task<Status> {
        const auto keys = std::views::keys(by_name);
        CO_TRY(co_await find_targets(reader, view, referral, {keys.begin(), keys.end()}, found));
        co_return Done{};
      };
      const auto is_there = [&](const Bytes& name, FeatureId /*id*/) { by_name.erase(name); };
      const auto is_deleted = [&](const Bytes& name, FeatureId id) {
        for (const FeatureKey& key : by_name.at(name)) claims.push_back({key, {referral.to, id}, referral});
      };
      CO_TRY(co_await find_in(present_of(draft.view()), is_there));
      CO_TRY(co_await find_in({ReadTime::exactly(draft.at())}, is_deleted));
    }
  }
  co_return claims;
}

// The deletions that stay now reach what has come back. One with an heir is left for the editor to settle.
Task<Status> follow_other_deletions(std::set<FeatureKey> spared, std::map<FeatureKey, Referrer>& referrers,
                                    const Context& context, const Draft& draft, Leeway leeway) {
  Reader reader(context, leeway);
  const std::vector<Claim> claims = CO_TRY(co_await claims_on_the_deleted(referrers, reader, draft));
  std::vector<FeatureKey> targets;
  std::multimap<FeatureKey, const Claim*> by_target;
  Meter meter(context.env);
  for (const Claim& claim : claims) {
    if (meter.spent()) co_await meter.refill();
    charge(300ns);
    if (!by_target.contains(claim.target)) targets.push_back(claim.target);
    by_target.emplace(claim.target, &claim);
  }
  const auto note_heirs = [&](size_t place, const Row& row) {
    if (!decode_trusted<Ties>(row.feature().payload()).heirs.empty()) spared.insert(targets[place]);
  };
  CO_TRY(co_await fetch_each(reader, targets, ties_layer(draft.id(), 0), draft.view().time, note_heirs));
  while (!targets.empty()) {
    if (meter.spent()) co_await meter.refill();
    charge(200ns);
    const FeatureKey target = targets.back();
    targets.pop_back();
    const auto own = referrers.find(target);
    if (spared.contains(target) || (own != referrers.end() && own->second.now.image)) continue;
    while (const auto entry = by_target.extract(target)) {
      if (meter.spent()) co_await meter.refill();
      const Referral& referral = entry.mapped()->referral;
      Referrer& referrer = referrers.at(entry.mapped()->referrer);
      auto& [image, provenance, causes] = referrer.now;
      if (!image) continue;
      charge(1us + per_kilobyte(2us, image->size()));
      const bool erases = referral.on_delete == Reference::OnDelete::cascade;
      Effect& effect = provenance.effects.emplace_back(target.collection, target.id, referral.field, erases);
      if (!referrer.base || !same_field(Feature(*referrer.base), Feature(*image), referral.field))
        effect.was = json::find(Feature(*image).properties(), json::quote(referral.field));
      if (!erases) {
        image = CO_TRY(Consequence{.values = {{referral.field, "null"}}}.with_values(Feature(*image)));
        continue;
      }
      if (image != referrer.base) provenance.erased = image;
      image.reset();
      targets.push_back(entry.mapped()->referrer);
    }
  }
  co_return Done{};
}

}  // namespace

Task<Result<std::map<FeatureKey, Restored>>> without_effects_of(std::set<FeatureKey> lapsed,
                                                                const Context& context, const Draft& draft,
                                                                const Session& session, Leeway leeway) {
  std::map<FeatureKey, Restored> restored;
  if (lapsed.empty() || draft.record.referring.empty() || !enforced("consequences-lapse")) co_return restored;
  auto referrers = CO_TRY(co_await referrers_in(context, draft, session, leeway));
  CO_TRY(co_await blame_first_holders(lapsed, referrers, context, draft, leeway));
  Meter meter(context.env);
  std::map<FeatureKey, std::set<FeatureKey>> affected;  // By cause.
  for (const auto& [key, referrer] : referrers) {
    if (meter.spent()) co_await meter.refill();
    charge(Duration(300ns) * referrer.now.provenance.effects.size());
    for (const Effect& effect : referrer.now.provenance.effects)
      affected[{effect.collection, effect.cause}].insert(key);
  }
  std::set<FeatureKey> returned = lapsed;
  while (!lapsed.empty()) {
    const FeatureKey cause = lapsed.extract(lapsed.begin()).value();
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    const auto found = affected.extract(cause);
    if (!found) continue;
    for (const FeatureKey& key : found.mapped()) {
      if (meter.spent()) co_await meter.refill();
      Referrer& referrer = referrers.at(key);
      const bool was_erased = !referrer.now.image;
      undo(referrer, cause);
      if (was_erased && referrer.now.image) lapsed.insert(key);
    }
  }
  if (enforced("other-deletions-follow"))
    CO_TRY(co_await follow_other_deletions(std::move(returned), referrers, context, draft, leeway));
  for (auto& [key, referrer] : referrers) {
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    if (!referrer.now.causes.empty()) restored.emplace_hint(restored.end(), key, std::move(referrer.now));
  }
  co_return restored;
}

}  // namespace varde
