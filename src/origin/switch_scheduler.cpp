#include "origin/switch_scheduler.hpp"

namespace rankcast {
namespace {

/// Bounds the wait for an origin that is reachable, but ignores the switch because it has an earlier release.
constexpr Duration kSwitchCopyTimeout = 2s;

bool is_release_of_target(const NameRecord& record, const ChannelPointer& pointer) {
  return record.has_content(*pointer.target.content_id) && !record.get_manifest()->is_embargoed() &&
         record.sequence_number >= pointer.target_sequence_number &&
         get_epoch(record.sequence_number) == get_epoch(pointer.target_sequence_number);
}

/// Returns whether the key of the switch `record` has also made the last of the channel's `records`. An
/// origin keeps such a switch while the key is out of its trust, as it keeps that record.
bool follows_own_record(const NameRecord& record, const RecordSet& records) {
  const RecordPointer current = records.find_current_record();
  return current && current->get_publisher_key() == record.signer_key &&
         current->sequence_number + 1 == record.sequence_number &&
         has_valid_signatures(record, RecordStage::kCommitted);
}

}  // namespace

SwitchScheduler::SwitchScheduler(NodeId node_id, const StoreRecords& loaded, RoutingAgent& routing,
                                 const Membership& membership, Inventory& inventory, RecordWriter& writer,
                                 LostChanges& lost_changes)
    : node_id_(node_id),
      routing_(&routing),
      catalog_(&routing.get_catalog()),
      membership_(&membership),
      inventory_(&inventory),
      writer_(&writer),
      lost_changes_(&lost_changes) {
  for (const LoadedRecord& loaded_record : loaded.records) {
    if (const auto* scheduled = std::get_if<SwitchRecord>(&loaded_record.record))
      switches_[scheduled->record.get_name()] = {std::make_shared<const NameRecord>(scheduled->record),
                                                 {node_id_}};
  }
}

void SwitchScheduler::schedule_switch(TimePoint now, const NameRecord& record,
                                      const ResultHandler& handle_result) {
  if (const Result<> trust = catalog_->get_trust_store().verify_record(record, RecordStage::kCommitted);
      !trust) {
    handle_result(trust);
    return;
  }
  store_switch(record, [this, now, name = record.get_name(), handle_result](const Result<>& result) {
    result ? confirmations_.push_back({name, now + kSwitchCopyTimeout, handle_result})
           : handle_result(result);
  });
}

void SwitchScheduler::handle_request(const NameRecord& record, const VoteResultSender& send_result) {
  if (const Result<> trust = catalog_->get_trust_store().verify_record(record, RecordStage::kCommitted);
      !trust && !follows_own_record(record, catalog_->get_records(record.get_name()))) {
    send_result({VoteOutcome::kUnavailable, trust.error().message});
    return;
  }
  store_switch(record, [send_result](const Result<>& result) {
    send_result(result ? VoteResult{} : VoteResult{VoteOutcome::kUnavailable, result.error().message});
  });
}

void SwitchScheduler::store_switch(const NameRecord& record, const ResultHandler& handle_result) {
  const std::string& name = record.get_name();
  // Otherwise a later command has replaced the switch, or another origin has announced it.
  if (const RecordPointer other = find_switch(name);
      !catalog_->get_records(name).covers_record(record) && (!other || supersedes(record, *other))) {
    switches_[name] = {.record = std::make_shared<const NameRecord>(record),
                       .holder_ids = {node_id_},
                       .is_write_pending = true};
    checked_revision_.reset();
    copy_time_ = TimePoint::min();
    writer_->write_record(SwitchRecord{record});
  }
  writer_->run_after_writes([this, record, handle_result] {
    if (const auto found = switches_.find(record.get_name());
        found != switches_.end() && *found->second.record == record)
      found->second.is_write_pending = false;
    handle_result(
        !find_switch(record.get_name()) || writer_->is_durable(SwitchRecord{record})
            ? Result<>{}
            : make_error(ErrorCode::kIo, "cannot store the switch: {}", writer_->get_last_error_message()));
  });
}

void SwitchScheduler::handle_answer(const CatalogAnswer& answer) {
  const auto* name = std::get_if<std::string>(&answer.query.key);
  const auto found = name != nullptr ? switches_.find(*name) : switches_.end();
  if (found == switches_.end() || answer.query.query_id != found->second.record->sequence_number) return;
  found->second.unanswered_times[answer.query.origin_id] = kNoDeadline;
  if (answer.vote_result->outcome != VoteOutcome::kGranted) return;
  found->second.holder_ids.insert(answer.query.origin_id);
  found->second.log_versions.try_emplace(answer.query.origin_id, answer.log_version);
}

void SwitchScheduler::handle_durable_record(const NameRecord& record) {
  const RecordPointer scheduled = find_switch(record.get_name());
  if (!scheduled || scheduled->sequence_number > record.sequence_number) return;
  writer_->remove_record(SwitchRecord{*scheduled});
  switches_.erase(scheduled->get_name());
}

TimePoint SwitchScheduler::poll(TimePoint now) {
  if (switches_.empty() && confirmations_.empty()) return kNoDeadline;
  if (std::vector<NodeId> origin_ids = routing_->list_remote_origins(); origin_ids != origin_ids_) {
    origin_ids_ = std::move(origin_ids);
    copy_time_ = now;
  }
  announce_due_switches(now);
  return std::min(send_copies(now), send_confirmations(now));
}

std::vector<NodeId> SwitchScheduler::list_origins_without_copy(const std::string& channel_name) const {
  const auto found = switches_.find(channel_name);
  if (found == switches_.end()) return {};
  std::vector<NodeId> origin_ids = origin_ids_;
  std::erase_if(origin_ids, [&](NodeId origin_id) { return found->second.holder_ids.contains(origin_id); });
  return origin_ids;
}

TimePoint SwitchScheduler::send_copies(TimePoint now) {
  if (now < copy_time_) return copy_time_;
  copy_time_ = kNoDeadline;
  for (auto& [name, scheduled] : switches_) {
    for (const NodeId origin_id : list_origins_without_copy(name)) {
      scheduled.unanswered_times.try_emplace(origin_id, now);
      routing_->send_query({.origin_id = origin_id,
                            .query_id = scheduled.record->sequence_number,
                            .key = name,
                            .vote_request = CommitRequest{.record = *scheduled.record}});
      copy_time_ = now + kQueryRetryInterval;
    }
  }
  return copy_time_;
}

TimePoint SwitchScheduler::send_confirmations(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (PendingConfirmation& confirmation : std::exchange(confirmations_, {})) {
    if (now >= confirmation.end_time || list_origins_without_copy(confirmation.channel_name).empty()) {
      confirmation.handle_result({});
    } else {
      deadline = std::min(deadline, confirmation.end_time);
      confirmations_.push_back(std::move(confirmation));
    }
  }
  return deadline;
}

void SwitchScheduler::announce_due_switches(TimePoint now) {
  if (std::exchange(checked_revision_, catalog_->get_revision()) != catalog_->get_revision()) {
    due_names_.clear();
    for (const auto& [name, scheduled] : switches_) {
      if (get_due_number(name) != 0) due_names_.push_back(name);
    }
  }
  if (!lost_changes_->wait_for_reports_of_snapshot() || due_names_.empty()) return;
  const std::vector<OriginReport> reports =
      routing_->list_log_reports(membership_->get_status().origin_count);
  for (const std::string& name : due_names_) {
    const auto found = switches_.find(name);
    if (found == switches_.end() || !lost_changes_->find_records(name).empty()) continue;
    const Switch& scheduled = found->second;
    const auto reservation_count = std::ranges::count_if(reports, [&](const OriginReport& report) {
      const auto unanswered = scheduled.unanswered_times.find(report.origin_id);
      const bool ignores_switch =
          unanswered != scheduled.unanswered_times.end() && unanswered->second <= now - kSwitchCopyTimeout;
      return (scheduled.holder_ids.contains(report.origin_id) || ignores_switch) &&
             has_reserved_number(report.origin_id, *scheduled.record) &&
             !may_withdraw_target(report.origin_id, scheduled);
    });
    if (!reports.empty() &&
        std::cmp_greater_equal(reservation_count, get_read_quorum(get_origin_count(reports))))
      inventory_->add_record(scheduled.record);
  }
}

bool SwitchScheduler::has_reserved_number(NodeId origin_id, const NameRecord& record) const {
  const ChannelPointer& pointer = *record.get_channel_pointer();
  // Only up to its checkpoint, the copy of a log has every vote that precedes the release.
  const auto is_release = [&](const CatalogEntry& entry) {
    return !entry.ballot && entry.version <= catalog_->find_log(origin_id)->checkpoint.version &&
           is_release_of_target(*entry.record, pointer);
  };
  const auto takes_number = [&](const CatalogEntry& entry) {
    return is_slot_open(entry.record->sequence_number, record.sequence_number - 1);
  };
  return std::ranges::any_of(catalog_->find_entries(origin_id, pointer.target.name), is_release) &&
         std::ranges::none_of(catalog_->find_entries(origin_id, record.get_name()), takes_number);
}

// The majority that has accepted an unpublish shares an origin with the read quorum of the switch.
bool SwitchScheduler::may_withdraw_target(NodeId origin_id, const Switch& scheduled) const {
  if (origin_id == node_id_ && scheduled.is_write_pending) return true;
  if (const auto version = scheduled.log_versions.find(origin_id);
      version != scheduled.log_versions.end() &&
      catalog_->find_log(origin_id)->checkpoint.version < version->second)
    return true;
  const ContentReference& target = scheduled.record->get_channel_pointer()->target;
  const uint64_t sequence_number = catalog_->get_records(target.name).get_sequence_number();
  return std::ranges::any_of(catalog_->find_entries(origin_id, target.name), [&](const CatalogEntry& entry) {
    return entry.ballot && is_slot_open(entry.record->sequence_number, sequence_number) &&
           !entry.record->has_content(*target.content_id);
  });
}

uint64_t SwitchScheduler::get_due_number(const std::string& channel_name) const {
  const RecordPointer record = find_switch(channel_name);
  if (!record || catalog_->get_records(channel_name).covers_record(*record) ||
      !catalog_->is_key_trusted(record->signer_key, channel_name))
    return 0;
  const ChannelPointer& pointer = *record->get_channel_pointer();
  const RecordPointer target_record = catalog_->get_records(pointer.target.name).find_current_record();
  return target_record && is_release_of_target(*target_record, pointer) ? record->sequence_number : 0;
}

RecordPointer SwitchScheduler::find_switch(const std::string& channel_name) const {
  const auto found = switches_.find(channel_name);
  return found == switches_.end() ? nullptr : found->second.record;
}

std::vector<std::string> SwitchScheduler::list_channels(const std::string& name) const {
  std::vector<std::string> channel_names;
  for (const auto& [channel_name, scheduled] : switches_) {
    const ChannelPointer& pointer = *scheduled.record->get_channel_pointer();
    if (channel_name != name && pointer.target.name != name) continue;
    const RecordSet& target_records = catalog_->get_records(pointer.target.name);
    if (!catalog_->get_records(channel_name).covers_record(*scheduled.record) &&
        target_records.find_manifest(pointer.target) && !target_records.is_republished_after(pointer))
      channel_names.push_back(channel_name);
  }
  return channel_names;
}

}  // namespace rankcast
