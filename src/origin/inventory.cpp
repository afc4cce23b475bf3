#include "origin/inventory.hpp"

#include <spdlog/spdlog.h>

#include "origin/executor_queues.hpp"

namespace rankcast {

void log_store_error(const Result<>& result) {
  if (!result) spdlog::error("store update failed: {}", result.error().message);
}

void Inventory::load_records(const StoreRecords& records) {
  unreadable_record_count_ = records.errors.size();
  for (const Error& error : records.errors) spdlog::error("ignoring a record: {}", error.message);
  for (const Tombstone& tombstone : records.tombstones) {
    tombstones_[tombstone.reference] = tombstone;
    routing_->add_local_tombstone(tombstone);
  }
  for (const PublicationRecord& record : records.publications) {
    insert_entry({std::make_shared<const Manifest>(record.manifest), record.certificate});
  }
  apply_removals(plan_removals([this](const Entry& entry) { return is_revoked(*entry.manifest); }),
                 log_store_error);
  update_announcements();
}

void Inventory::insert_entry(const Entry& entry) {
  const auto& inserted = entries_[get_reference(*entry.manifest)] = std::make_shared<Entry>(entry);
  entries_by_content_.emplace(entry.manifest->content_id, inserted.get());
}

void Inventory::add_upload(const std::shared_ptr<const Manifest>& manifest) {
  if (const auto found = entries_.find(get_reference(*manifest)); found == entries_.end()) {
    insert_entry({.manifest = manifest});
  } else if (found->second->is_upload()) {
    found->second->manifest = manifest;
  } else {
    return;
  }
  tasks_.submit_task(
      kMetadataQueue,
      [store = store_, manifest] { return store->write_record(PublicationRecord{.manifest = *manifest}); },
      [](TimePoint /*now*/, const Result<>& result) { log_store_error(result); });
}

void Inventory::commit_publication(Publication publication, Completion completion) {
  const std::shared_ptr<Entry>& entry = entries_.at(get_reference(*publication.manifest));
  const Manifest& current = *entry->manifest;
  if (!entry->is_upload() && current.timestamp > publication.manifest->timestamp &&
      trust_store_->is_key_trusted(current.publisher_key, current.name)) {
    publication.manifest = entry->manifest;
  }
  entry->manifest = publication.manifest;
  ++entry->pending_commit_count;
  tasks_.submit_task(
      kMetadataQueue,
      [store = store_, publication] {
        return store->write_record(PublicationRecord{*publication.manifest, publication.certificate});
      },
      [this, weak_entry = std::weak_ptr(entry), publication, completion = std::move(completion)](
          TimePoint /*now*/, const Result<>& result) {
        const std::shared_ptr<Entry> committed = weak_entry.lock();
        if (!committed) {
          completion(make_error(ErrorCode::kUnavailable, "{} was unpublished", publication.manifest->name));
          return;
        }
        --committed->pending_commit_count;
        if (result) committed->certificate = publication.certificate;
        announce_entry(*committed);
        completion(result);
      });
}

void Inventory::add_tombstone(const Tombstone& tombstone, Completion completion) {
  Tombstone& newest = tombstones_[tombstone.reference];
  if (tombstone.timestamp >= newest.timestamp) newest = tombstone;
  tasks_.submit_task(
      kMetadataQueue, [store = store_, newest] { return store->write_tombstone_record(newest); },
      [this, newest, completion = std::move(completion)](TimePoint /*now*/, const Result<>& result) {
        routing_->add_local_tombstone(newest);
        remove_revoked(
            newest, [result, completion](const Result<>& removal) { completion(result ? removal : result); });
      });
}

void Inventory::remove_revoked(const Tombstone& tombstone, Completion completion) {
  const auto removals =
      plan_removals([&](const Entry& entry) { return is_revoked_by(*entry.manifest, tombstone); });
  for (const Removal& removal : removals)
    spdlog::info("unpublished {}", to_string(get_reference(*removal.manifest)));
  apply_removals(removals, std::move(completion));
}

void Inventory::remove_uploads(const std::function<bool(const Manifest&)>& is_selected) {
  apply_removals(
      plan_removals([&](const Entry& entry) { return entry.is_upload() && is_selected(*entry.manifest); }),
      log_store_error);
}

std::vector<Inventory::Removal> Inventory::plan_removals(
    const std::function<bool(const Entry&)>& is_selected) const {
  std::vector<Removal> removals;
  std::map<ContentId, size_t> selected_counts;
  for (const auto& [reference, entry] : entries_) {
    if (!is_selected(*entry)) continue;
    const ContentId& content_id = entry->manifest->content_id;
    removals.push_back(
        {entry->manifest, ++selected_counts[content_id] == entries_by_content_.count(content_id)});
  }
  return removals;
}

void Inventory::apply_removals(const std::vector<Removal>& removals, Completion completion) {
  for (const auto& [manifest, includes_content] : removals) {
    const auto node = entries_.extract(get_reference(*manifest));
    if (node.empty()) continue;
    auto indexed = entries_by_content_.lower_bound(manifest->content_id);
    while (indexed->second != node.mapped().get()) ++indexed;
    entries_by_content_.erase(indexed);
    routing_->remove_local_publication(manifest->name, manifest->content_id);
    if (includes_content) mark_repaired(manifest->content_id);
  }
  tasks_.submit_task(
      kMetadataQueue,
      [store = store_, removals]() -> Result<> {
        for (const auto& [manifest, includes_content] : removals) {
          if (includes_content) RANKCAST_RETURN_IF_ERROR(store->remove_content(manifest->content_id));
          RANKCAST_RETURN_IF_ERROR(store->remove_publication_record(*manifest));
        }
        return {};
      },
      [completion = std::move(completion)](TimePoint /*now*/, const Result<>& result) {
        completion(result);
      });
}

void Inventory::purge_uploads(const PurgeRequest& request, std::function<bool(const ContentId&)> is_in_use,
                              std::function<void(const Result<PurgeReport>&)> completion) {
  tasks_.submit_task(
      kMetadataQueue, [store = store_] { return store->list_contents(); },
      [this, request, is_in_use = std::move(is_in_use), completion = std::move(completion)](
          TimePoint /*now*/, const Result<std::set<ContentId>>& content_ids) {
        if (!content_ids) {
          completion(tl::unexpected(content_ids.error()));
          return;
        }
        std::vector<Removal> removals = plan_removals([&](const Entry& entry) {
          return entry.is_upload() && has_name_prefix(entry.manifest->name, request.name_prefix) &&
                 !is_in_use(entry.manifest->content_id);
        });
        // Files without a record can belong to a certified publication whose record is unreadable.
        const bool includes_orphans = request.name_prefix == "/" && unreadable_record_count_ == 0;
        for (const ContentId& content_id : *content_ids) {
          if (!includes_orphans || entries_by_content_.contains(content_id) || is_in_use(content_id))
            continue;
          removals.push_back({std::make_shared<const Manifest>(Manifest{.content_id = content_id}), true});
        }
        report_purge(removals, request, completion);
      });
}

void Inventory::report_purge(const std::vector<Removal>& removals, const PurgeRequest& request,
                             const std::function<void(const Result<PurgeReport>&)>& completion) {
  const auto report = std::make_shared<PurgeReport>();
  tasks_.submit_task(
      kMetadataQueue,
      [store = store_, removals] {
        PurgeReport measured{.upload_count = removals.size()};
        for (const auto& [manifest, includes_content] : removals) {
          const uint64_t size_bytes = includes_content ? store->get_payload_size(manifest->content_id) : 0;
          measured.size_bytes += size_bytes;
          if (measured.uploads.size() == kMaxPurgeReportEntries) continue;
          measured.uploads.push_back({manifest->name, manifest->content_id, size_bytes});
        }
        return measured;
      },
      [report](TimePoint /*now*/, const PurgeReport& measured) { *report = measured; });
  apply_removals(
      request.is_dry_run ? std::vector<Removal>() : removals,
      [report, completion](const Result<>& result) { completion(result.map([&] { return *report; })); });
}

void Inventory::repair_records() {
  tasks_.submit_task(
      kScrubQueue, [store = store_] { return store->load_records(); },
      [this](TimePoint /*now*/, const Result<StoreRecords>& records) {
        log_store_error(records.map([this](const StoreRecords& intact) { rewrite_missing_records(intact); }));
      });
}

void Inventory::rewrite_missing_records(const StoreRecords& intact) {
  unreadable_record_count_ = intact.errors.size();
  for (const Error& error : intact.errors) spdlog::error("the scrub cannot read a record: {}", error.message);
  auto missing_tombstones = tombstones_;
  for (const Tombstone& tombstone : intact.tombstones) missing_tombstones.erase(tombstone.reference);
  for (const auto& [reference, tombstone] : missing_tombstones) add_tombstone(tombstone, log_store_error);
  auto missing_entries = entries_;
  for (const PublicationRecord& record : intact.publications)
    missing_entries.erase(get_reference(record.manifest));
  for (const auto& [reference, entry] : missing_entries) {
    if (entry->certificate) commit_publication({entry->manifest, *entry->certificate}, log_store_error);
  }
}

void Inventory::update_announcements() {
  for (const auto& [reference, entry] : entries_) announce_entry(*entry);
}

void Inventory::announce_entry(const Entry& entry) {
  if (!entry.certificate) return;
  if (is_served(entry)) {
    routing_->add_local_publication({entry.manifest, *entry.certificate});
    return;
  }
  spdlog::warn("{} is stored but not served: its publisher key is not trusted (--trust)",
               entry.manifest->name);
  routing_->remove_local_publication(entry.manifest->name, entry.manifest->content_id);
}

bool Inventory::is_served(const Entry& entry) const {
  return entry.certificate &&
         trust_store_->is_key_trusted(entry.manifest->publisher_key, entry.manifest->name);
}

bool Inventory::mark_damaged(const ContentId& content_id) {
  if (!damaged_contents_.insert(content_id).second) return false;
  routing_->mark_content_damaged(content_id);
  return true;
}

void Inventory::mark_repaired(const ContentId& content_id) {
  if (damaged_contents_.erase(content_id) > 0) routing_->mark_content_repaired(content_id);
}

std::shared_ptr<const Inventory::Entry> Inventory::find_entry(const ContentReference& reference) const {
  const auto found = entries_.find(reference);
  return found == entries_.end() ? nullptr : found->second;
}

std::vector<std::shared_ptr<const Manifest>> Inventory::list_certified(const std::string& name) const {
  std::vector<std::shared_ptr<const Manifest>> manifests;
  for (const Publication& publication : routing_->find_publications(name))
    manifests.push_back(publication.manifest);
  for (auto entry = entries_.lower_bound({.name = name});
       entry != entries_.end() && entry->first.name == name; ++entry) {
    if (!entry->second->is_upload()) manifests.push_back(entry->second->manifest);
  }
  std::erase_if(manifests, [this](const auto& manifest) { return is_revoked(*manifest); });
  return manifests;
}

std::shared_ptr<const Manifest> Inventory::find_served_manifest(const ContentId& content_id) const {
  for (auto [indexed, end] = entries_by_content_.equal_range(content_id); indexed != end; ++indexed) {
    if (is_served(*indexed->second)) return indexed->second->manifest;
  }
  return nullptr;
}

std::vector<ContentId> Inventory::list_served_contents() const {
  std::vector<ContentId> content_ids;
  for (const auto& [content_id, entry] : entries_by_content_) {
    if (is_served(*entry) && (content_ids.empty() || content_ids.back() != content_id))
      content_ids.push_back(content_id);
  }
  return content_ids;
}

std::optional<uint64_t> Inventory::find_revocation_timestamp(const Manifest& manifest) const {
  std::optional<uint64_t> timestamp;
  if (const auto tombstone = routing_->find_tombstone(manifest)) timestamp = tombstone->timestamp;
  for (const ContentReference& reference :
       {ContentReference{.name = manifest.name}, get_reference(manifest)}) {
    const auto found = tombstones_.find(reference);
    if (found == tombstones_.end() || !is_revoked_by(manifest, found->second)) continue;
    timestamp = std::max(timestamp.value_or(0), found->second.timestamp);
  }
  return timestamp;
}

bool Inventory::has_tombstone(const ContentReference& reference) const {
  return tombstones_.contains(reference);
}

InventorySummary Inventory::get_summary() const {
  InventorySummary summary{.tombstone_count = tombstones_.size(),
                           .unreadable_record_count = unreadable_record_count_};
  for (const auto& [reference, entry] : entries_)
    ++(entry->certificate ? summary.publication_count : summary.upload_count);
  for (const ContentId& content_id : list_served_contents())
    summary.content_bytes += find_served_manifest(content_id)->size_bytes;
  return summary;
}

}  // namespace rankcast
