// Tells an origin when every connected router has reported. It is an echo algorithm: a ReportRequest floods
// the network, and each node answers the neighbor that it has heard first, after its other neighbors have
// answered and its own reports are sent on that face.
#pragma once

#include "face/face_table.hpp"
#include "names/record_reporter.hpp"

namespace rankcast {

/// The state of the survey that an origin has started last.
struct ReportSurveyStatus {
  bool is_finished = false;
  uint64_t step_count = 0;                ///< Rises while any router loads a log or sends reports.
  std::vector<std::string> router_names;  ///< As in ReportReply.
};

class ReportSurvey {
 public:
  ReportSurvey(const FaceTable& faces, const Catalog& catalog, const DistanceVector& routes,
               const NeighborMap& neighbors, RecordReporter& reporter, RoutingMessageSender send_message)
      : faces_(&faces),
        catalog_(&catalog),
        routes_(&routes),
        neighbors_(&neighbors),
        reporter_(&reporter),
        send_message_(std::move(send_message)) {}

  /// Call it on an origin whose catalog has the logs of all reachable origins.
  void start_survey(TimePoint now);
  [[nodiscard]] const ReportSurveyStatus& get_status() const { return status_; }

  void handle_request(TimePoint now, FaceId face_id, const ReportRequest& request);
  void handle_reply(TimePoint now, FaceId face_id, const ReportReply& reply);

  /// A router of release 0.5.0 answers no request, but reports when it has loaded the logs.
  void handle_subscription(TimePoint now, FaceId face_id, const CatalogSubscription& subscription);
  void remove_neighbor(FaceId face_id);

  /// Call it before RecordReporter::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  struct Child {
    std::string name;
    bool is_answering = true;  ///< False for a router of an earlier release.
    TimePoint response_time;   ///< When the face was last up.
    std::vector<std::string> pending_names;
  };

  struct Survey {
    ReportRequest request;
    std::optional<FaceId> parent;  ///< Empty on the origin that has started it.
    std::map<FaceId, Child> children;
    std::set<std::string> unheard_names;
    TimePoint route_time;  ///< When the origin was last reachable, or the start.
    TimePoint next_reply_time;
    uint64_t reply_count = 0;
    uint64_t replied_step_count = 0;
    bool has_queued_reports = false;
    bool is_finished = false;
  };

  void add_survey(TimePoint now, std::optional<FaceId> parent, const ReportRequest& request);
  [[nodiscard]] Survey* find_survey(NodeId origin_id, uint64_t serial_number);
  void remove_unheard_children(TimePoint now, Survey& survey) const;
  [[nodiscard]] bool is_loading_logs(const Survey& survey) const;
  [[nodiscard]] uint64_t count_steps(const Survey& survey) const;
  [[nodiscard]] std::vector<std::string> list_router_names(const Survey& survey) const;
  void advance_survey(TimePoint now, Survey& survey);

  const FaceTable* faces_;
  const Catalog* catalog_;
  const DistanceVector* routes_;
  const NeighborMap* neighbors_;
  RecordReporter* reporter_;
  RoutingMessageSender send_message_;
  std::deque<Survey> surveys_;  ///< The finished ones remain, so that a late request starts none again.
  std::map<FaceId, TimePoint>
      subscription_times_;  ///< When each router of an earlier release last loaded a log.
  uint64_t subscription_count_ = 0;
  uint64_t serial_number_ = 0;
  ReportSurveyStatus status_;
};

}  // namespace rankcast
