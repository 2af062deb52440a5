// The routes that manage accounts, groups and the issuer. A token is an account's name, a dot and 128
// unguessable bits, so a fast hash protects it.
#include "api/access.h"
#include "api/auth/callers.h"
#include "api/auth/grants.h"
#include "api/http/json_stream.h"
#include "api/names.h"
#include "api/read/dates.h"
#include "base/hash.h"
#include "catalog/admin.h"

namespace varde::api {
namespace {

constexpr size_t kMostGroupsOfAccount = 100, kLongestGroupName = 256;
constexpr Duration kLongestLife = 100 * 365 * 24h;

// Its expiry is counted from zero.
Result<Account> parse_account(const Call& call) {
  JsonParser parser;
  const JsonObject body = TRY(JsonObject::parse(
      parser, call.request.body, {"role", "collections", "area", "grants", "groups", "seconds"}));
  Account::Holdings holdings{
      TRY(parse_grants(body)),
      TRY(body.find<std::vector<std::string>>("groups")).value_or(std::vector<std::string>())};
  const auto& [grants, groups] = holdings;
  if (grants.empty() && groups.empty())
    return Error{Errc::invalid, R"(an account needs "role", "grants" or "groups")"};
  if (groups.size() > kMostGroupsOfAccount)
    return fail(Errc::too_large, "an account may be in {} groups at most", kMostGroupsOfAccount);
  for (const std::string& group : groups) {
    if (!call.earlier && !call.catalog.view().access.groups.contains(group))
      return fail(Errc::not_found, "there is no group '{}'", group);
  }
  Account account;
  if (const auto life = TRY(body.find<Duration>("seconds")))
    account.expires = kNever + std::min(*life, kLongestLife);
  if (groups.empty() && grants.size() == 1 && !grants[0].collections && !grants[0].area) {
    account.role = grants[0].role;
  } else {
    account.holdings = std::move(holdings);
  }
  return account;
}

std::vector<JsonText::Member> describe(const std::string& name, const Account& account) {
  if (!account.holdings) return {{"name", name}, {"role", name_of(account.role)}};
  return {{"name", name},
          {"grants", describe_grants(account.holdings->grants)},
          {"groups", account.holdings->groups}};
}

Status check_has_accounts(const Call& call) {
  if (call.access) return Done{};
  return Error{Errc::unprocessable, "this node checks no accounts, because it runs without --tls"};
}

Reply change_access(Call& call, AccessChange change) {
  CO_TRY(check_has_accounts(call));
  CO_TRY(co_await call.admin.change_access(std::move(change), call.errand(call.deadline())));
  co_return no_content();
}

Result<Issuer> parse_issuer(BytesView text) {
  constexpr size_t kLongest = 64 << 10;
  if (text.size() > kLongest)
    return fail(Errc::too_large, "an issuer's settings may take {} KB", kLongest >> 10);
  JsonParser parser;
  const JsonObject body =
      TRY(JsonObject::parse(parser, text, {"url", "audience", "userClaim", "groupsClaim", "ca"}));
  Issuer issuer;
  issuer.url = TRY(body.require<std::string_view>("url"));
  issuer.audience = TRY(body.require<std::string_view>("audience"));
  issuer.user_claim = TRY(body.find<std::string_view>("userClaim")).value_or("sub");
  issuer.groups_claim = TRY(body.find<std::string_view>("groupsClaim")).value_or("groups");
  issuer.authority = TRY(body.find<std::string_view>("ca")).value_or("");
  if (!issuer.url.starts_with("https://")) return Error{Errc::invalid, R"("url" must start with https://)"};
  if (issuer.audience.empty()) return Error{Errc::invalid, R"("audience" must not be empty)"};
  return issuer;
}

std::string hex_digest(std::string_view text) {
  const auto bits = hash128(text);
  return fmt::format("{:016x}{:016x}", bits[0], bits[1]);
}

}  // namespace

Reply list_accounts(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  const auto names = std::views::keys(call.catalog.view().accounts);
  co_return respond_with_each(JsonText::object({}), "accounts", std::vector(names.begin(), names.end()),
                              [&catalog = call.catalog](const std::string& name) {
                                const auto found = catalog.view().accounts.find(name);
                                if (found == catalog.view().accounts.end())
                                  return JsonText::object(describe(name, {.holdings = Account::Holdings{}}));
                                std::vector<JsonText::Member> members = describe(name, found->second);
                                if (found->second.expires)
                                  members.emplace_back("expires", format_date(*found->second.expires));
                                return JsonText::object(members);
                              });
}

Reply issue_token(Call& call) {
  CO_TRY(check_has_accounts(call));
  CO_TRY(check_account_name(call.id));
  Account account = CO_TRY(co_await look_up(call, [&] { return parse_account(call); }));
  // Ids give the host's random numbers away. The entropy is what makes this unguessable.
  const std::string salt =
      call.earlier ? call.earlier->note.substr(0, call.earlier->note.find(' '))
                   : hex_digest(fmt::format("{} {}", call.access->entropy, call.env.random().next()));
  // A repeat gives the same token. The catalogue has only the salt, and the rest is its sender's secret.
  const std::string token =
      call.id + '.' +
      hex_digest(
          fmt::format("{} {} {}", salt, call.header("authorization").value_or(""), CO_TRY(call.retry_key())));
  const Bytes note = salt + ' ' + hex_digest(token);
  if (!call.earlier) {
    CO_TRY(call.callers->room().check_account(call.catalog.view(), call.id, account));
    account.digest = hash128(token);
    if (account.expires)
      account.expires = CO_TRY(co_await agreed_date(call)) + Duration(raw(*account.expires));
    CO_TRY(co_await call.admin.set_account(call.id, account, call.errand(call.deadline(), note)));
  } else if (call.earlier->note != note) {
    co_return Error{Errc::conflict,
                    "this token has been issued, and is shown again only for the same Authorization"};
  }
  std::vector<JsonText::Member> members = describe(call.id, account);
  members.emplace_back("token", token);
  co_return respond(200, JsonText::object(members));
}

Reply revoke_account(Call& call) {
  CO_TRY(check_account_name(call.id));
  CO_TRY(co_await call.admin.set_account(call.id, std::nullopt, call.errand(call.deadline())));
  co_return no_content();
}

Reply list_groups(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  const auto names = std::views::keys(call.catalog.view().access.groups);
  co_return respond_with_each(
      JsonText::object({}), "groups", std::vector(names.begin(), names.end()),
      [&catalog = call.catalog](const std::string& name) {
        const auto& groups = catalog.view().access.groups;
        const auto found = groups.find(name);
        return JsonText::object(
            {{"name", name},
             {"grants", found == groups.end() ? describe_grants({}) : describe_grants(found->second)}});
      });
}

Reply set_group(Call& call) {
  if (call.id.size() > kLongestGroupName)
    co_return fail(Errc::invalid, "a group's name has {} bytes at most", kLongestGroupName);
  JsonParser parser;
  AccountGrants grants = CO_TRY(parse_grants(
      CO_TRY(JsonObject::parse(parser, call.request.body, {"role", "collections", "area", "grants"}))));
  if (grants.empty()) co_return Error{Errc::invalid, R"(a group needs "role" or "grants")"};
  const auto only_reads = [](const Account::Grant& grant) {
    return grant.role == Account::Role::reader && grant.collections;
  };
  if (call.id == kAnonymousGroup && !std::ranges::all_of(grants, only_reads))
    co_return Error{Errc::unprocessable,
                    "the group anonymous can only have the role reader, on named collections"};
  CO_TRY(check_has_accounts(call));
  if (!call.earlier) CO_TRY(call.callers->room().check_group(call.catalog.view(), call.id, grants));
  co_return co_await change_access(call, {AccessChange::SetGroup{call.id, std::move(grants)}});
}

Reply remove_group(Call& call) { return change_access(call, {AccessChange::SetGroup{call.id}}); }

Reply get_issuer(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  const std::optional<Issuer>& issuer = call.catalog.view().access.issuer;
  if (!issuer) co_return Error{Errc::not_found, "the cluster has no issuer"};
  const auto id_of = [](const SigningKey& key) { return key.id; };
  co_return respond(200,
                    JsonText::object({{"url", issuer->url},
                                      {"audience", issuer->audience},
                                      {"userClaim", issuer->user_claim},
                                      {"groupsClaim", issuer->groups_claim},
                                      {"ca", unless_empty(issuer->authority)},
                                      {"keys", JsonText::array_of(signing_keys_in(issuer->keys), id_of)}}));
}

Reply set_issuer(Call& call) {
  CO_TRY(check_has_accounts(call));
  Issuer issuer = CO_TRY(parse_issuer(call.request.body));
  issuer.keys = CO_TRY(co_await fetch_keys(call.env, *call.access, issuer));
  if (signing_keys_in(issuer.keys).empty())
    co_return Error{Errc::unprocessable, "that issuer has no public RSA or ECDSA keys for signatures"};
  co_return co_await change_access(call, {AccessChange::SetIssuer{std::move(issuer)}});
}

Reply remove_issuer(Call& call) { return change_access(call, {AccessChange::SetIssuer{}}); }

}  // namespace varde::api
