#include "identity/identity.hpp"

#include "identity/tls_context.hpp"

namespace rankcast {

Result<IdentityPointer> Identity::parse_pem(std::string_view text) {
  const std::vector<X509Handle> chain = parse_certificates_pem(text);
  const Result<PrivateKey> private_key = parse_private_key_pem(text);
  if (chain.size() != 2 || !private_key) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "expected a file from `rankcast enroll`, which has 2 PEM certificates and a private key; "
        "found {} certificates and {} private key",
        chain.size(), private_key ? "a" : "no usable");
  }
  Identity identity(*private_key);
  identity.tls_context_ =
      make_tls_context(*chain.back(), compute_hmac(private_key->bytes, as_byte_span("TLS context")));
  identity.certificate_der_ = encode_certificate(*chain.front());
  const std::optional<NodeCertificate> certificate = identity.verify_certificate(identity.certificate_der_);
  if (!certificate || certificate->public_key != identity.signer_.get_public_key()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the identity is damaged: its certificate does not match its {}",
                      certificate ? "private key" : "root certificate");
  }
  identity.certificate_ = *certificate;
  set_tls_certificate(*identity.tls_context_, *chain.front(), *private_key);
  return std::make_shared<const Identity>(std::move(identity));
}

std::optional<NodeCertificate> Identity::verify_certificate(ByteSpan der) const {
  const X509Handle certificate = der.size() <= kMaxCertificateBytes ? parse_certificate(der) : nullptr;
  if (!certificate) return std::nullopt;
  return verify_node_certificate(*SSL_CTX_get_cert_store(tls_context_.get()), *certificate);
}

std::string enroll_node(const NetworkKey& network_key, std::string_view name, Role role,
                        const PrivateKey& private_key) {
  const PrivateKey root_key = derive_root_key(network_key);
  return format_certificate_pem(
             *issue_node_certificate(root_key, name, role, derive_public_key(private_key))) +
         format_certificate_pem(*issue_root_certificate(root_key)) + format_private_key_pem(private_key);
}

IdentityPointer enroll_self(const NetworkKey& network_key, Role role) {
  if (role == Role::kClient) return nullptr;
  const PrivateKey private_key{
      compute_hmac(network_key.bytes, as_byte_span(fmt::format("rankcast {} key", to_string(role))))};
  return Identity::parse_pem(enroll_node(network_key, kSelfEnrolledName, role, private_key)).value();
}

}  // namespace rankcast
