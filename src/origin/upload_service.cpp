#include "origin/upload_service.hpp"

#include <spdlog/spdlog.h>

#include "origin/executor_queues.hpp"

namespace rankcast {
namespace {

/// Each transfer has two open files.
constexpr size_t kMaxTransferSessions = 256;

/// A publish offers up to 32 aliases at once. An alias has no open file unless its data needs a transfer.
constexpr size_t kMaxSessions = 33 * kMaxTransferSessions;

/// Reports are also the traffic by which the face notices a dead publisher.
constexpr Duration kReportInterval = 100ms;

/// A publisher that is silent for this long no longer protects its upload from a purge.
constexpr Duration kAbandonDelay = 2s;

tl::unexpected<Error> make_removal_error() {
  return make_error(ErrorCode::kUnavailable,
                    "the upload was removed by an unpublish, a purge or a disk error");
}

/// A record that only repeats the current one, or the absence of one, does not change the result.
uint64_t get_change_timestamp(const RecordSet& records) {
  const RecordPointer record = records.find_current_record();
  return record ? std::visit([](const auto& change) { return change.timestamp; }, record->change) : 0;
}

}  // namespace

void send_store_result(FaceTable& faces, FaceId face_id, const StoreId& store_id, const Result<>& result) {
  if (result) {
    send_publish_message(faces, face_id, StoreConfirmation{store_id});
    return;
  }
  spdlog::warn("rejected a publisher's request: {}", result.error().message);
  send_publish_message(faces, face_id, PublishRejection{result.error().code, result.error().message});
}

Result<> UploadService::handle_offer(TimePoint now, FaceId face_id, const PublishOffer& offer) {
  const Manifest& manifest = offer.manifest;
  last_offer_time_ = now;
  sessions_.erase(face_id);
  RANKCAST_RETURN_IF_ERROR(options_->trust_store.verify_manifest(manifest));
  if (!accepts_name(*options_, manifest.name)) {
    return make_error(ErrorCode::kUnavailable,
                      "{} is outside the name prefixes that this origin stores (--prefix)", manifest.name);
  }
  if (sessions_.size() >= kMaxSessions || (!offer.is_alias && !can_start_transfer())) {
    return make_error(ErrorCode::kUnavailable, "the origin has reached its limit of {} concurrent publishes",
                      kMaxTransferSessions);
  }
  if (offer.is_alias && !inventory_->has_generations(manifest))
    return make_error(ErrorCode::kUnavailable, "the origin does not have the content {}",
                      to_string(manifest.content_id));
  sessions_[face_id] = {.manifest = std::make_shared<const Manifest>(manifest),
                        .last_response_time = now,
                        .is_alias = offer.is_alias};
  return {};
}

Result<> UploadService::handle_deposit(FaceId face_id, const KeyDeposit& deposit) {
  const auto session = sessions_.find(face_id);
  if (session == sessions_.end() || session->second.entry.expired()) return {};
  return escrow_->deposit_key(*session->second.manifest, deposit.sealed_key);
}

TimePoint UploadService::poll(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (auto session = sessions_.begin(); session != sessions_.end();) {
    if (const std::optional<Result<>> result = poll_session(now, session->first, session->second)) {
      send_store_result(*faces_, session->first, store_->get_id(), *result);
      end_session((session++)->first);
    } else {
      deadline = std::min({deadline, session->second.next_report_time,
                           verify_reused_data(now, session->first, session->second)});
      ++session;
    }
  }
  return deadline;
}

std::optional<Result<>> UploadService::poll_session(TimePoint now, FaceId face_id, Session& session) {
  if (const FaceInfo* face = faces_->find_face(face_id); face != nullptr && face->state == FaceState::kUp) {
    session.last_response_time = now;
  }
  session.is_abandoned = now >= session.last_response_time + kAbandonDelay;
  if (!session.is_admitted) admit_session(face_id, session);
  if (now >= session.next_report_time) report_progress(now, face_id, session);
  if (!session.is_admitted) return std::nullopt;

  const std::optional<Result<>> result =
      session.handle ? session.handle->transfer->get_result() : std::nullopt;
  if (result) RANKCAST_RETURN_IF_ERROR(*result);
  const std::shared_ptr<const Inventory::Entry> entry = session.entry.lock();
  const auto has_manifest = [&](const RecordPointer& record) {
    return record && record->get_manifest()->timestamp == session.manifest->timestamp &&
           record->get_publisher_key() == session.manifest->publisher_key;
  };
  if (!entry || (session.is_committed && !entry->record)) return make_removal_error();
  session.is_committed |= has_manifest(entry->record);
  // No replication copies reused data whose own name is outside --prefix, or is not trusted.
  if (session.is_alias && !entry->is_complete && (session.handle ? result.has_value() : can_start_transfer()))
    session.handle = transfers_->start_transfer(session.manifest, face_id);
  const bool is_complete = session.is_alias
                               ? entry->is_complete && (!session.verifier || session.verifier->is_verified())
                               : result.has_value();
  if (!is_complete || escrow_->lacks_durable_key(*session.manifest)) return std::nullopt;
  if (!std::exchange(session.has_sent_receipt, true)) send_publish_message(*faces_, face_id, UploadReceipt{});
  if (!session.is_committed || entry->held_record != entry->record || may_lack_reused_data(session))
    return std::nullopt;
  spdlog::info("published {}", to_string(get_reference(*session.manifest)));
  return Result<>{};
}

bool UploadService::can_start_transfer() const {
  const auto needs_files = [](const auto& item) { return !item.second.is_alias || item.second.handle; };
  return std::cmp_less(std::ranges::count_if(sessions_, needs_files), kMaxTransferSessions);
}

void UploadService::end_session(FaceId face_id) {
  const auto node = sessions_.extract(face_id);
  if (node.empty() || !is_upload_superseded(node.mapped())) return;
  const Manifest& manifest = *node.mapped().manifest;
  std::vector<Inventory::Removal> removals = inventory_->plan_upload_removals(manifest.name);
  std::erase_if(removals,
                [&](const auto& other) { return other.manifest->content_id != manifest.content_id; });
  for (const Inventory::Removal& removal : removals) {
    // An upload under a longer name stays, and so do the files that it shares.
    if (removal.manifest->name == manifest.name)
      inventory_->apply_removals({{removal.manifest, removal.includes_content && removals.size() == 1}});
  }
}

bool UploadService::is_upload_superseded(const Session& session) const {
  if (!session.is_admitted || session.is_committed) return false;
  const RecordSet& records = catalog_->get_records(session.manifest->name);
  const RecordPointer record = records.find_current_record();
  return record && get_change_timestamp(records) != session.change_timestamp &&
         !records.find_manifest(get_reference(*session.manifest)) &&
         options_->trust_store.is_key_trusted(record->get_ordering_key(), record->get_name());
}

bool UploadService::may_lack_reused_data(const Session& session) const {
  return session.manifest->format == ContentFormat::kTree && !session.is_alias &&
         (!catalog_->find_log(options_->faces.node_id)->checkpoint.is_origin_current ||
          inventory_->lacks_reused_data(session.manifest->name));
}

void UploadService::admit_session(FaceId face_id, Session& session) {
  // This origin's record may be outdated, so only the publisher's vote can establish a conflict.
  const RecordSet& records = catalog_->get_records(session.manifest->name);
  const bool has_conflict =
      records.is_published() && !records.find_manifest(get_reference(*session.manifest));
  if (session.is_abandoned || has_conflict) return;
  session.is_admitted = true;
  session.change_timestamp = get_change_timestamp(records);
  if (session.is_alias) {
    inventory_->add_alias(session.manifest);
    const size_t group = sessions_.size() % kTransferGroupCount;
    if (options_->faces.hooks.payload_mode == PayloadMode::kIncluded)
      session.verifier = std::make_unique<CopyVerifier>(
          *store_, *executor_, kFirstTransferQueue + (group * kQueuesPerTransferGroup), session.manifest,
          session.manifest->get_generations());
  } else {
    session.handle = transfers_->start_transfer(session.manifest, face_id);
  }
  session.entry = inventory_->find_entry(get_reference(*session.manifest));
  send_publish_message(*faces_, face_id, UploadProgress{.store_id = store_->get_id()});
  if (session.manifest->is_embargoed())
    send_publish_message(*faces_, face_id, DepositRequest{escrow_->get_sealing_key()});
}

TimePoint UploadService::verify_reused_data(TimePoint now, FaceId face_id, Session& session) {
  const std::shared_ptr<const Inventory::Entry> entry = session.entry.lock();
  if (!session.verifier || session.verifier->is_verified() || !entry->is_complete) return kNoDeadline;
  if (const auto& damage = session.verifier->get_damage();
      damage && (session.handle || can_start_transfer()) &&
      std::exchange(session.reported_damage_index, damage->index) != damage->index) {
    replicator_->handle_damage({session.manifest->content_id, damage->index}, damage->error);
    session.handle = transfers_->start_transfer(session.manifest, face_id);
  }
  const TimePoint deadline = session.verifier->poll(now);
  return session.verifier->is_verified() ? now : deadline;
}

void UploadService::report_progress(TimePoint now, FaceId face_id, Session& session) {
  session.next_report_time = now + kReportInterval;
  if (faces_->get_message_backlog(face_id) > 0) return;
  if (!session.is_admitted) {
    send_publish_message(*faces_, face_id, PublishDeferral{"has the name with different content"});
    return;
  }
  UploadProgress progress{.store_id = store_->get_id()};
  // Reused data can depend on a replication that this publish has not started.
  if (const auto transfer = session.handle ? session.handle->transfer
                                           : transfers_->find_transfer(session.manifest->content_id)) {
    progress.stored_bytes = transfer->get_stored_bytes();
    progress.step_count = transfer->get_step_count();
  }
  if (session.verifier) progress.step_count += session.verifier->get_next_index();
  send_publish_message(*faces_, face_id, progress);
  if (session.verifier && session.verifier->get_damage()) {
    send_publish_message(
        *faces_, face_id,
        PublishDeferral{fmt::format("waits for an intact copy of generation {} of the content {}",
                                    session.verifier->get_damage()->index,
                                    to_string(session.manifest->content_id))});
  }
}

bool UploadService::is_content_in_use(const Manifest& manifest) const {
  return std::ranges::any_of(sessions_, [&](const auto& item) {
    // An offer under another name has its own entry, which keeps the generations that it needs.
    const Manifest& offered = *item.second.manifest;
    return !item.second.is_abandoned && !item.second.is_committed &&
           offered.content_id == manifest.content_id && offered.name == manifest.name;
  });
}

}  // namespace rankcast
