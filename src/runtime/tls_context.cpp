#include "runtime/tls_context.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/tls_defaults.hpp"

namespace rankcast {
namespace {

constexpr long kDaySeconds = 86'400;
constexpr long kCertificateLifetimeDays = 3650;

constexpr TlsAlgorithms kConnectionAlgorithms{
    // A proxy that terminates TLS may lack version 1.3.
    .min_version = TLS1_2_VERSION,
    .cipher_suites = "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256",
    // With the default groups, a client could choose a key exchange that costs 100 times as much.
    .groups = "X25519:P-256",
    .signature_algorithms =
        "ECDSA+SHA256:ECDSA+SHA384:ECDSA+SHA512:ed25519:ed448:rsa_pss_pss_sha256:rsa_pss_rsae_sha256:"
        "rsa_pss_rsae_sha384:rsa_pss_rsae_sha512:RSA+SHA256:RSA+SHA384:RSA+SHA512"};

TlsContext make_tls_context(const SSL_METHOD* method) {
  TlsContext context(SSL_CTX_new(method), SSL_CTX_free);
  replace_tls_defaults(context.get(), kConnectionAlgorithms);
  SSL_CTX_set_options(
      context.get(), SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // Otherwise one SSL_read() lasts as long as the neighbor sends records without data.
  SSL_CTX_clear_mode(context.get(), SSL_MODE_AUTO_RETRY);
  return context;
}

std::string take_openssl_error() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason == nullptr ? "unknown error" : reason;
}

/// A key on another curve, or a chain above a client's limit, loads without an error.
bool can_complete_handshake(SSL_CTX& server_context) {
  using Connection = std::unique_ptr<SSL, decltype(&SSL_free)>;
  const Connection server(SSL_new(&server_context), SSL_free);
  const Connection client(SSL_new(make_client_tls_context().get()), SSL_free);
  BIO* server_bio = nullptr;
  BIO* client_bio = nullptr;
  constexpr size_t kBufferBytes = size_t{1} << 20;
  check_openssl_call(server && client &&
                     BIO_new_bio_pair(&server_bio, kBufferBytes, &client_bio, kBufferBytes) == 1);
  SSL_set_bio(server.get(), server_bio, server_bio);
  SSL_set_bio(client.get(), client_bio, client_bio);
  for (int round_index = 0; round_index < 3; ++round_index) {
    SSL_connect(client.get());
    if (SSL_accept(server.get()) == 1) return true;
  }
  return false;
}

}  // namespace

TlsContext make_client_tls_context() { return make_tls_context(TLS_client_method()); }

TlsContext make_server_tls_context() {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  check_openssl_call(key && certificate);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  TlsContext context = make_tls_context(TLS_server_method());
  check_openssl_call(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                                reinterpret_cast<const uint8_t*>("rankcast"), -1, -1,
                                                0) == 1 &&
                     X509_set_issuer_name(certificate.get(), name) == 1 &&
                     ASN1_INTEGER_set(X509_get_serialNumber(certificate.get()), 1) == 1 &&
                     X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kDaySeconds) != nullptr &&
                     X509_gmtime_adj(X509_getm_notAfter(certificate.get()),
                                     kCertificateLifetimeDays * kDaySeconds) != nullptr &&
                     X509_set_pubkey(certificate.get(), key.get()) == 1 &&
                     X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0 &&
                     SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1) == 1);
  return context;
}

Result<TlsContext> load_server_tls_context(const std::filesystem::path& path) {
  TlsContext context = make_tls_context(TLS_server_method());
  // The default callback asks for a pass phrase on the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_use_certificate_chain_file(context.get(), path.string().c_str()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read a PEM certificate from {}: {}", path.string(),
                      take_openssl_error());
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), path.string().c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} must also contain the unencrypted private key of its certificate: {}",
                      path.string(), take_openssl_error());
  }
  if (!can_complete_handshake(*context)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no client can connect with the certificate in {}: {}; use an RSA, P-256, P-384, P-521 "
                      "or Ed25519 key",
                      path.string(), take_openssl_error());
  }
  return context;
}

}  // namespace rankcast
