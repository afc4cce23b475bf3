// Floods a survey over the neighbor links, and merges the reports on their way back. The neighbor from which
// a node first gets the request is its parent. See journal/rollout-surveys.md.
#pragma once

#include <set>

#include "rollout/known_neighbors.hpp"

namespace rankcast {

/// A neighbor that has sent nothing for this long after the request counts as silent.
inline constexpr Duration kSurveyResponseTimeout = 800ms;

/// A node ends its part after this long, even if a neighbor has not ended its own.
inline constexpr Duration kSurveyTimeout = 1500ms;

class SurveyRelay final : private FaceListener {
 public:
  using StatusGetter = std::function<Bytes(TimePoint, const SurveyRequest&)>;
  using ReplySender = std::function<void(const SurveyReply&)>;

  /// Registers itself with `faces`. `get_status` supplies NodeReport::status, and is empty unless this is a
  /// router.
  explicit SurveyRelay(FaceTable& faces, StatusGetter get_status = {});

  /// Starts a survey at a publisher. `send_reply` runs until a reply has `is_last`.
  void start_survey(TimePoint now, const SurveyRequest& request, ReplySender send_reply) {
    forward_request(now, request, std::nullopt, std::move(send_reply));
  }

  void set_unresolved_peer_count(size_t count) { neighbors_.set_unresolved_peer_count(count); }

  /// Call it before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);
  void collect_metrics(MetricList& metrics) const { metrics.add_drop_counter("survey", drop_count_); }

 private:
  struct Child {
    NodeDescription node;
    bool has_responded = false;
  };

  struct Survey {
    std::optional<FaceId> parent_face_id;
    ReplySender send_reply;
    TimePoint start_time;
    std::map<FaceId, Child> children;  ///< Those whose last reply is missing.
    SurveyReply reply;                 ///< Not sent yet.
    size_t reply_bytes = 0;
    size_t total_bytes = 0;
    TimePoint send_time = kNoDeadline;
  };

  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override;
  void handle_request(TimePoint now, FaceId face_id, const SurveyRequest& request);
  void handle_reply(TimePoint now, FaceId face_id, SurveyReply reply);
  [[nodiscard]] bool is_request_admissible(FaceId face_id, const SurveyRequest& request) const;
  Survey& forward_request(TimePoint now, const SurveyRequest& request, std::optional<FaceId> parent_face_id,
                          ReplySender send_reply);
  void add_report(TimePoint now, Survey& survey, NodeReport report);
  void add_silent_node(TimePoint now, Survey& survey, NodeDescription node);

  /// Sends the reply first if it has no room for the item. Returns false if the survey has none.
  bool reserve_reply_bytes(TimePoint now, Survey& survey, size_t size_bytes);
  static void flush_reply(Survey& survey);

  /// Returns the next deadline, or kNoDeadline after the last reply.
  TimePoint advance_survey(TimePoint now, Survey& survey);

  FaceTable* faces_;
  StatusGetter get_status_;
  KnownNeighbors neighbors_;
  std::map<SurveyId, Survey> surveys_;
  std::set<SurveyId> seen_ids_;
  std::deque<SurveyId> seen_id_order_;
  uint64_t drop_count_ = 0;
};

}  // namespace rankcast
