#include "origin/upload_service.hpp"

#include <spdlog/spdlog.h>

namespace rankcast {
namespace {

/// Each transfer has two open files.
constexpr size_t kMaxSessions = 256;

/// Reports are also the traffic by which the face notices a dead publisher.
constexpr Duration kReportInterval = 100ms;

/// A publisher that is silent for this long no longer reserves its name or protects its upload from a purge.
constexpr Duration kAbandonDelay = 2s;

/// Longer than kAbandonDelay, so that the reservation of a killed publisher never causes a conflict.
constexpr Duration kReservationTimeout = 4s;

bool is_older(const Manifest& left, const Manifest& right) {
  return std::tie(left.timestamp, left.content_id) < std::tie(right.timestamp, right.content_id);
}

tl::unexpected<Error> make_reservation_error(const Manifest& reserved) {
  return make_error(ErrorCode::kConflict, "another publisher is publishing {} with different content ({})",
                    reserved.name, to_string(reserved.content_id));
}

tl::unexpected<Error> make_removal_error() {
  return make_error(ErrorCode::kUnavailable,
                    "the upload was removed by an unpublish, a purge or a disk error");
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

Result<> UploadService::handle_offer(TimePoint now, FaceId face_id, const Manifest& manifest) {
  sessions_.erase(face_id);
  RANKCAST_RETURN_IF_ERROR(options_->trust_store.verify_manifest(manifest));
  if (!accepts_name(*options_, manifest.name)) {
    return make_error(ErrorCode::kUnavailable,
                      "{} is outside the name prefixes that this origin stores (--prefix)", manifest.name);
  }
  if (sessions_.size() >= kMaxSessions) {
    return make_error(ErrorCode::kUnavailable, "the origin has reached its limit of {} concurrent publishes",
                      kMaxSessions);
  }
  if (const std::optional<uint64_t> timestamp = inventory_->find_revocation_timestamp(manifest)) {
    send_publish_message(*faces_, face_id,
                         PublishRejection{ErrorCode::kUnavailable,
                                          "a later unpublish has revoked the manifest", *timestamp + 1});
    return {};
  }
  sessions_[face_id] = {.manifest = std::make_shared<const Manifest>(manifest), .last_response_time = now};
  return {};
}

Result<> UploadService::check_name(const Manifest& manifest) const {
  if (inventory_->is_revoked(manifest)) return make_removal_error();
  const auto certified = inventory_->list_certified(manifest.name);
  const auto has_same_content = [&](const auto& other) { return other->content_id == manifest.content_id; };
  if (certified.empty() || std::ranges::any_of(certified, has_same_content)) return {};
  return make_error(ErrorCode::kConflict,
                    "{} is already published with different content ({} bytes, SHA-256 {})", manifest.name,
                    certified.front()->size_bytes, format_hex(certified.front()->content_hash));
}

TimePoint UploadService::poll(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (auto session = sessions_.begin(); session != sessions_.end();) {
    if (const Result<> result = poll_session(now, session->first, session->second); !result) {
      send_store_result(*faces_, session->first, store_id_, result);
      session = sessions_.erase(session);
    } else {
      deadline = std::min(deadline, session->second.next_report_time);
      ++session;
    }
  }
  return deadline;
}

Result<> UploadService::poll_session(TimePoint now, FaceId face_id, Session& session) {
  if (const FaceInfo* face = faces_->find_face(face_id); face != nullptr && face->state == FaceState::kUp) {
    session.last_response_time = now;
  }
  if (session.is_abandoned && session.state != State::kDeferred) {
    if (const Session* successor = find_reservation(*session.manifest))
      return make_reservation_error(*successor->manifest);
  }
  session.is_abandoned = now >= session.last_response_time + kAbandonDelay;
  if (session.state == State::kDeferred) RANKCAST_RETURN_IF_ERROR(admit_session(now, face_id, session));
  if (now >= session.next_report_time) report_progress(now, face_id, session);
  if (session.state == State::kDeferred) return {};

  const std::optional<Result<>>& result = session.handle->transfer->get_result();
  if (result) RANKCAST_RETURN_IF_ERROR(*result);
  if (session.entry.expired()) return make_removal_error();
  if (result && std::exchange(session.state, State::kReceipted) == State::kTransferring) {
    send_publish_message(*faces_, face_id,
                         make_receipt(*session.manifest, store_id_, *options_->faces.network_key));
  }
  return {};
}

Result<> UploadService::admit_session(TimePoint now, FaceId face_id, Session& session) {
  RANKCAST_RETURN_IF_ERROR(check_name(*session.manifest));
  if (!is_admitting_ || session.is_abandoned) return {};
  if (const Session* reservation = find_reservation(*session.manifest)) {
    // Wait-die: of two publishers that have each reserved the name on some origins, only the older one waits.
    session.blocked_time = std::min(session.blocked_time, now);
    if (now < session.blocked_time + kReservationTimeout ||
        is_older(*session.manifest, *reservation->manifest))
      return {};
    return make_reservation_error(*reservation->manifest);
  }
  session.state = State::kTransferring;
  session.handle = transfers_->start_transfer(session.manifest, face_id);
  session.entry = inventory_->find_entry(get_reference(*session.manifest));
  send_publish_message(*faces_, face_id, UploadProgress{.store_id = store_id_});
  return {};
}

const UploadService::Session* UploadService::find_reservation(const Manifest& manifest) const {
  for (const auto& [face_id, session] : sessions_) {
    if (session.state != State::kDeferred && !session.is_abandoned &&
        session.manifest->name == manifest.name && session.manifest->content_id != manifest.content_id) {
      return &session;
    }
  }
  return nullptr;
}

void UploadService::report_progress(TimePoint now, FaceId face_id, Session& session) {
  session.next_report_time = now + kReportInterval;
  if (faces_->get_message_backlog(face_id) > 0) return;
  if (session.state == State::kDeferred) {
    send_publish_message(*faces_, face_id,
                         PublishDeferral{is_admitting_ ? "another publisher has reserved the name"
                                                       : "the origin is loading the catalog"});
    return;
  }
  const Transfer& transfer = *session.handle->transfer;
  send_publish_message(*faces_, face_id,
                       UploadProgress{store_id_, transfer.get_stored_bytes(), transfer.get_step_count()});
}

Result<> UploadService::handle_certificate(FaceId face_id, const Certificate& certificate) {
  const auto node = sessions_.extract(face_id);
  if (node.empty() || node.mapped().state != State::kReceipted) {
    return make_error(ErrorCode::kUnavailable, "the certificate does not follow a receipt of this session");
  }
  const Session& session = node.mapped();
  if (session.entry.expired()) return make_removal_error();
  if (!is_certificate_valid(certificate, *session.manifest, *options_->faces.network_key)) {
    return make_error(ErrorCode::kUntrusted, "the certificate lacks valid receipts from 2 distinct stores");
  }
  RANKCAST_RETURN_IF_ERROR(options_->trust_store.verify_manifest(*session.manifest));
  RANKCAST_RETURN_IF_ERROR(check_name(*session.manifest));
  inventory_->commit_publication({session.manifest, certificate},
                                 [this, face_id, manifest = session.manifest](const Result<>& result) {
                                   if (result)
                                     spdlog::info("published {}", to_string(get_reference(*manifest)));
                                   send_store_result(*faces_, face_id, store_id_, result);
                                 });
  return {};
}

bool UploadService::is_content_in_use(const ContentId& content_id) const {
  return std::ranges::any_of(sessions_, [&](const auto& item) {
    return !item.second.is_abandoned && item.second.manifest->content_id == content_id;
  });
}

}  // namespace rankcast
