// The identity of a router, an origin or a publisher: its private key, its certificate and the root that it
// trusts. See docs/identities.md.
#pragma once

#include "identity/node_certificate.hpp"

struct ssl_ctx_st;

namespace rankcast {

class Identity;
using IdentityPointer = std::shared_ptr<const Identity>;

/// It never changes, so threads can share it.
class Identity {
 public:
  /// Parses the text of an identity file. Errors are kInvalidArgument and never quote the input.
  static Result<IdentityPointer> parse_pem(std::string_view text);

  [[nodiscard]] const NodeCertificate& get_certificate() const { return certificate_; }
  [[nodiscard]] const Bytes& get_certificate_der() const { return certificate_der_; }
  [[nodiscard]] const PublicKey& get_root_key() const { return certificate_.root_key; }
  [[nodiscard]] ssl_ctx_st* get_tls_context() const { return tls_context_.get(); }

  /// `message` must start with a label that names its purpose, because TLS signs with the same key.
  [[nodiscard]] Signature sign_message(ByteSpan message) const { return signer_.sign_message(message); }

  /// Returns nullopt unless the root of this identity has issued `der` to a node.
  [[nodiscard]] std::optional<NodeCertificate> verify_certificate(ByteSpan der) const;

 private:
  explicit Identity(const PrivateKey& private_key) : signer_(private_key) {}

  Signer signer_;
  NodeCertificate certificate_;
  Bytes certificate_der_;
  std::shared_ptr<ssl_ctx_st> tls_context_;
};

/// Returns the text of an identity file. `name` is a result of parse_node_name().
std::string enroll_node(const NetworkKey& network_key, std::string_view name, Role role,
                        const PrivateKey& private_key);

/// Returns the identity of a process that has the network key, or nullptr for Role::kClient.
IdentityPointer enroll_self(const NetworkKey& network_key, Role role);

}  // namespace rankcast
