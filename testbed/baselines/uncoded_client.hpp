// The client of Baseline::kUncodedMultipath. Whenever the window of a path has room, the path takes the
// source segments of the next generation. It has the product's faces.
#pragma once

#include <deque>

#include "testbed/baselines/baseline_client.hpp"

namespace rankcast::testbed {

class UncodedClient final : public BaselineClient, SliceHandler, FaceListener {
 public:
  UncodedClient(const FetchOptions& options, CallbackOutput::Callback handle_generation);

 private:
  struct Range {
    GenerationIndex generation_index = 0;
    StripeCounts remaining_counts{};
    FaceId face_id{};
  };

  TimePoint send_requests(TimePoint now, DatagramSink& sink) override;
  void handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) override;
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint /*now*/, uint64_t tag, const Nack& /*nack*/) override { release_range(tag); }
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_face_liveness(TimePoint now, FaceId face_id, FaceState state) override;

  /// Returns whether the face has taken a range.
  bool assign_range(FaceId face_id);
  void release_range(uint64_t tag);

  std::deque<Range> queued_ranges_;

  /// The upper half of a tag is the generation index, so the slices of a released range stay usable.
  std::map<uint64_t, Range> assigned_ranges_;
  uint32_t range_count_ = 0;
  std::map<FaceId, size_t> outstanding_slice_counts_;
};

}  // namespace rankcast::testbed
