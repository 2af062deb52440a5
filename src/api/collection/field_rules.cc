#include "api/collection/field_rules.h"

#include "api/access.h"
#include "api/collection/indexes.h"
#include "api/http/first_steps.h"
#include "catalog/state/collections.h"
#include "coordinator/context.h"
#include "map/feature/json.h"
#include "map/rules/filler.h"

namespace varde::api {
namespace {

constexpr std::array<std::string_view, 3> kActions{"refuse", "clear", "cascade"};
constexpr size_t kMostReferences = 8;

bool is_generated(const Filling& filling) { return filling.kind != Filling::Kind::by_default; }

// These have each one's index, and whether that must be unique.
std::vector<Index> indexes_needed_by(const Rules& rules) {
  std::vector<Index> needed;
  for (const Filling& filling : rules.fillings) {
    if (filling.kind == Filling::Kind::uuid) needed.push_back({{filling.field}, true});
  }
  for (const Reference& reference : rules.references) needed.push_back({{reference.field}, false});
  return needed;
}

Result<Reference> parse_reference(const Call& call, std::string_view field, JsonElement element,
                                  const Collection& collection, const Rules& known) {
  const JsonObject given = TRY(JsonObject::of(element, "a reference", {"collection", "key", "onDelete"}));
  const auto name = TRY(given.require<std::string_view>("collection"));
  const auto key = TRY(given.find<std::string_view>("key"));
  if (key && key->empty())
    return Error{Errc::invalid, R"("key" must name a field, or be left out for the id)"};
  const auto* const action =
      std::ranges::find(kActions, TRY(given.find<std::string_view>("onDelete")).value_or("refuse"));
  if (action == kActions.end())
    return Error{Errc::invalid, R"("onDelete" must be "refuse", "clear" or "cascade")"};
  Reference reference{std::string(field), Reference::kItself, std::string(key.value_or("")),
                      static_cast<Reference::OnDelete>(action - kActions.begin())};
  if (name == collection.name) return reference;
  const Collection target = TRY(find_collection(call, name));
  reference.target = target.id;
  // The rule binds the writers of the target too.
  if (std::ranges::count(known.references, reference) == 0)
    TRY(require_role(call.session, Account::Role::editor, name));
  TRY(catalog::check_key(reference, target));
  return reference;
}

// As a merge patch: null takes one away, and those that it leaves out stay.
Result<std::vector<Reference>> amended_references(const Call& call, JsonElement given,
                                                  const Collection& collection, const Rules& known) {
  simdjson::dom::object members;
  if (given.get(members) != simdjson::SUCCESS)
    return Error{Errc::invalid, R"("references" must be like {"road_id": {"collection": "roads"}})"};
  std::vector<Reference> references = known.references;
  for (const auto& member : members) {
    std::erase_if(references, [&](const Reference& one) { return one.field == member.key; });
    if (!member.value.is_null())
      references.push_back(TRY(parse_reference(call, member.key, member.value, collection, known)));
    if (references.size() > 2 * kMostReferences) break;
  }
  if (references.size() > kMostReferences)
    return fail(Errc::too_large, "a collection may have {} references at most", kMostReferences);
  std::ranges::sort(references, {}, &Reference::field);
  return references;
}

Status check_reference(const Reference& reference, const Rules& rules, const Collection& collection) {
  const auto refusal = [&](std::string_view complaint) {
    return fail(Errc::unprocessable, "the reference {} {}", json::excerpt(reference.field), complaint);
  };
  const auto filling = std::ranges::find(rules.fillings, reference.field, &Filling::field);
  if (filling != rules.fillings.end() && is_generated(*filling))
    return refusal("cannot be a generated field");
  if (reference.on_delete == Reference::OnDelete::clear) {
    bool is_required = false;
    if (const BytesView required = json::find(rules.keywords, R"("required")"); required.starts_with('['))
      json::for_each_element(required,
                             [&](BytesView name) { is_required |= name == json::quote(reference.field); });
    if (is_required) return refusal("cannot be cleared, since the schema requires it");
  }
  if (reference.target != Reference::kItself || reference.key.empty()) return Done{};
  const Index key{{reference.key}, true};
  const bool stands =
      collection.id == 0 || (collection.rules && std::ranges::count(collection.rules->indexes, key) > 0);
  if (stands && std::ranges::count(rules.indexes, key) > 0) return Done{};
  return refusal(
      fmt::format("needs the collection to have the unique key {} already", json::excerpt(reference.key)));
}

Status check_fillings(const Rules& rules, const Collection& collection) {
  const std::vector<Filling> standing = collection.rules.value_or(Rules{}).fillings;
  for (const Filling& filling : rules.fillings) {
    const auto earlier = std::ranges::find(standing, filling.field, &Filling::field);
    if (earlier != standing.end() && is_generated(*earlier) && is_generated(filling) &&
        earlier->kind != filling.kind)
      return fail(Errc::unprocessable, "{} is generated otherwise: end that first",
                  json::excerpt(filling.field));
    if (is_generated(filling) || rules.only_indexes) continue;
    const Bytes key = json::quote(filling.field), stored = TRY(make_feature({}, rules.properties));
    json::ObjectWriter definition, sample;
    definition.add({key, json::find(Feature(stored).properties(), key)});
    sample.add({key, filling.value});
    const Bytes feature = TRY(make_feature({}, sample.finish()));
    if (const auto fault = TRY(rules::Schema::compile(definition.finish(), "")).check(Feature(feature)))
      return fail(Errc::unprocessable, "a default breaks the schema: {}", fault->detail);
  }
  return Done{};
}

Status add_needed_indexes(const JsonObject& body, Rules& rules) {
  for (const Index& needed : indexes_needed_by(rules)) {
    const auto known = std::ranges::find(rules.indexes, needed.fields, &Index::fields);
    if (known != rules.indexes.end()) {
      known->unique |= needed.unique;
      continue;
    }
    if (TRY(drops_index(body, needed.fields))) {
      return fail(Errc::unprocessable,
                  "the index of {} is needed, since that is a reference or a generated UUID",
                  json::excerpt(needed.fields.front()));
    }
    rules.indexes.push_back(needed);
  }
  return check_indexes(rules.indexes);
}

// A node of 0.5.0 could not decode or compile them.
Task<Status> await_upgrade(Call& call, const Rules& rules) {
  const auto has_labels = [](const Bytes& schema) { return schema.find(R"("oneOf":)") != Bytes::npos; };
  if (call.catalog.format() >= kFieldRulesFormat ||
      (rules.fillings.empty() && rules.references.empty() && !has_labels(rules.properties) &&
       !has_labels(rules.keywords)))
    co_return Done{};
  CO_TRY(harmless(co_await call.catalog.refresh(call.deadline())));
  if (call.catalog.format() >= kFieldRulesFormat) co_return Done{};
  co_return Error{Errc::unavailable,
                  "defaults, generated fields, labelled codes and references need every node to be upgraded; "
                  "see `varde status`"};
}

}  // namespace

std::vector<JsonText::Member> describe_field_rules(const Call& call, const Collection& collection,
                                                   const Rules& rules) {
  json::ObjectWriter defaults, generated, references;
  for (const Filling& one : rules.fillings) {
    if (is_generated(one)) {
      generated.add({json::quote(one.field), json::quote(rules::name_of(one.kind))});
    } else {
      defaults.add({json::quote(one.field), one.value});
    }
  }
  for (const auto& [field, id, key, on_delete] : rules.references) {
    const Collection* target =
        id == Reference::kItself ? &collection : call.catalog.view().collection_with(id);
    if (target == nullptr || !call.session.may_read(target->name)) continue;
    references.add(
        {json::quote(field), JsonText::object({{"collection", target->name},
                                               {"key", unless_empty(key)},
                                               {"onDelete", kActions.at(static_cast<size_t>(on_delete))}})
                                 .text()});
  }
  const auto unless_none = [](json::ObjectWriter& object) {
    Bytes text = object.finish();
    return text == "{}" ? JsonText() : JsonText::raw(std::move(text));
  };
  return {{"defaults", unless_none(defaults)},
          {"generated", unless_none(generated)},
          {"references", unless_none(references)}};
}

Task<Status> amend_field_rules(Call& call, const JsonObject& body, const Collection& collection,
                               const Description& description, const Rules& known, Rules& rules) {
  rules.fillings = known.fillings;
  if (CO_TRY(body.find<JsonElement>("schema")))
    rules.fillings = CO_TRY(rules::fillings_in(description.properties, description.storage.geographic));
  rules.references = known.references;
  if (const std::optional<JsonElement> given = CO_TRY(body.find<JsonElement>("references"))) {
    const auto amend = [&] { return amended_references(call, *given, collection, known); };
    rules.references = CO_TRY(co_await look_up(call, amend));
  }
  CO_TRY(add_needed_indexes(body, rules));
  if (rules.fillings != known.fillings || rules.properties != known.properties)
    CO_TRY(check_fillings(rules, collection));
  for (const Reference& reference : rules.references) CO_TRY(check_reference(reference, rules, collection));
  co_return co_await await_upgrade(call, rules);
}

bool ends_field_rules(const Rules& wanted, const Rules& known) {
  const auto ends = [&](const Filling& one) {
    return is_generated(one) && std::ranges::count(wanted.fillings, one) == 0;
  };
  return std::ranges::any_of(known.fillings, ends) ||
         std::ranges::any_of(known.references, [&](const Reference& one) {
           return std::ranges::count(wanted.references, one) == 0;
         });
}

bool has_sound_field_rules(const Rules& rules) {
  const auto is_sound = [](const Filling& one) {
    if (one.kind > Filling::Kind::area || !simdjson::validate_utf8(one.field)) return false;
    const Bytes object = fmt::format(R"({{"":{}}})", one.value);
    const Result<Bytes> stored = make_feature({}, object);
    return is_generated(one) || (stored && json::find(Feature(*stored).properties(), R"("")") == one.value);
  };
  const auto is_indexed = [&](const Index& needed) {
    const auto index = std::ranges::find(rules.indexes, needed.fields, &Index::fields);
    return index != rules.indexes.end() && (index->unique || !needed.unique);
  };
  return std::ranges::all_of(rules.fillings, is_sound) &&
         std::ranges::all_of(indexes_needed_by(rules), is_indexed) &&
         rules.references.size() <= kMostReferences &&
         std::ranges::all_of(rules.references, [](const Reference& one) {
           return one.on_delete <= Reference::OnDelete::cascade && simdjson::validate_utf8(one.key);
         });
}

}  // namespace varde::api
