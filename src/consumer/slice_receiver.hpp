// The consumer's face callbacks. They decode slices and record events, but decide nothing.
#pragma once

#include <map>

#include "consumer/consumer_tables.hpp"

namespace rankcast {

class SliceReceiver final : private FaceListener, private SliceHandler {
 public:
  /// Registers itself with `tables.faces`.
  explicit SliceReceiver(ConsumerTables& tables);

  /// Gives `fetch` a decoder that holds the subspace of `partial_source`.
  void restore_decoder(GenerationFetch& fetch, const SliceSource& partial_source);

  /// `hop` has sent a wrong slice. Until a generation verifies again, only the current attempt and the
  /// longest failed attempt of its node count as progress. Lasting corruption thus ends a fetch, but a short
  /// one does not, even on a path that needs longer than the fetch's timeout for a generation.
  void record_mismatch(TimePoint now, const NextHop& hop);
  void record_verification(TimePoint now) {
    corruption_periods_.clear();
    progress_time_ = now;
  }
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  struct CorruptionPeriod {
    TimePoint start_time;
    Duration max_attempt_duration{};
    TimePoint attempt_start_time = kNoDeadline;  ///< Of the first slice after the last mismatch.
  };

  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_face_liveness(TimePoint now, FaceId face_id, FaceState state) override;
  void handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) override;
  void handle_late_slice(FaceId face_id) override;
  void handle_spare_slice(FaceId face_id, const GenerationKey& key, const ReceivedSlice& slice) override;
  void handle_request_waiting(TimePoint now, uint64_t tag) override;
  void handle_request_ready(TimePoint now, uint64_t tag) override;
  void handle_nack(TimePoint now, uint64_t tag, const Nack& nack) override;

  void record_progress(TimePoint now, NodeId node_id);
  void create_decoder(GenerationFetch& fetch);

  ConsumerTables* tables_;
  TimePoint progress_time_;
  std::map<NodeId, CorruptionPeriod> corruption_periods_;
};

}  // namespace rankcast
