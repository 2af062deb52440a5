#include "coordinator/tokens.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/hash.h"
#include "base/numbers.h"

namespace varde {
namespace {

constexpr char kTokenFormat = 1;
constexpr size_t kSignatureBytes = 12;

// A truncated hash cannot be extended, so a secret prefix is a sound signature.
std::array<uint64_t, 2> signature_of(BytesView secret, char tag, BytesView message) {
  Hasher hasher;
  for (const BytesView part : {secret, BytesView(&tag, 1), message}) hasher.add(part);
  return hasher.finish();
}

uint64_t signature_of(BytesView secret, Signer signer, Timestamp at) {
  return signature_of(secret, static_cast<char>(signer), encode(at))[0];
}

// It writes every character, so that the compiler can take many at once.
void swap_digit(std::string& text, char from, char to) {
  for (char& c : text) c = static_cast<char>(c ^ (c == from ? from ^ to : 0));
}

unsigned char* unsigned_data(Bytes& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

}  // namespace

// The format, a count of padding bytes, the payload, the padding and the signature, in URL-safe base64.
std::string sign_bytes(BytesView secret, char tag, BytesView payload) {
  const size_t padding = (3 - (2 + payload.size()) % 3) % 3;
  Bytes message{kTokenFormat, static_cast<char>(padding)};
  message.reserve(payload.size() + 4 + kSignatureBytes);
  message.append(payload).append(padding, '\0');
  const auto signature = signature_of(secret, tag, message);
  message.append(reinterpret_cast<const char*>(signature.data()), kSignatureBytes);

  std::string text(message.size() / 3 * 4, '\0');
  EVP_EncodeBlock(unsigned_data(text), unsigned_data(message), static_cast<int>(message.size()));
  swap_digit(text, '+', '-');
  swap_digit(text, '/', '_');
  return text;
}

Result<Bytes> verify_bytes(BytesView secret, char tag, std::string_view name, std::string_view text) {
  const auto refusal = [&] {
    return fail(Errc::invalid, "that is not a {} that this cluster gave out", name);
  };
  std::string base64(text);
  swap_digit(base64, '-', '+');
  swap_digit(base64, '_', '/');
  Bytes message(text.size() / 4 * 3, '\0');
  if (text.size() % 4 != 0 || message.size() < kSignatureBytes + 3 ||
      EVP_DecodeBlock(unsigned_data(message), unsigned_data(base64), static_cast<int>(text.size())) < 0) {
    return refusal();
  }
  const BytesView body = BytesView(message).substr(0, message.size() - kSignatureBytes);
  const auto signature = signature_of(secret, tag, body);
  if (CRYPTO_memcmp(signature.data(), &message[body.size()], kSignatureBytes) != 0 ||
      body[0] != kTokenFormat) {
    return refusal();
  }
  return Bytes(body.substr(2, body.size() - 2 - body[1]));
}

std::string sign_session(BytesView secret, Timestamp at, Signer signer) {
  std::string text;
  text.reserve(kSignedSessionSize + kHexDigits);
  append_hex(text, raw(at));
  append_hex(text, signature_of(secret, signer, at));
  return text;
}

bool is_session_of(Signer signer, BytesView secret, std::string_view text) {
  const std::optional<Timestamp> at = time_of_session(text);
  return at && !secret.empty() &&
         parse_hex(text.substr(kHexDigits, kHexDigits)) == signature_of(secret, signer, *at);
}

std::optional<Timestamp> time_of_session(std::string_view text) {
  const bool fits = text.size() == kSignedSessionSize || text.size() == kSignedSessionSize + kHexDigits;
  return fits ? parse_timestamp(text.substr(0, kHexDigits)) : std::nullopt;
}

Result<std::optional<Timestamp>> verify_session(BytesView secret, std::string_view text) {
  const std::optional<Timestamp> at = time_of_session(text);
  if (!at) return Error{Errc::invalid, "Varde-Session is not a session token"};
  const bool signed_here =
      is_session_of(Signer::grown, secret, text) || is_session_of(Signer::alone, secret, text);
  return signed_here ? at : std::nullopt;
}

std::string format_timestamp(Timestamp at) { return format_hex(raw(at)); }

std::optional<Timestamp> parse_timestamp(std::string_view text) {
  const std::optional<uint64_t> value = parse_hex(text);
  return value ? std::optional(Timestamp{*value}) : std::nullopt;
}

}  // namespace varde
