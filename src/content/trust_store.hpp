// The publisher keys that a node accepts, and the networks whose denials a client accepts, each for one name
// prefix.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "content/name_record.hpp"
#include "content/restriction.hpp"

namespace rankcast {

class TrustStore {
 public:
  /// `name_prefix` is a result of parse_name_prefix(). A key may be added with several prefixes.
  void add_key(const PublicKey& public_key, std::string name_prefix = "/");

  /// Under the prefix, only the keys of its restrictions are trusted. The longest restricted prefix applies.
  void add_restriction(const Restriction& restriction);

  /// Trusts the key with which this process signs for every name, also under the restriction of another key.
  void set_own_key(const PublicKey& public_key) {
    own_key_ = public_key;
    add_key(public_key);
  }

  /// Adds what a trust file has.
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

  [[nodiscard]] bool has_restrictions() const { return !restrictions_.empty(); }

  /// Returns the restricted prefixes that are longer than `name_prefix`, and under it.
  [[nodiscard]] std::set<std::string> list_restricted_prefixes(std::string_view name_prefix) const;

  /// Returns a restriction with the longest prefix of `name`, or nullptr if the name is public.
  [[nodiscard]] const Restriction* find_restriction(std::string_view name) const;

  /// Returns whether `name` has a restricted prefix below `other_name`, or beside it. A listing of
  /// `other_name` then omits the name, and a channel `other_name` does not resolve to it.
  [[nodiscard]] bool is_restricted_from(std::string_view name, std::string_view other_name) const;

  /// The publisher key of a restriction also issues tokens, with which a publish reads its bases.
  [[nodiscard]] bool has_issuer(const PublicKey& issuer_key) const;
  [[nodiscard]] bool is_issuer_trusted(const PublicKey& issuer_key, std::string_view name) const;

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

  std::optional<PublicKey> own_key_;
  std::vector<Entry> entries_;
  std::multimap<std::string, Restriction, std::less<>> restrictions_;  ///< By prefix.
  std::vector<Entry> root_entries_;
  std::vector<Entry> default_root_entries_;
};

}  // namespace rankcast
