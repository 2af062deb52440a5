#include "api/access.h"

#include <openssl/evp.h>

#include "api/names.h"
#include "base/hash.h"

namespace varde::api {
namespace {

using Role = Account::Role;

// The token in an Authorization header. With Basic it is the password, and lies in `decoded`.
std::string_view token_in(std::string_view header, std::vector<unsigned char>& decoded) {
  const std::string_view scheme = take_until(header, ' ');
  const auto is = [&](std::string_view name) {
    return std::ranges::equal(scheme, name, {}, [](char letter) { return letter | 0x20; });
  };
  if (is("bearer")) return header;
  if (!is("basic")) return {};
  decoded.resize(header.size() + 1);
  EVP_DecodeBlock(decoded.data(), reinterpret_cast<const unsigned char*>(header.data()),
                  static_cast<int>(header.size()));
  std::string_view pair = reinterpret_cast<const char*>(decoded.data());
  take_until(pair, ':');
  return pair;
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
  if (route.path.starts_with("/accounts") || route.handler == delete_collection) return Role::admin;
  if (route.method == "GET" && !route.decides_a_save) return Role::reader;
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

// Errc::not_found if the cached catalogue has no account with the request's token.
Status check_account(Call& call, const Route& route, std::string_view token) {
  call.session.user = token.substr(0, token.rfind('.'));
  const Role role = TRY(role_of(call, call.session.user, token));
  call.session.admin = role == Role::admin;
  if (role >= role_needed(route)) return Done{};
  return fail(Errc::forbidden, "this needs the role {}, and {} has the role {}", name_of(role_needed(route)),
              call.session.user, name_of(role));
}

Task<Status> check_account_afresh(Call& call, const Route& route, std::string token) {
  const Status checked = co_await look_up(call, [&] { return check_account(call, route, token); });
  if (checked.is(Errc::not_found)) co_return Error{Errc::unauthenticated, checked.error().detail};
  co_return checked;
}

}  // namespace

Soon<Status> authorize(Call& call, const Route& route) {
  std::vector<unsigned char> decoded;
  const std::string_view token = token_in(find_header(call.request.headers, "authorization"), decoded);
  if (token.empty()) {
    return Error{Errc::unauthenticated,
                 "send a token: as a Bearer token, as the password for Basic, or for `varde` in VARDE_TOKEN"};
  }
  if (const auto certificate = call.access->certificate_behind(token))
    return authorize_node(call, route, *certificate);
  if (Status checked = check_account(call, route, token); !checked.is(Errc::not_found)) return checked;
  return check_account_afresh(call, route, std::string(token));
}

}  // namespace varde::api
