#include "runtime/net/tickets.h"

#include <openssl/core_names.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include "base/check.h"
#include "runtime/net/tls.h"

namespace varde {
namespace {

constexpr std::array<unsigned char, 14> kPurpose{"varde tickets"};

// As large as SSL_CTX_set_tlsext_ticket_keys() asks.
struct TicketKey {
  std::array<unsigned char, 16> name;
  std::array<unsigned char, 32> mac, cipher;
};

TicketKey key_for(SSL* ssl) {
  static const TicketKey kOfProcess = [] {
    TicketKey key{};
    VARDE_CHECK(RAND_priv_bytes(reinterpret_cast<unsigned char*>(&key), sizeof key) == 1);
    return key;
  }();
  TicketKey key = kOfProcess;
  if (SSL_version(ssl) >= TLS1_3_VERSION)
    SSL_CTX_get_tlsext_ticket_keys(SSL_get_SSL_CTX(ssl), &key, sizeof key);
  return key;
}

// As SSL_CTX_set_tlsext_ticket_key_evp_cb(3) describes.
int prepare(SSL* ssl, unsigned char* name, unsigned char* iv, EVP_CIPHER_CTX* cipher, EVP_MAC_CTX* mac,
            int issuing) {
  constexpr int kFailed = -1, kUnknown = 0, kDone = 1, kDoneAndRenew = 2;
  static const EVP_CIPHER* const kCipher = EVP_CIPHER_fetch(nullptr, "AES-256-CBC", nullptr);
  TicketKey key = key_for(ssl);
  if (issuing != 0) {
    std::ranges::copy(key.name, name);
    if (RAND_bytes(iv, EVP_CIPHER_get_iv_length(kCipher)) != 1) return kFailed;
  } else if (!std::equal(key.name.begin(), key.name.end(), name)) {
    return kUnknown;
  }
  std::array<char, 7> digest{"SHA256"};
  const std::array parameters{
      OSSL_PARAM_construct_octet_string(OSSL_MAC_PARAM_KEY, key.mac.data(), key.mac.size()),
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0), OSSL_PARAM_construct_end()};
  if (EVP_MAC_CTX_set_params(mac, parameters.data()) != 1 ||
      EVP_CipherInit_ex(cipher, kCipher, nullptr, key.cipher.data(), iv, issuing) != 1)
    return kFailed;
  // A client uses a ticket of TLS 1.3 once.
  return issuing == 0 && SSL_version(ssl) >= TLS1_3_VERSION ? kDoneAndRenew : kDone;
}

}  // namespace

Status share_tickets(SSL_CTX* context) {
  unsigned char* secret = nullptr;
  const int size = i2d_PrivateKey(SSL_CTX_get0_privatekey(context), &secret);
  std::array<unsigned char, 64> keys{};
  const bool derived =
      size > 0 && HMAC(EVP_sha512(), secret, size, kPurpose.data(), kPurpose.size(), keys.data(), nullptr);
  OPENSSL_clear_free(secret, std::max(size, 0));
  TicketKey key{};
  std::copy_n(keys.begin(), key.mac.size(), key.mac.begin());
  std::copy_n(keys.begin() + key.mac.size(), key.cipher.size(), key.cipher.begin());
  // Under one name for all keys, another node's ticket fails its check, and the handshake is a full one.
  std::ranges::copy(kPurpose, key.name.begin());
  if (!derived || SSL_CTX_set_tlsext_ticket_keys(context, &key, sizeof key) != 1 ||
      SSL_CTX_set_tlsext_ticket_key_evp_cb(context, prepare) != 1)
    return fail(Errc::invalid, "cannot derive a key for session tickets: {}", tls_failure());
  SSL_CTX_set_num_tickets(context, 1);  // Not two, since each is a session to copy and to encrypt.
  return Done{};
}

}  // namespace varde
