// Connects the client faces of one worker with the router's PortScheduler.
#pragma once

#include <map>

#include "face/face_map.hpp"
#include "ordering/port_scheduler.hpp"

namespace rankcast {

class ServiceAgent final : private FaceListener {
 public:
  /// `faces` and `scheduler` outlive the agent.
  ServiceAgent(FaceTable& faces, PortScheduler& scheduler);

  /// Call it before FaceTable::poll(). Returns the next deadline. `cpu_fraction` is the worker's recent use
  /// of its core or quota.
  TimePoint poll(TimePoint now, double cpu_fraction);

  /// Call it while misses wait for memory that answers pin. All faces then count as backlogged, and none has
  /// a rate limit, which would prolong its pins (journal/bugs/transfers/very-small-cache-at-a-full-port.md).
  void record_memory_wait(TimePoint now) { memory_wait_time_ = now; }

 private:
  struct Client {
    std::optional<ServiceDemand> demand;
    TimePoint demand_time;
    TimePoint start_time;                 ///< Of the face, or the end of its idle time.
    uint64_t demand_delivered_count = 0;  ///< Slices, when `demand` arrived.
    FaceTable::AnswerCounts counts;       ///< At the last report.
    double backlog_fraction = 1;          ///< Of the recent reports.
    std::optional<double> equal_goodput;  ///< See FaceReport.
    bool is_ordered = true;               ///< As last granted.
    ServiceStatus status;                 ///< As last sent.
    TimePoint status_time;
    uint64_t served_rate_bps = 0;  ///< The lowest share since the last start rate. 0 unless it is served.
    size_t idle_count = 0;         ///< Consecutive reports without a demand and without Data.
  };

  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;

  [[nodiscard]] bool is_memory_bound(TimePoint now) const { return now < memory_wait_time_ + 500ms; }
  void activate_face(TimePoint now, FaceId face_id);
  void update_idle_faces(TimePoint now);
  [[nodiscard]] bool is_measuring_link(TimePoint now, FaceId face_id, const Client& client) const;
  FaceReport make_report(TimePoint now, FaceId face_id, double cpu_fraction, Client& client) const;
  void apply_grant(TimePoint now, FaceId face_id, Client& client, const FaceGrant& grant);

  /// Sends `status` if it differs enough from the previous one.
  void update_status(TimePoint now, FaceId face_id, Client& client, ServiceStatus status);

  FaceTable* faces_;
  PortScheduler* scheduler_;
  FaceMap<Client> clients_;

  // Preloaded consoles can wait in their thousands, so idle faces are in no report. The value is the sent
  // count.
  std::map<FaceId, uint64_t> idle_faces_;
  FaceId checked_face_id_{};
  TimePoint report_time_;
  TimePoint memory_wait_time_ = TimePoint::min();
  TimePoint next_report_time_ = kNoDeadline;
};

}  // namespace rankcast
