// The statement of a root key that no certificate with a given name is valid any more.
#pragma once

#include <map>
#include <set>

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
  void add_revocation(const NodeRevocation& revocation);

  /// Applies a revocation whose root the node has trusted in an earlier run.
  void add_revoked_name(const std::string& name) { revoked_names_.insert(name); }

  /// Returns false if the root is already trusted. A node trusts each root that it has had in this run, as
  /// its sessions outlive a rotation.
  bool add_trusted_root(const PublicKey& root_key);
  [[nodiscard]] bool is_root_trusted(const PublicKey& root_key) const {
    return trusted_root_keys_.contains(root_key);
  }

  [[nodiscard]] bool has_revocation(const PublicKey& root_key, const std::string& name) const {
    return revocations_.contains({root_key, name});
  }

  /// Returns whether a trusted root has revoked the name.
  [[nodiscard]] bool is_name_revoked(const std::string& name) const { return revoked_names_.contains(name); }
  [[nodiscard]] bool is_revoked(const NodeCertificate& certificate) const {
    return has_revocation(certificate.root_key, certificate.name) || is_name_revoked(certificate.name);
  }

  /// Includes those of roots that are not trusted.
  [[nodiscard]] std::vector<NodeRevocation> list_revocations() const;
  [[nodiscard]] size_t count_untrusted_revocations() const;
  [[nodiscard]] const std::set<std::string>& list_revoked_names() const { return revoked_names_; }

  /// Grows with each revoked name and each trusted root.
  [[nodiscard]] size_t get_revision() const { return revoked_names_.size() + trusted_root_keys_.size(); }

 private:
  std::map<std::pair<PublicKey, std::string>, NodeRevocation> revocations_;
  std::set<PublicKey> trusted_root_keys_;
  std::set<std::string> revoked_names_;
};

}  // namespace rankcast
