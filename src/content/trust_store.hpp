// The publisher keys that a node accepts, each for one name prefix.
#pragma once

#include "content/name_record.hpp"

namespace rankcast {

class TrustStore {
 public:
  /// `name_prefix` is a result of parse_name_prefix(). A key may be added with several prefixes.
  void add_key(const PublicKey& public_key, std::string name_prefix = "/");

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] bool is_key_trusted(const PublicKey& public_key, std::string_view name) const;

  /// Checks the key, its prefix and the signature. The error is kUntrusted and says which check failed.
  [[nodiscard]] Result<> verify_manifest(const Manifest& manifest) const;
  [[nodiscard]] Result<> verify_record(const NameRecord& record, RecordStage stage) const;
  [[nodiscard]] Result<> verify_key(const PublicKey& public_key, std::string_view name) const;

 private:
  struct Entry {
    PublicKey public_key;
    std::string name_prefix;
  };

  std::vector<Entry> entries_;
};

}  // namespace rankcast
