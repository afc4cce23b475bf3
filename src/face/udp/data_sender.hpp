// The serving half of a session: the neighbor's Interests, and the Data packets that answer them.
// Its queues hold demand; a slice is built when the pacer and the credit let it leave.
#pragma once

#include <deque>
#include <map>

#include "coding/slice_source.hpp"
#include "face/face_context.hpp"
#include "face/udp/ecn_validator.hpp"
#include "face/udp/pacer.hpp"
#include "face/udp/send_limits.hpp"
#include "wire/control_packet.hpp"
#include "wire/packet_protection.hpp"
#include "wire/transfer_frame.hpp"

namespace rankcast {

/// Where the packets of a session go, and how they are sealed.
struct SessionOutput {
  FaceContext* context;
  FaceInfo* info;
  SessionToken remote_token;
  PacketProtection protection;

  MutableByteSpan allocate_packets(DatagramSink& sink, const NetworkPath& path, size_t size_bytes,
                                   size_t count) const {
    info->bytes_sent += size_bytes * count;
    info->packets_sent += count;
    context->counters.bytes_sent += size_bytes * count;
    return sink.allocate_datagrams(path, size_bytes, count);
  }
};

/// One Interest of the neighbor, from its arrival until all of its slices are settled as received.
struct OpenInterest {
  RequestId request_id{};
  uint32_t serial_number = 0;  ///< Tells this Interest from an earlier one with the same `request_id`.
  Interest interest;
  std::shared_ptr<const SliceSource> source;
  StripeCounts answered_counts{};  ///< The part of the Interest that `source` covers.
  StripeCounts sent_counts{};      ///< Repairs excluded.
  StripeCounts repair_counts{};    ///< Reported as lost and not yet replaced.
  StripeCounts spare_counts{};     ///< Queued or unsettled beyond `undelivered_counts`.
  StripeCounts undelivered_counts{};
  std::array<uint16_t, kStripeCount> seed_offsets{};
  CoefficientSeed first_seed = 0;
  uint8_t repair_round = 0;  ///< 1 after the loss of a first transmission, 2 after the loss of a repair, ...
  bool is_waiting_announced = false;

  [[nodiscard]] bool is_waiting() const { return answered_counts != interest.counts; }
};

class DataSender {
 public:
  explicit DataSender(SessionOutput& output) : output_(&output), limits_(*output.context, *output.info) {}

  /// Returns false if `request_id` is in use.
  bool add_interest(RequestId request_id, const Interest& interest);
  OpenInterest* find_interest(RequestId request_id);
  void answer_interest(OpenInterest& open_interest, std::shared_ptr<const SliceSource> source);
  void remove_interest(OpenInterest& open_interest);

  void handle_feedback(TimePoint now, const Feedback& feedback);

  /// Queues a repair for each lost slice. Returns false if the report covers a packet that was never sent.
  bool handle_loss_report(TimePoint now, const LossReportFrame& report);

  /// Sends at most kMaxBurstDatagrams, so that the faces of a table take turns. Requires get_send_time() <=
  /// now.
  void send_burst(TimePoint now, DatagramSink& sink);

  /// Returns kNoDeadline if nothing is queued or the credit is used up.
  [[nodiscard]] TimePoint get_send_time() const;
  [[nodiscard]] const std::map<RequestId, OpenInterest>& get_interests() const { return interests_; }
  [[nodiscard]] uint64_t get_next_sequence_number() const { return next_sequence_number_; }
  [[nodiscard]] size_t get_memory_bytes() const {
    constexpr size_t kMapNodeBytes = 48;
    return (interests_.size() * (sizeof(OpenInterest) + kMapNodeBytes)) +
           (unsettled_runs_.size() * sizeof(SentRun));
  }

  /// Returns an empty summary if the receiver sends no reports, because it may not know the field.
  [[nodiscard]] CongestionSummary get_congestion_summary() const {
    return has_congestion_report_ ? output_->context->report_pool.get_summary() : CongestionSummary{};
  }
  [[nodiscard]] bool has_queued_slices() const { return queued_count_ > 0; }
  [[nodiscard]] bool has_unsettled_packets() const { return !unsettled_runs_.empty(); }

 private:
  enum class SliceKind : uint8_t { kInitial, kRepair };

  // Consecutive packets of one stripe of one Interest.
  struct SentRun {
    uint32_t serial_number;
    RequestId request_id;
    StripeIndex stripe : 3;
    uint8_t repair_round : 5;
    uint8_t count;
  };

  using Queue = std::vector<OpenInterest*>;

  void settle_lost_run(OpenInterest& open_interest, const SentRun& run);
  Queue& get_initial_queue(const OpenInterest& open_interest);
  [[nodiscard]] size_t get_sendable_count() const;
  size_t send_next_run(TimePoint now, DatagramSink& sink, size_t max_count);
  void send_run(TimePoint now, DatagramSink& sink, OpenInterest& open_interest, const SentRun& run,
                SliceKind kind);

  SessionOutput* output_;
  SendLimits limits_;
  EcnValidator ecn_validator_;
  std::map<RequestId, OpenInterest> interests_;
  Queue repair_queue_;
  Queue urgent_queue_;
  Queue normal_queue_;
  size_t queued_count_ = 0;
  std::deque<SentRun> unsettled_runs_;
  Pacer pacer_{output_->context->options.wall_clock_offset};
  ReportPool::Reporter reporter_;
  bool has_congestion_report_ = false;
  bool has_loss_report_ = false;
  uint64_t next_sequence_number_ = 0;
  uint64_t sequence_limit_ = 0;
  uint32_t next_serial_number_ = 0;
  bool was_idle_ = true;
};

}  // namespace rankcast
