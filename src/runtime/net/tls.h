#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <span>

#include "base/function_ref.h"
#include "base/result.h"
#include "base/types.h"

namespace varde {

// OpenSSL's explanation of the call that just failed.
std::string tls_failure();

// One connection's TLS state. It reads the socket itself, but only collects what it wants to write, so
// that a reply of several records leaves in one system call.
class TlsSession {
 public:
  enum class Step : uint8_t { done, needs_input, closed, failed };

  TlsSession(SSL_CTX* context, int socket, bool server);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  Step handshake();
  Step read(std::span<char> into, size_t& size);
  [[nodiscard]] bool has_input() const { return has_input_; }  // Buffered, so the socket will not say so.
  [[nodiscard]] bool has_emptied_socket() const { return has_emptied_socket_; }  // In the last read.
  [[nodiscard]] CertificateId peer_certificate() const;                          // After the handshake.
  [[nodiscard]] bool seal(BytesView plain);
  void close();  // Leaves a close_notify to collect.
  // Has what it wants to write collected at the end of `buffer` while `write` runs. It begins with what
  // handshake() and read() have left.
  bool collect_in(Bytes& buffer, FunctionRef<bool()> write);

 private:
  Step step(int result);

  SSL* ssl_;
  Bytes output_;
  bool has_input_ = false, has_emptied_socket_ = false;
};

// A node's keys, from a folder that holds ca.crt, node.crt and node.key. If public.crt and public.key are
// there too, clients are shown that certificate instead. Any thread may use it.
class Tls {
 public:
  // Fails if no peer would accept node.crt: it has expired, or ca.crt did not sign it. Likewise if public.crt
  // has expired.
  static Result<Tls> load(const std::filesystem::path& folder);

  [[nodiscard]] std::unique_ptr<TlsSession> for_client(int socket) const;
  // Both ends must show a certificate that ca.crt signed.
  [[nodiscard]] std::unique_ptr<TlsSession> for_peer(int socket, bool accepted) const;

  [[nodiscard]] CertificateId certificate() const;
  [[nodiscard]] bool shows_public_certificate() const { return public_; }
  [[nodiscard]] bool is_valid_for(const std::string& host) const;  // In the eyes of clients.
  // When the first certificate ends that peers or clients rely on, those of authorities included.
  [[nodiscard]] std::time_t expiry() const { return expiry_; }
  // A bearer token that only the holder of this node's key can make: its certificate and a signature.
  [[nodiscard]] Result<std::string> token() const;
  // Absent unless a node that ca.crt vouches for made the token.
  [[nodiscard]] std::optional<CertificateId> certificate_behind(std::string_view token) const;

 private:
  std::shared_ptr<SSL_CTX> clients_, peers_;
  bool public_ = false;
  std::time_t expiry_ = 0;
};

}  // namespace varde
