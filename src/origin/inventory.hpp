// The records of the store in memory. Every change goes to disk through kMetadataQueue. A publication is
// announced to the network only once it is durable.
#pragma once

#include <map>

#include "origin/publish_messages.hpp"
#include "origin/task_scope.hpp"
#include "routing/routing_agent.hpp"
#include "store/store.hpp"

namespace rankcast {

struct InventorySummary {
  uint64_t publication_count = 0;
  uint64_t upload_count = 0;  ///< Publications without a certificate.
  uint64_t tombstone_count = 0;
  uint64_t content_bytes = 0;  ///< Of the contents that are served.
  uint64_t unreadable_record_count = 0;
};

class Inventory {
 public:
  using Completion = std::function<void(const Result<>&)>;

  struct Entry {
    std::shared_ptr<const Manifest> manifest;
    std::optional<Certificate> certificate;  ///< Set once it is durable.
    size_t pending_commit_count = 0;

    [[nodiscard]] bool is_upload() const { return !certificate && pending_commit_count == 0; }
  };

  Inventory(const Store& store, Executor& executor, RoutingAgent& routing, const TrustStore& trust_store)
      : store_(&store), routing_(&routing), trust_store_(&trust_store), tasks_(executor) {}

  /// Announces `records`, and completes the removals that a crash has interrupted. Call it once, after
  /// RoutingAgent::start_origin().
  void load_records(const StoreRecords& records);

  /// Records that a transfer of the content starts. It changes nothing for a certified publication.
  void add_upload(const std::shared_ptr<const Manifest>& manifest);

  /// Stores the certificate of an entry whose content files are complete and synced, then announces it.
  void commit_publication(Publication publication, Completion completion);

  /// Stores a verified tombstone, then removes the publications that it revokes.
  void add_tombstone(const Tombstone& tombstone, Completion completion);

  /// Removes the uploads that `is_selected` accepts, and the files that no other name uses.
  void remove_uploads(const std::function<bool(const Manifest&)>& is_selected);

  /// Removes the uploads under the prefix, except those of contents that `is_in_use` accepts. With the prefix
  /// "/", it also removes content files that have no record.
  void purge_uploads(const PurgeRequest& request, std::function<bool(const ContentId&)> is_in_use,
                     std::function<void(const Result<PurgeReport>&)> completion);

  /// Reads all records from disk, and writes the lost or corrupt ones again.
  void repair_records();

  /// Announces or withdraws each publication after the trust store has changed.
  void update_announcements();

  /// Returns false if the content was already marked.
  bool mark_damaged(const ContentId& content_id);
  void mark_repaired(const ContentId& content_id);
  [[nodiscard]] const std::set<ContentId>& get_damaged_contents() const { return damaged_contents_; }

  /// The pointer expires when the entry is removed, even if the same publication is added again.
  [[nodiscard]] std::shared_ptr<const Entry> find_entry(const ContentReference& reference) const;

  /// Returns the manifests of `name` that this store or the catalog knows to have a certificate.
  [[nodiscard]] std::vector<std::shared_ptr<const Manifest>> list_certified(const std::string& name) const;

  /// Returns a certified and trusted manifest of the content, or nullptr.
  [[nodiscard]] std::shared_ptr<const Manifest> find_served_manifest(const ContentId& content_id) const;
  [[nodiscard]] std::vector<ContentId> list_served_contents() const;

  /// Returns the newest timestamp among the tombstones of this store and of the catalog that revoke
  /// `manifest`.
  [[nodiscard]] std::optional<uint64_t> find_revocation_timestamp(const Manifest& manifest) const;
  [[nodiscard]] bool is_revoked(const Manifest& manifest) const {
    return find_revocation_timestamp(manifest).has_value();
  }
  [[nodiscard]] bool has_tombstone(const ContentReference& reference) const;
  [[nodiscard]] InventorySummary get_summary() const;

 private:
  /// Files to delete for one removed entry, or for content files that have no entry.
  struct Removal {
    std::shared_ptr<const Manifest> manifest;
    bool includes_content = false;
  };

  void insert_entry(const Entry& entry);
  void rewrite_missing_records(const StoreRecords& intact);
  void announce_entry(const Entry& entry);
  [[nodiscard]] bool is_served(const Entry& entry) const;
  [[nodiscard]] std::vector<Removal> plan_removals(
      const std::function<bool(const Entry&)>& is_selected) const;
  void apply_removals(const std::vector<Removal>& removals, Completion completion);
  void remove_revoked(const Tombstone& tombstone, Completion completion);
  void report_purge(const std::vector<Removal>& removals, const PurgeRequest& request,
                    const std::function<void(const Result<PurgeReport>&)>& completion);

  const Store* store_;
  RoutingAgent* routing_;
  const TrustStore* trust_store_;
  TaskScope tasks_;
  std::map<ContentReference, std::shared_ptr<Entry>> entries_;
  std::multimap<ContentId, const Entry*> entries_by_content_;
  std::map<ContentReference, Tombstone> tombstones_;  ///< The newest per reference.
  std::set<ContentId> damaged_contents_;
  uint64_t unreadable_record_count_ = 0;
};

/// A Completion for changes that nobody waits for.
void log_store_error(const Result<>& result);

}  // namespace rankcast
