#include "coordinator/rules/suspect.h"

#include "map/feature/json.h"
#include "map/rules/filler.h"

namespace varde {
namespace {

using Faults = std::vector<std::pair<SharedSuspect, rules::Fault>>;

Faults find_faults(std::span<const SharedSuspect> suspects, bool are_unfilled) {
  Faults faults;
  for (const SharedSuspect& suspect : suspects) {
    spend({});
    std::optional<rules::Fault> fault;
    for (const rules::Schema& schema : suspect->ruling->schemas) {
      if (!fault) fault = schema.check(suspect->feature(), suspect->former_properties);
    }
    if (!fault && are_unfilled && suspect->ruling->filler)
      fault = suspect->ruling->filler->check(suspect->feature());
    if (fault) faults.emplace_back(suspect, *std::move(fault));
  }
  return faults;
}

Violation::Rule rule_of(rules::Fault::Kind kind) {
  using enum Violation::Rule;
  if (kind == rules::Fault::Kind::schema) return schema;
  if (kind == rules::Fault::Kind::generated) return generated;
  return kind == rules::Fault::Kind::geometry_type ? geometry_type : validity;
}

}  // namespace

Violation::Culprit culprit_of(const CatalogView& view, const Suspect& suspect) {
  return culprit_of(view, suspect.key, suspect.feature().client_id(), suspect.new_id, suspect.write);
}

Violation::Culprit culprit_of(const CatalogView& view, const FeatureKey& key, BytesView client_id,
                              bool new_id, std::optional<uint32_t> write) {
  const Collection* collection = view.collection_with(key.collection);
  Bytes id(client_id);
  if (id.empty() && !new_id) id = json::quote(format_id(key.id));
  return {collection != nullptr ? collection->name : "", std::move(id), write};
}

std::string describe(const Violation::Culprit& culprit) {
  if (culprit.id.empty()) return fmt::format("a new feature of '{}'", culprit.collection);
  return fmt::format("feature {} of '{}'", culprit.id, culprit.collection);
}

Error refusal_of(const Violations& violations) {
  const Violation& first = violations.front();
  std::string detail = first.detail;
  if (first.feature.write) detail = fmt::format("write {}: {}", *first.feature.write, detail);
  if (violations.size() > 1) {
    detail += fmt::format("; and {}{} more", violations.size() == kMostViolations ? "at least " : "",
                          violations.size() - 1);
  }
  return {Errc::unprocessable, std::move(detail)};
}

Task<Status> check_each(const Context& context, std::vector<SharedSuspect> suspects, Instant deadline,
                        Violations& violations, bool are_unfilled) {
  Duration cost{};
  for (const SharedSuspect& suspect : suspects) {
    for (const rules::Schema& schema : suspect->ruling->schemas) cost += schema.cost(suspect->feature());
    if (are_unfilled && suspect->ruling->filler) cost += suspect->ruling->filler->cost(suspect->feature());
  }
  if (!is_too_long(context.env, cost)) charge(cost);
  auto job = [suspects = std::move(suspects), are_unfilled]() -> Result<Faults> {
    return find_faults(suspects, are_unfilled);
  };
  Faults faults =
      CO_TRY(co_await Reader(context, deadline).while_wanted(run_whole(context.env, cost, std::move(job))));
  for (auto& [suspect, fault] : faults) {
    if (violations.size() == kMostViolations) break;
    Violation::Culprit culprit = culprit_of(context.catalog.view(), *suspect);
    std::string detail = fmt::format("{}: {}", describe(culprit), fault.detail);
    violations.push_back(
        {rule_of(fault.kind), std::move(culprit), std::move(fault.field), {}, std::move(detail)});
  }
  co_return Done{};
}

}  // namespace varde
