// The consumer's face callbacks. They decode slices and record events, but decide nothing.
#pragma once

#include <set>

#include "consumer/consumer_tables.hpp"

namespace rankcast {

class SliceReceiver final : private FaceListener, private SliceHandler {
 public:
  /// Registers itself with `tables.faces`.
  explicit SliceReceiver(ConsumerTables& tables);

  /// Gives `fetch` a decoder that holds the subspace of `partial_source`.
  void restore_decoder(GenerationFetch& fetch, const SliceSource& partial_source);

  /// `hop` has sent a wrong slice. The slices of its node are not progress until a generation
  /// verifies again. Those of other nodes are, because a slow path can need longer than the fetch's timeout
  /// to replace the generations that hold wrong slices.
  void record_mismatch(const NextHop& hop) { corrupting_node_ids_.insert(hop.node_id); }
  void record_verification(TimePoint now) {
    corrupting_node_ids_.clear();
    progress_time_ = now;
  }
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }

 private:
  void handle_face_up(TimePoint now, FaceId face_id) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_face_liveness(TimePoint now, FaceId face_id, FaceState state) override;
  void handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) override;
  void handle_late_slice(FaceId face_id) override;
  void handle_spare_slice(FaceId face_id, const GenerationKey& key, const ReceivedSlice& slice) override;
  void handle_request_waiting(TimePoint now, uint64_t tag) override;
  void handle_request_ready(TimePoint now, uint64_t tag) override;
  void handle_nack(TimePoint now, uint64_t tag, const Nack& nack) override;

  void create_decoder(GenerationFetch& fetch);
  void abandon_requests(FaceId face_id);

  ConsumerTables* tables_;
  TimePoint progress_time_;
  std::set<NodeId> corrupting_node_ids_;
};

}  // namespace rankcast
