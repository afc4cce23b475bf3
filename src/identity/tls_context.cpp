#include "identity/tls_context.hpp"

#include "base/tls_defaults.hpp"
#include "identity/seeded_library.hpp"

namespace rankcast {
namespace {

int verify_peer_certificate(X509_STORE_CTX* verification, void* /*user_data*/) {
  const auto* connection =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(verification, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto& certificate = *static_cast<std::optional<NodeCertificate>*>(SSL_get_app_data(connection));
  certificate = verify_node_certificate(*X509_STORE_CTX_get0_store(verification),
                                        *X509_STORE_CTX_get0_cert(verification));
  if (!certificate) X509_STORE_CTX_set_error(verification, X509_V_ERR_CERT_REJECTED);
  return certificate ? 1 : 0;
}

}  // namespace

TlsContextHandle make_tls_context(X509& root, const Digest& secret_seed) {
  // A new context generates keys for tickets and cookies, although neither is used.
  SecureRandom random(secret_seed);
  const SeededRandomScope scope(random);
  TlsContextHandle handle(SSL_CTX_new_ex(get_seeded_library(), nullptr, TLS_method()));
  SSL_CTX* context = handle.get();
  replace_tls_defaults(
      context,
      {.cipher_suites = "TLS_AES_128_GCM_SHA256", .groups = "X25519", .signature_algorithms = "ed25519"});
  check_openssl_call(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), &root) == 1);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_peer_certificate, nullptr);
  return handle;
}

void set_tls_certificate(SSL_CTX& context, X509& certificate, const PrivateKey& private_key) {
  check_openssl_call(SSL_CTX_use_certificate(&context, &certificate) == 1 &&
                     SSL_CTX_use_PrivateKey(&context, import_key(private_key).get()) == 1);
}

}  // namespace rankcast
