// A replica of the log of every origin, indexed by name and by content ID.
#pragma once

#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "content/trust_store.hpp"
#include "entitlement/access_policy.hpp"
#include "names/catalog_messages.hpp"
#include "names/version_set.hpp"
#include "names/voter_set.hpp"

namespace rankcast {

/// Counts one entry per origin and record: 100 times 10,000 names on 4 origins.
inline constexpr size_t kMaxCatalogEntries = 4'000'000;

/// How much of one origin's log this node has.
struct LogState {
  OriginDescription description;
  VerifyingKey run_key;
  uint64_t version =
      0;  ///< Deltas have brought the entries up to this version. Answers may have brought later ones.
  LogCheckpoint
      checkpoint;  ///< The latest that the entries have matched, so none up to its version is missing.
  bool is_synchronized = false;  ///< The last delta has ended with that checkpoint.
};

/// A record supersedes older ones whether or not its keys are trusted, so that nodes can change their keys in
/// any order. Only trusted manifests are served.
class Catalog {
 public:
  explicit Catalog(TrustStore trust_store) { set_trust_store(std::move(trust_store)); }

  void set_trust_store(TrustStore trust_store);
  [[nodiscard]] const TrustStore& get_trust_store() const { return trust_store_; }

  /// It follows each change of the records or of the trust, before the call that makes the change returns.
  [[nodiscard]] std::shared_ptr<const AccessPolicy> get_access_policy() const { return access_policy_; }

  /// Returns whether this node trusts the key for `name`, and no majority of the origins rejects it there.
  [[nodiscard]] bool is_key_trusted(const PublicKey& public_key, std::string_view name) const;
  [[nodiscard]] bool is_trusted(const Manifest& manifest) const {
    return is_key_trusted(manifest.publisher_key, manifest.name);
  }
  [[nodiscard]] bool is_untrusted_channel(std::string_view name) const {
    const ChannelPointer* pointer = get_records(name).find_channel_pointer();
    return pointer != nullptr && !is_key_trusted(pointer->publisher_key, name);
  }

  /// Returns whether a majority of the origins rejects the key for `name`.
  [[nodiscard]] bool is_key_rejected(const PublicKey& public_key, std::string_view name) const;

  /// Selects the logs that count towards that majority. Call it after any change of the logs or the routes.
  void update_voters(const std::function<bool(NodeId)>& is_reachable);
  [[nodiscard]] bool is_origin_retired(NodeId origin_id) const { return voters_.is_retired(origin_id); }

  /// Creates the log if it does not exist.
  LogState& open_log(const KnownOrigin& origin);
  void remove_log(NodeId origin_id);
  [[nodiscard]] const LogState* find_log(NodeId origin_id) const;
  [[nodiscard]] bool is_log_synchronized(NodeId origin_id) const;

  /// Returns whether an answer has added an entry above LogState::version to an open log.
  [[nodiscard]] bool has_entries_ahead(NodeId origin_id) const;
  [[nodiscard]] std::vector<NodeId> list_logs() const;

  /// Returns the LogCheckpoint::entries_digest of the entries that an open log has now.
  [[nodiscard]] Digest compute_entries_digest(NodeId origin_id) const {
    return logs_.at(origin_id).versions.compute_digest();
  }

  enum class SignatureCheck : uint8_t { kRequired, kDone };

  /// Adds an entry to an open log, and removes the entries that it replaces. A record that another entry
  /// already has is not verified again. Returns false if the origin has not signed an entry of that version.
  bool add_entry(NodeId origin_id, CatalogEntry entry, SignatureCheck check = SignatureCheck::kRequired);

  /// `handle_record` runs for each committed record that a log brings, also if it does not become current.
  void set_logged_record_handler(std::function<void(const RecordPointer&)> handle_record) {
    handle_logged_record_ = std::move(handle_record);
  }

  /// Adds a committed record that no log has brought. No origin has checked it, so its key must be trusted.
  /// A trusted manifest in the record of an untrusted key gets the sequence number 0.
  void add_unlogged_record(const NameRecord& record, SignatureCheck check = SignatureCheck::kRequired);

  /// Removes the names that only add_unlogged_record() has added.
  void remove_unlogged_names();
  [[nodiscard]] bool has_unlogged_names() const { return has_unlogged_names_; }

  /// Returns the current records of the names that follow `after_name`, in order. It cuts a name's records
  /// only if they alone exceed `max_count`.
  [[nodiscard]] std::vector<RecordPointer> list_records(std::string_view after_name = {},
                                                        size_t max_count = SIZE_MAX) const;

  /// Returns at most kMaxEntriesPerMessage entries of an open log.
  [[nodiscard]] CatalogDelta make_delta(NodeId origin_id, uint64_t after_version) const;

  /// Returns the entries of one origin for `key`. Those of superseded records come last.
  [[nodiscard]] std::vector<CatalogEntry> find_entries(NodeId origin_id, const CatalogKey& key) const;

  /// Returns the names whose current records, or the trust in them, have changed since the last call.
  std::set<std::string> take_changed_names() { return std::exchange(changed_names_, {}); }
  [[nodiscard]] bool has_changed_names() const { return !changed_names_.empty(); }

  /// Returns the contents that have lost their last trusted manifest since the last call, by a withdrawal or
  /// a change of trust. The expiry of an unreachable origin's log revokes nothing.
  std::set<ContentId> take_revoked_contents();

  /// Increases with every modification.
  [[nodiscard]] uint64_t get_revision() const { return revision_; }

  /// Returns the current records. They outlive the logs that brought them while any log has the name.
  [[nodiscard]] const RecordSet& get_records(std::string_view name) const { return get_name(name).records; }

  /// Returns the manifests that match `reference` or, for a channel, its target. They need not be trusted.
  [[nodiscard]] std::vector<std::shared_ptr<const Manifest>> resolve_reference(
      const ContentReference& reference) const;

  /// Returns the channels that resolve to a manifest of `target_name`.
  [[nodiscard]] std::vector<std::string> list_channels(const std::string& target_name) const;

  /// Returns the current records that none of `origin_ids` has in its log.
  [[nodiscard]] std::vector<RecordPointer> list_records_missing_from(
      std::span<const NodeId> origin_ids) const;

  /// Returns whether the log of any of `origin_ids` has a committed record of `name` that satisfies
  /// `predicate`.
  [[nodiscard]] bool has_logged_record(std::string_view name, std::span<const NodeId> origin_ids,
                                       const std::function<bool(const NameRecord&)>& predicate) const;

  /// If `record` is current, replaces it by the records that the logs of `origin_ids` have for its name.
  void drop_record(const NameRecord& record, std::span<const NodeId> origin_ids);

  /// Returns the version at which the log of `origin_id` has a record with the name's current sequence
  /// number.
  [[nodiscard]] std::optional<uint64_t> find_record_version(NodeId origin_id, std::string_view name) const;

  /// Returns the name of the first entry of an open log after `after_version`, with the version of that
  /// entry.
  [[nodiscard]] std::optional<std::pair<std::string_view, uint64_t>> find_next_entry(
      NodeId origin_id, uint64_t after_version) const;

  /// Returns the vote with the highest precedence, if its sequence number is above that of the current
  /// records.
  [[nodiscard]] std::optional<Vote> find_pending_vote(std::string_view name) const;

  /// Returns a current, trusted manifest of the content, or nullptr.
  [[nodiscard]] std::shared_ptr<const Manifest> find_manifest(const ContentId& content_id) const;

  /// Like find_manifest(), but skips aliases.
  [[nodiscard]] std::shared_ptr<const Manifest> find_named_manifest(const ContentId& content_id) const;

  /// Returns whether the content has only aliases as its trusted manifests, and all of them omit the
  /// generation.
  [[nodiscard]] bool is_generation_withdrawn(const GenerationKey& key) const;

  /// Returns the data generations of all trusted manifests of the content.
  [[nodiscard]] GenerationSet get_published_generations(const ContentId& content_id) const;

  /// Returns the origins that hold the content intact, under any name for which it is current and trusted.
  [[nodiscard]] std::vector<NodeId> find_holders(const ContentId& content_id) const;

  /// Returns those of find_holders() that have the whole content or, if none does, all of its aliases.
  [[nodiscard]] std::vector<NodeId> find_complete_holders(const ContentId& content_id) const;

  /// Returns the origins that hold the content of `manifest` intact, under its name.
  [[nodiscard]] std::vector<NodeId> find_holders(const Manifest& manifest) const;

  /// Returns whether `manifest` is a rollback delta or a waypoint record that a majority of the origins
  /// lacks, and no other is known to have. No version needs one. A router can return its record after a
  /// restore.
  [[nodiscard]] bool is_lost_delta(const Manifest& manifest) const;

  /// Returns the first name under `name_prefix` that follows `after_name` and has any entry, or nullptr.
  [[nodiscard]] const std::string* find_next_name(const std::string& name_prefix,
                                                  const std::string& after_name) const;
  [[nodiscard]] auto list_names() const { return std::views::keys(names_); }

  /// Returns whether names are published, and none of their manifests is trusted.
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
    CatalogEntry entry;  ///< Origins that announce the same record share it.
  };

  struct NameState {
    RecordSet records;
    std::vector<StoredEntry> entries;
  };

  using NameMap = std::map<std::string, NameState, std::less<>>;

  struct Log {
    LogState state;
    std::map<uint64_t, NameMap::iterator> names_by_version;
    VersionSet
        versions;  ///< Includes the entries that the origin has signed, but that this node has dropped.
  };

  [[nodiscard]] const NameState& get_name(std::string_view name) const;

  /// Calls `visit` with each current manifest of the content, until it returns false.
  void visit_manifests(const ContentId& content_id,
                       const std::function<bool(const std::shared_ptr<const Manifest>&)>& visit) const;

  void store_entry(NodeId origin_id, CatalogEntry entry, SignatureCheck check);

  /// Replaces the record of `entry` by an equal one that is stored. Returns false if it is invalid.
  bool intern_record(CatalogEntry& entry, SignatureCheck check);
  void add_record(NameMap::iterator name, const RecordPointer& record);
  void remove_from_indexes(NameMap::iterator name);
  void update_access_policy(const ContentId& content_id);

  static bool has_untrusted_entry(const NameState& name);

  /// Call it before a change of the name's records or of the trust in them.
  void note_change(NameMap::const_iterator name);

  TrustStore trust_store_;
  std::shared_ptr<AccessPolicy> access_policy_ = std::make_shared<AccessPolicy>();
  NameMap names_;

  /// Indexes the current manifests. The views are keys of `names_`.
  std::set<std::pair<ContentId, std::string_view>> names_by_content_;
  std::set<std::pair<std::string, std::string_view>> channels_by_target_;
  std::map<NodeId, Log> logs_;
  VoterSet voters_;
  std::function<void(const RecordPointer&)> handle_logged_record_;
  std::set<std::string> changed_names_;
  std::set<ContentId> revocation_candidates_;
  size_t entry_count_ = 0;
  uint64_t revision_ = 0;
  bool has_unlogged_names_ = false;
  Counters counters_;
};

}  // namespace rankcast
