#include "runtime/net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <boost/algorithm/hex.hpp>

#include "base/hash.h"
#include "runtime/net/tickets.h"

namespace varde {
namespace {

constexpr std::string_view kTokenPrefix = "node:";  // No account's name has a colon.
constexpr std::array<unsigned char, 11> kSignedText{"varde node"};

using Digest = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

// Of the key alone, since anyone can alter a certificate's signature without spoiling it.
CertificateId id_of(const X509* certificate) {
  const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(certificate);
  return hash128({reinterpret_cast<const char*>(key->data), static_cast<size_t>(key->length)})[0];
}

// Appends what is written to the Bytes in its data pointer.
long note_short_read(BIO* bio, int operation, const char* /*data*/, size_t wanted, int /*argi*/,
                     long /*argl*/, int result, size_t* got) {
  if (operation == (BIO_CB_READ | BIO_CB_RETURN))
    *reinterpret_cast<bool*>(BIO_get_callback_arg(bio)) = result <= 0 || *got < wanted;
  return result;
}

const BIO_METHOD* collector() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "collector");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<Bytes*>(BIO_get_data(bio))->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return long{command == BIO_CTRL_FLUSH}; });
    return method;
  }();
  return kMethod;
}

Result<std::shared_ptr<SSL_CTX>> load_context(const std::filesystem::path& folder, const std::string& name) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* raw = context.get();
  SSL_CTX_set_min_proto_version(raw, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(raw, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_ciphersuites(raw, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_256_GCM_SHA384");
  SSL_CTX_set_options(
      raw, SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_mode(raw, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(raw, 1);
  SSL_CTX_set_session_cache_mode(raw, SSL_SESS_CACHE_OFF);
  const std::string stem = folder / name;
  if (SSL_CTX_use_certificate_chain_file(raw, (stem + ".crt").c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(raw, (stem + ".key").c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(raw) != 1) {
    return fail(Errc::invalid, "cannot load {0}.crt and {0}.key: {1}", stem, tls_failure());
  }
  return context;
}

std::time_t expiry_of(const X509* certificate) {
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &end);
  return timegm(&end);
}

std::time_t first_expiry(const X509* certificate, const STACK_OF(X509) * issuers) {
  std::time_t first = expiry_of(certificate);
  for (int i = 0; i < sk_X509_num(issuers); ++i)
    first = std::min(first, expiry_of(sk_X509_value(issuers, i)));
  return first;
}

// Of the certificates that it shows to the other end.
std::time_t first_expiry(SSL_CTX* context) {
  STACK_OF(X509)* issuers = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&issuers));
  return first_expiry(SSL_CTX_get0_certificate(context), issuers);
}

// Fails unless the context's authorities vouch for the certificate now.
Result<std::time_t> vouched_for_until(X509* certificate, const SSL_CTX* context) {
  const std::shared_ptr<X509_STORE_CTX> chain(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  if (X509_STORE_CTX_init(chain.get(), SSL_CTX_get_cert_store(context), certificate, nullptr) == 1 &&
      X509_verify_cert(chain.get()) == 1) {
    return first_expiry(certificate, X509_STORE_CTX_get0_chain(chain.get()));
  }
  return Error{Errc::invalid,
               fmt::format("{}{}", X509_STORE_CTX_get_error_depth(chain.get()) > 0 ? "the authority's " : "",
                           X509_verify_cert_error_string(X509_STORE_CTX_get_error(chain.get())))};
}

}  // namespace

std::string tls_failure() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason ? reason : "the connection ended";
}

TlsSession::TlsSession(SSL_CTX* context, int socket, bool server) : ssl_(SSL_new(context)) {
  BIO* output = BIO_new(collector());
  BIO_set_data(output, &output_);
  BIO_set_init(output, 1);
  BIO* input = BIO_new_socket(socket, BIO_NOCLOSE);
  BIO_set_callback_arg(input, reinterpret_cast<char*>(&has_emptied_socket_));
  BIO_set_callback_ex(input, note_short_read);
  SSL_set_bio(ssl_, input, output);
  server ? SSL_set_accept_state(ssl_) : SSL_set_connect_state(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

TlsSession::Step TlsSession::step(int result) {
  has_input_ = result == 1 && SSL_has_pending(ssl_) == 1;
  switch (result == 1 ? SSL_ERROR_NONE : SSL_get_error(ssl_, result)) {
    case SSL_ERROR_NONE:
      return Step::done;
    case SSL_ERROR_WANT_READ:
      return Step::needs_input;
    case SSL_ERROR_ZERO_RETURN:
      return Step::closed;
    case SSL_ERROR_SYSCALL:
      return errno == 0 || errno == ECONNRESET || errno == ECONNREFUSED ? Step::closed : Step::failed;
    default:
      return Step::failed;
  }
}

TlsSession::Step TlsSession::handshake() {
  ERR_clear_error();
  return step(SSL_do_handshake(ssl_));
}

TlsSession::Step TlsSession::read(std::span<char> into, size_t& size) {
  if (ERR_peek_error() != 0) ERR_clear_error();
  has_emptied_socket_ = false;
  return step(SSL_read_ex(ssl_, into.data(), into.size(), &size));
}

CertificateId TlsSession::peer_certificate() const { return id_of(SSL_get0_peer_certificate(ssl_)); }

bool TlsSession::seal(BytesView plain) {
  size_t written = 0;
  return plain.empty() || SSL_write_ex(ssl_, plain.data(), plain.size(), &written) == 1;
}

void TlsSession::close() {
  SSL_shutdown(ssl_);
  ERR_clear_error();
}

bool TlsSession::collect_in(Bytes& buffer, FunctionRef<bool()> write) {
  buffer += output_;
  output_.swap(buffer);
  const bool written = write();
  output_.swap(buffer);
  Bytes().swap(output_);
  return written;
}

Result<Tls> Tls::load(const std::filesystem::path& folder) {
  Tls tls;
  tls.peers_ = TRY(load_context(folder, "node"));
  const std::string authority = folder / "ca.crt";
  if (SSL_CTX_load_verify_file(tls.peers_.get(), authority.c_str()) != 1) {
    return fail(Errc::invalid, "cannot load {}: {}", authority, tls_failure());
  }
  SSL_CTX_set_verify(tls.peers_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_min_proto_version(tls.peers_.get(), TLS1_3_VERSION);
  SSL_CTX_set_num_tickets(tls.peers_.get(), 0);
  const Result<std::time_t> own =
      vouched_for_until(SSL_CTX_get0_certificate(tls.peers_.get()), tls.peers_.get());
  if (!own) {
    return fail(Errc::invalid,
                "{} does not vouch for node.crt: {}. Check the clock, or run `varde certs` again", authority,
                own.error().detail);
  }
  tls.public_ = std::filesystem::exists(folder / "public.crt");
  tls.clients_ = TRY(load_context(folder, tls.public_ ? "public" : "node"));
  TRY(share_tickets(tls.clients_.get()));
  tls.expiry_ = std::min(*own, first_expiry(tls.clients_.get()));
  if (tls.public_ && first_expiry(tls.clients_.get()) <= std::time(nullptr)) {
    return fail(Errc::invalid,
                "a certificate in {} has expired, so no client would connect. Check the clock, or renew it",
                (folder / "public.crt").native());
  }
  return tls;
}

std::unique_ptr<TlsSession> Tls::for_client(int socket) const {
  return std::make_unique<TlsSession>(clients_.get(), socket, true);
}

std::unique_ptr<TlsSession> Tls::for_peer(int socket, bool accepted) const {
  return std::make_unique<TlsSession>(peers_.get(), socket, accepted);
}

CertificateId Tls::certificate() const { return id_of(SSL_CTX_get0_certificate(peers_.get())); }

bool Tls::is_valid_for(const std::string& host) const {
  X509* shown = SSL_CTX_get0_certificate(clients_.get());
  return X509_check_ip_asc(shown, host.c_str(), 0) == 1 ||
         X509_check_host(shown, host.c_str(), host.size(), 0, nullptr) == 1;
}

Result<std::string> Tls::token() const {
  const X509* own = SSL_CTX_get0_certificate(peers_.get());
  EVP_PKEY* key = SSL_CTX_get0_privatekey(peers_.get());
  size_t signature_size = EVP_PKEY_get_size(key);
  std::vector<unsigned char> bytes(i2d_X509(own, nullptr) + signature_size);
  unsigned char* signature = bytes.data();
  i2d_X509(own, &signature);
  const Digest digest(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (EVP_DigestSignInit(digest.get(), nullptr, nullptr, nullptr, key) != 1 ||
      EVP_DigestSign(digest.get(), signature, &signature_size, kSignedText.data(), kSignedText.size()) != 1) {
    return fail(Errc::invalid, "cannot sign with node.key: {}", tls_failure());
  }
  std::string token(kTokenPrefix);
  boost::algorithm::hex(bytes.data(), signature + signature_size, std::back_inserter(token));
  return token;
}

std::optional<CertificateId> Tls::certificate_behind(std::string_view token) const {
  if (!token.starts_with(kTokenPrefix)) return std::nullopt;
  const std::string digits(token.substr(kTokenPrefix.size()));
  std::vector<unsigned char> bytes(digits.size());
  size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(bytes.data(), bytes.size(), &size, digits.c_str(), '\0') != 1)
    return std::nullopt;
  const unsigned char* signature = bytes.data();
  const std::shared_ptr<X509> shown(d2i_X509(nullptr, &signature, static_cast<long>(size)), X509_free);
  const Digest digest(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool genuine =
      shown && vouched_for_until(shown.get(), peers_.get()) &&
      EVP_DigestVerifyInit(digest.get(), nullptr, nullptr, nullptr, X509_get0_pubkey(shown.get())) == 1 &&
      EVP_DigestVerify(digest.get(), signature, bytes.data() + size - signature, kSignedText.data(),
                       kSignedText.size()) == 1;
  return genuine ? std::optional(id_of(shown.get())) : std::nullopt;
}

}  // namespace varde
