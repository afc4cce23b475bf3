#include "origin/recovery_service.hpp"

#include "content/migrated_records.hpp"
#include "origin/upload_service.hpp"

namespace rankcast {
namespace {

/// Keeps a page far below the backlog limit of a session.
constexpr size_t kMaxPageNameCount = 2048;

}  // namespace

void RecoveryService::add_reported_record(const RecordPointer& record) {
  if (is_migrated(*record) || catalog_->get_records(record->get_name()).covers_record(*record)) return;
  RecordSet& records = reported_records_[record->get_name()];
  const Manifest* manifest = record->get_manifest();
  if (manifest != nullptr && !records.covers_record(*record) && !has_completed_upload(*manifest) &&
      inventory_->has_files(manifest->content_id))
    copies_.add_manifest({record, manifest});
  records.add_record(record);
  membership_->mark_history_reported();
}

void RecoveryService::handle_query(FaceId face_id, const RecoveryQuery& query) {
  pending_queries_[face_id] = query.after_name;
  if (!query.is_dry_run) command_face_ids_.insert(face_id);
  if (!query.is_dry_run && query.after_name.empty())
    last_command_id_ = faces_->find_face(face_id)->remote_node_id;
  membership_->set_catch_up_paused(!command_face_ids_.empty());
}

void RecoveryService::handle_face_down(FaceId face_id) {
  pending_queries_.erase(face_id);
  pending_epochs_.erase(face_id);
  command_face_ids_.erase(face_id);
  membership_->set_catch_up_paused(!command_face_ids_.empty());
}

void RecoveryService::store_records(FaceId face_id, const RecoveredRecords& request) {
  for (const NameRecord& record : request.records) {
    if (const Result<> trust = catalog_->get_trust_store().verify_record(record, RecordStage::kCommitted);
        !trust) {
      send_store_result(*faces_, face_id, store_id_, trust);
      return;
    }
    store_record_(std::make_shared<const NameRecord>(record));
  }
  writer_->run_after_writes([this, face_id, records = request.records] {
    const auto is_durable = [this](const NameRecord& record) {
      return writer_->is_durable(CommittedRecord{record});
    };
    send_store_result(
        *faces_, face_id, store_id_,
        std::ranges::all_of(records, is_durable)
            ? Result<>{}
            : make_error(ErrorCode::kIo, "cannot store a record: {}", writer_->get_last_error_message()));
  });
}

void RecoveryService::start_epoch(FaceId face_id, const EpochStart& request) {
  if (const Result<> result = check_epoch_start(face_id, request); !result) {
    send_store_result(*faces_, face_id, store_id_, result);
    return;
  }
  membership_->start_epoch(request.epoch, request.origin_count);
  pending_epochs_[face_id] = request.epoch;
}

Result<> RecoveryService::check_epoch_start(FaceId face_id, const EpochStart& request) const {
  if (!catalog_->get_trust_store().has_key(request.publisher_key) ||
      !is_signature_valid(request.publisher_key, make_signed_bytes(request), request.signature))
    return make_error(ErrorCode::kUntrusted, "the first --key is not in the origin's trust");
  // The records of a later command would outnumber each change of this epoch.
  if (last_command_id_ && last_command_id_ != faces_->find_face(face_id)->remote_node_id)
    return make_error(ErrorCode::kUnavailable, "another recover-history has started since this one");
  for (const RecordPointer& record : catalog_->list_records()) {
    if (!is_migrated(*record) && is_trusted(*record) && get_epoch(record->sequence_number) < request.epoch) {
      return make_error(ErrorCode::kUnavailable,
                        "the record of {} is not in the new epoch; repeat the command", record->get_name());
    }
  }
  return {};
}

TimePoint RecoveryService::poll(TimePoint now, uint64_t unix_time) {
  const TimePoint deadline = copies_.poll(now);
  std::erase_if(pending_epochs_, [this](const auto& item) {
    if (!membership_->check_current() || !membership_->is_round_durable(item.second * kSlotsPerEpoch))
      return false;
    send_store_result(*faces_, item.first, store_id_, {});
    return true;
  });
  // A page must show the result of an epoch that is starting.
  if (!pending_queries_.empty() && pending_epochs_.empty() && copies_.is_idle() &&
      !membership_->get_status().is_discovering) {
    for (const auto& [face_id, after_name] : std::exchange(pending_queries_, {}))
      send_page(face_id, after_name, unix_time);
  }
  return deadline;
}

void RecoveryService::send_page(FaceId face_id, const std::string& after_name, uint64_t unix_time) {
  std::set<std::string> names;
  for (const std::string* name = catalog_->find_next_name("/", after_name);
       name != nullptr && names.size() <= kMaxPageNameCount; name = catalog_->find_next_name("/", *name))
    names.insert(*name);
  for (auto item = reported_records_.upper_bound(after_name); item != reported_records_.end(); ++item)
    names.insert(item->first);
  const VoterStatus status = membership_->get_status();
  RecoveryPage page{.is_store_intact = membership_->is_store_intact(),
                    .origin_count = status.origin_count,
                    .epoch = get_epoch(status.max_round),
                    .unix_time = unix_time};
  if (names.size() > kMaxPageNameCount) {
    names.erase(std::next(names.begin(), kMaxPageNameCount), names.end());
    page.last_name = *names.rbegin();
  }
  for (const std::string& name : names) {
    for (const RecordPointer& record : catalog_->get_records(name).get_records())
      send_row(face_id, RecordSource::kStore, *record);
    if (const RecordPointer record = switches_->find_switch(name))
      send_row(face_id, RecordSource::kSwitch, *record);
    if (const auto reported = reported_records_.find(name); reported != reported_records_.end())
      send_row(face_id, RecordSource::kRouter, *reported->second.find_current_record());
  }
  send_publish_message(*faces_, face_id, page);
  send_store_result(*faces_, face_id, store_id_, {});
}

void RecoveryService::send_row(FaceId face_id, RecordSource source, const NameRecord& record) {
  const Manifest* manifest = record.get_manifest();
  send_publish_message(
      *faces_, face_id,
      RecoveryRow{source, record, is_trusted(record), manifest != nullptr && has_content(*manifest)});
}

bool RecoveryService::is_trusted(const NameRecord& record) const {
  const TrustStore& trust_store = catalog_->get_trust_store();
  return trust_store.is_key_trusted(record.get_ordering_key(), record.get_name()) &&
         trust_store.is_key_trusted(record.get_publisher_key(), record.get_name());
}

bool RecoveryService::has_completed_upload(const Manifest& manifest) const {
  const auto entry = inventory_->find_entry(get_reference(manifest));
  if (entry) return entry->is_complete || entry->was_complete;
  return inventory_->has_entry(manifest.content_id) &&
         inventory_->has_generations(manifest, &Inventory::Entry::is_complete);
}

bool RecoveryService::has_content(const Manifest& manifest) const {
  const bool has_data = has_completed_upload(manifest) ||
                        (copies_.is_verified(manifest) && inventory_->has_files(manifest.content_id));
  return has_data && (!manifest.is_embargoed() || escrow_->find_key(manifest));
}

}  // namespace rankcast
