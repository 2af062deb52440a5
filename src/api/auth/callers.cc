#include "api/auth/callers.h"

#include "api/collection/dataset.h"
#include "api/names.h"

namespace varde::api {
namespace {

using Role = Account::Role;

constexpr size_t kLongestOwnToken = 100;  // A name, a dot and 32 digits. Any signed JWT is longer.

uint32_t storage_of(const Collection& collection) { return Dataset::of(collection).storage.epsg; }

}  // namespace

Caller Callers::holding(std::string_view name, Account::Holdings holdings, Timestamp expires) {
  const auto& groups = services_.catalog.view().access.groups;
  AccountGrants& grants = holdings.grants;
  const auto join = [&](std::string_view group) {
    if (const auto found = groups.find(group); found != groups.end())
      grants.insert(grants.end(), found->second.begin(), found->second.end());
  };
  for (const std::string& group : holdings.groups) {
    if (group != kAnonymousGroup) join(group);
  }
  Caller caller{.name = std::string(name), .is_guest = grants.empty(), .expires = expires};
  join(kAnonymousGroup);
  for (const Account::Grant& grant : grants) caller.role = std::max(caller.role, grant.role);
  std::shared_ptr<const Rights>& rights = rights_[encode(grants)];
  if (!rights) rights = std::make_shared<const Rights>(std::move(grants), storage_of);
  if (!rights->has(caller.role, std::nullopt)) caller.rights = rights;
  return caller;
}

Caller Callers::of(std::string_view name, const Account& account) {
  const Timestamp expires = account.expires.value_or(kForever);
  if (account.holdings) return holding(name, *account.holdings, expires);
  return {.name = std::string(name), .role = account.role, .expires = expires};
}

std::optional<Caller> Callers::identify(std::string_view token, const TokenDigest& digest) {
  const CatalogView& view = services_.catalog.view();
  if (token.empty() && view.access.groups.contains(kAnonymousGroup)) return holding("", {}, kForever);
  if (const Claims* claims = sign_on_.known(digest))
    return holding(claims->user, {.groups = claims->groups}, claims->expires);
  const std::string_view name = token.substr(0, token.rfind('.'));
  if (name == kRootAccount && digest == services_.access->root_digest) return of(name, {Role::admin});
  const auto account = view.accounts.find(name);
  if (account == view.accounts.end() || account->second.digest != digest) return std::nullopt;
  return of(name, account->second);
}

const Caller* Callers::find(std::string_view token) {
  const CatalogView& view = services_.catalog.view();
  const uint64_t edition = view.format < kRightsFormat ? view.edition : view.rights_edition;
  if (std::exchange(edition_, edition) != edition || known_.size() >= kMostCachedTokens) {
    known_.clear();
    rights_.clear();
  }
  const TokenDigest digest = hash128(token);
  if (const auto found = known_.find(digest); found != known_.end()) return &found->second;
  std::optional<Caller> caller = identify(token, digest);
  return caller ? &(known_[digest] = *std::move(caller)) : nullptr;
}

Task<Status> Callers::inquire(std::string token) {
  if (token.size() > kLongestOwnToken) co_return co_await sign_on_.verify(std::move(token));
  const Status refreshed = co_await services_.catalog.refresh(services_.env.now() + kRefreshPatience);
  if (!refreshed) co_return Error{Errc::unavailable, refreshed.error().detail};
  co_return Done{};
}

}  // namespace varde::api
