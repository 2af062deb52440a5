#include "coordinator/workspace/aftermath.h"

#include <ranges>

#include "coordinator/rules/references.h"
#include "coordinator/workspace/landing.h"
#include "coordinator/workspace/merging.h"

namespace varde {
namespace {

using FeatureKeys = std::set<FeatureKey>;

// The workspace's deletion of any of these lapses: it is back after the rebase, or its heir gives way to
// theirs.
FeatureKeys lapsing(const Kindred& kindred, const FeatureKeys& given_up) {
  FeatureKeys features = given_up;
  for (const auto& [head, kin] : kindred.by_head()) {
    charge(Duration(200ns) * kin.rows.size());
    for (size_t i = 0; i < kin.rows.size(); ++i) {
      const Relative& one = (*kin.family)[i];
      const bool stays = kin.merge.members[i].feature.has_value();
      if (given_up.contains(head) || (!one.mine && stays)) features.insert(kin.key_of(i));
      if (stays) continue;
      for (const auto& [source, is_sure] : one.my_sources) features.insert({kin.collection, source});
    }
  }
  return features;
}

// For each of the features that an aftermath changes, the nearest clashes that lead to it. `heads` has the
// clash of each feature that is in one.
template <class Changed>
Task<std::map<FeatureKey, FeatureKeys>> clashes_behind(Env& env, const std::map<FeatureKey, Changed>& changed,
                                                       const std::map<FeatureKey, FeatureKey>& heads) {
  Meter meter(env);
  std::multimap<FeatureKey, FeatureKey> by_cause;
  for (const auto& [key, one] : changed) {
    if (meter.spent()) co_await meter.refill();
    charge(Duration(300ns) * one.causes.size());
    for (const FeatureKey& cause : one.causes) by_cause.emplace(cause, key);
  }
  std::map<FeatureKey, FeatureKeys> behind;
  for (const auto& [member, head] : heads) {
    for (std::vector<FeatureKey> causes{member}; !causes.empty();) {
      const auto [first, end] = by_cause.equal_range(causes.back());
      causes.pop_back();
      if (meter.spent()) co_await meter.refill();
      charge(100ns);
      for (const FeatureKey& key : std::views::values(std::ranges::subrange(first, end))) {
        if (meter.spent()) co_await meter.refill();
        charge(300ns);
        if (key != head && behind[key].insert(head).second && !heads.contains(key)) causes.push_back(key);
      }
    }
  }
  co_return behind;
}

}  // namespace

Merged Aftermath::merge(const rules::Filler& filler, const FeatureKey& key, const Lookup& mine,
                        const Lookup& theirs) const {
  if (const auto found = returned.find(key); found != returned.end()) return {found->second.image};
  const auto found = restored.find(key);
  if (found == restored.end()) return merge_of(filler, mine, theirs);
  return filler.merge(bytes_of(mine.base), found->second.image, bytes_of(theirs.base));
}

Task<Findings> Lander::clashes_under_references(std::span<const Finding> findings) {
  Findings clashes;
  Meter meter(context_.env);
  for (const Finding& finding : findings) {
    if (meter.spent()) co_await meter.refill();
    charge(50ns);
    const std::shared_ptr<const Ruling> ruling =
        context_.rule_book.of(context_.catalog.view(), finding.collection);
    if (finding.clash && ruling && !ruling->referrals.empty()) clashes.push_back(finding);
  }
  co_return clashes;
}

// What referred to such a feature now refers to the colleague's, which the workspace has not deleted.
Task<Result<FeatureKeys>> Lander::outlived_by_their_keys(const Draft& draft, Timestamp up_to,
                                                         std::span<const Finding> clashes) {
  std::map<std::pair<CollectionId, std::string>, std::pair<Referral, std::map<Bytes, FeatureId>>> by_key;
  const auto note = [&](const Finding& clash, const Lookup& mine, const Lookup& /*theirs*/) -> Result<bool> {
    const std::shared_ptr<const Ruling> ruling =
        context_.rule_book.of(context_.catalog.view(), clash.collection);
    if (!ruling || !mine.base || mine.visible()) return true;
    const Referable names = Referable::of(mine.base->feature(), clash.collection, *ruling);
    for (const Referral& referral : ruling->referrals) {
      if (referral.to != clash.collection || referral.key.empty() || names.own_name(referral).empty())
        continue;
      auto& [known, deleted] = by_key[{referral.to, referral.key}];
      known = referral;
      deleted.emplace(names.own_name(referral), clash.id);
    }
    return true;
  };
  CO_TRY(co_await compare(draft, up_to, clashes, note));
  FeatureKeys outlived;
  Reader reader(context_, leeway());
  for (const auto& one : std::views::values(by_key)) {
    const auto found = [&](const Bytes& name, FeatureId holder) {
      if (const FeatureId id = one.second.at(name); id != holder) outlived.insert({one.first.to, id});
    };
    const auto names = std::views::keys(one.second);
    const auto looked = co_await find_targets(reader, {ReadTime::exactly(up_to)}, one.first,
                                              {names.begin(), names.end()}, found);
    if (!looked && !looked.is(Errc::history_gone)) co_return looked.error();
  }
  co_return outlived;
}

Task<Result<Aftermath>> Lander::aftermath_of(const Draft& draft, Timestamp up_to,
                                             std::span<const Finding> findings, const Kindred& kindred,
                                             const FeatureKeys& given_up) {
  Aftermath aftermath;
  const Findings clashes = CO_TRY(co_await needing_work(draft, co_await clashes_under_references(findings)));
  if (!draft.record.referring.empty()) {
    FeatureKeys lapsed = lapsing(kindred, given_up);
    lapsed.merge(CO_TRY(co_await outlived_by_their_keys(draft, up_to, clashes)));
    aftermath.restored =
        CO_TRY(co_await without_effects_of(std::move(lapsed), context_, draft, session_, leeway()));
  }
  Returning returning{.base = up_to, .answered = given_up};
  Meter meter(context_.env);
  for (const auto& [head, kin] : kindred.by_head()) {
    co_await meter.pace();
    charge(Duration(200ns) * kin.rows.size());
    for (size_t i = 0; i < kin.rows.size(); ++i) {
      const Relative& one = (*kin.family)[i];
      const std::optional<Bytes>& image = kin.merge.members[i].feature;
      returning.answered.insert(kin.key_of(i));
      if (!given_up.contains(head) && one.base && image && !one.theirs)
        returning.images[kin.key_of(i)] = *image;
    }
  }
  const auto note = [&](const Finding& clash, const Lookup& mine, const Lookup& theirs) -> Result<bool> {
    if (returning.answered.contains(key_of(clash)) || !mine.base || !mine.image || theirs.base) return true;
    if (auto image = merge_of(*filler_of(clash.collection), mine, theirs).feature)
      returning.images[key_of(clash)] = *std::move(image);
    return true;
  };
  CO_TRY(co_await compare(draft, up_to, clashes, note));
  aftermath.returned = CO_TRY(co_await find_returning(returning, context_, draft, session_, leeway()));
  co_return aftermath;
}

// It works out the two extremes: that every clash is answered "mine", and that all the others are given up.
Task<Result<Outlooks>> Lander::outlooks_of(const Draft& draft, Timestamp up_to,
                                           std::span<const Finding> findings) {
  Outlooks outlooks;
  const Findings clashes = co_await clashes_under_references(findings);
  if (clashes.empty() || draft.record.content() == 0) co_return outlooks;
  const Kindred kindred = CO_TRY(co_await kindred_of(draft, up_to, clashes));
  FeatureKeys listed;
  std::map<FeatureKey, FeatureKey> heads;
  Meter meter(context_.env);
  for (const Finding& clash : clashes) {
    if (meter.spent()) co_await meter.refill();
    const Kin* kin = kindred.headed_by(clash);
    charge(Duration(200ns) * (kin != nullptr ? kin->rows.size() : 1));
    listed.insert(heads[key_of(clash)] = key_of(clash));
    for (size_t i = 0; kin != nullptr && i < kin->rows.size(); ++i) heads[kin->key_of(i)] = key_of(clash);
  }
  const Aftermath kept = CO_TRY(co_await aftermath_of(draft, up_to, clashes, kindred, {}));
  const Aftermath given_up = CO_TRY(co_await aftermath_of(draft, up_to, {}, kindred, listed));
  std::map<FeatureKey, FeatureKeys> behind = co_await clashes_behind(context_.env, kept.returned, heads);
  behind.merge(co_await clashes_behind(context_.env, given_up.restored, heads));

  Findings dependent;
  for (const auto& [key, causes] : behind) {
    if (meter.spent()) co_await meter.refill();
    charge(Duration(300ns) * causes.size());
    if (listed.contains(key) && !kindred.members().contains(key))
      dependent.push_back({key.collection, key.id});
    const auto returned = kept.returned.find(key);
    if (listed.contains(key) || returned == kept.returned.end()) continue;
    for (const FeatureKey& cause : causes) {
      outlooks[{cause.collection, cause.id}].related.add(
          {key.collection, key.id, returned->second.live, std::optional(returned->second.image)});
    }
  }
  const auto foresee = [&](const Finding& clash, const Lookup& mine, const Lookup& theirs) -> Result<bool> {
    const std::shared_ptr<const rules::Filler> filler = filler_of(clash.collection);
    Outlook::Dependence dependence;
    for (const auto& [aftermath, result] :
         {std::pair(&kept, &dependence.merged), std::pair(&given_up, &dependence.otherwise)}) {
      Merged merged = aftermath->merge(*filler, key_of(clash), mine, theirs);
      *result = std::move(merged.feature);
      dependence.contested.insert(merged.contested.begin(), merged.contested.end());
    }
    for (std::string& place : merge_of(*filler, mine, theirs).contested)
      dependence.contested.insert(std::move(place));
    for (const FeatureKey& cause : behind.at(key_of(clash)))
      dependence.causes.push_back({cause.collection, cause.id});
    outlooks[{clash.collection, clash.id}].dependence = std::move(dependence);
    return true;
  };
  CO_TRY(co_await compare(draft, up_to, dependent, foresee));
  CO_TRY(co_await name_causes(draft, up_to, outlooks));
  co_return outlooks;
}

Task<Status> Lander::name_causes(const Draft& draft, Timestamp up_to, Outlooks& outlooks) {
  std::multimap<FeatureKey, Bytes*> unnamed;
  Findings causes;
  Meter meter(context_.env);
  for (Outlook& outlook : std::views::values(outlooks)) {
    if (!outlook.dependence) continue;
    for (auto& [collection, id, client_id] : outlook.dependence->causes) {
      if (meter.spent()) co_await meter.refill();
      charge(300ns);
      if (!unnamed.contains({collection, id})) causes.push_back({collection, id});
      unnamed.emplace(FeatureKey{collection, id}, &client_id);
    }
  }
  const auto name = [&](const Finding& cause, const Own& mine, const Lookup& theirs) -> Result<bool> {
    const std::optional<Row>& row = theirs.base ? theirs.base : mine.image ? mine.image : mine.base;
    while (const auto entry = unnamed.extract(key_of(cause)))
      *entry.mapped() = row ? row->feature().client_id() : mine.client_id;
    return true;
  };
  co_return co_await compare(draft, up_to, causes, name);
}

}  // namespace varde
