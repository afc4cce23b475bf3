#include "origin/publish_service.hpp"

#include <spdlog/spdlog.h>

#include "origin/audit_log.hpp"
#include "origin/executor_queues.hpp"

namespace rankcast {
namespace {

PurgeReport measure_removals(const Store& store, const std::vector<Inventory::Removal>& removals) {
  PurgeReport report{.upload_count = removals.size()};
  for (const auto& [manifest, includes_content] : removals) {
    const uint64_t size_bytes = includes_content ? store.get_payload_size(manifest->content_id) : 0;
    report.size_bytes += size_bytes;
    if (report.uploads.size() < kMaxPurgeReportEntries)
      report.uploads.push_back({manifest->name, manifest->content_id, size_bytes});
  }
  return report;
}

}  // namespace

PublishService::PublishService(const Store& store, Executor& executor, FaceTable& faces,
                               const Membership& membership, Inventory& inventory, UploadService& uploads,
                               RevocationStore& revocations, const ChannelHistory& history,
                               SwitchScheduler& switches, RecoveryService& recovery)
    : store_(&store),
      tasks_(executor),
      faces_(&faces),
      membership_(&membership),
      inventory_(&inventory),
      uploads_(&uploads),
      revocations_(&revocations),
      history_(&history),
      switches_(&switches),
      recovery_(&recovery) {
  faces.add_listener(*this);
}

void PublishService::handle_face_down(TimePoint /*now*/, FaceId face_id) {
  pending_purges_.erase(face_id);
  uploads_->handle_face_down(face_id);
  recovery_->handle_face_down(face_id);
}

void PublishService::handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) {
  if (channel != MessageChannel::kPublish) return;
  const std::optional<PublishMessage> parsed = parse_publish_message(message);
  const bool is_from_publisher = faces_->find_face(face_id)->remote_role == Role::kPublisher;
  const PublishMessage* request = parsed && is_from_publisher ? &*parsed : nullptr;
  const auto send_result = [this, face_id](const Result<>& result) {
    send_store_result(*faces_, face_id, store_->get_id(), result);
  };
  Result<> result;
  if (const auto* offer = std::get_if<PublishOffer>(request)) {
    result = uploads_->handle_offer(now, face_id, *offer);
  } else if (const auto* deposit = std::get_if<KeyDeposit>(request)) {
    result = uploads_->handle_deposit(face_id, *deposit);
  } else if (const auto* purge = std::get_if<PurgeRequest>(request)) {
    pending_purges_[face_id] = *purge;
    if (const Result<> current = membership_->check_current(); !current)
      send_publish_message(*faces_, face_id, PublishDeferral{current.error().message});
  } else if (const auto* revocation = std::get_if<NodeRevocation>(request)) {
    revocations_->revoke_node(*revocation, send_result);
  } else if (const auto* scheduled = std::get_if<ScheduledSwitch>(request)) {
    const std::string line =
        describe_request(*faces_->find_face(face_id), scheduled->record) + " at its release";
    switches_->schedule_switch(now, scheduled->record, [line, send_result](const Result<>& switch_result) {
      if (switch_result) spdlog::info("{}", line);
      send_result(switch_result);
    });
  } else if (const auto* history = std::get_if<HistoryRequest>(request)) {
    send_history(face_id, history->channel_name);
    send_result({});
  } else if (const auto* query = std::get_if<RecoveryQuery>(request)) {
    recovery_->handle_query(face_id, *query);
  } else if (const auto* recovered = std::get_if<RecoveredRecords>(request)) {
    recovery_->store_records(face_id, *recovered);
  } else if (const auto* start = std::get_if<EpochStart>(request)) {
    recovery_->start_epoch(face_id, *start);
  } else {
    ++invalid_message_count_;
    result = make_error(ErrorCode::kOther, "the message is malformed or has an unsupported version");
  }
  if (!result && is_from_publisher) send_result(result);
}

void PublishService::send_history(FaceId face_id, const std::string& channel_name) {
  for (NameRecord& record : history_->list_records(channel_name))
    send_publish_message(*faces_, face_id, HistoryEntry{std::move(record)});
  if (const RecordPointer record = switches_->find_switch(channel_name))
    send_publish_message(*faces_, face_id, ScheduledSwitch{*record});
}

void PublishService::start_pending_purges() {
  // A store that may lack records cannot tell an upload from a published content.
  if (pending_purges_.empty() || membership_->get_status().state == VoterState::kIncomplete) return;
  for (const auto& purge : std::exchange(pending_purges_, {})) {
    tasks_.submit_task(
        kMetadataQueue, [store = store_] { return store->list_contents(); },
        [this, purge](TimePoint /*now*/, const Result<std::set<ContentId>>& content_ids) {
          content_ids ? purge_uploads(purge.first, purge.second, *content_ids)
                      : send_store_result(*faces_, purge.first, store_->get_id(),
                                          tl::unexpected(content_ids.error()));
        });
  }
}

void PublishService::purge_uploads(FaceId face_id, const PurgeRequest& request,
                                   const std::set<ContentId>& content_ids) {
  std::vector<Inventory::Removal> removals = inventory_->plan_upload_removals(request.name_prefix);
  const bool includes_orphans =
      request.name_prefix == "/" && membership_->get_status().state >= VoterState::kIntact;
  for (const ContentId& content_id : content_ids) {
    if (includes_orphans && !inventory_->has_entry(content_id))
      removals.push_back({std::make_shared<const Manifest>(Manifest{.content_id = content_id}), true});
  }
  const auto report = std::make_shared<PurgeReport>();
  tasks_.submit_task(
      kMetadataQueue, [store = store_, removals] { return measure_removals(*store, removals); },
      [report](TimePoint /*now*/, const PurgeReport& measured) { *report = measured; });
  if (request.is_dry_run) removals.clear();
  if (!request.is_dry_run && includes_orphans && membership_->check_current())
    inventory_->erase_orphaned_generations();
  inventory_->apply_removals(removals, [this, face_id, report](const Result<>& result) {
    if (result) send_publish_message(*faces_, face_id, *report);
    send_store_result(*faces_, face_id, store_->get_id(), result);
  });
}

void PublishService::collect_metrics(MetricList& metrics) const {
  metrics.add_drop_counter("invalid_publish_message", invalid_message_count_);
}

}  // namespace rankcast
