// Passes the fetch reports of one worker's clients, and samples of its faces, to the RolloutMonitor.
#pragma once

#include <unordered_map>

#include "base/rate_limiter.hpp"
#include "face/face_table.hpp"
#include "forwarder/worker_channels.hpp"

namespace rankcast {

class WorkerSampler final : private FaceListener {
 public:
  using AnswerCounter = std::function<size_t(FaceId)>;

  /// Registers itself with `faces`. `count_answered_interests` returns the open Interests of a face that have
  /// a source.
  WorkerSampler(FaceTable& faces, WorkerChannels& channels, AnswerCounter count_answered_interests);

  /// It sets no deadline, because an idle worker has nothing to sample.
  void poll(TimePoint now);
  void collect_metrics(MetricList& metrics) const { metrics.add_drop_counter("fetch_report", drop_count_); }

 private:
  void handle_message(TimePoint now, FaceId face_id, MessageChannel channel, ByteSpan bytes) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;

  FaceTable* faces_;
  WorkerChannels* channels_;
  AnswerCounter count_answered_interests_;
  std::unordered_map<FaceId, RateLimiter> limiters_;  ///< For each face that has sent a report.
  TimePoint sample_time_;
  uint64_t drop_count_ = 0;
};

}  // namespace rankcast
