#include "origin/inventory.hpp"

#include <spdlog/spdlog.h>

#include "content/migrated_records.hpp"
#include "origin/audit_log.hpp"
#include "origin/executor_queues.hpp"

namespace rankcast {

void Inventory::load_records(const StoreRecords& loaded, std::set<ContentId> content_ids) {
  contents_with_files_ = contents_to_erase_ = std::move(content_ids);
  std::vector<std::pair<RecordPointer, bool>> committed_records;
  for (const LoadedRecord& loaded_record : loaded.records) {
    if (const auto* upload = std::get_if<UploadRecord>(&loaded_record.record)) {
      open_entry(std::make_shared<const Manifest>(upload->manifest)).was_complete =
          upload->is_content_complete && has_files(upload->manifest.content_id);
    } else if (const auto* committed = std::get_if<CommittedRecord>(&loaded_record.record)) {
      const auto record = std::make_shared<const NameRecord>(committed->record);
      if (Entry* entry = insert_record(record)) entry->is_complete = committed->is_content_complete;
      committed_records.emplace_back(record, committed->is_content_complete);
    }
  }
  for (const auto& [record, is_complete] : committed_records) handle_durable_record(record, is_complete);
}

Inventory::Entry& Inventory::open_entry(const std::shared_ptr<const Manifest>& manifest) {
  std::shared_ptr<Entry>& entry = entries_[get_reference(*manifest)];
  if (!entry) {
    entry = std::make_shared<Entry>(Entry{.manifest = manifest});
    entries_by_content_.emplace(manifest->content_id, entry.get());
  }
  return *entry;
}

Inventory::Entry* Inventory::insert_record(const RecordPointer& record) {
  const std::shared_ptr<const Manifest> manifest = share_manifest(record);
  if (!manifest) {
    contentless_records_[{record->get_reference(), record->change.index()}] = record;
    return nullptr;
  }
  Entry& entry = open_entry(manifest);
  entry.manifest = manifest;
  entry.record = record;
  return &entry;
}

void Inventory::add_upload(const std::shared_ptr<const Manifest>& manifest) {
  contents_with_files_.insert(manifest->content_id);
  if (const Entry& entry = open_entry(manifest); !entry.record) write_upload_record(entry);
}

void Inventory::add_alias(const std::shared_ptr<const Manifest>& manifest) {
  Entry& entry = open_entry(manifest);
  entry.is_complete = has_generations(*entry.manifest, &Entry::is_complete);
  if (!entry.record) write_upload_record(entry);
}

void Inventory::write_upload_record(const Entry& entry) {
  writer_->write_record(UploadRecord{*entry.manifest, entry.is_complete || entry.was_complete});
}

void Inventory::add_record(const RecordPointer& record) {
  const auto covers_record = [&](const RecordPointer& other) {
    return *other == *record || supersedes(*other, *record);
  };
  if (std::ranges::any_of(list_records(record->get_name()), covers_record)) return;
  log_stored_change(*record);
  const bool is_complete =
      record->get_manifest() != nullptr && has_generations(*record->get_manifest(), &Entry::is_complete);
  if (Entry* entry = insert_record(record)) entry->is_complete = is_complete;
  if (is_trusted(*record) && !is_migrated(*record)) {
    // An upload can be a copy of withdrawn content whose record, or also whose tombstone, this origin has
    // missed.
    std::vector<Entry*> uploads = list_entries(record->get_name());
    std::erase_if(
        uploads, [&](const Entry* other) { return other->record || retain_content(*other, *record, false); });
    apply_removals(plan_removals(uploads));
  }
  write_record(record, is_complete);
}

void Inventory::mark_complete(const ContentId& content_id, const GenerationSet& generations) {
  const bool was_damaged = damaged_contents_.contains(content_id);
  mark_repaired(content_id);
  erase_unused_generations(content_id);  // A write can have been queued during a removal.
  for (Entry* entry : list_entries(content_id)) {
    if (generations.contains_set(entry->manifest->get_generations())) {
      entry->is_complete = true;
      entry->record ? write_record(entry->record, true) : write_upload_record(*entry);
    } else if (was_damaged && !entry->record) {
      // A repair omits the generations that no origin serves, so this upload may still be damaged.
      entry->was_complete |= std::exchange(entry->is_complete, false);
    }
  }
}

void Inventory::write_record(const RecordPointer& record, bool is_complete) {
  writer_->write_record(CommittedRecord{*record, is_complete},
                        [this, record, is_complete] { handle_durable_record(record, is_complete); });
}

void Inventory::handle_durable_record(const RecordPointer& record, bool is_complete) {
  const auto found = entries_.find(record->get_reference());
  const bool is_held =
      is_complete && found != entries_.end() && found->second->record && found->second->is_complete;
  if (is_held) found->second->held_record = record;
  announce_record(record, is_held);
  delegate_->handle_durable_record(*record);
  remove_superseded(*record);
}

void Inventory::remove_superseded(const NameRecord& record) {
  std::vector<Entry*> removed_entries;
  for (const RecordPointer& other : list_records(record.get_name())) {
    if (!supersedes(record, *other)) continue;
    if (other->get_manifest() == nullptr) {
      contentless_records_.erase({other->get_reference(), other->change.index()});
      writer_->remove_record(CommittedRecord{*other});
      continue;
    }
    spdlog::info("unpublished {}", to_string(other->get_reference()));
    Entry& entry = *entries_.at(other->get_reference());
    // A record of an untrusted key keeps its position in the history, but deletes no content.
    if (is_trusted(record) && !retain_content(entry, record, true)) {
      removed_entries.push_back(&entry);
    } else {
      entry.record = entry.held_record = nullptr;
      write_upload_record(entry);
    }
  }
  std::ranges::copy(list_unsupported_aliases(removed_entries), std::back_inserter(removed_entries));
  apply_removals(plan_removals(removed_entries));
}

bool Inventory::retain_content(const Entry& entry, const NameRecord& record, bool is_durable) {
  if (delegate_->is_content_reserved(*entry.manifest, is_durable ? nullptr : &record) ||
      (is_loss_marker(record, *entry.manifest) && has_files(entry.manifest->content_id)))
    return true;
  if (deferred_removals_) deferred_removals_->insert(get_reference(*entry.manifest));
  return deferred_removals_.has_value();
}

void Inventory::set_removals_deferred(bool is_deferred) {
  if (is_deferred && !deferred_removals_) deferred_removals_.emplace();
  if (is_deferred || !deferred_removals_) return;
  const std::set<ContentReference> references = std::move(*deferred_removals_);
  deferred_removals_.reset();
  std::vector<Entry*> uploads;
  for (const ContentReference& reference : references) {
    const auto found = entries_.find(reference);
    if (found != entries_.end() && !found->second->record &&
        !delegate_->is_content_reserved(*found->second->manifest, nullptr))
      uploads.push_back(found->second.get());
  }
  std::ranges::copy(list_unsupported_aliases(uploads), std::back_inserter(uploads));
  if (!uploads.empty()) apply_removals(plan_removals(uploads));
}

// Such an alias is not listed, so no unpublish would remove it. Its publisher has no confirmation yet, and
// fails.
std::vector<Inventory::Entry*> Inventory::list_unsupported_aliases(
    const std::vector<Entry*>& removed_entries) const {
  const auto is_uncommitted_alias = [](const Entry& entry) {
    return !entry.record && entry.manifest->is_alias();
  };
  const auto keeps_data = [&](const Entry& entry) {
    return !is_uncommitted_alias(entry) && std::ranges::count(removed_entries, &entry) == 0;
  };
  std::vector<Entry*> aliases;
  for (const Entry* removed_entry : removed_entries) {
    for (Entry* entry : list_entries(removed_entry->manifest->content_id)) {
      if (is_uncommitted_alias(*entry) && std::ranges::count(removed_entries, entry) == 0 &&
          std::ranges::count(aliases, entry) == 0 && !has_generations(*entry->manifest, keeps_data))
        aliases.push_back(entry);
    }
  }
  return aliases;
}

void Inventory::discard_incomplete_content(const ContentId& content_id) {
  std::vector<Entry*> entries = list_entries(content_id);
  const auto has_other_holder = [this](const Manifest& manifest) {
    const std::vector<NodeId> holders = routing_->get_catalog().find_holders(manifest);
    return std::ranges::find_first_of(holders, routing_->list_remote_origins()) != holders.end();
  };
  const auto is_needed = [&](const Entry* entry) {
    return entry->is_complete || (entry->record && !has_other_holder(*entry->manifest)) ||
           routing_->get_catalog().find_pending_vote(entry->manifest->name);
  };
  if (std::ranges::any_of(entries, is_needed)) return;
  std::erase_if(entries, [](const Entry* entry) { return entry->record != nullptr; });
  std::vector<Removal> removals = plan_removals(entries);
  removals.push_back({std::make_shared<const Manifest>(Manifest{.content_id = content_id}), true});
  apply_removals(removals);
}

std::vector<Inventory::Removal> Inventory::plan_upload_removals(const std::string& name_prefix) const {
  std::vector<Entry*> uploads;
  for (const auto& [reference, entry] : entries_) {
    if (!entry->record && has_name_prefix(reference.name, name_prefix) &&
        !delegate_->is_content_reserved(*entry->manifest, nullptr))
      uploads.push_back(entry.get());
  }
  return plan_removals(uploads);
}

void Inventory::remove_orphaned_contents() {
  std::set<ContentId> content_ids = list_contents_without_votes();
  std::erase_if(content_ids, std::bind_front(&Inventory::has_entry, this));
  const Catalog& catalog = routing_->get_catalog();
  for (const std::string& name : catalog.list_names()) {
    for (const auto& manifest : catalog.get_records(name).list_manifests())
      content_ids.erase(manifest->content_id);
  }
  std::vector<Removal> removals;
  removals.reserve(content_ids.size());
  for (const ContentId& content_id : content_ids) {
    spdlog::info("deleting the content {}, which no record names", to_string(content_id));
    removals.push_back({std::make_shared<const Manifest>(Manifest{.content_id = content_id}), true});
  }
  if (!removals.empty()) apply_removals(removals);
}

std::set<ContentId> Inventory::list_contents_without_votes() const {
  std::set<ContentId> content_ids = contents_with_files_;
  const Catalog& catalog = routing_->get_catalog();
  for (const std::string& name : catalog.list_names()) {
    const std::optional<Vote> vote = catalog.find_pending_vote(name);
    if (vote && vote->proposal.get_manifest() != nullptr)
      content_ids.erase(vote->proposal.get_manifest()->content_id);
  }
  return content_ids;
}

void Inventory::erase_orphaned_generations() {
  for (const ContentId& content_id : list_contents_without_votes()) {
    if (contents_to_erase_.erase(content_id) > 0) erase_unused_generations(content_id);
  }
}

std::vector<Inventory::Removal> Inventory::plan_removals(const std::vector<Entry*>& entries) const {
  std::vector<Removal> removals;
  std::map<ContentId, size_t> selected_counts;
  for (const Entry* entry : entries) {
    const ContentId& content_id = entry->manifest->content_id;
    removals.push_back(
        {entry->manifest, ++selected_counts[content_id] == entries_by_content_.count(content_id)});
  }
  return removals;
}

void Inventory::apply_removals(const std::vector<Removal>& removals,
                               std::function<void(const Result<>&)> completion) {
  // The content files go first, so that a crash leaves a record that names whatever remains of them.
  tasks_.submit_task(
      kMetadataQueue,
      [store = store_, removals]() -> Result<> {
        for (const auto& [manifest, includes_content] : removals) {
          if (includes_content) RANKCAST_RETURN_IF_ERROR(store->remove_content(manifest->content_id));
        }
        return {};
      },
      [this, completion = std::move(completion)](TimePoint /*now*/, const Result<>& result) {
        writer_->run_after_writes(std::bind_front(completion, result));
      });
  std::vector<const Manifest*> removed_manifests;
  for (const auto& [manifest, includes_content] : removals) {
    if (includes_content) {
      contents_with_files_.erase(manifest->content_id);
      mark_repaired(manifest->content_id);
    }
    const auto node = entries_.extract(get_reference(*manifest));
    if (node.empty()) continue;
    auto indexed = entries_by_content_.lower_bound(manifest->content_id);
    while (indexed->second != node.mapped().get()) ++indexed;
    entries_by_content_.erase(indexed);
    removed_manifests.push_back(manifest.get());
  }
  for (const Manifest* manifest : removed_manifests) {
    if (!has_generations(*manifest)) erase_unused_generations(manifest->content_id);
    writer_->remove_record(UploadRecord{*manifest});
    delegate_->handle_removed_entry(get_reference(*manifest));
  }
}

void Inventory::erase_unused_generations(const ContentId& content_id) {
  const std::shared_ptr<const Manifest> manifest = find_manifest(content_id);
  if (!manifest || !has_files(content_id)) return;
  const GenerationSet generations = get_generations(content_id, accept_entry);
  if (generations.count_bytes(manifest->size_bytes) == manifest->size_bytes) return;
  tasks_.submit_task(
      kMetadataQueue,
      [store = store_, manifest, generations] {
        return store->open_content(*manifest, OpenMode::kReadWrite).and_then([&](ContentFiles files) {
          // No data is left from which to rebuild the hashes of the erased generations.
          return files.erase_other_generations(generations).and_then([&] {
            return files.mirror_hash_pages();
          });
        });
      },
      [this, content_id](TimePoint /*now*/, const Result<>& result) {
        if (!result) contents_to_erase_.insert(content_id);
        log_store_error(result);
      });
}

void Inventory::update_announcements() {
  const auto announce_if_durable = [this](const RecordPointer& record) {
    if (record && writer_->is_durable(CommittedRecord{*record})) announce_record(record, false);
  };
  for (const auto& [reference, entry] : entries_)
    entry->held_record ? announce_record(entry->held_record, true) : announce_if_durable(entry->record);
  for (const auto& [key, record] : contentless_records_) announce_if_durable(record);
}

void Inventory::announce_record(const RecordPointer& record, bool is_held) {
  HoldingState state = is_held ? HoldingState::kHeld : HoldingState::kAbsent;
  if (!std::holds_alternative<Tombstone>(record->change) &&
      !routing_->get_catalog().get_trust_store().is_key_trusted(record->get_publisher_key(),
                                                                record->get_name()))
    state = HoldingState::kUntrusted;
  routing_->add_local_record(record, state);
}

bool Inventory::is_served(const Entry& entry) const {
  return entry.held_record && routing_->get_catalog().is_trusted(*entry.manifest);
}

bool Inventory::is_trusted(const NameRecord& record) const {
  return routing_->get_catalog().get_trust_store().is_key_trusted(record.get_ordering_key(),
                                                                  record.get_name());
}

bool Inventory::mark_damaged(const ContentId& content_id) {
  if (!damaged_contents_.insert(content_id).second) return false;
  routing_->mark_content_damaged(content_id);
  return true;
}

bool Inventory::set_stalled_contents(std::set<ContentId> content_ids) {
  if (content_ids == stalled_contents_) return false;
  for (const ContentId& content_id : std::exchange(stalled_contents_, std::move(content_ids))) {
    if (!stalled_contents_.contains(content_id) && !damaged_contents_.contains(content_id))
      routing_->mark_content_repaired(content_id);
  }
  for (const ContentId& content_id : stalled_contents_) routing_->mark_content_damaged(content_id);
  return true;
}

void Inventory::mark_repaired(const ContentId& content_id) {
  if (damaged_contents_.erase(content_id) > 0) routing_->mark_content_repaired(content_id);
}

std::shared_ptr<const Inventory::Entry> Inventory::find_entry(const ContentReference& reference) const {
  const auto found = entries_.find(reference);
  return found == entries_.end() ? nullptr : found->second;
}

std::vector<Inventory::Entry*> Inventory::list_entries(const std::string& name) const {
  std::vector<Entry*> entries;
  for (auto entry = entries_.lower_bound({.name = name});
       entry != entries_.end() && entry->first.name == name; ++entry)
    entries.push_back(entry->second.get());
  return entries;
}

std::vector<Inventory::Entry*> Inventory::list_entries(const ContentId& content_id) const {
  std::vector<Entry*> entries;
  for (auto [indexed, end] = entries_by_content_.equal_range(content_id); indexed != end; ++indexed)
    entries.push_back(indexed->second);
  return entries;
}

std::vector<RecordPointer> Inventory::list_records(const std::string& name) const {
  std::vector<RecordPointer> records;
  for (const Entry* entry : list_entries(name)) {
    if (entry->record) records.push_back(entry->record);
  }
  for (auto item = contentless_records_.lower_bound({{.name = name}, 0});
       item != contentless_records_.end() && item->second->get_name() == name; ++item) {
    records.push_back(item->second);
  }
  return records;
}

std::vector<ContentId> Inventory::list_stored_contents(const std::string& name) const {
  std::vector<ContentId> content_ids;
  for (const Entry* entry : list_entries(name)) {
    if (entry->record || entry->is_complete || entry->was_complete)
      content_ids.push_back(entry->manifest->content_id);
  }
  return content_ids;
}

GenerationSet Inventory::get_generations(const ContentId& content_id, const EntryFilter& filter) const {
  GenerationSet generations;
  for (const Entry* entry : list_entries(content_id)) {
    if (filter(*entry)) generations.add_ranges(entry->manifest->get_generations().get_ranges());
  }
  return generations;
}

GenerationSet Inventory::get_served_generations(const ContentId& content_id) const {
  return get_generations(content_id, std::bind_front(&Inventory::is_served, this));
}

bool Inventory::has_generations(const Manifest& manifest, const EntryFilter& filter) const {
  // An empty content has no generation, but needs its files.
  return std::ranges::any_of(list_entries(manifest.content_id),
                             [&](const Entry* entry) { return filter(*entry); }) &&
         get_generations(manifest.content_id, filter).contains_set(manifest.get_generations());
}

std::shared_ptr<const Manifest> Inventory::find_served_manifest(const ContentId& content_id,
                                                                std::optional<GenerationIndex> index) const {
  for (auto [indexed, end] = entries_by_content_.equal_range(content_id); indexed != end; ++indexed) {
    const Entry& entry = *indexed->second;
    if (is_served(entry) && (!index || !entry.manifest->omits_generation(*index))) return entry.manifest;
  }
  return nullptr;
}

std::shared_ptr<const Manifest> Inventory::find_held_manifest(const GenerationKey& key) const {
  for (const Entry* entry : list_entries(key.content_id)) {
    if (entry->held_record && !entry->manifest->omits_generation(key.index)) return entry->manifest;
  }
  return nullptr;
}

bool Inventory::lacks_reused_data(const std::string& name) const {
  const std::string prefix = name + "/.";
  for (auto item = entries_.lower_bound({.name = prefix});
       item != entries_.end() && item->first.name.starts_with(prefix); ++item) {
    const Entry& entry = *item->second;
    const Result<ContentReference> owner = parse_alias_owner(item->first.name);
    if (owner && owner->name == name && entry.manifest->is_alias() && entry.record && !entry.held_record &&
        routing_->get_catalog().is_trusted(*entry.manifest))
      return true;
  }
  return false;
}

std::vector<ContentId> Inventory::list_served_contents() const {
  std::vector<ContentId> content_ids;
  for (const auto& [content_id, entry] : entries_by_content_) {
    if (is_served(*entry) && (content_ids.empty() || content_ids.back() != content_id))
      content_ids.push_back(content_id);
  }
  return content_ids;
}

std::shared_ptr<const Manifest> Inventory::find_manifest(const ContentId& content_id) const {
  const auto indexed = entries_by_content_.find(content_id);
  return indexed == entries_by_content_.end() ? nullptr : indexed->second->manifest;
}

InventorySummary Inventory::get_summary() const {
  InventorySummary summary;
  for (const auto& [key, record] : contentless_records_) {
    if (std::holds_alternative<Tombstone>(record->change)) ++summary.tombstone_count;
  }
  for (const auto& [reference, entry] : entries_) {
    if (entry->held_record) ++summary.publication_count;
    if (!entry->record) ++summary.upload_count;
  }
  summary.upload_count += std::ranges::count_if(
      contents_with_files_, [this](const ContentId& content_id) { return !has_entry(content_id); });
  for (const ContentId& content_id : list_served_contents())
    summary.content_bytes +=
        get_served_generations(content_id).count_bytes(find_served_manifest(content_id)->size_bytes);
  return summary;
}

}  // namespace rankcast
