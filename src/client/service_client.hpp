// A console's part in ordered service: it declares the demand of its fetch on each face, and decides for how
// long it honors a router's request to wait. See docs/ordered-service.md.
#pragma once

#include <map>
#include <span>

#include "client/endpoint_table.hpp"

namespace rankcast {

/// What one path can deliver.
struct PathCapacity {
  const EndpointTable* table = nullptr;
  double rate_pps = 0;  ///< 0 if it is unknown.
};

class ServiceClient final : private FaceListener {
 public:
  /// The arguments outlive the client.
  ServiceClient(FaceTable& faces, Consumer& consumer);

  /// `fetch_id` is random.
  void begin_fetch(uint64_t fetch_id);
  void set_background(bool is_background) { demand_.is_background = is_background; }
  void set_download_size(uint64_t received_bytes, uint64_t remaining_bytes);

  /// Updates the waits, and sends the declarations that are due. Call it after
  /// EndpointTable::measure_faces().
  void update_faces(TimePoint now, std::span<const PathCapacity> paths, double rate_limit_pps);

  /// Returns whether the face must get no requests.
  [[nodiscard]] bool is_waiting(FaceId face_id) const;
  [[nodiscard]] bool has_waiting_face() const;

 private:
  struct Declaration {
    ServiceDemand demand;
    TimePoint send_time;
    std::optional<TimePoint>
        wait_end_time;     ///< Twice the first wait that was announced since the last slice.
    TimePoint queue_time;  ///< The latest time at which the face has seen a queue, or has not waited.
    bool is_waiting = false;
    bool is_path_idle = false;  ///< Only a wait changes it, because a served face builds a queue itself.
  };

  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan message) override;
  void update_wait(TimePoint now, FaceId face_id, TimePoint progress_time);
  void declare_path(TimePoint now, const PathCapacity& path, ServiceDemand demand);
  void update_finish_time(TimePoint now, std::span<const PathCapacity> paths);
  void declare_face(TimePoint now, FaceId face_id, ServiceDemand demand);

  FaceTable* faces_;
  Consumer* consumer_;
  ServiceDemand demand_;
  std::optional<TimePoint> start_time_;
  TimePoint progress_time_;

  /// The first Declaration::wait_end_time since the last slice on any face. A new session cannot extend it.
  std::optional<TimePoint> fetch_wait_end_time_;
  uint64_t timed_remaining_bytes_ = 0;  ///< From which `finish_time_` was estimated.
  TimePoint finish_time_ = kNoDeadline;
  std::map<FaceId, Declaration> declarations_;
};

}  // namespace rankcast
