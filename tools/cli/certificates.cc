// `varde certs`.
#include "cli/certificates.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/detached.hpp>

#include "base/codec.h"
#include "base/hash.h"
#include "base/numbers.h"
#include "cli/commands.h"
#include "cli/process.h"
#include "client/http_client.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/net/socket.h"
#include "runtime/net/tls.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

constexpr int kAuthorityDays = 20 * 365;
constexpr size_t kLeastTokenBytes = 32;

struct Credential {
  std::shared_ptr<EVP_PKEY> key;
  std::shared_ptr<X509> certificate;
};
using Extensions = std::vector<std::pair<int, std::string>>;
using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;

// Without an issuer, it signs itself.
Result<Credential> make(const char* title, int days, Extensions extensions, const Credential* issuer) {
  Credential made{{EVP_EC_gen("P-256"), EVP_PKEY_free}, {X509_new(), X509_free}};
  const Credential& signer = issuer ? *issuer : made;
  X509* certificate = made.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                          std::stoull(new_secret().substr(0, 15), nullptr, 16));
  X509_time_adj_ex(X509_getm_notBefore(certificate), -365, 0, nullptr);  // Other clocks may be behind.
  X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr);
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(title), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get()));
  X509_set_pubkey(certificate, made.key.get());

  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  if (issuer) extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [nid, value] : extensions) {
    const std::shared_ptr<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()), X509_EXTENSION_free);
    if (!extension) return fail(Errc::invalid, "a certificate cannot hold '{}': {}", value, tls_failure());
    X509_add_ext(certificate, extension.get(), -1);
  }
  if (X509_sign(certificate, signer.key.get(), EVP_sha256()) == 0) {
    return fail(Errc::io, "cannot sign a certificate: {}", tls_failure());
  }
  return made;
}

Status save(const Credential& credential, const std::string& stem) {
  const Bio key(BIO_new(BIO_s_mem()), BIO_free), certificate(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_PrivateKey(key.get(), credential.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  PEM_write_bio_X509(certificate.get(), credential.certificate.get());
  for (const auto& [bio, suffix] : {std::pair(key.get(), ".key"), std::pair(certificate.get(), ".crt")}) {
    char* text = nullptr;
    const long size = BIO_get_mem_data(bio, &text);
    TRY(replace_file(stem + suffix, BytesView(text, size)));
  }
  return Done{};
}

Result<Credential> load(const std::string& stem) {
  const Bio key(BIO_new_file((stem + ".key").c_str(), "r"), BIO_free);
  const Bio certificate(BIO_new_file((stem + ".crt").c_str(), "r"), BIO_free);
  Credential loaded;
  if (key && certificate) {
    loaded = {{PEM_read_bio_PrivateKey(key.get(), nullptr, nullptr, nullptr), EVP_PKEY_free},
              {PEM_read_bio_X509(certificate.get(), nullptr, nullptr, nullptr), X509_free}};
  }
  if (loaded.key && loaded.certificate) return loaded;
  return fail(Errc::invalid, "cannot load {0}.crt and {0}.key: {1}", stem, tls_failure());
}

Result<Credential> authority_in(const fs::path& folder) {
  if (fs::exists(folder / "ca.crt") || fs::exists(folder / "ca.key")) {
    Credential authority = TRY(load(folder / "ca"));
    if (X509_cmp_current_time(X509_get0_notAfter(authority.certificate.get())) > 0) return authority;
    return fail(Errc::invalid,
                "the authority has expired. Check the clock, or extend it: "
                "openssl x509 -in {0}.crt -signkey {0}.key -days {1} -out {0}.crt",
                (folder / "ca").native(), kAuthorityDays);
  }
  const Extensions extensions{{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                              {NID_key_usage, "critical,keyCertSign,cRLSign"}};
  Credential authority = TRY(
      make(("Varde authority " + new_secret().substr(0, 8)).c_str(), kAuthorityDays, extensions, nullptr));
  TRY(save(authority, folder / "ca"));
  return authority;
}

Result<std::string> alternative_name(const std::string& name) {
  if (Endpoint::resolve(HostPort{name, 0}.text(), false)) return "IP:" + name;
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '.' || c == '-'; };
  if (!name.empty() && name.front() != '.' && std::ranges::all_of(name, plain)) return "DNS:" + name;
  return fail(Errc::invalid, "'{}' is neither a host name nor an address", name);
}

}  // namespace

Status issue_certificate(const fs::path& folder, const std::string& node,
                         const std::vector<std::string>& names, int days) {
  std::vector<std::string> alternatives;
  alternatives.reserve(names.size());
  for (const std::string& name : names) alternatives.push_back(TRY(alternative_name(name)));
  const Credential authority = TRY(authority_in(folder));
  if (!fs::exists(folder / "root.token"))
    TRY(replace_file(folder / "root.token", "root." + new_secret() + "\n"));
  const Extensions extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                              {NID_key_usage, "critical,digitalSignature"},
                              {NID_ext_key_usage, "serverAuth,clientAuth"},
                              {NID_subject_alt_name, fmt::to_string(fmt::join(alternatives, ","))}};
  const fs::path own = folder / node;
  TRY(save(TRY(make("Varde node", days, extensions, &authority)), own / "node"));
  TRY(replace_file(own / "ca.crt", TRY(read_whole_file(folder / "ca.crt"))));
  return replace_file(own / "root.digest", encode(hash128(TRY(read_root_token(folder)))));
}

Result<std::array<uint64_t, 2>> read_root_digest(const fs::path& node_folder) {
  auto digest = decode<std::array<uint64_t, 2>>(TRY(read_whole_file(node_folder / "root.digest")));
  if (!digest) return fail(Errc::invalid, "{}/root.digest is damaged", node_folder.native());
  return digest;
}

Result<std::string> read_root_token(const fs::path& folder) {
  std::string token = boost::trim_copy(TRY(read_whole_file(folder / "root.token")));
  if (token.starts_with("root.") && token.rfind('.') == token.find('.') && token.size() >= kLeastTokenBytes)
    return token;
  return fail(Errc::invalid, "{}/root.token must hold 'root.' and a long random word", folder.native());
}

std::vector<std::string> warnings_of_expiry(const std::set<std::string>& urls, HttpOptions options) {
  constexpr std::string_view kMetric = "\nvarde_certificate_expiry_seconds ";
  constexpr std::chrono::seconds kNotice = std::chrono::days(30);
  options.timeout = 3s;
  boost::asio::io_context io(1);
  HttpClient client(io, options);
  const HttpRequest request{.method = "GET", .target = "/metrics"};
  std::vector<std::string> warnings;
  const auto ask = [&](std::string url) -> Async<> {
    const Result<HttpResponse> reply = co_await client.send(url, request);
    if (!reply) {
      warnings.push_back(fmt::format("The certificate of {} could not be checked from here: {}.", url,
                                     reply.error().detail));
      co_return;
    }
    const size_t at = reply->body.find(kMetric);
    if (at == Bytes::npos) co_return;
    const BytesView rest = BytesView(reply->body).substr(at + kMetric.size());
    const auto expiry = parse_number<std::time_t>(rest.substr(0, rest.find('\n')));
    if (!expiry || *expiry > std::time(nullptr) + kNotice.count()) co_return;
    warnings.push_back(
        fmt::format("A certificate of {}, or its authority, expires at {:%F %R} UTC. Renew it before then: "
                    "see `varde certs --help`.",
                    url, fmt::gmtime(*expiry)));
  };
  for (const std::string& url : urls) {
    if (url.starts_with("https:")) boost::asio::co_spawn(io, ask(url), boost::asio::detached);
  }
  io.run();
  std::ranges::sort(warnings);
  return warnings;
}

void add_certs_command(CLI::App& app) {
  struct Options {
    fs::path dir;
    std::vector<std::string> nodes;
    int days = kCertificateDays;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& certs =
      *app.add_subcommand("certs", "Make a cluster's authority, root token and node certificates");
  certs.add_option("--dir", options->dir, "Where they go; use it again to add or renew nodes")->required();
  certs.add_option("--days", options->days, "How long a node's certificate lasts")
      ->capture_default_str()
      ->check(CLI::Range(1, kAuthorityDays));
  certs.add_option("nodes", options->nodes, "For each node, its host names and addresses, joined by commas")
      ->required();
  certs.callback([options] {
    const bool had_authority = fs::exists(options->dir / "ca.key");
    const bool had_token = fs::exists(options->dir / "root.token");
    for (const std::string& node : options->nodes) {
      const std::vector<std::string> names = CLI::detail::split(node, ',');
      exit_on_error(issue_certificate(options->dir, names.front(), names, options->days));
      fmt::print("Copy {} to that node, and give it as --tls.\n", (options->dir / names.front()).native());
    }
    fmt::print("Clients need {0}/ca.crt. The first admin's token is in {0}/root.token.\n",
               options->dir.native());
    if (!had_authority) {
      fmt::print("The authority is new, so these nodes cannot join a cluster that exists.\n");
    } else if (!had_token) {
      fmt::print("That token is new. Every other node accepts only the old one until it is renewed.\n");
    }
  });
}

}  // namespace varde
