#include "api/auth/grants.h"

#include "api/access.h"
#include "api/collection/crs.h"
#include "api/names.h"

namespace varde::api {
namespace {

using Role = Account::Role;

constexpr size_t kMostGrantBytes = 16 << 10;

Result<Account::Grant> parse_grant(const JsonObject& object) {
  const auto* const role = std::ranges::find(kRoles, TRY(object.require<std::string_view>("role")));
  if (role == kRoles.end()) return fail(Errc::invalid, "\"role\" is one of {}", fmt::join(kRoles, ", "));
  Account::Grant grant{static_cast<Role>(role - kRoles.begin()),
                       TRY(object.find<std::vector<std::string>>("collections")),
                       TRY(object.find<Box>("area"))};
  if (grant.collections) std::ranges::sort(*grant.collections);
  return grant;
}

}  // namespace

Status check_sound(const AccountGrants& grants) {
  if (encode(grants).size() > kMostGrantBytes)
    return fail(Errc::too_large, "an account's or a group's grants may take {} KB", kMostGrantBytes >> 10);
  for (const auto& [role, collections, area] : grants) {
    if (role > Role::admin) return Error{Errc::invalid, "a grant has an unknown role"};
    if (area && role != Role::editor)
      return Error{Errc::invalid, R"("area" limits writing, and goes only with the role editor)"};
    TRY(check_degrees(area, "area"));
    if (!collections) continue;
    if (collections->empty() || !std::ranges::is_sorted(*collections))
      return Error{Errc::invalid, R"("collections" must name some; leave it out for all)"};
    for (const std::string& name : *collections) TRY(check_collection_name(name));
  }
  return Done{};
}

Result<AccountGrants> parse_grants(const JsonObject& body) {
  AccountGrants grants;
  if (TRY(body.find<JsonElement>("role")) || TRY(body.find<JsonElement>("collections")) ||
      TRY(body.find<JsonElement>("area")))
    grants.push_back(TRY(parse_grant(body)));
  if (const auto list = TRY(body.find<JsonArray>("grants"))) {
    for (const JsonElement one : *list)
      grants.push_back(
          TRY(parse_grant(TRY(JsonObject::of(one, "a grant", {"role", "collections", "area"})))));
  }
  TRY(check_sound(grants));
  return grants;
}

JsonText describe_grants(const AccountGrants& grants) {
  return JsonText::array_of(grants, [](const Account::Grant& grant) {
    return JsonText::object(
        {{"role", name_of(grant.role)}, {"collections", grant.collections}, {"area", grant.area}});
  });
}

}  // namespace varde::api
