// The routes that manage accounts. A token is an account's name, a dot and 128 unguessable bits, so a fast
// hash protects it.
#include "api/access.h"
#include "api/http/json_object.h"
#include "api/http/json_stream.h"
#include "api/names.h"
#include "base/hash.h"
#include "catalog/admin.h"

namespace varde::api {
namespace {

using Role = Account::Role;

Result<Role> parse_role(BytesView text) {
  JsonParser parser;
  const auto name = TRY(TRY(JsonObject::parse(parser, text, {"role"})).require<std::string_view>("role"));
  const auto* const found = std::ranges::find(kRoles, name);
  if (found == kRoles.end()) return fail(Errc::invalid, "\"role\" is one of {}", fmt::join(kRoles, ", "));
  return static_cast<Role>(found - kRoles.begin());
}

std::string hex_digest(std::string_view text) {
  const auto bits = hash128(text);
  return fmt::format("{:016x}{:016x}", bits[0], bits[1]);
}

}  // namespace

Reply list_accounts(Call& call) {
  CO_TRY(co_await call.catalog.refresh(call.deadline()));
  std::vector<std::pair<std::string, Role>> accounts;
  accounts.reserve(call.catalog.view().accounts.size());
  for (const auto& [name, account] : call.catalog.view().accounts) accounts.emplace_back(name, account.role);
  co_return respond_with_each(JsonText::object({}), "accounts", std::move(accounts), [](const auto& named) {
    return JsonText::object({{"name", named.first}, {"role", name_of(named.second)}});
  });
}

Reply issue_token(Call& call) {
  if (!call.access) {
    co_return Error{Errc::unprocessable, "this node checks no accounts, because it runs without --tls"};
  }
  CO_TRY(check_account_name(call.id));
  const Role role = CO_TRY(parse_role(call.request.body));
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
    CO_TRY(co_await call.admin.set_account(call.id, Account{role, hash128(token)},
                                           call.errand(call.deadline(), note)));
  } else if (call.earlier->note != note) {
    co_return Error{Errc::conflict,
                    "this token has been issued, and is shown again only for the same Authorization"};
  }
  co_return respond(200, JsonText::object({{"name", call.id}, {"role", name_of(role)}, {"token", token}}));
}

Reply revoke_account(Call& call) {
  CO_TRY(check_account_name(call.id));
  CO_TRY(co_await call.admin.set_account(call.id, std::nullopt, call.errand(call.deadline())));
  co_return no_content();
}

}  // namespace varde::api
