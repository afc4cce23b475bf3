// A publisher's sessions with its origins: sends one request to each, again after every reconnection, and
// records the replies. Publish, unpublish and purge all use it.
#pragma once

#include "face/face_table.hpp"
#include "origin_client/origin_endpoint.hpp"
#include "origin_protocol/publish_messages.hpp"

namespace rankcast {

/// The number of distinct stores that must hold a content before it is published.
inline constexpr size_t kRequiredStoreCount = 2;

/// What an origin has said since its face last came up.
struct OriginReplies {
  std::string deferral_reason;
  std::optional<StoreId> store_id;  ///< Set once the origin has accepted the request.
  uint64_t stored_bytes = 0;
  uint64_t step_count = 0;
  std::optional<SealingKey> sealing_key;  ///< Of a DepositRequest that is not answered yet.
  bool has_receipt = false;
  PurgeReport purge_report;
  std::vector<NameRecord> history;
  std::optional<NameRecord> scheduled_switch;
  std::vector<RecoveryRow> recovery_rows;
  RecoveryPage recovery_page;
  bool is_confirmed = false;
  std::optional<PublishRejection> rejection;
};

struct OriginSession {
  std::string label;
  FaceId face_id{};
  FaceInfo face;
  OriginReplies replies;
  TimePoint response_time = kNoDeadline;  ///< When the face was last up, or the time of the first poll().
  TimePoint progress_time;

  [[nodiscard]] bool has_ended() const { return replies.is_confirmed || replies.rejection; }
};

class OriginSessions final : public FaceListener {
 public:
  /// Registers itself with `faces`, and opens a face to each origin.
  OriginSessions(FaceTable& faces, const std::vector<OriginEndpoint>& endpoints);

  /// Call it again only after every origin has confirmed, whose replies it discards.
  void send_request(TimePoint now, const PublishMessage& request);

  /// Records that an origin has committed an operation that has no request.
  void mark_confirmed(NodeId origin_id, const StoreId& store_id);

  /// Call it before reading the sessions. Returns the next deadline.
  TimePoint poll(TimePoint now);

  [[nodiscard]] std::span<OriginSession> get_sessions() { return sessions_; }
  [[nodiscard]] std::span<const OriginSession> get_sessions() const { return sessions_; }

  /// Returns false once the origin has been silent for longer than packet loss explains.
  [[nodiscard]] bool is_responsive(TimePoint now, const OriginSession& session) const;

  /// Returns when the request was sent, or when an origin last advanced.
  [[nodiscard]] TimePoint get_progress_time() const;
  [[nodiscard]] size_t count_confirmed_stores() const;

  /// Returns the number of distinct stores that have confirmed or still can.
  [[nodiscard]] size_t count_possible_stores() const;

  /// Returns kUntrusted if an origin has rejected the request as such, and kUnavailable otherwise.
  [[nodiscard]] ErrorCode get_failure_code() const;
  [[nodiscard]] std::vector<OriginStatus> get_statuses() const;

  /// Returns one indented line per origin, each after a newline.
  [[nodiscard]] std::string format_statuses() const;

  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;

 private:
  OriginSession& get_session(FaceId face_id);
  [[nodiscard]] std::string describe_session(const OriginSession& session) const;

  FaceTable* faces_;
  std::vector<OriginSession> sessions_;
  std::optional<PublishMessage> request_;
};

}  // namespace rankcast
