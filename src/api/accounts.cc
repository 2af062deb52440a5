// Who may do what. A token is an account's name, a dot and 128 unguessable bits, so a fast hash protects it.
#include <openssl/evp.h>

#include "api/json_object.h"
#include "api/names.h"
#include "api/routes.h"
#include "base/hash.h"
#include "catalog/admin.h"

namespace varde::api {
namespace {

using Role = Account::Role;
constexpr std::array<std::string_view, 3> kRoles{"reader", "editor", "admin"};

std::string_view name_of(Role role) { return kRoles.at(static_cast<size_t>(role)); }

// The token in an Authorization header. With Basic it is the password.
std::string token_in(std::string_view header) {
  const std::string_view scheme = take_until(header, ' ');
  const auto is = [&](std::string_view name) {
    return std::ranges::equal(scheme, name, {}, [](char letter) { return letter | 0x20; });
  };
  if (is("bearer")) return std::string(header);
  if (!is("basic")) return {};
  std::vector<unsigned char> decoded(header.size() + 1);
  EVP_DecodeBlock(decoded.data(), reinterpret_cast<const unsigned char*>(header.data()),
                  static_cast<int>(header.size()));
  std::string_view pair = reinterpret_cast<const char*>(decoded.data());
  take_until(pair, ':');
  return std::string(pair);
}

Result<Role> role_of(const Call& call, std::string_view name, std::string_view token) {
  const auto digest = hash128(token);
  if (name == kRootAccount && digest == call.access->root_digest) return Role::admin;
  const auto& accounts = call.catalog.view().accounts;
  const auto account = accounts.find(name);
  if (account != accounts.end() && account->second.digest == digest) return account->second.role;
  return Error{Errc::not_found, "the token is wrong, or has been revoked"};
}

Role role_needed(const Route& route) {
  if (route.path.starts_with("/accounts")) return Role::admin;
  if (route.method == "GET") return Role::reader;
  // An import splits ahead of its data.
  return route.path.starts_with("/cluster") && route.handler != split_shards ? Role::admin : Role::editor;
}

Task<Status> authorize_node(Call& call, const Route& route, CertificateId certificate) {
  if (route.handler != admit_node && route.handler != get_cluster)
    co_return Error{Errc::forbidden, "a node's token serves only to join"};
  co_await refresh_if_possible(call);
  if (!call.catalog.view().barred.certificates.contains(certificate)) co_return Done{};
  co_return Error{Errc::forbidden, "this node's certificate has been revoked; `varde certs` makes a new one"};
}

Result<Role> parse_role(BytesView text) {
  JsonParser parser;
  const auto name = TRY(TRY(JsonObject::parse(parser, text, {"role"})).require<std::string_view>("role"));
  const auto* const found = std::ranges::find(kRoles, name);
  if (found == kRoles.end()) return fail(Errc::invalid, "\"role\" is one of {}", fmt::join(kRoles, ", "));
  return static_cast<Role>(found - kRoles.begin());
}

}  // namespace

Task<Status> authorize(Call& call, const Route& route) {
  const std::string token = token_in(find_header(call.request.headers, "authorization"));
  if (token.empty()) {
    co_return Error{Errc::unauthenticated, "send a token: as a Bearer token, or as the password for Basic"};
  }
  if (const auto certificate = call.access->certificate_behind(token))
    co_return co_await authorize_node(call, route, *certificate);
  call.session.user = token.substr(0, token.rfind('.'));
  const Result<Role> role = co_await look_up(call, [&] { return role_of(call, call.session.user, token); });
  if (role.is(Errc::not_found)) co_return Error{Errc::unauthenticated, role.error().detail};
  call.session.admin = CO_TRY(role) == Role::admin;
  if (*role >= role_needed(route)) co_return Done{};
  co_return fail(Errc::forbidden, "this needs the role {}, and {} has the role {}",
                 name_of(role_needed(route)), call.session.user, name_of(*role));
}

Reply list_accounts(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  const JsonText accounts = JsonText::array_of(call.catalog.view().accounts, [](const auto& named) {
    return JsonText::object({{"name", named.first}, {"role", name_of(named.second.role)}});
  });
  co_return respond(200, JsonText::object({{"accounts", accounts}}));
}

Reply issue_token(Call& call) {
  if (!call.access) {
    co_return Error{Errc::unprocessable, "this node checks no accounts, because it runs without --tls"};
  }
  CO_TRY(check_account_name(call.id));
  const Role role = CO_TRY(parse_role(call.request.body));
  // Ids give the host's random numbers away. The entropy is what makes this unguessable.
  const auto bits = hash128(fmt::format("{} {}", call.access->entropy, call.env.random().next()));
  const std::string token = fmt::format("{}.{:016x}{:016x}", call.id, bits[0], bits[1]);
  CO_TRY(co_await call.admin.set_account(call.id, Account{role, hash128(token)}, call.deadline()));
  co_return respond(200, JsonText::object({{"name", call.id}, {"role", name_of(role)}, {"token", token}}));
}

Reply revoke_account(Call& call) {
  CO_TRY(check_account_name(call.id));
  CO_TRY(co_await call.admin.set_account(call.id, std::nullopt, call.deadline()));
  co_return no_content();
}

}  // namespace varde::api
