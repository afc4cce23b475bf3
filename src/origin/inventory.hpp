// The committed records and the uploads of the store, in memory. A record is announced to the network, and
// removes what it supersedes, only once it is durable.
#pragma once

#include "control_plane/routing_agent.hpp"
#include "origin/record_writer.hpp"

namespace rankcast {

struct InventorySummary {
  uint64_t publication_count = 0;  ///< Those whose content the store holds.
  uint64_t upload_count = 0;       ///< Includes the contents that have only files.
  uint64_t tombstone_count = 0;
  uint64_t content_bytes = 0;  ///< Of the contents that are served.
};

class InventoryDelegate {
 public:
  virtual ~InventoryDelegate() = default;
  virtual void handle_durable_record(const NameRecord& record) = 0;
  virtual void handle_removed_entry(const ContentReference& reference) = 0;

  /// Returns whether a publish that is running, or that may still be committed, needs the content files.
  /// `new_record` is a record of the same name that is not durable yet, or nullptr.
  [[nodiscard]] virtual bool is_content_reserved(const Manifest& manifest,
                                                 const NameRecord* new_record) const = 0;
};

class Inventory {
 public:
  /// One name and content ID.
  struct Entry {
    std::shared_ptr<const Manifest> manifest;
    RecordPointer record;       ///< Null for an upload.
    RecordPointer held_record;  ///< The latest record that the disk has as complete.
    bool is_complete = false;   ///< The generations of `manifest` are verified and synced.
    bool was_complete = false;  ///< An earlier run of the origin has completed the upload.
  };

  using EntryFilter = std::function<bool(const Entry&)>;

  /// Files to delete for one removed entry, or for content files that have no entry.
  struct Removal {
    std::shared_ptr<const Manifest> manifest;
    bool includes_content = false;
  };

  Inventory(const Store& store, Executor& executor, RoutingAgent& routing, RecordWriter& writer,
            InventoryDelegate& delegate)
      : store_(&store), routing_(&routing), writer_(&writer), delegate_(&delegate), tasks_(executor) {}

  /// Announces `loaded`, and completes the removals that a crash has interrupted. Call it once, after
  /// RoutingAgent::start_origin(). `content_ids` are those that have files.
  void load_records(const StoreRecords& loaded, std::set<ContentId> content_ids);

  /// Records that a transfer of the content starts.
  void add_upload(const std::shared_ptr<const Manifest>& manifest);

  /// Records an upload that shares the files of another name. It is complete as soon as those are.
  void add_alias(const std::shared_ptr<const Manifest>& manifest);

  /// Stores a committed record with valid signatures, unless the store has it or a newer one.
  void add_record(const RecordPointer& record);

  /// Records that a transfer has verified and synced `generations`.
  void mark_complete(const ContentId& content_id, const GenerationSet& generations);

  /// While this is set, a record removes no content, but leaves it as an upload. A recovery can still give
  /// that content another name. The removals follow at the end.
  void set_removals_deferred(bool is_deferred);

  /// Frees the space of a transfer that a disk error has ended, unless its files may be needed as a copy.
  void discard_incomplete_content(const ContentId& content_id);

  /// Selects the uploads under `name_prefix` that are not reserved.
  [[nodiscard]] std::vector<Removal> plan_upload_removals(const std::string& name_prefix) const;
  void apply_removals(const std::vector<Removal>& removals,
                      std::function<void(const Result<>&)> completion = log_store_error);

  /// Deletes the content files that neither an entry nor an unfinished vote names.
  void remove_orphaned_contents();

  /// Deallocates the generations that neither an entry nor an unfinished vote names.
  void erase_orphaned_generations();

  /// Reads all records from disk, and writes the lost or corrupt ones again.
  void repair_records() { writer_->repair_records(); }

  /// Announces each record again after the trust store has changed.
  void update_announcements();

  /// Returns false if the content was already marked.
  bool mark_damaged(const ContentId& content_id);
  [[nodiscard]] const std::set<ContentId>& get_damaged_contents() const { return damaged_contents_; }

  /// Withdraws `content_ids` like damaged ones, without a repair. Returns whether the set has changed.
  bool set_stalled_contents(std::set<ContentId> content_ids);

  /// The pointer expires when the entry is removed, even if the same publication is added again.
  [[nodiscard]] std::shared_ptr<const Entry> find_entry(const ContentReference& reference) const;

  /// Returns the data generations of the content's entries that match `filter`.
  [[nodiscard]] GenerationSet get_generations(const ContentId& content_id, const EntryFilter& filter) const;
  [[nodiscard]] GenerationSet get_served_generations(const ContentId& content_id) const;

  /// Returns whether the entries that match `filter` have all generations of `manifest`.
  [[nodiscard]] bool has_generations(const Manifest& manifest,
                                     const EntryFilter& filter = accept_entry) const;
  [[nodiscard]] bool has_entry(const ContentId& content_id) const {
    return entries_by_content_.contains(content_id);
  }
  [[nodiscard]] bool has_files(const ContentId& content_id) const {
    return contents_with_files_.contains(content_id);
  }

  /// Returns the contents under `name` that have a complete copy or a committed record.
  [[nodiscard]] std::vector<ContentId> list_stored_contents(const std::string& name) const;

  /// Returns a committed and trusted manifest of a held content that does not omit `index`, or nullptr.
  [[nodiscard]] std::shared_ptr<const Manifest> find_served_manifest(
      const ContentId& content_id, std::optional<GenerationIndex> index = std::nullopt) const;
  [[nodiscard]] std::vector<ContentId> list_served_contents() const;

  /// Like find_served_manifest(), but the manifest need not be trusted.
  [[nodiscard]] std::shared_ptr<const Manifest> find_held_manifest(const GenerationKey& key) const;

  /// Returns whether the store has a committed alias of the version `name`, but not its content.
  [[nodiscard]] bool lacks_reused_data(const std::string& name) const;

  /// Returns the manifest of any entry of the content, or nullptr.
  [[nodiscard]] std::shared_ptr<const Manifest> find_manifest(const ContentId& content_id) const;
  [[nodiscard]] InventorySummary get_summary() const;

 private:
  static bool accept_entry(const Entry& /*entry*/) { return true; }
  Entry& open_entry(const std::shared_ptr<const Manifest>& manifest);

  /// Returns nullptr for a record without a manifest.
  Entry* insert_record(const RecordPointer& record);
  void write_upload_record(const Entry& entry);
  void write_record(const RecordPointer& record, bool is_complete);
  void handle_durable_record(const RecordPointer& record, bool is_complete);
  void announce_record(const RecordPointer& record, bool is_held);
  void remove_superseded(const NameRecord& record);

  /// Returns whether `record`, which is trusted, leaves the content of `entry` as an upload.
  bool retain_content(const Entry& entry, const NameRecord& record, bool is_durable);

  /// Returns the uncommitted aliases whose generations no other entry keeps after the removal.
  [[nodiscard]] std::vector<Entry*> list_unsupported_aliases(
      const std::vector<Entry*>& removed_entries) const;

  [[nodiscard]] std::set<ContentId> list_contents_without_votes() const;

  /// Deallocates the generations that no entry of the content has.
  void erase_unused_generations(const ContentId& content_id);
  void mark_repaired(const ContentId& content_id);
  [[nodiscard]] bool is_served(const Entry& entry) const;
  [[nodiscard]] bool is_trusted(const NameRecord& record) const;
  [[nodiscard]] std::vector<Entry*> list_entries(const std::string& name) const;
  [[nodiscard]] std::vector<Entry*> list_entries(const ContentId& content_id) const;
  [[nodiscard]] std::vector<RecordPointer> list_records(const std::string& name) const;
  [[nodiscard]] std::vector<Removal> plan_removals(const std::vector<Entry*>& entries) const;

  const Store* store_;
  RoutingAgent* routing_;
  RecordWriter* writer_;
  InventoryDelegate* delegate_;
  TaskScope tasks_;
  std::map<ContentReference, std::shared_ptr<Entry>> entries_;
  std::multimap<ContentId, Entry*> entries_by_content_;

  /// Tombstones and channel pointers, by reference and index of the change.
  std::map<std::pair<ContentReference, size_t>, RecordPointer> contentless_records_;
  std::set<ContentId> contents_with_files_;

  /// The contents that may have orphaned generations: those of earlier runs, and those whose erasure failed.
  std::set<ContentId> contents_to_erase_;
  std::set<ContentId> damaged_contents_;
  std::set<ContentId> stalled_contents_;
  std::optional<std::set<ContentReference>> deferred_removals_;  ///< Set while removals are deferred.
};

}  // namespace rankcast
