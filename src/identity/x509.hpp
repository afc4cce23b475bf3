// The X.509 form of certificates. Only the sources of this directory include it. See docs/identities.md.
#pragma once

#include <openssl/x509.h>

#include "content/key_handles.hpp"
#include "identity/node_certificate.hpp"

namespace rankcast {

using X509Handle = OpensslHandle<X509, X509_free>;

/// Equal arguments give equal certificates.
X509Handle issue_root_certificate(const PrivateKey& root_key);
X509Handle issue_node_certificate(const PrivateKey& root_key, std::string_view name, Role role,
                                  const PublicKey& public_key);

/// Each returns nullopt unless the root has issued `certificate` to a node. Neither reads a clock.
std::optional<NodeCertificate> verify_node_certificate(X509_STORE& roots, X509& certificate);
std::optional<NodeCertificate> verify_node_certificate(const PublicKey& root_key, X509& certificate);

Bytes encode_certificate(const X509& certificate);

/// Returns an empty handle if `der` is not exactly one certificate.
X509Handle parse_certificate(ByteSpan der);

std::string format_certificate_pem(const X509& certificate);

/// Returns the certificates that precede the first malformed one, and skips other PEM blocks.
std::vector<X509Handle> parse_certificates_pem(std::string_view text);

}  // namespace rankcast
