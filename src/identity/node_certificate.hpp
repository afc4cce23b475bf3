// What the root key of a network certifies about a node.
#pragma once

#include "content/keys.hpp"
#include "wire/protocol.hpp"

namespace rankcast {

/// The limit of X.509 for a common name.
inline constexpr size_t kMaxNodeNameBytes = 64;

/// Keeps each flight of a TLS handshake within one datagram.
inline constexpr size_t kMaxCertificateBytes = 512;

/// The name of every process that has enrolled itself. parse_node_name() rejects it, so it cannot be revoked.
inline constexpr std::string_view kSelfEnrolledName = "(self-enrolled)";

struct NodeCertificate {
  std::string name;
  Role role = Role::kRouter;
  PublicKey public_key;
  PublicKey root_key;  ///< Has signed the certificate.
  bool operator==(const NodeCertificate&) const = default;
};

PrivateKey derive_root_key(const NetworkKey& network_key);

/// Returns the name in lowercase, so that a revocation cannot miss a node by its spelling.
Result<std::string> parse_node_name(std::string_view text);

/// Accepts "router", "origin" and "publisher".
Result<Role> parse_node_role(std::string_view text);

}  // namespace rankcast
