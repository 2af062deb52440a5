#include "catalog/state/access_commands.h"

#include "base/hash.h"

namespace varde::catalog {
namespace {

Status change(AccessPolicy& policy, const AccessChange::SetGroup& set) {
  if (!set.grants) {
    if (policy.groups.erase(set.name) == 0) return fail(Errc::not_found, "there is no group '{}'", set.name);
    return Done{};
  }
  if (policy.groups.size() >= kMaxGroups && !policy.groups.contains(set.name))
    return fail(Errc::too_large, "a cluster may have {} groups at most", kMaxGroups);
  policy.groups[set.name] = *set.grants;
  return Done{};
}

Status change(AccessPolicy& policy, const AccessChange::SetIssuer& set) {
  policy.issuer = set.issuer;
  return Done{};
}

Status change(AccessPolicy& policy, const AccessChange::SetKeys& set) {
  if (!policy.issuer || policy.issuer->url != set.url) return Error{Errc::stale};
  if (set.replaces && set.replaces != hash64(policy.issuer->keys)) return Error{Errc::stale};
  policy.issuer->keys = set.keys;
  return Done{};
}

}  // namespace

void note_changed_rights(CatalogView& view) {
  if (view.format >= kRightsFormat) view.rights_edition = view.edition + 1;
}

Result<uint64_t> run(CatalogState& state, const command::SetAccount& set) {
  auto& accounts = state.view.accounts;
  if (!set.account) {
    if (accounts.erase(set.name) == 0) return fail(Errc::not_found, "there is no account '{}'", set.name);
    note_changed_rights(state.view);
    return 0;
  }
  if (accounts.size() >= kMaxAccounts && !accounts.contains(set.name)) {
    return fail(Errc::too_large, "a cluster may have {} accounts at most", kMaxAccounts);
  }
  if (!accounts.insert_or_assign(set.name, *set.account).second) note_changed_rights(state.view);
  return 0;
}

Result<uint64_t> run(CatalogState& state, const AccessChange& access) {
  TRY(std::visit([&](const auto& set) { return change(state.view.access, set); }, access.change));
  note_changed_rights(state.view);
  return 0;
}

}  // namespace varde::catalog
