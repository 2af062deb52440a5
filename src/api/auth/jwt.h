// Checking an OpenID Connect provider's tokens. Any thread may call these.
#pragma once

#include "base/result.h"
#include "catalog/state/accounts.h"

namespace varde::api {

// No account's name has a colon, so no provider can speak for an account.
inline constexpr std::string_view kSignOnPrefix = "oidc:";
inline constexpr size_t kLongestUser = 255;  // After that.

struct SigningKey {
  std::string id, jwk;
};

// Those for signatures in a JSON Web Key Set.
std::vector<SigningKey> signing_keys_in(std::string_view key_set);

struct Claims {
  std::string user;  // With kSignOnPrefix.
  std::vector<std::string> groups;
  Timestamp expires{};
  uint64_t key = 0;  // hash64() of the JWK that signed it.
};

// Errc::not_found if the issuer has no key by the token's id, and else Errc::unauthenticated.
Result<Claims> verify_jwt(const std::string& token, const Issuer& issuer, Timestamp now);

}  // namespace varde::api
