#include "api/auth/jwt.h"

#include <cjose/cjose.h>
#include <openssl/err.h>

#include "api/http/json_object.h"
#include "api/http/url.h"
#include "base/finally.h"
#include "base/hash.h"

namespace varde::api {
namespace {

constexpr Duration kClockSkew = 60s;  // A provider's clock may be this far ahead.
constexpr double kLastSecond = 9e9;   // Of those that a Timestamp holds.

// Never HMAC, for which a published key would be the secret.
constexpr std::array<std::string_view, 9> kAlgorithms{"RS256", "RS384", "RS512", "PS256", "PS384",
                                                      "PS512", "ES256", "ES384", "ES512"};

// Or TLS on this thread would take them for its own.
constexpr auto kForgetErrors = [] { ERR_clear_error(); };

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

// Returns Claims::key. It neither trusts nor fetches a key that the token itself names.
Result<uint64_t> check_signature(cjose_jws_t* jws, const ReadyIssuer& issuer) {
  cjose_header_t* header = cjose_jws_get_protected(jws);
  const char* algorithm = cjose_header_get(header, CJOSE_HDR_ALG, nullptr);
  if (algorithm == nullptr || std::ranges::count(kAlgorithms, algorithm) == 0)
    return refused("must be signed with RSA or ECDSA");
  // RFC 7515, section 4.1.11.
  if (const std::unique_ptr<char, decltype(&std::free)> critical{
          cjose_header_get_raw(header, "crit", nullptr), std::free})
    return refused("needs an extension that Varde does not know");
  const cjose_jwk_kty_t type = algorithm[0] == 'E' ? CJOSE_JWK_KTY_EC : CJOSE_JWK_KTY_RSA;
  const char* id = cjose_header_get(header, CJOSE_HDR_KID, nullptr);
  bool is_known = false;
  for (const SigningKey& key : issuer.signing_keys) {
    if (id != nullptr && key.id != id) continue;
    is_known = id != nullptr;
    if (cjose_jwk_get_kty(key.key.get(), nullptr) == type && cjose_jws_verify(jws, key.key.get(), nullptr))
      return key.hash;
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
  if (claims["nbf"].error() == simdjson::SUCCESS &&
      date_of(claims["nbf"]).value_or(kForever) > now + kClockSkew)
    return refused("is not valid yet");
  const std::string_view user = text_of(claims[issuer.user_claim]);
  if (!is_users_name(user)) return refused(fmt::format("names no user in '{}'", issuer.user_claim));
  // OpenID Connect has email_verified and phone_number_verified. Some providers send them as text.
  if (JsonElement verified; claims[issuer.user_claim + "_verified"].get(verified) == simdjson::SUCCESS) {
    if (const std::string said = simdjson::minify(verified); said != "true" && said != R"("true")")
      return refused(fmt::format("says that its '{}' is not verified", issuer.user_claim));
  }
  const std::string& name = issuer.groups_claim;
  std::vector<std::string> groups = texts_of(name.starts_with('/') ? claims.at_pointer(name) : claims[name]);
  if (name == "scope" && claims[name].is_string()) {  // RFC 8693 has spaces between its parts.
    groups.clear();
    for (std::string_view rest = text_of(claims[name]); !rest.empty();)
      groups.emplace_back(take_until(rest, ' '));
  }
  return Claims{fmt::format("{}{}", kSignOnPrefix, user), std::move(groups), *expires};
}

}  // namespace

// Records of authors have control characters between the names.
bool is_users_name(std::string_view name) {
  constexpr size_t kLongest = 255;
  return !name.empty() && name.size() <= kLongest &&
         std::ranges::none_of(name, [](uint8_t c) { return c < ' '; });
}

std::vector<SigningKey> signing_keys_in(std::string_view key_set) {
  const Finally cleanup(kForgetErrors);
  JsonParser parser;
  std::vector<SigningKey> keys;
  JsonArray all;
  if (parser.parse(key_set.data(), key_set.size())["keys"].get(all) != simdjson::SUCCESS) return keys;
  for (const JsonElement key : all) {
    const std::string_view type = text_of(key["kty"]);
    if ((type != "RSA" && type != "EC") || text_of(key["use"]) == "enc") continue;
    const std::string text = simdjson::minify(key);
    if (cjose_jwk_t* imported = cjose_jwk_import(text.data(), text.size(), nullptr))
      keys.push_back({std::string(text_of(key["kid"])), hash64(text), {imported, cjose_jwk_release}});
  }
  return keys;
}

Result<Claims> verify_jwt(const std::string& token, const ReadyIssuer& issuer, Timestamp now) {
  const Finally cleanup(kForgetErrors);
  const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> jws(
      cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release);
  uint8_t* text = nullptr;
  size_t size = 0;
  if (!jws || !cjose_jws_get_plaintext(jws.get(), &text, &size, nullptr))
    return refused("is neither an account's nor a signed JWT");
  const uint64_t key = TRY(check_signature(jws.get(), issuer));
  Claims claims = TRY(read_claims(std::string(text, text + size), issuer, now));
  claims.key = key;
  return claims;
}

}  // namespace varde::api
