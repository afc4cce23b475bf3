// The statement of a root key that no certificate with a given name is valid any more.
#pragma once

#include <map>

#include "base/serialization.hpp"
#include "identity/node_certificate.hpp"

namespace rankcast {

struct NodeRevocation {
  PublicKey root_key;
  std::string name;
  Signature signature{};
  bool operator==(const NodeRevocation&) const = default;
};

/// `name` is a result of parse_node_name().
NodeRevocation make_node_revocation(const NetworkKey& network_key, const std::string& name);

/// Returns whether `root_key` has signed the revocation.
bool is_revocation_valid(const NodeRevocation& revocation, const PublicKey& root_key);

void write_node_revocation(ByteWriter& writer, const NodeRevocation& revocation);
NodeRevocation read_node_revocation(ByteReader& reader);

/// A set that only grows. It checks no signature.
class RevocationList {
 public:
  void add_revocation(const NodeRevocation& revocation) {
    revocations_.try_emplace({revocation.root_key, revocation.name}, revocation);
  }
  [[nodiscard]] bool has_revocation(const PublicKey& root_key, const std::string& name) const {
    return revocations_.contains({root_key, name});
  }
  [[nodiscard]] bool is_revoked(const NodeCertificate& certificate) const {
    return has_revocation(certificate.root_key, certificate.name);
  }

  /// Returns the revocations of one root, ordered by name.
  [[nodiscard]] std::vector<NodeRevocation> list_revocations(const PublicKey& root_key) const;

 private:
  std::map<std::pair<PublicKey, std::string>, NodeRevocation> revocations_;
};

}  // namespace rankcast
