#include "db/rule_book.h"

#include "base/effort.h"

namespace varde {
namespace {

std::shared_ptr<const Ruling> compile(const CatalogView& view, CollectionId id) {
  charge(20ns * view.collections.size());
  Ruling ruling;
  for (const auto& [name, collection] : view.collections) {
    for (const Rules* rules : collection.binding_rules()) {
      if (rules->not_crossed_by.contains(id)) ruling.obstacles.insert(collection.id);
      if (collection.id != id) continue;
      ruling.schemas.push_back(schema_of(*rules));
      ruling.no_overlap |= rules->no_overlap;
      ruling.crossers.insert(rules->not_crossed_by.begin(), rules->not_crossed_by.end());
    }
  }
  if (ruling.schemas.empty() && ruling.obstacles.empty()) return nullptr;
  return std::make_shared<const Ruling>(std::move(ruling));
}

}  // namespace

rules::Schema schema_of(const Rules& rules) {
  Result<rules::Schema> schema = rules::Schema::compile(rules.properties, rules.keywords);
  VARDE_CHECK(schema);
  return *std::move(schema);
}

std::shared_ptr<const Ruling> RuleBook::of(const CatalogView& view, CollectionId collection) {
  if (!view.definitions.revised.contains(collection)) return nullptr;
  if (revision_ != view.definitions.revision) rulings_.clear();
  revision_ = view.definitions.revision;
  const auto [ruling, is_new] = rulings_.try_emplace(collection);
  if (is_new) ruling->second = compile(view, collection);
  return ruling->second;
}

}  // namespace varde
