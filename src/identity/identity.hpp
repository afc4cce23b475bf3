// The identity of a router, an origin or a publisher: its private key, its certificate and the root that it
// trusts. See docs/identities.md.
#pragma once

#include <functional>

#include "identity/tls_handshake.hpp"

namespace rankcast {

struct SigningKey {
  PublicKey public_key;
  std::function<Signature(ByteSpan message)> sign_message;
};

struct VerifyingKey {
  PublicKey public_key;
  decltype(&is_signature_valid) verify_signature = is_signature_valid;

  [[nodiscard]] bool has_signed(ByteSpan message, const Signature& signature) const {
    return verify_signature(public_key, message, signature);
  }
};

/// Verifies what the nodes of one network sign.
class RootOfTrust {
 public:
  virtual ~RootOfTrust() = default;

  /// Returns nullopt unless the root has issued `der` to a node.
  [[nodiscard]] virtual std::optional<NodeCertificate> verify_certificate(ByteSpan der) const = 0;
  [[nodiscard]] virtual VerifyingKey make_verifying_key(const PublicKey& public_key) const {
    return {public_key};
  }
};

/// Returns the root of a process that has only the network's public key.
std::unique_ptr<RootOfTrust> make_root_of_trust(const PublicKey& root_key);

using RootPointer = std::shared_ptr<const RootOfTrust>;

/// Returns a root that accepts the certificates of both.
RootPointer combine_roots(RootPointer current, RootPointer previous);

/// All public-key cryptography between nodes goes through this interface, so that a simulation can omit its
/// cost. An identity never changes, so threads can share it.
class Identity : public RootOfTrust {
 public:
  [[nodiscard]] virtual const NodeCertificate& get_certificate() const = 0;
  [[nodiscard]] const PublicKey& get_root_key() const { return get_certificate().root_key; }
  [[nodiscard]] virtual const Bytes& get_certificate_der() const = 0;

  /// Returns the secret that all nodes of the network share. Nobody else can start a handshake with a node.
  [[nodiscard]] virtual const Digest& get_handshake_key() const = 0;

  /// `message` must start with a label that names its purpose, because TLS signs with the same key.
  [[nodiscard]] virtual Signature sign_message(ByteSpan message) const = 0;

  /// `random_seed` must be secret, and differ for each handshake. The result may outlive the identity.
  [[nodiscard]] virtual std::unique_ptr<TlsHandshake> start_handshake(TlsSide side,
                                                                      const Digest& random_seed) const = 0;

  /// Applies the identity's signature algorithm to another key.
  [[nodiscard]] virtual SigningKey make_signing_key(const PrivateKey& private_key) const = 0;
};

using IdentityPointer = std::shared_ptr<const Identity>;

/// Parses the text of an identity file. Errors are kInvalidArgument and never quote the input.
Result<IdentityPointer> parse_identity(std::string_view text);

/// Returns the text of an identity file. `name` is a result of parse_node_name().
std::string enroll_node(const NetworkKey& network_key, std::string_view name, Role role,
                        const PrivateKey& private_key);

/// Returns the identity of a process that has the network key, or nullptr for Role::kClient.
IdentityPointer enroll_self(const NetworkKey& network_key, Role role);

}  // namespace rankcast
