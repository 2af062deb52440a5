#include "api/auth/sign_on.h"

#include <spdlog/spdlog.h>

#include "api/http/call.h"
#include "api/http/json_object.h"
#include "base/hash.h"
#include "catalog/admin.h"
#include "catalog/cache/view.h"

namespace varde::api {
namespace {

constexpr Duration kKeysInterval = 60s, kRestAfterFetch = 5s, kFetchPatience = 2s;
constexpr size_t kMostVerifying = 1024;

Error no_issuer() { return {Errc::not_found, "the token is wrong, and the cluster has no issuer"}; }

}  // namespace

Task<Result<std::string>> fetch_keys(Env& env, const Access& access, Issuer issuer) {
  if (!access.download) co_return Error{Errc::unprocessable, "this node cannot reach other servers"};
  auto fetch = [download = access.download, issuer = std::move(issuer)]() -> Result<std::string> {
    const std::string url =
        issuer.url + (issuer.url.ends_with('/') ? "" : "/") + ".well-known/openid-configuration";
    const Bytes text = TRY(download(url, issuer.authority));
    JsonParser parser;
    const auto discovery = parser.parse(text);
    std::string_view named, keys_url;
    if (discovery["issuer"].get(named) != simdjson::SUCCESS ||
        discovery["jwks_uri"].get(keys_url) != simdjson::SUCCESS)
      return fail(Errc::unprocessable, "{} is no OpenID Connect discovery document", url);
    if (named != issuer.url) return fail(Errc::unprocessable, "that issuer calls itself '{}'", named);
    Bytes keys = TRY(download(std::string(keys_url), issuer.authority));
    if (JsonParser own; own.parse(keys)["keys"].is_array()) return keys;
    return fail(Errc::unprocessable, "{} is no key set", keys_url);
  };
  co_return co_await offload(env, Work::remote, std::move(fetch));
}

SignOn::SignOn(const Services& services) : services_(services) { chores_.spawn(keep_keys()); }

void SignOn::follow_catalogue() {
  const CatalogView& view = services_.catalog.view();
  if (std::exchange(edition_, view.rights_edition) == view.rights_edition) return;
  const std::optional<Issuer>& issuer = view.access.issuer;
  if (issuer_ && issuer && *issuer == *issuer_) return;
  const auto terms = [](const Issuer& of) {
    return std::tie(of.url, of.audience, of.user_claim, of.groups_claim);
  };
  const auto ready = issuer ? std::make_shared<const ReadyIssuer>(*issuer) : nullptr;
  std::set<uint64_t> standing;
  if (ready && issuer_ && terms(*ready) == terms(*issuer_)) {
    for (const SigningKey& key : ready->signing_keys) standing.insert(key.hash);
  }
  erase_if(verified_, [&](const auto& token) { return !standing.contains(token.second.key); });
  issuer_ = ready;
}

const Claims* SignOn::known(const TokenDigest& digest) {
  follow_catalogue();
  const auto found = verified_.find(digest);
  return found == verified_.end() ? nullptr : &found->second;
}

Task<Status> SignOn::verify_by_cached_keys(const std::string& token) {
  for (follow_catalogue(); issuer_;) {
    const std::shared_ptr<const ReadyIssuer> issuer = issuer_;
    auto check = [token, issuer, now = services_.env.wall_clock()] {
      return verify_jwt(token, *issuer, now);
    };
    Result<Claims> claims = co_await offload(services_.env, Work::costly, std::move(check));
    follow_catalogue();
    if (issuer != issuer_) continue;
    CO_TRY(claims);
    if (verified_.size() >= kMostCachedTokens) verified_.clear();
    verified_[hash128(token)] = *std::move(claims);
    co_return Done{};
  }
  co_return no_issuer();
}

Task<Status> SignOn::verify(std::string token) {
  if (verifying_ == kMostVerifying)
    co_return Error{Errc::overloaded, "too many new tokens are being checked"};
  ++verifying_;
  const Finally done([this] { --verifying_; });
  Env& env = services_.env;
  Status verified = co_await verify_by_cached_keys(token);
  if (!verified.is(Errc::not_found)) co_return verified;
  const Roll::Entry sidelined(env.sidelined(), env.now());
  const Status refreshed = co_await services_.catalog.refresh(env.now() + kRefreshPatience);
  verified = co_await verify_by_cached_keys(token);
  // The catalogue may have its issuer or its key.
  if (verified.is(Errc::not_found) && !refreshed)
    co_return Error{Errc::unavailable, refreshed.error().detail};
  if (!verified.is(Errc::not_found) || !issuer_ || resting_) co_return verified;
  wanted_.notify();
  co_await fetched_.wait_until(env.now() + kFetchPatience);
  co_return co_await verify_by_cached_keys(token);
}

// Errc::stale if the catalogue's keys have changed during the fetch.
Task<Status> SignOn::renew_keys() {
  Env& env = services_.env;
  follow_catalogue();
  const std::shared_ptr<const ReadyIssuer> issuer = issuer_;
  if (!issuer) co_return Done{};
  AccessChange::SetKeys set{issuer->url, CO_TRY(co_await fetch_keys(env, *services_.access, *issuer))};
  CO_TRY(co_await services_.catalog.refresh(env.now() + kCatalogPatience));
  follow_catalogue();
  if (issuer != issuer_) co_return Error{Errc::stale};
  if (set.keys == issuer->keys) co_return Done{};
  spdlog::info("the issuer's keys have changed");
  set.replaces = hash64(issuer->keys);
  AccessChange change{std::move(set)};
  co_return co_await services_.admin.change_access(std::move(change), env.now() + kCatalogPatience);
}

Task<> SignOn::keep_keys() {
  Env& env = services_.env;
  while (true) {
    const bool is_wanted = co_await wanted_.wait_until(env.now() + kKeysInterval);
    erase_if(verified_, [now = env.wall_clock()](const auto& token) { return token.second.expires <= now; });
    follow_catalogue();
    if (!issuer_ || (!is_wanted && !services_.catalog.leading())) continue;
    Status renewed = co_await renew_keys();
    // Either of two fetches that overlapped may have had the newer keys.
    while (renewed.is(Errc::stale) && co_await services_.catalog.refresh(env.now() + kCatalogPatience))
      renewed = co_await renew_keys();
    if (!renewed) spdlog::warn("the issuer's keys stay as they were: {}", renewed.error().detail);
    resting_ = true;
    fetched_.notify();
    co_await sleep(env, kRestAfterFetch);
    resting_ = false;
  }
}

}  // namespace varde::api
