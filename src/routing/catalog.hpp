// A replica of the log of every origin, indexed by name and by content ID.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "content/trust_store.hpp"
#include "routing/routing_messages.hpp"

namespace rankcast {

/// Counts one entry per origin and record: 100 times 10,000 names on 4 origins.
inline constexpr size_t kMaxCatalogEntries = 4'000'000;

/// How much of one origin's log this node has.
struct LogState {
  OriginDescription description;
  uint64_t version = 0;  ///< Every current entry up to this version is present. Later ones may be.
  bool is_synchronized = false;
};

struct CatalogChange {
  NodeId origin_id{};
  std::shared_ptr<const CatalogRecord> record;
};

/// Records with an untrusted key or certificate are stored and relayed but never used, so that nodes can
/// change their keys in any order.
class Catalog {
 public:
  Catalog(TrustStore trust_store, const NetworkKey& network_key)
      : trust_store_(std::move(trust_store)), network_key_(network_key) {}

  void set_trust_store(TrustStore trust_store);
  void set_network_key(const NetworkKey& network_key);
  [[nodiscard]] const TrustStore& get_trust_store() const { return trust_store_; }
  [[nodiscard]] const NetworkKey& get_network_key() const { return network_key_; }

  /// Creates the log if it does not exist.
  LogState& open_log(NodeId origin_id, const OriginDescription& description);
  void remove_log(NodeId origin_id);
  [[nodiscard]] const LogState* find_log(NodeId origin_id) const;
  [[nodiscard]] bool is_log_synchronized(NodeId origin_id) const;
  [[nodiscard]] std::vector<NodeId> list_logs() const;

  enum class SignatureCheck : uint8_t { kRequired, kDone };

  /// Replaces an older entry for the same publication in an open log. A signature that another entry already
  /// has is not verified again.
  void add_entry(NodeId origin_id, const CatalogEntry& entry,
                 SignatureCheck check = SignatureCheck::kRequired);

  /// Returns at most kMaxEntriesPerMessage entries of an open log.
  [[nodiscard]] CatalogDelta make_delta(NodeId origin_id, uint64_t after_version) const;

  /// Returns the entries of one origin for `key`: publications that are not removed, then the others.
  [[nodiscard]] std::vector<CatalogEntry> find_entries(NodeId origin_id, const CatalogKey& key) const;

  /// Returns the trusted kHeld entries that were added since the last call.
  std::vector<CatalogChange> take_changes() { return std::exchange(changes_, {}); }

  /// Returns the contents that have lost their last valid manifest since the last call, by a withdrawal or a
  /// change of trust. The expiry of an unreachable origin's log revokes nothing.
  std::set<ContentId> take_revoked_contents();

  /// Makes take_changes() return the log's entries again.
  void repeat_changes(NodeId origin_id);

  /// Increases with every modification.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

  // The following return only valid publications: trusted, certified, not removed and not revoked.

  [[nodiscard]] std::shared_ptr<const Manifest> find_manifest(const ContentId& content_id) const;

  /// Returns the origins that hold the content intact, under any name.
  [[nodiscard]] std::vector<NodeId> find_holders(const ContentId& content_id) const;

  /// Returns the origins that hold the content of `manifest` intact, under its name.
  [[nodiscard]] std::vector<NodeId> find_holders(const Manifest& manifest) const;

  /// Returns the newest publication for each content ID and publisher key, in ascending order of both.
  [[nodiscard]] std::vector<Publication> find_publications(const ContentReference& reference) const;

  /// Returns the newest trusted tombstone that revokes `manifest`, or nullptr.
  [[nodiscard]] const Tombstone* find_tombstone(const Manifest& manifest) const;
  [[nodiscard]] bool has_tombstone(std::string_view name) const;

  /// Returns the first name under `name_prefix` that follows `after_name` and has any entry, or nullptr.
  [[nodiscard]] const std::string* find_next_name(const std::string& name_prefix,
                                                  const std::string& after_name) const;

  /// Returns whether origins announce publications, and none of them is trusted and certified.
  [[nodiscard]] bool has_only_untrusted_publications() const;

  [[nodiscard]] size_t get_name_count() const { return names_.size(); }
  [[nodiscard]] size_t get_entry_count() const { return entry_count_; }

  struct Counters {
    uint64_t signature_checks = 0;
    uint64_t invalid_signatures = 0;
    uint64_t overflows = 0;
  };
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

 private:
  struct StoredEntry {
    NodeId origin_id{};
    uint64_t version = 0;
    std::shared_ptr<const CatalogRecord> record;  ///< Shared by the origins that announce the same record.
    HoldingState state = HoldingState::kHeld;
    bool is_key_trusted = false;
    bool is_certified = false;  ///< Stays set when the network key changes.
  };

  using NameMap = std::map<std::string, std::vector<StoredEntry>, std::less<>>;

  struct Log {
    LogState state;
    std::map<uint64_t, NameMap::iterator> names_by_version;
  };

  static StoredEntry& get_entry(NameMap::iterator name, NodeId origin_id, uint64_t version);
  [[nodiscard]] std::span<const StoredEntry> get_entries(std::string_view name) const;
  [[nodiscard]] const Publication* get_valid_publication(const StoredEntry& entry) const;

  /// Calls `visit` with each entry of the content, until it returns false.
  void visit_entries(const ContentId& content_id, const std::function<bool(const StoredEntry&)>& visit) const;

  /// Call it before a change that can invalidate the publications of `name`.
  void add_revocation_candidates(std::string_view name);

  std::optional<StoredEntry> intern_record(CatalogRecord record, SignatureCheck check);
  void evaluate_entry(StoredEntry& entry);
  void remove_entry(NameMap::iterator name, NodeId origin_id, uint64_t version);

  TrustStore trust_store_;
  NetworkKey network_key_;
  NameMap names_;
  std::set<std::pair<ContentId, std::string_view>> names_by_content_;  ///< The views are keys of `names_`.
  std::map<NodeId, Log> logs_;
  std::vector<CatalogChange> changes_;
  std::set<ContentId> revocation_candidates_;
  size_t entry_count_ = 0;
  uint64_t revision_ = 0;
  Counters counters_;
};

}  // namespace rankcast
