#include "face/udp/data_receiver.hpp"

#include <cmath>

#include "base/node.hpp"

namespace rankcast {
namespace {

// Keeps the packets in flight within a quarter of the range of a truncated sequence number.
constexpr uint32_t kMaxWindowPackets = kTruncatedMask / 4;
constexpr double kMaxPacingRatePps = 1e9;
constexpr double kRateLimitedBurstSeconds = 0.01;

}  // namespace

DataReceiver::DataReceiver(FaceContext& context, const TransportListener& listener,
                           std::unique_ptr<CongestionController> controller)
    : context_(&context), listener_(&listener), controller_(std::move(controller)) {}

bool DataReceiver::accept_packet(TimePoint now, const DataHeader& header, uint64_t sequence_number,
                                 EcnCodepoint ecn) {
  if (sequence_number >= max_sequence_limit_) {
    context_->counters.count_drop(FaceDropReason::kCreditExceeded);
    return false;
  }
  const int64_t local_ticks = now.time_since_epoch() / kTimestampUnit;
  const int64_t sender_ticks =
      clock_offset_ ? expand_truncated(header.timestamp, local_ticks + *clock_offset_) : header.timestamp;
  const Duration send_time = sender_ticks * kTimestampUnit;
  const bool is_newest = sequence_number >= loss_detector_.get_next_number();
  if (!loss_detector_.add_packet(now, sequence_number, now.time_since_epoch() - send_time)) {
    context_->counters.count_drop(FaceDropReason::kDuplicate);
    return false;
  }
  clock_offset_ = sender_ticks - local_ticks;
  is_sender_active_ = is_sender_active_ || is_newest;
  const bool is_urgent = controller_->handle_data(
      now, {sequence_number, send_time, header.is_application_limited || is_rate_limited_,
            ecn == EcnCodepoint::kCe});
  feedback_time_ = std::min(
      feedback_time_, is_urgent || sequence_number >= credit_refresh_number_ ? now : periodic_feedback_time_);
  return true;
}

void DataReceiver::handle_sender_status(TimePoint now, const ControlPacket& packet) {
  is_sender_active_ = packet.has_queued_data;
  controller_->handle_summary(packet.congestion_summary);
  if (!packet.next_sequence_number) return;
  loss_detector_.mark_sent(now, std::min(*packet.next_sequence_number, max_sequence_limit_));
  const TimePoint loss_time = loss_detector_.get_loss_time();
  feedback_time_ =
      std::min(feedback_time_, is_sender_active_ ? std::max(loss_time, periodic_feedback_time_) : loss_time);
}

std::optional<LossReportFrame> DataReceiver::take_loss_report(TimePoint now) {
  if (!loss_detector_.has_unreported_packets()) return std::nullopt;
  auto report = loss_detector_.take_report(now);
  if (!report) return std::nullopt;
  uint64_t lost_count = 0;
  for (size_t index = 1; index < report->run_lengths.size(); index += 2)
    lost_count += report->run_lengths[index];
  context_->counters.slices_lost += lost_count;
  lost_packet_count_ += lost_count;
  return report;
}

std::optional<Feedback> DataReceiver::take_feedback(TimePoint now) {
  feedback_time_ = loss_detector_.get_loss_time();
  if (!listener_->has_open_requests()) {
    // Late Data is still reported, but without one Control packet for each Data packet.
    periodic_feedback_time_ = now + 10ms;
    credit_refresh_number_ = max_sequence_limit_;
    return std::nullopt;
  }
  const SendAllowance allowance = controller_->update_allowance(now);
  periodic_feedback_time_ = now + allowance.feedback_interval;
  if (is_sender_active_) feedback_time_ = std::max(feedback_time_, periodic_feedback_time_);

  const double rate_pps = std::min(allowance.pacing_rate_pps, rate_limit_pps_.value_or(kMaxPacingRatePps));
  is_rate_limited_ = rate_pps < allowance.pacing_rate_pps;
  size_t burst_packets = allowance.burst_packets;
  if (is_rate_limited_)
    burst_packets = std::min(burst_packets, static_cast<size_t>(rate_pps * kRateLimitedBurstSeconds));

  const uint32_t window_packets = std::min(allowance.window_packets, kMaxWindowPackets);
  const uint64_t sequence_limit = loss_detector_.get_next_number() + window_packets;
  max_sequence_limit_ = std::max(max_sequence_limit_, sequence_limit);
  credit_refresh_number_ = loss_detector_.get_next_number() + (window_packets / 2);
  const double exact_rate_pps = std::clamp(rate_pps + rate_rounding_error_pps_, 1.0, kMaxPacingRatePps);
  rate_rounding_error_pps_ = exact_rate_pps - std::round(exact_rate_pps);
  return Feedback{sequence_limit, static_cast<uint32_t>(std::lround(exact_rate_pps)),
                  static_cast<uint8_t>(std::clamp<size_t>(burst_packets, 1, kMaxBurstDatagrams)),
                  allowance.report};
}

LinkEstimate DataReceiver::get_link_estimate() const {
  return {std::min(controller_->get_delivery_rate_pps(), rate_limit_pps_.value_or(kMaxPacingRatePps)),
          controller_->get_loss_rate(),
          controller_->is_in_startup() && !is_rate_limited_,
          lost_packet_count_,
          controller_->get_link_rate_pps(),
          controller_->is_policed()};
}

}  // namespace rankcast
