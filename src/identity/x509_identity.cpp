#include "identity/identity.hpp"
#include "identity/openssl_handshake.hpp"

namespace rankcast {
namespace {

std::optional<NodeCertificate> verify_der_certificate(const SSL_CTX& tls_context, ByteSpan der) {
  const X509Handle certificate = der.size() <= kMaxCertificateBytes ? parse_certificate(der) : nullptr;
  if (!certificate) return std::nullopt;
  return verify_node_certificate(*SSL_CTX_get_cert_store(&tls_context), *certificate);
}

class X509Root final : public RootOfTrust {
 public:
  explicit X509Root(const PublicKey& root_key) : root_key_(root_key) {}

  [[nodiscard]] std::optional<NodeCertificate> verify_certificate(ByteSpan der) const override {
    const X509Handle certificate = parse_certificate(der);
    return certificate ? verify_node_certificate(root_key_, *certificate) : std::nullopt;
  }

 private:
  PublicKey root_key_;
};

class X509Identity final : public Identity {
 public:
  X509Identity(const PrivateKey& private_key, NodeCertificate certificate, Bytes certificate_der,
               const Digest& handshake_key, TlsContextHandle tls_context)
      : signer_(private_key),
        certificate_(std::move(certificate)),
        certificate_der_(std::move(certificate_der)),
        handshake_key_(handshake_key),
        tls_context_(std::move(tls_context)) {}

  [[nodiscard]] const NodeCertificate& get_certificate() const override { return certificate_; }
  [[nodiscard]] const Bytes& get_certificate_der() const override { return certificate_der_; }
  [[nodiscard]] const Digest& get_handshake_key() const override { return handshake_key_; }
  [[nodiscard]] Signature sign_message(ByteSpan message) const override {
    return signer_.sign_message(message);
  }

  [[nodiscard]] std::optional<NodeCertificate> verify_certificate(ByteSpan der) const override {
    return verify_der_certificate(*tls_context_, der);
  }
  [[nodiscard]] std::unique_ptr<TlsHandshake> start_handshake(TlsSide side,
                                                              const Digest& random_seed) const override {
    return std::make_unique<OpensslHandshake>(*tls_context_, side, random_seed);
  }
  [[nodiscard]] SigningKey make_signing_key(const PrivateKey& private_key) const override {
    const Signer signer(private_key);
    return {signer.get_public_key(), std::bind_front(&Signer::sign_message, signer)};
  }

 private:
  Signer signer_;
  NodeCertificate certificate_;
  Bytes certificate_der_;
  Digest handshake_key_;
  TlsContextHandle tls_context_;
};

Result<IdentityPointer> make_identity(X509& leaf, X509& root, const PrivateKey& private_key) {
  auto tls_context = make_tls_context(root, compute_hmac(private_key.bytes, as_byte_span("TLS context")));
  Bytes der = encode_certificate(leaf);
  const std::optional<NodeCertificate> certificate = verify_der_certificate(*tls_context, der);
  if (!certificate || certificate->public_key != derive_public_key(private_key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the identity is damaged: its certificate does not match its {}",
                      certificate ? "private key" : "root certificate");
  }
  set_tls_certificate(*tls_context, leaf, private_key);
  // No message carries the root certificate, and the public key does not reveal its signature.
  const Digest handshake_key = compute_sha256(encode_certificate(root));
  return std::make_shared<X509Identity>(private_key, *certificate, std::move(der), handshake_key,
                                        std::move(tls_context));
}

}  // namespace

std::unique_ptr<RootOfTrust> make_root_of_trust(const PublicKey& root_key) {
  return std::make_unique<X509Root>(root_key);
}

Result<IdentityPointer> parse_identity(std::string_view text) {
  const std::vector<X509Handle> chain = parse_certificates_pem(text);
  const Result<PrivateKey> private_key = parse_private_key_pem(text);
  if (chain.size() != 2 || !private_key) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "expected a file from `rankcast enroll`, which has 2 PEM certificates and a private key; "
        "found {} certificates and {} private key",
        chain.size(), private_key ? "a" : "no usable");
  }
  return make_identity(*chain.front(), *chain.back(), *private_key);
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
  const PrivateKey root_key = derive_root_key(network_key);
  const X509Handle leaf =
      issue_node_certificate(root_key, kSelfEnrolledName, role, derive_public_key(private_key));
  return make_identity(*leaf, *issue_root_certificate(root_key), private_key).value();
}

}  // namespace rankcast
