// Makes a TLS context independent of the section system_default of openssl.cnf, which OpenSSL applies to
// every new context. A policy for web traffic can exclude the only algorithms that the other side has.
#pragma once

#include <openssl/ssl.h>

#include "base/openssl_check.hpp"

namespace rankcast {

/// Each list has the syntax of SSL_CONF_cmd(3).
struct TlsAlgorithms {
  int min_version = TLS1_3_VERSION;
  const char* cipher_suites = nullptr;  ///< Of TLS 1.3.
  const char* groups = nullptr;
  const char* signature_algorithms = nullptr;
};

/// Overrides every setting that system_default can change.
inline void replace_tls_defaults(SSL_CTX* context, const TlsAlgorithms& algorithms) {
  constexpr int kSecurityLevel = 2;  // At least 112 bits.
  check_openssl_call(context != nullptr &&
                     SSL_CTX_set_min_proto_version(context, algorithms.min_version) == 1 &&
                     SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
                     SSL_CTX_set_ciphersuites(context, algorithms.cipher_suites) == 1 &&
                     SSL_CTX_set_cipher_list(context, OSSL_default_cipher_list()) == 1 &&
                     SSL_CTX_set1_groups_list(context, algorithms.groups) == 1 &&
                     SSL_CTX_set1_sigalgs_list(context, algorithms.signature_algorithms) == 1 &&
                     SSL_CTX_set1_client_sigalgs_list(context, algorithms.signature_algorithms) == 1 &&
                     SSL_CTX_set_block_padding(context, 0) == 1 && SSL_CTX_set_num_tickets(context, 0) == 1);
  SSL_CTX_set_security_level(context, kSecurityLevel);
  SSL_CTX_clear_options(context, SSL_CTX_get_options(context));
  SSL_CTX_set_options(context, SSL_OP_NO_COMPRESSION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
}

}  // namespace rankcast
