#include "origin_client/origin_sessions.hpp"

#include <set>

namespace rankcast {
namespace {

constexpr Duration kSessionPollInterval = 50ms;
constexpr Duration kMinSilenceTimeout = 1s;
constexpr int kSilenceTimeoutRoundTrips = 6;

std::optional<PublishRejection> check_handshake(const FaceInfo& face) {
  if (face.state != FaceState::kConnecting) {
    if (face.remote_role == Role::kOrigin) return std::nullopt;
    return PublishRejection{ErrorCode::kUnavailable,
                            fmt::format("the node is a {}, not an origin", to_string(face.remote_role))};
  }
  if (is_authentication_error(face.handshake_error)) {
    return PublishRejection{
        ErrorCode::kUntrusted,
        fmt::format("{} (see --identity or --network-key)", describe_handshake_error(face.handshake_error))};
  }
  if (face.handshake_error == HandshakeError::kUnsupportedVersion) {
    return PublishRejection{ErrorCode::kUnavailable,
                            std::string(describe_handshake_error(face.handshake_error))};
  }
  return std::nullopt;
}

/// Returns whether the reply is progress.
bool apply_reply(const std::optional<PublishMessage>& parsed, OriginReplies& replies) {
  const PublishMessage* message = parsed ? &*parsed : nullptr;
  if (const auto* deferral = std::get_if<PublishDeferral>(message)) {
    replies.deferral_reason = deferral->reason;
    return false;
  }
  if (const auto* progress = std::get_if<UploadProgress>(message)) {
    const bool has_advanced = !replies.store_id || progress->step_count > replies.step_count;
    if (has_advanced) replies.deferral_reason.clear();
    replies.store_id = progress->store_id;
    replies.stored_bytes = progress->stored_bytes;
    replies.step_count = progress->step_count;
    return has_advanced;
  }
  if (std::get_if<UploadReceipt>(message) != nullptr) {
    replies.has_receipt = true;
  } else if (const auto* request = std::get_if<DepositRequest>(message)) {
    replies.sealing_key = request->sealing_key;
  } else if (const auto* report = std::get_if<PurgeReport>(message)) {
    replies.purge_report = *report;
  } else if (const auto* entry = std::get_if<HistoryEntry>(message);
             entry != nullptr && replies.history.size() < kMaxHistoryEntries) {
    replies.history.push_back(entry->record);
  } else if (const auto* scheduled = std::get_if<ScheduledSwitch>(message)) {
    replies.scheduled_switch = scheduled->record;
  } else if (const auto* row = std::get_if<RecoveryRow>(message)) {
    replies.recovery_rows.push_back(*row);
  } else if (const auto* page = std::get_if<RecoveryPage>(message)) {
    replies.recovery_page = *page;
  } else if (const auto* confirmation = std::get_if<StoreConfirmation>(message)) {
    replies.store_id = confirmation->store_id;
    replies.is_confirmed = true;
  } else if (const auto* rejection = std::get_if<PublishRejection>(message)) {
    replies.rejection = *rejection;
  } else {
    replies.rejection =
        PublishRejection{ErrorCode::kOther, "the reply is malformed or has an unsupported version"};
  }
  return true;
}

}  // namespace

OriginSessions::OriginSessions(FaceTable& faces, const std::vector<OriginEndpoint>& endpoints)
    : faces_(&faces) {
  faces.add_listener(*this);
  for (const auto& [address, label] : endpoints) {
    sessions_.push_back({.label = label.empty() ? address.to_string() : label,
                         .face_id = faces.open_face({.remote = address})});
  }
}

void OriginSessions::send_request(TimePoint now, const PublishMessage& request) {
  for (OriginSession& session : sessions_) {
    session.progress_time = now;
    if (request_) session.replies = {};
    if (!session.has_ended()) send_publish_message(*faces_, session.face_id, request);
  }
  request_ = request;
}

void OriginSessions::mark_confirmed(NodeId origin_id, const StoreId& store_id) {
  for (OriginSession& session : sessions_) {
    if (session.face.remote_node_id == origin_id) apply_reply(StoreConfirmation{store_id}, session.replies);
  }
}

OriginSession& OriginSessions::get_session(FaceId face_id) {
  return *std::ranges::find(sessions_, face_id, &OriginSession::face_id);
}

void OriginSessions::handle_face_up(TimePoint /*now*/, FaceId face_id) {
  // The origin may have restarted with another disk, so its earlier replies no longer count.
  get_session(face_id).replies = {};
  if (request_) send_publish_message(*faces_, face_id, *request_);
}

void OriginSessions::handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) {
  OriginSession& session = get_session(face_id);
  if (channel != MessageChannel::kPublish || session.has_ended()) return;
  if (apply_reply(parse_publish_message(message), session.replies)) session.progress_time = now;
}

TimePoint OriginSessions::poll(TimePoint now) {
  for (OriginSession& session : sessions_) {
    session.face = *faces_->find_face(session.face_id);
    if (session.face.state == FaceState::kUp || session.response_time == kNoDeadline)
      session.response_time = now;
    if (!session.has_ended()) session.replies.rejection = check_handshake(session.face);
  }
  return now + kSessionPollInterval;
}

bool OriginSessions::is_responsive(TimePoint now, const OriginSession& session) const {
  Duration longest_rtt{};
  for (const OriginSession& other : sessions_) longest_rtt = std::max(longest_rtt, other.face.smoothed_rtt);
  return now - session.response_time < kMinSilenceTimeout + (kSilenceTimeoutRoundTrips * longest_rtt);
}

TimePoint OriginSessions::get_progress_time() const {
  TimePoint latest_time;
  for (const OriginSession& session : sessions_) latest_time = std::max(latest_time, session.progress_time);
  return latest_time;
}

size_t OriginSessions::count_confirmed_stores() const {
  std::set<std::optional<StoreId>> store_ids;
  for (const OriginSession& session : sessions_) {
    if (session.replies.is_confirmed) store_ids.insert(session.replies.store_id);
  }
  return store_ids.size();
}

size_t OriginSessions::count_possible_stores() const {
  std::set<std::variant<StoreId, FaceId>> stores;
  for (const OriginSession& session : sessions_) {
    if (session.replies.rejection) continue;
    session.replies.store_id ? stores.emplace(*session.replies.store_id) : stores.emplace(session.face_id);
  }
  return stores.size();
}

ErrorCode OriginSessions::get_failure_code() const {
  const auto is_untrusted = [](const OriginSession& session) {
    return session.replies.rejection && session.replies.rejection->code == ErrorCode::kUntrusted;
  };
  return std::ranges::any_of(sessions_, is_untrusted) ? ErrorCode::kUntrusted : ErrorCode::kUnavailable;
}

std::string OriginSessions::describe_session(const OriginSession& session) const {
  const OriginReplies& replies = session.replies;
  if (replies.rejection) return replies.rejection->reason;
  const auto first = std::ranges::find(sessions_, replies.store_id,
                                       [](const auto& other) { return other.replies.store_id; });
  if (replies.store_id && first->face_id != session.face_id) {
    return fmt::format("has the same store ID as {}: it is the same origin or a copy of its store",
                       first->label);
  }
  if (replies.is_confirmed) return "confirmed";
  if (session.face.state != FaceState::kUp) return "no response";
  if (replies.has_receipt) return "stored, but not committed";
  if (!replies.deferral_reason.empty()) return replies.deferral_reason;
  return replies.store_id ? fmt::format("receiving ({} bytes stored)", replies.stored_bytes) : "connected";
}

std::vector<OriginStatus> OriginSessions::get_statuses() const {
  std::vector<OriginStatus> statuses;
  statuses.reserve(sessions_.size());
  for (const OriginSession& session : sessions_) {
    statuses.push_back({.label = session.label,
                        .store_id = session.replies.store_id,
                        .stored_bytes = session.replies.stored_bytes,
                        .sent_bytes = session.face.bytes_sent,
                        .is_confirmed = session.replies.is_confirmed,
                        .is_stalled = !session.replies.is_confirmed &&
                                      (session.face.state != FaceState::kUp || !session.replies.store_id ||
                                       session.replies.rejection),
                        .description = describe_session(session)});
  }
  return statuses;
}

std::string OriginSessions::format_statuses() const {
  std::string text;
  for (const OriginStatus& status : get_statuses())
    text += fmt::format("\n  origin {}: {}", status.label, status.description);
  return text;
}

}  // namespace rankcast
