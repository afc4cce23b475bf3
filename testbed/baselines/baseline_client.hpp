// A client without the product's consumer. Each path takes the next disjoint range whenever its window has
// room. It has the product's faces, but verifies nothing and has no timeout. Only the simulator runs it.
//
// Baseline::kUncodedMultipath: a range is one generation of source segments.
// Baseline::kPerRequestTimers: a range is one piece, and a fixed timer repeats each request until it is
// served.
#pragma once

#include <deque>

#include "client/fetch_node.hpp"
#include "coding/decoder.hpp"
#include "routing/resolver.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

bool uses_baseline_client(Baseline baseline);

class BaselineClient final : public Node, SliceHandler, FaceListener {
 public:
  BaselineClient(Baseline baseline, const FetchOptions& options, CallbackOutput::Callback handle_generation);

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }
  [[nodiscard]] const FetchProgress& get_progress() const { return progress_; }
  [[nodiscard]] const ConsumerCounters& get_counters() const { return counters_; }

 private:
  struct Range {
    GenerationIndex generation_index = 0;
    StripeCounts remaining_counts{};
    FaceId face_id{};
  };

  void handle_slice(TimePoint now, uint64_t tag, const ReceivedSlice& slice) override;
  void handle_late_slice(FaceId /*face_id*/) override {}
  void handle_request_waiting(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_request_ready(TimePoint /*now*/, uint64_t /*tag*/) override {}
  void handle_nack(TimePoint now, uint64_t tag, const Nack& nack) override;
  void handle_face_down(TimePoint now, FaceId face_id) override;
  void handle_face_liveness(TimePoint now, FaceId face_id, FaceState state) override;

  /// Returns whether the face has taken a range.
  bool assign_range(TimePoint now, FaceId face_id);
  void queue_next_generation();
  bool send_request(TimePoint now, uint64_t tag, const Range& range);
  void repeat_expired_requests(TimePoint now);

  /// Returns whether the slice is innovative.
  bool decode_slice(GenerationIndex index, const ReceivedSlice& slice);
  void release_range(uint64_t tag);

  Baseline baseline_;
  CallbackOutput::Callback handle_generation_;
  FaceTable faces_;
  Resolver resolver_;
  std::shared_ptr<const Manifest> manifest_;
  GenerationIndex next_generation_index_ = 0;
  std::map<GenerationIndex, Decoder> decoders_;
  std::deque<Range> queued_ranges_;

  /// The upper half of a tag is the generation index, so the slices of a repeated request stay usable.
  std::map<uint64_t, Range> assigned_ranges_;
  uint32_t range_count_ = 0;
  std::map<FaceId, size_t> outstanding_slice_counts_;
  std::deque<std::pair<TimePoint, uint64_t>> timers_;
  FetchProgress progress_;
  ConsumerCounters counters_;
  std::optional<Result<>> result_;
};

}  // namespace rankcast::testbed
