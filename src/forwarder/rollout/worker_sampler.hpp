// Passes the fetch reports of one worker's clients, and samples of its faces, to the RolloutMonitor.
#pragma once

#include <unordered_map>

#include "base/rate_limiter.hpp"
#include "face/face_table.hpp"
#include "forwarder/worker_channels.hpp"

namespace rankcast {

class WorkerSampler final : private FaceListener {
 public:
  using FaceCounter = std::function<size_t()>;

  /// Registers itself with `faces`. `count_starved_faces` returns the faces all of whose open Interests wait.
  WorkerSampler(FaceTable& faces, WorkerChannels& channels, FaceCounter count_starved_faces);

  /// It sets no deadline, because an idle worker has nothing to sample.
  void poll(TimePoint now);
  void collect_metrics(MetricList& metrics) const { metrics.add_drop_counter("fetch_report", drop_count_); }

 private:
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;

  FaceTable* faces_;
  WorkerChannels* channels_;
  FaceCounter count_starved_faces_;
  std::unordered_map<FaceId, RateLimiter> limiters_;  ///< For each face that has sent a report.
  TimePoint sample_time_;
  uint64_t drop_count_ = 0;
};

}  // namespace rankcast
