#include "api/collection/rules.h"

#include "api/access.h"
#include "api/collection/field_rules.h"
#include "api/collection/indexes.h"
#include "api/routes.h"
#include "coordinator/backup/manifest.h"
#include "coordinator/rules/suspect.h"
#include "shard/protocol/pedigree.h"

namespace varde::api {
namespace {

constexpr size_t kMostCrossers = 32;
constexpr Duration kTimeToAnswer = 3s;  // Of a request's own, for what follows the wait for a check.

std::vector<JsonText::Member> members_of(const Violation::Culprit& culprit) {
  return {{"collection", culprit.collection}, {"id", JsonText::raw(culprit.id)}, {"write", culprit.write}};
}

// A writer must learn that something is in the way, but not what.
Violations as_shown_to(const Session& session, Violations violations) {
  for (Violation& violation : violations) {
    const auto is_hidden = [&](const Violation::Culprit& one) { return !session.may_read(one.collection); };
    if (violation.junction && std::erase_if(violation.junction->features, is_hidden) > 0) {
      violation.other.reset();
      violation.detail = fmt::format(
          "{}: its end leaves a junction that has a feature which you may not read. If that is meant, part "
          "the "
          "ends there with the token {:016x}",
          varde::describe(violation.feature), violation.junction->token);
    }
    if (!violation.other) continue;
    if (!session.may_read(violation.feature.collection)) std::swap(violation.feature, *violation.other);
    if (session.may_read(violation.other->collection)) continue;
    violation.other.reset();
    const bool refers = violation.rule == Violation::Rule::reference;
    if (refers) violation.field.clear();
    violation.detail = varde::describe(violation.feature) +
                       (refers ? ": a reference ties it to" : ": its geometry meets") +
                       " a feature that you may not read";
  }
  std::erase_if(violations, [&](const Violation& one) { return !session.may_read(one.feature.collection); });
  return violations;
}

JsonText junction_of(const Violation::Junction& junction) {
  const auto text_of = [](const Violation::Culprit& one) { return JsonText::object(members_of(one)); };
  const std::string at =
      fmt::format("[{},{}]", std::bit_cast<double>(junction.x), std::bit_cast<double>(junction.y));
  return JsonText::object({{"at", JsonText::raw(at)},
                           {"token", format_hex(junction.token)},
                           {"features", JsonText::array_of(junction.features, text_of)}});
}

JsonText list_of(const Call& call, const Violations& violations) {
  return JsonText::array_of(as_shown_to(call.session, violations), [](const Violation& violation) {
    constexpr std::array<std::string_view, 9> kRules{"schema",    "geometryType", "validity",
                                                     "noOverlap", "notCrossedBy", "unique",
                                                     "reference", "generated",    "joints"};
    std::vector<JsonText::Member> members = members_of(violation.feature);
    members.insert(members.end(),
                   {{"field", violation.field},
                    {"rule", kRules.at(static_cast<size_t>(violation.rule))},
                    {"other", violation.other ? JsonText::object(members_of(*violation.other)) : JsonText()},
                    {"junction", violation.junction ? junction_of(*violation.junction) : JsonText()},
                    {"detail", violation.detail}});
    return JsonText::object(members);
  });
}

std::vector<JsonText::Member> describe(const Call& call, const Collection& collection, const Rules& rules) {
  const auto name_of = [&](CollectionId id) {
    const Collection* lines =
        id == Reference::kItself ? &collection : call.catalog.view().collection_with(id);
    return lines != nullptr && call.session.may_read(lines->name) ? JsonText(lines->name) : JsonText();
  };
  std::vector<JsonText::Member> members = describe_field_rules(call, collection, rules);
  members.emplace(members.begin(), "indexes", describe_indexes(rules.indexes));
  if (rules.only_indexes) return members;
  members.insert(members.end(), {{"enforce", true},
                                 {"noOverlap", rules.no_overlap},
                                 {"notCrossedBy", JsonText::array_of(rules.not_crossed_by, name_of)}});
  if (!rules.joints.empty()) members.emplace_back("joints", JsonText::array_of(rules.joints, name_of));
  return members;
}

// Those that stand, or will unless the features are against them.
std::optional<Rules> latest_rules(const Collection& collection) {
  return is_being_checked(collection) ? collection.proposal->rules : collection.rules;
}

Result<std::set<CollectionId>> find_lines(const Call& call, std::string_view rule,
                                          const std::vector<std::string>& names, const Collection& own,
                                          const std::set<CollectionId>& known) {
  if (names.size() > kMostCrossers)
    return fail(Errc::too_large, R"("{}" may name {} collections at most)", rule, kMostCrossers);
  // The caller was not shown those that it may not read, so it has not left them out.
  std::set<CollectionId> ids = known;
  std::erase_if(ids, [&](CollectionId id) {
    const Collection* lines = call.catalog.view().collection_with(id);
    return lines == nullptr || call.session.may_read(lines->name);
  });
  for (const std::string& name : names) {
    if (name == own.name) return fail(Errc::unprocessable, R"("{}" must name other collections)", rule);
    const Dataset lines = TRY(find_dataset(call, name));
    // The rule binds the writers of the lines too.
    if (!known.contains(lines.id)) TRY(require_role(call.session, Account::Role::editor, name));
    if (lines.storage.epsg != Dataset::of(own).storage.epsg)
      return fail(Errc::unprocessable, R"("{}" needs '{}' to have the same storageCrs)", rule, name);
    ids.insert(lines.id);
  }
  return ids;
}

Task<Result<std::set<CollectionId>>> find_joined(Call& call, std::vector<std::string> names,
                                                 const Collection& own, const std::set<CollectionId>& known) {
  const bool is_wanted = !names.empty();
  std::erase(names, own.name);
  std::set<CollectionId> ids =
      CO_TRY(co_await look_up(call, [&] { return find_lines(call, "joints", names, own, known); }));
  if (is_wanted || !ids.empty()) ids.insert(Reference::kItself);
  co_return ids;
}

// What the body leaves out stays as it was.
Task<Result<std::optional<Rules>>> wanted_rules(Call& call, const JsonObject& body,
                                                const Collection& collection, Description description) {
  std::optional<Rules> latest = latest_rules(collection);
  const Rules known = latest.value_or(Rules{});
  const std::vector<Index> indexes = CO_TRY(amended_indexes(body, known.indexes));
  if (latest && latest->only_indexes) latest.reset();
  const auto no_overlap = CO_TRY(body.find<bool>("noOverlap"));
  const auto crossers = CO_TRY(body.find<std::vector<std::string>>("notCrossedBy"));
  const auto joints = CO_TRY(body.find<std::vector<std::string>>("joints"));
  if (!CO_TRY(body.find<bool>("enforce")).value_or(latest.has_value())) {
    if (no_overlap == true || (crossers && !crossers->empty()))
      co_return Error{Errc::unprocessable, R"("noOverlap" and "notCrossedBy" need "enforce": true)"};
    if (joints && !joints->empty()) co_return Error{Errc::unprocessable, R"("joints" needs "enforce": true)"};
    Rules rest{.indexes = indexes, .only_indexes = true};
    CO_TRY(co_await amend_field_rules(call, body, collection, description, known, rest));
    co_return rest == Rules{.only_indexes = true} ? std::nullopt : std::optional(std::move(rest));
  }
  Rules rules = latest.value_or(Rules{});
  rules.indexes = indexes;
  if (!latest || CO_TRY(body.find<JsonElement>("schema"))) {
    if (!description.properties.empty() && description.keywords.empty())
      co_return Error{
          Errc::unprocessable,
          R"(an earlier version stored this schema, and may have dropped keywords such as "required": )"
          R"(send "schema" again with "enforce")"};
    rules.properties = description.properties;
    rules.keywords = description.keywords == Description::kNoKeywords ? "" : description.keywords;
    CO_TRY(rules::Schema::compile(rules.properties, rules.keywords));
  }
  rules.no_overlap = no_overlap.value_or(rules.no_overlap);
  if (crossers)
    rules.not_crossed_by = CO_TRY(co_await look_up(
        call, [&] { return find_lines(call, "notCrossedBy", *crossers, collection, known.not_crossed_by); }));
  if (joints) rules.joints = CO_TRY(co_await find_joined(call, *joints, collection, known.joints));
  CO_TRY(co_await amend_field_rules(call, body, collection, description, known, rules));
  co_return rules;
}

// Of two schemas it cannot tell which is the stricter.
bool may_loosen(const std::optional<Rules>& wanted, const Rules& known) {
  const auto is_given_up = [&](const Index& index) {
    return index.unique && (!wanted || std::ranges::count(wanted->indexes, index) == 0);
  };
  if (std::ranges::any_of(known.indexes, is_given_up) || ends_field_rules(wanted.value_or(Rules{}), known))
    return true;
  if (known.only_indexes) return false;
  return !wanted || wanted->only_indexes || wanted->properties != known.properties ||
         wanted->keywords != known.keywords || (known.no_overlap && !wanted->no_overlap) ||
         !std::ranges::includes(wanted->not_crossed_by, known.not_crossed_by) ||
         !std::ranges::includes(wanted->joints, known.joints);
}

Error only_admins() {
  return {Errc::forbidden,
          "only an admin may end a rule or a unique key, or change a schema that is enforced"};
}

Proposal proposal_of(Call& call, Rules rules) { return {call.env.random().next(), std::move(rules)}; }

// Leaves the collection as it was before a proposal that has failed.
Task<> withdraw(Call& call, Collection collection, Instant deadline) {
  Collection wanted = collection;
  wanted.proposal.reset();
  std::ignore = co_await call.catalog.redefine_collection(std::move(collection), std::move(wanted), deadline);
}

}  // namespace

std::vector<JsonText::Member> describe_rules(const Call& call, const Collection& collection) {
  std::vector<JsonText::Member> members;
  if (collection.rules) members = describe(call, collection, *collection.rules);
  if (const std::optional<Proposal>& proposal = collection.proposal) {
    std::vector<JsonText::Member> proposed = describe(call, collection, proposal->rules);
    proposed.emplace_back("state", proposal->pending() ? "checking" : "refused");
    if (!proposal->pending()) proposed.emplace_back("violations", list_of(call, proposal->violations));
    members.emplace_back("proposedRules", JsonText::object(proposed));
  }
  return members;
}

HttpResponse refuse_violations(const Call& call, const Violations& violations) {
  const Violations shown = as_shown_to(call.session, violations);
  return problem(
      422, "unprocessable",
      shown.empty() ? "it breaks a rule of a collection that you may not read" : refusal_of(shown).detail,
      {{"violations", list_of(call, shown)}});
}

Reply list_violations(Call& call) {
  const Violations violations = CO_TRY(co_await call.database.violations(call.session, call.workspace));
  co_return respond(200, JsonText::object({{"violations", list_of(call, violations)}}));
}

Task<Status> add_rules(Call& call, const JsonObject& body, Collection& wanted) {
  if (CO_TRY(body.find<JsonElement>("notCrossedBy")) || CO_TRY(body.find<JsonElement>("references")) ||
      CO_TRY(body.find<JsonElement>("joints")))
    CO_TRY(harmless(co_await call.catalog.refresh(call.deadline())));
  wanted.rules = CO_TRY(co_await wanted_rules(call, body, wanted, Description::of(wanted)));
  // The writers of the other collections must first hear of it.
  if (wanted.rules && !wanted.rules->others().empty()) {
    wanted.proposal = proposal_of(call, *wanted.rules);
    wanted.rules->forget_others();
  }
  co_return Done{};
}

Task<Result<Collection>> await_rules(Call& call, Collection collection, Instant deadline) {
  if (!is_being_checked(collection)) co_return std::move(collection);
  co_await call.database.settle_proposal(collection.id, collection.proposal->id, deadline - kTimeToAnswer);
  co_return find_collection(call, collection.id);
}

Task<Result<Asked>> change_rules(Call& call, const JsonObject& body, Collection& collection,
                                 Description description, Instant deadline) {
  const bool is_asked = CO_TRY(body.find<bool>("enforce")) || CO_TRY(body.find<bool>("noOverlap")) ||
                        CO_TRY(body.find<JsonElement>("notCrossedBy")) ||
                        CO_TRY(body.find<JsonElement>("references")) ||
                        CO_TRY(body.find<JsonElement>("joints")) ||
                        CO_TRY(body.find<JsonElement>("schema")) || concerns_indexes(body);
  if (!is_asked) co_return Asked{};
  const std::optional<Rules> rules = CO_TRY(co_await wanted_rules(call, body, collection, description));
  // What the request asks for by itself, without another's proposal.
  Collection standing = collection;
  standing.proposal.reset();
  Result<std::optional<Rules>> own = rules;
  if (is_being_checked(collection)) own = co_await wanted_rules(call, body, standing, description);
  const auto are_obeyed_already = [&](const std::optional<Rules>& wanted) {
    return !wanted || !may_loosen(collection.rules, *wanted);
  };
  if (is_being_checked(collection) && rules == collection.proposal->rules) {
    // It shares the proposal's fate only if it needs some of that check.
    if (!own || !are_obeyed_already(*own)) co_return Asked{collection.proposal->id, rules};
    standing.rules = *own;
    if (CO_TRY(body.find<JsonElement>("schema")) && is_to_enforce(standing) != is_to_enforce(collection))
      co_return Asked{collection.proposal->id, rules};
    if (collection.rules && may_loosen(*own, *collection.rules) && !call.session.admin)
      co_return only_admins();
    collection.rules = *own;
    co_return Asked{};
  }
  const auto loosens = [&](const Rules* known) { return may_loosen(rules, *known); };
  if (!call.session.admin && std::ranges::any_of(collection.binding_rules(), loosens))
    co_return only_admins();
  if (are_obeyed_already(rules) && are_obeyed_already(CO_TRY(own))) {
    collection.rules = *own;  // Nothing of a proposal that it calls off may remain.
    collection.proposal.reset();
    co_return Asked{};
  }
  // A refusal of these rules must not take the others with it.
  if (is_being_checked(collection)) {
    if (!is_being_checked(CO_TRY(co_await await_rules(call, collection, deadline))))
      co_return Error{Errc::stale};
    co_return Error{Errc::unavailable,
                    "other rules of this collection are being checked: ask again when that has ended"};
  }
  collection.proposal = proposal_of(call, *rules);
  co_return Asked{collection.proposal->id, rules, /*is_first=*/true};
}

Task<Result<Violations>> await_verdict(Call& call, CollectionId id, Asked asked, Instant deadline) {
  if (asked.proposal == 0) co_return Violations();
  co_await call.database.settle_proposal(id, asked.proposal, deadline - kTimeToAnswer);
  const Collection collection = CO_TRY(find_collection(call, id));
  if (collection.proposal && collection.proposal->id == asked.proposal) {
    // Whoever asked first may be watching for the refusal, so no other takes it away.
    if (asked.is_first && !is_being_checked(collection)) co_await withdraw(call, collection, deadline);
    co_return collection.proposal->violations;
  }
  const KeyedRequest* record = call.keyed ? call.catalog.view().request_with(call.keyed->digest) : nullptr;
  if (record == nullptr && call.earlier) record = &*call.earlier;  // A shard has it.
  if (record == nullptr)
    co_return collection.rules == asked.rules ? Result<Violations>(Violations()) : Error{Errc::stale};
  if (record->refusal && record->violations.empty()) co_return *record->refusal;
  co_return record->violations;
}

Result<HttpResponse> refusal_in(const Call& call, const KeyedRequest& record) {
  if (record.violations.empty()) return *record.refusal;
  for (const auto& [name, collection] : call.catalog.view().collections) {
    if (collection.proposal && collection.proposal->id == record.proposal)
      return refuse_violations(call, collection.proposal->violations);
  }
  return refuse_violations(call, record.violations);
}

bool is_to_enforce(const Collection& collection) {
  const std::optional<Rules> latest = latest_rules(collection);
  return latest && !latest->only_indexes;
}

bool has_sound_rules(const Collection& collection) {
  const auto is_sound = [&](const Rules& rules) {
    return is_minified_object(rules.properties) && is_minified_object(rules.keywords) &&
           rules::Schema::compile(rules.properties, rules.keywords);
  };
  const auto binds = [&](const Rules* rules) {
    return is_sound(*rules) && rules->not_crossed_by.size() <= kMostCrossers &&
           rules->joints.size() <= kMostCrossers + 1 && check_indexes(rules->indexes) &&
           has_sound_field_rules(*rules);
  };
  return std::ranges::all_of(collection.binding_rules(), binds) &&
         (!collection.proposal || are_sound(collection.proposal->violations));
}

}  // namespace varde::api
