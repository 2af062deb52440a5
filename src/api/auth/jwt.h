// Checking an OpenID Connect provider's tokens. Any thread may call these.
#pragma once

#include <cjose/jwk.h>

#include "base/result.h"
#include "catalog/state/accounts.h"

namespace varde::api {

// No account's name has a colon, so no provider can speak for an account.
inline constexpr std::string_view kSignOnPrefix = "oidc:";

// Whether it can follow that prefix.
bool is_users_name(std::string_view name);

struct SigningKey {
  std::string id;
  uint64_t hash = 0;                 // Of its JWK.
  std::shared_ptr<cjose_jwk_t> key;  // Importing it takes far longer than using it.
};

// Those for signatures in a JSON Web Key Set.
std::vector<SigningKey> signing_keys_in(std::string_view key_set);

struct ReadyIssuer : Issuer {
  explicit ReadyIssuer(const Issuer& issuer) : Issuer(issuer), signing_keys(signing_keys_in(keys)) {}
  std::vector<SigningKey> signing_keys;
};

struct Claims {
  std::string user;  // With kSignOnPrefix.
  std::vector<std::string> groups;
  Timestamp expires{};
  uint64_t key = 0;  // The hash of the one that signed it.
};

// Errc::not_found if the issuer has no key by the token's id, and else Errc::unauthenticated.
Result<Claims> verify_jwt(const std::string& token, const ReadyIssuer& issuer, Timestamp now);

}  // namespace varde::api
