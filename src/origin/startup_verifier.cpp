#include "origin/startup_verifier.hpp"

#include <spdlog/spdlog.h>

#include "origin/executor_queues.hpp"
#include "store/damage_markers.hpp"
#include "store/store_paths.hpp"

namespace rankcast {
namespace {

uint64_t get_min_payload_size(const Manifest& manifest) {
  const GenerationSet generations = manifest.get_generations();
  if (generations.get_ranges().empty()) return 0;
  return std::min(manifest.size_bytes, uint64_t{generations.get_ranges().back().end} * kGenerationBytes);
}

}  // namespace

std::set<ContentId> check_content_files(const Store& store, StoreRecords& loaded) {
  std::set<ContentId> content_ids;
  for (auto& [record, has_both_copies] : loaded.records) {
    auto* upload = std::get_if<UploadRecord>(&record);
    auto* committed = std::get_if<CommittedRecord>(&record);
    if (upload == nullptr && committed == nullptr) continue;
    const Manifest* manifest = upload != nullptr ? &upload->manifest : committed->record.get_manifest();
    bool& is_complete = upload != nullptr ? upload->is_content_complete : committed->is_content_complete;
    if (manifest == nullptr || !is_complete) continue;
    const auto status =
        store.get_file_system().get_status(get_payload_path(store.get_directory(), manifest->content_id));
    const bool has_full_size = status && *status && (*status)->size_bytes >= get_min_payload_size(*manifest);
    if (status && (!*status || (upload != nullptr && !has_full_size))) {
      spdlog::warn("the store lacks the content of {}", manifest->name);
      is_complete = has_both_copies = false;  // RecordWriter then writes the record again.
    } else if (committed != nullptr &&
               (!has_full_size || store.get_record_files().has_unverified_content())) {
      content_ids.insert(manifest->content_id);
    }
  }
  return content_ids;
}

TimePoint StartupVerifier::poll(TimePoint now) {
  // By now the scrubber has reported the damage that the previous call found.
  if (content_ids_.empty() && std::exchange(has_marker_, false)) replace_marker();
  while (!content_ids_.empty() && verify_content(now, *content_ids_.begin())) {
    verifier_.reset();
    content_ids_.erase(content_ids_.begin());
  }
  return content_ids_.empty() && has_marker_ ? now : kNoDeadline;
}

GenerationSet StartupVerifier::get_held_generations(const ContentId& content_id) const {
  // A name that the catch-up has brought relies on the copy before its record is durable.
  return inventory_->get_generations(content_id, [](const Inventory::Entry& entry) {
    return entry.held_record != nullptr || (entry.record != nullptr && entry.is_complete);
  });
}

bool StartupVerifier::verify_content(TimePoint now, const ContentId& content_id) {
  if (verifier_ && verifier_->get_damage()) {
    const CopyVerifier::Damage damage = *std::exchange(verifier_, nullptr)->get_damage();
    // Otherwise an unpublish has erased the generation in the meantime.
    if (get_held_generations(content_id).contains(damage.index)) {
      if (!inventory_->find_served_manifest(content_id)) {
        spdlog::error("{} is damaged, and can be repaired only while its key is trusted: {}",
                      inventory_->find_manifest(content_id)->name, damage.error.message);
      }
      scrubber_->report_damage(content_id, damage.error);
      damaged_ids_.insert(content_id);
      return true;
    }
  }
  if (!verifier_) {
    verifier_ = std::make_unique<CopyVerifier>(*store_, *executor_, kScrubQueue,
                                               inventory_->find_manifest(content_id),
                                               get_held_generations(content_id));
  }
  verifier_->poll(now);
  return verifier_->is_verified();
}

void StartupVerifier::replace_marker() {
  // A repair creates its own marker only when it starts, which may be after the next restart.
  std::erase_if(damaged_ids_, [this](const ContentId& content_id) {
    return !inventory_->has_files(content_id) || (inventory_->find_served_manifest(content_id) &&
                                                  !inventory_->get_damaged_contents().contains(content_id));
  });
  tasks_.submit_task(
      kMetadataQueue,
      [store = store_, damaged_ids = std::move(damaged_ids_)]() -> Result<> {
        for (const ContentId& content_id : damaged_ids)
          RANKCAST_RETURN_IF_ERROR(create_damage_marker(*store, content_id));
        FileSystem& file_system = store->get_file_system();
        RANKCAST_RETURN_IF_ERROR(file_system.sync_directory(get_content_directory(store->get_directory())));
        return file_system.remove_file(get_unverified_marker_path(store->get_directory()));
      },
      [](TimePoint /*now*/, const Result<>& result) { log_store_error(result); });
}

}  // namespace rankcast
