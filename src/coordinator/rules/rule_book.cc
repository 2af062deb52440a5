#include "coordinator/rules/rule_book.h"

#include <ranges>

#include "base/effort.h"
#include "coordinator/rules/completion.h"

namespace varde {
namespace {

// Those that stand come first. One that is only proposed deletes and clears nothing, since it may yet fail.
void add(Referral referral, std::vector<Referral>& referrals) {
  const auto ends = [](const Referral& one) { return std::tie(one.from, one.to, one.field, one.key); };
  if (std::ranges::any_of(referrals, [&](const Referral& one) { return ends(one) == ends(referral); }))
    return;
  if (!referral.stands) referral.on_delete = Reference::OnDelete::refuse;
  referrals.push_back(std::move(referral));
}

}  // namespace

std::shared_ptr<const Ruling> RuleBook::compile(const CatalogView& view, CollectionId id) const {
  charge(20ns * binding_.size());
  Ruling ruling;
  for (const auto& [collection, rules, stands] : binding_) {
    if (rules.not_crossed_by.contains(id)) ruling.obstacles.insert(collection);
    for (const auto& [field, target, key, on_delete] : rules.references) {
      const CollectionId to = target == Reference::kItself ? collection : target;
      const Collection* named = view.collection_with(to);
      if (collection == id || to == id)
        add({collection, to, field, key, on_delete, stands, named != nullptr && named->client_ids},
            ruling.referrals);
    }
    if (collection != id) continue;
    if (!rules.only_indexes) ruling.schemas.push_back(schema_of(rules));
    for (const Index& index : rules.indexes) {
      if (index.unique) ruling.unique_keys[index.fields] |= stands;
    }
    ruling.no_overlap |= rules.no_overlap;
    ruling.crossers.insert(rules.not_crossed_by.begin(), rules.not_crossed_by.end());
  }
  if (const Collection* collection = view.collection_with(id)) ruling.filler = filler_of(*collection);
  if (ruling.filler && ruling.filler->fillings().empty()) ruling.filler.reset();
  ruling.network = network_of(id);
  if (ruling.schemas.empty() && ruling.network.empty() && ruling.obstacles.empty() &&
      ruling.unique_keys.empty() && !ruling.filler && ruling.referrals.empty())
    return nullptr;
  return std::make_shared<const Ruling>(std::move(ruling));
}

// Rules that name a collection in common make one network.
std::set<CollectionId> RuleBook::network_of(CollectionId id) const {
  std::set<CollectionId> network;
  for (std::vector<CollectionId> next{id}; !next.empty();) {
    const CollectionId member = next.back();
    next.pop_back();
    charge(20ns * binding_.size());
    for (const auto& [collection, rules, stands] : binding_) {
      if (collection != member && !rules.joints.contains(member)) continue;
      for (const CollectionId named : rules.joints) {
        const CollectionId other = named == Reference::kItself ? collection : named;
        if (network.insert(other).second) next.push_back(other);
      }
    }
  }
  return network;
}

rules::Schema schema_of(const Rules& rules) {
  Result<rules::Schema> schema = rules::Schema::compile(rules.properties, rules.keywords);
  VARDE_CHECK(schema);
  return *std::move(schema);
}

void RuleBook::follow(const CatalogView& view) {
  if (std::exchange(revision_, view.definitions.revision) == view.definitions.revision) return;
  std::vector<Binding> binding;
  ending_ = {};
  for (const auto& [name, collection] : view.collections) {
    ending_ = {std::max(ending_.at, collection.ending.at), ending_.fenced && collection.ending.fenced};
    for (const Rules* rules : collection.binding_rules())
      binding.push_back({collection.id, *rules, collection.rules && rules == &*collection.rules});
  }
  if (binding == binding_) return;
  std::map<CollectionId, std::array<std::vector<Binding>, 2>> then_and_now;
  for (Binding& one : binding_) then_and_now[one.collection][0].push_back(std::move(one));
  for (const Binding& one : binding) then_and_now[one.collection][1].push_back(one);
  for (const auto& [collection, both] : then_and_now) {
    if (both[0] == both[1]) continue;
    rulings_.erase(collection);
    for (const Binding& one : both | std::views::join) {
      if (!one.rules.joints.empty()) rulings_.clear();
      for (const CollectionId other : one.rules.others()) rulings_.erase(other);
    }
  }
  binding_ = std::move(binding);
  ++edition_;
}

uint64_t RuleBook::edition(const CatalogView& view) {
  follow(view);
  return edition_;
}

Ending RuleBook::last_ending(const CatalogView& view) {
  follow(view);
  return ending_;
}

std::shared_ptr<const Ruling> RuleBook::of(const CatalogView& view, CollectionId collection) {
  if (!view.definitions.revised.contains(collection)) return nullptr;
  follow(view);
  const auto [ruling, is_new] = rulings_.try_emplace(collection);
  if (is_new) ruling->second = compile(view, collection);
  return ruling->second;
}

std::shared_ptr<const rules::Filler> RuleBook::filler(const CatalogView& view, CollectionId collection) {
  static const auto idle = std::make_shared<const rules::Filler>();
  const std::shared_ptr<const Ruling> ruling = of(view, collection);
  return ruling && ruling->filler ? ruling->filler : idle;
}

}  // namespace varde
