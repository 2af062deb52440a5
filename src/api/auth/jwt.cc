#include "api/auth/jwt.h"

#include <rhonabwy.h>

#include "api/http/json_object.h"
#include "base/hash.h"

namespace varde::api {
namespace {

constexpr Duration kClockSkew = 60s;  // A provider's clock may be this far ahead.
constexpr double kLastSecond = 9e9;   // Of those that a Timestamp holds.

// Never HMAC, for which a published key would be the secret.
constexpr std::array kAlgorithms{R_JWA_ALG_RS256, R_JWA_ALG_RS384, R_JWA_ALG_RS512, R_JWA_ALG_PS256,
                                 R_JWA_ALG_PS384, R_JWA_ALG_PS512, R_JWA_ALG_ES256, R_JWA_ALG_ES384,
                                 R_JWA_ALG_ES512, R_JWA_ALG_EDDSA};

Error refused(std::string_view why) { return fail(Errc::unauthenticated, "the token {}", why); }

std::string_view text_of(simdjson::simdjson_result<JsonElement> member) {
  std::string_view text;
  return member.get(text) == simdjson::SUCCESS ? text : std::string_view();
}

// A claim that is one string or a list of them.
std::vector<std::string> texts_of(simdjson::simdjson_result<JsonElement> member) {
  if (member.is_string()) return {std::string(text_of(member))};
  std::vector<std::string> texts;
  if (!member.is_array()) return texts;
  for (const JsonElement one : member) {
    if (one.is_string()) texts.emplace_back(std::string_view(one));
  }
  return texts;
}

std::optional<Timestamp> date_of(simdjson::simdjson_result<JsonElement> member) {
  double seconds = 0;
  if (member.get(seconds) != simdjson::SUCCESS) return std::nullopt;
  return Timestamp{static_cast<uint64_t>(std::clamp(seconds, 0.0, kLastSecond) * 1e9)};
}

// Returns Claims::key.
Result<uint64_t> check_signature(jwt_t* jwt, const Issuer& issuer) {
  if (r_jwt_get_type(jwt) != R_JWT_TYPE_SIGN || std::ranges::count(kAlgorithms, r_jwt_get_sign_alg(jwt)) == 0)
    return refused("must be signed with RSA, ECDSA or EdDSA");
  const char* id = r_jwt_get_header_str_value(jwt, "kid");
  bool is_known = false;
  for (const SigningKey& key : signing_keys_in(issuer.keys)) {
    if (id != nullptr && key.id != id) continue;
    is_known = id != nullptr;
    const std::unique_ptr<jwk_t, decltype(&r_jwk_free)> jwk(
        r_jwk_quick_import(R_IMPORT_JSON_STR, key.jwk.c_str()), r_jwk_free);
    if (jwk && r_jwt_verify_signature(jwt, jwk.get(), R_FLAG_IGNORE_REMOTE) == RHN_OK) return hash64(key.jwk);
  }
  if (is_known) return refused("has a wrong signature");
  return Error{Errc::not_found, "the token is signed with none of the issuer's keys"};
}

Result<Claims> read_claims(const std::string& text, const Issuer& issuer, Timestamp now) {
  JsonParser parser;
  const auto claims = parser.parse(text);
  if (text_of(claims["iss"]) != issuer.url) return refused("is from another issuer");
  if (std::ranges::count(texts_of(claims["aud"]), issuer.audience) == 0)
    return refused("is for another audience");
  const std::optional<Timestamp> expires = date_of(claims["exp"]);
  if (!expires) return refused("has no expiry");
  if (date_of(claims["nbf"]).value_or(kNever) > now + kClockSkew) return refused("is not valid yet");
  const std::string_view user = text_of(claims[issuer.user_claim]);
  if (user.empty() || user.size() > kLongestUser)
    return refused(fmt::format("names no user in '{}'", issuer.user_claim));
  const std::string& groups = issuer.groups_claim;
  return Claims{fmt::format("{}{}", kSignOnPrefix, user),
                texts_of(groups.starts_with('/') ? claims.at_pointer(groups) : claims[groups]), *expires};
}

}  // namespace

std::vector<SigningKey> signing_keys_in(std::string_view key_set) {
  JsonParser parser;
  std::vector<SigningKey> keys;
  JsonArray all;
  if (parser.parse(key_set.data(), key_set.size())["keys"].get(all) != simdjson::SUCCESS) return keys;
  for (const JsonElement key : all) {
    const std::string_view type = text_of(key["kty"]);
    if ((type == "RSA" || type == "EC" || type == "OKP") && text_of(key["use"]) != "enc")
      keys.push_back({std::string(text_of(key["kid"])), simdjson::minify(key)});
  }
  return keys;
}

Result<Claims> verify_jwt(const std::string& token, const Issuer& issuer, Timestamp now) {
  // With these flags it neither trusts nor fetches a key that the token itself names.
  const std::unique_ptr<jwt_t, decltype(&r_jwt_free)> jwt(
      r_jwt_quick_parse(token.c_str(), R_PARSE_NONE, R_FLAG_IGNORE_REMOTE), r_jwt_free);
  if (!jwt) return refused("is neither an account's nor a signed JWT");
  const uint64_t key = TRY(check_signature(jwt.get(), issuer));
  const std::unique_ptr<char, decltype(&r_free)> text(r_jwt_get_full_claims_str(jwt.get()), r_free);
  Claims claims = TRY(read_claims(text ? text.get() : "", issuer, now));
  claims.key = key;
  return claims;
}

}  // namespace varde::api
