#include "api/auth/callers.h"

#include "api/collection/dataset.h"
#include "api/names.h"

namespace varde::api {
namespace {

using Role = Account::Role;

constexpr size_t kLongestOwnToken = 100;  // A name, a dot and 32 digits. Any signed JWT is longer.
constexpr size_t kMostEncodedBytes = 8 << 20;

uint32_t storage_of(const Collection& collection) { return Dataset::of(collection).storage.epsg; }

}  // namespace

void Callers::forget_if_due() {
  const CatalogView& view = services_.catalog.view();
  const uint64_t edition = view.format < kRightsFormat ? view.edition : view.rights_edition;
  if (std::exchange(edition_, edition) != edition || known_.size() >= kMostCachedTokens ||
      encoded_bytes_ > kMostEncodedBytes) {
    known_.clear();
    rights_.clear();
    groups_.clear();
    encoded_bytes_ = 0;
  }
}

Caller Callers::holding(std::string_view name, Account::Holdings holdings, Timestamp expires) {
  const auto& groups = services_.catalog.view().access.groups;
  std::erase(holdings.groups, kAnonymousGroup);
  holdings.groups.emplace_back(kAnonymousGroup);
  std::erase_if(holdings.groups, [&](const std::string& group) { return !groups.contains(group); });
  const Bytes key = encode(holdings);
  Caller caller{.name = std::string(name), .is_guest = holdings.grants.empty(), .expires = expires};
  Rights::Grants grants{std::make_shared<const AccountGrants>(std::move(holdings.grants))};
  for (const std::string& group : holdings.groups) {
    std::shared_ptr<const AccountGrants>& shared = groups_[group];
    if (!shared) {
      shared = std::make_shared<const AccountGrants>(groups.at(group));
      encoded_bytes_ += encode(*shared).size();
    }
    caller.is_guest &= group == kAnonymousGroup || shared->empty();
    grants.push_back(shared);
  }
  for (const auto& some : grants) {
    for (const Account::Grant& grant : *some) caller.role = std::max(caller.role, grant.role);
  }
  std::shared_ptr<const Rights>& rights = rights_[key];
  if (!rights) {
    rights = std::make_shared<const Rights>(std::move(grants), storage_of);
    encoded_bytes_ += key.size();
  }
  if (!rights->has(caller.role, std::nullopt)) caller.rights = rights;
  return caller;
}

Caller Callers::of(std::string_view name, const Account& account) {
  forget_if_due();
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
  forget_if_due();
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
