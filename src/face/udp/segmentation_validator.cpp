#include "face/udp/segmentation_validator.hpp"

namespace rankcast {
namespace {

// A false alarm costs about two round trips without offload.
constexpr uint64_t kMaxConsecutiveLosses = 16;

// A full queue drops whole bursts, which BurstScaler lengthens. False alarms would saturate the sender.
constexpr uint64_t kMaxLongBurstLosses = 256;

// Fewer consecutive arrivals can be the single packets that follow a timeout.
constexpr uint32_t kMinBurstPackets = 8;

constexpr uint64_t kFirstPairDistance = 16;
constexpr size_t kPairPackets = 2;

}  // namespace

size_t SegmentationValidator::get_run_limit(uint64_t sequence_number) const {
  return is_validated_ || sequence_number < next_probe_number_ ? SIZE_MAX : kPairPackets;
}

bool SegmentationValidator::begin_run(uint64_t sequence_number, size_t count) {
  if (is_validated_) return true;
  if (sequence_number < next_probe_number_ || count < kPairPackets) return false;
  pending_probe_number_ = sequence_number;
  next_probe_number_ = UINT64_MAX;
  return true;
}

void SegmentationValidator::handle_loss_report(const LossReportFrame& report, uint64_t next_sequence_number,
                                               bool has_long_bursts) {
  for (size_t index = 0; index < report.run_lengths.size(); ++index) {
    const uint32_t count = report.run_lengths[index];
    if (count == 0) continue;
    const bool is_lost = index % 2 == 1;
    reported_count_ += count;
    has_delivered_burst_ = has_delivered_burst_ || (is_validated_ && !is_lost && count >= kMinBurstPackets);
    const uint64_t max_loss_count =
        has_long_bursts && has_delivered_burst_ ? kMaxLongBurstLosses : kMaxConsecutiveLosses;
    consecutive_loss_count_ = is_lost ? consecutive_loss_count_ + count : 0;
    if (pending_probe_number_ < reported_count_) {
      is_validated_ = !is_lost;
      next_probe_number_ = pending_probe_number_ + (pending_probe_number_ - first_single_number_);
      pending_probe_number_ = UINT64_MAX;
    } else if (is_validated_ && consecutive_loss_count_ >= max_loss_count) {
      is_validated_ = false;
      first_single_number_ = next_sequence_number;
      next_probe_number_ = next_sequence_number + kFirstPairDistance;
    }
  }
}

}  // namespace rankcast
