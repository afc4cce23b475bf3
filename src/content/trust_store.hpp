// The publisher keys that a node accepts, and the networks whose denials a client accepts, each for one name
// prefix.
#pragma once

#include <functional>

#include "content/name_record.hpp"

namespace rankcast {

class TrustStore {
 public:
  /// `name_prefix` is a result of parse_name_prefix(). A key may be added with several prefixes.
  void add_key(const PublicKey& public_key, std::string name_prefix = "/");

  /// Adds the keys of a PEM text: a publisher's public key, public keys of networks, or both.
  Result<> add_keys_pem(std::string_view text, const std::string& name_prefix = "/");

  /// Also accepts `root_key` wherever a default network key applies.
  void add_alternative_root_key(const PublicKey& root_key);

  /// Returns the networks of which one must prove that `name` is not published. Without any, none has to.
  [[nodiscard]] std::vector<PublicKey> list_root_keys(std::string_view name) const;

  /// The same for any name under `name_prefix`.
  [[nodiscard]] std::vector<PublicKey> list_overlapping_root_keys(std::string_view name_prefix) const;

  /// Returns KEY=PREFIX for each publisher key, with the key in hexadecimal.
  [[nodiscard]] std::vector<std::string> describe_keys() const;

  /// Returns whether there is no publisher key.
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

  /// Returns whether the key is trusted for any name.
  [[nodiscard]] bool has_key(const PublicKey& public_key) const {
    return std::ranges::count(entries_, public_key, &Entry::public_key) > 0;
  }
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

  /// Returns the networks' keys whose prefix matches, or else the default keys whose prefix does.
  [[nodiscard]] std::vector<PublicKey> select_root_keys(
      const std::function<bool(std::string_view)>& matches_prefix) const;

  std::vector<Entry> entries_;
  std::vector<Entry> root_entries_;
  std::vector<Entry> default_root_entries_;
};

}  // namespace rankcast
