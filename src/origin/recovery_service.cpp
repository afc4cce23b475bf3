#include "origin/recovery_service.hpp"

#include <fmt/ranges.h>

#include "content/migrated_records.hpp"
#include "origin/upload_service.hpp"

namespace rankcast {
namespace {

/// Keeps a page far below the backlog limit of a session.
constexpr size_t kMaxPageNameCount = 2048;

/// How many records of a channel, the current one included, a recovery can pass to find a target with
/// content.
constexpr size_t kMaxChannelHistoryRowCount = 8;
constexpr Duration kRecoveryProgressInterval = 500ms;

}  // namespace

void RecoveryService::handle_query(FaceId face_id, const RecoveryQuery& query) {
  pending_queries_[face_id] = query.after_name;
  if (query.after_name.empty()) collector_->request_survey();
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

// The records of a later command would outnumber each change of the earlier one's epoch.
Result<> RecoveryService::check_last_command(FaceId face_id) const {
  if (last_command_id_ && last_command_id_ != faces_->find_face(face_id)->remote_node_id)
    return make_error(ErrorCode::kUnavailable, "another recover-history has started since this one");
  return {};
}

Result<> RecoveryService::check_records(FaceId face_id, const RecoveredRecords& request) const {
  RANKCAST_RETURN_IF_ERROR(check_last_command(face_id));
  for (const auto& [record, replaced_number] : request.records) {
    RANKCAST_RETURN_IF_ERROR(catalog_->get_trust_store().verify_record(record, RecordStage::kCommitted));
    // The record itself can have arrived in the log of another origin.
    const uint64_t current_number = catalog_->get_records(record.get_name()).get_sequence_number();
    if (current_number > replaced_number && current_number != record.sequence_number)
      return make_error(ErrorCode::kUnavailable, "{} has changed since the command read it",
                        record.get_name());
  }
  return {};
}

void RecoveryService::store_records(FaceId face_id, const RecoveredRecords& request) {
  if (const Result<> result = check_records(face_id, request); !result) {
    send_store_result(*faces_, face_id, store_id_, result);
    return;
  }
  membership_->begin_recovery();
  for (const RecoveredRecord& recovered : request.records)
    store_record_(std::make_shared<const NameRecord>(recovered.record));
  writer_->run_after_writes([this, face_id, records = request.records] {
    const auto is_durable = [this](const RecoveredRecord& recovered) {
      return writer_->is_durable(CommittedRecord{recovered.record});
    };
    send_store_result(
        *faces_, face_id, store_id_,
        membership_->is_recovery_durable() && std::ranges::all_of(records, is_durable)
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
  RANKCAST_RETURN_IF_ERROR(check_last_command(face_id));
  for (const RecordPointer& record : catalog_->list_records()) {
    if (!is_migrated(*record) && is_trusted(*record) && get_epoch(record->sequence_number) < request.epoch) {
      return make_error(ErrorCode::kUnavailable,
                        "the record of {} is not in the new epoch; repeat the command", record->get_name());
    }
  }
  return {};
}

TimePoint RecoveryService::poll(TimePoint now, uint64_t unix_time) {
  inventory_->set_removals_deferred(!command_face_ids_.empty() || membership_->needs_recovery());
  const TimePoint deadline = copies_.poll(now);
  std::erase_if(pending_epochs_, [this](const auto& item) {
    if (!membership_->check_current() || !membership_->is_round_durable(item.second * kSlotsPerEpoch))
      return false;
    send_store_result(*faces_, item.first, store_id_, {});
    return true;
  });
  // A page must show the result of an epoch that is starting.
  if (!pending_queries_.empty() && pending_epochs_.empty() && copies_.is_idle() &&
      collector_->is_finished()) {
    std::erase_if(pending_queries_,
                  [&](const auto& item) { return send_page(item.first, item.second, unix_time); });
    if (!copies_.is_idle()) return now;
  }
  return std::min(deadline, send_progress(now));
}

TimePoint RecoveryService::send_progress(TimePoint now) {
  if (pending_queries_.empty()) return kNoDeadline;
  if (now < next_progress_time_) return next_progress_time_;
  std::string reason = "verifying content files";
  if (!collector_->is_finished()) {
    reason = collector_->get_router_names().empty()
                 ? "waiting for the reports of the routers"
                 : fmt::format("waiting for the reports of {}; stop any router that makes no progress",
                               fmt::join(collector_->get_router_names(), ", "));
  }
  for (const auto& [face_id, after_name] : pending_queries_) {
    send_publish_message(
        *faces_, face_id,
        UploadProgress{store_id_, 0, collector_->get_step_count() + copies_.get_step_count()});
    send_publish_message(*faces_, face_id, PublishDeferral{reason});
  }
  return next_progress_time_ = now + kRecoveryProgressInterval;
}

bool RecoveryService::send_page(FaceId face_id, const std::string& after_name, uint64_t unix_time) {
  if (after_name.empty()) collect_reported_targets();
  std::set<std::string> names;
  for (const std::string* name = catalog_->find_next_name("/", after_name);
       name != nullptr && names.size() <= kMaxPageNameCount; name = catalog_->find_next_name("/", *name))
    names.insert(*name);
  const RecordHeads::NameMap& reported_names = reports_->get_names();
  for (auto item = reported_names.upper_bound(after_name);
       item != reported_names.end() && names.size() <= 2 * kMaxPageNameCount + 1; ++item)
    names.insert(item->first);
  const VoterStatus status = membership_->get_status();
  RecoveryPage page{.is_store_intact = membership_->is_store_intact(),
                    .origin_count = status.origin_count,
                    .epoch = get_epoch(status.max_round),
                    .unix_time = unix_time,
                    .unheard_router_names = collector_->get_router_names()};
  if (names.size() > kMaxPageNameCount) {
    names.erase(std::next(names.begin(), kMaxPageNameCount), names.end());
    page.last_name = *names.rbegin();
  }
  std::vector<RecoveryRow> rows;
  for (const std::string& name : names) add_rows(name, rows);
  if (!copies_.is_idle()) return false;
  for (const RecoveryRow& row : rows) send_publish_message(*faces_, face_id, row);
  send_publish_message(*faces_, face_id, page);
  send_store_result(*faces_, face_id, store_id_, {});
  return true;
}

void RecoveryService::add_rows(const std::string& name, std::vector<RecoveryRow>& rows) {
  const RecordSet& records = catalog_->get_records(name);
  for (const RecordPointer& record : records.get_records()) add_row(RecordSource::kStore, *record, rows);
  if (const RecordPointer record = switches_->find_switch(name))
    add_row(RecordSource::kSwitch, *record, rows);
  if (const std::optional<Vote> vote = catalog_->find_pending_vote(name))
    add_row(RecordSource::kVote, vote->proposal, rows);
  const RecordPointer current = records.find_current_record();
  for (const RecordPointer& record : reports_->find_records(name)) {
    if (!current || !includes_change(*current, *record)) add_row(RecordSource::kRouter, *record, rows);
  }
  if (records.find_channel_pointer() == nullptr) return;
  const std::vector<NameRecord> history = history_->list_records(name);
  for (const NameRecord& record :
       std::span(history).last(std::min(history.size(), kMaxChannelHistoryRowCount)))
    add_row(RecordSource::kChannelHistory, record, rows);
}

void RecoveryService::add_row(RecordSource source, const NameRecord& record, std::vector<RecoveryRow>& rows) {
  RecoveryRow& row = rows.emplace_back(RecoveryRow{source, record, is_trusted(record)});
  const Manifest* manifest = record.get_manifest();
  if (manifest == nullptr || source == RecordSource::kVote) return;
  const bool is_complete = has_completed_upload(*manifest);
  bool has_data = is_complete;
  if (row.is_trusted && inventory_->has_files(manifest->content_id) &&
      (!is_complete || must_verify(*manifest))) {
    const GenerationSet* damage = copies_.find_damage(*manifest);
    has_data = damage != nullptr && damage->is_empty();
    if (damage != nullptr && !has_data && is_complete && source == RecordSource::kStore)
      row.damaged_generations = *damage;
  }
  row.has_content = has_data && (source == RecordSource::kStore || !manifest->is_embargoed() ||
                                 escrow_->find_key(*manifest));
}

// The verification of a whole store can take hours, so the recovery waits only for the contents to which it
// would move a channel.
bool RecoveryService::must_verify(const Manifest& manifest) const {
  const std::string version_name = manifest.is_alias()
                                       ? parse_alias_owner(manifest.name).value_or(ContentReference{}).name
                                       : manifest.name;
  return !membership_->is_store_intact() &&
         (reported_target_names_.contains(version_name) ||
          inventory_->get_damaged_contents().contains(manifest.content_id));
}

void RecoveryService::collect_reported_targets() {
  reported_target_names_.clear();
  for (const RecordPointer& record : reports_->list_records()) {
    const ChannelPointer* pointer = record->get_channel_pointer();
    if (pointer != nullptr && is_trusted(*record) &&
        !catalog_->get_records(pointer->name).covers_record(*record))
      reported_target_names_.insert(pointer->target.name);
  }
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

}  // namespace rankcast
