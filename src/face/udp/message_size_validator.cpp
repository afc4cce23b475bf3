#include "face/udp/message_size_validator.hpp"

#include <algorithm>

namespace rankcast {
namespace {

// A full port that drops half of all bursts loses this many samples in a row with a probability of 0.4%.
constexpr int kMaxLostSamples = 8;

constexpr uint64_t kFirstLongBurstDistance = 64;
constexpr int kMaxProbeDoublings = 14;

}  // namespace

bool MessageSizeValidator::begin_burst(uint64_t sequence_number, size_t count) {
  const bool is_too_long = lost_sample_count_ >= kMaxLostSamples && count >= min_lost_size_;
  if (sample_size_ > 0 || count < 2) return !is_too_long;
  if (is_too_long && sequence_number < next_probe_number_) return false;
  sample_number_ = sequence_number;
  sample_size_ = static_cast<uint8_t>(count);
  return true;
}

void MessageSizeValidator::handle_loss_report(const LossReportFrame& report) {
  for (size_t index = 0; index < report.run_lengths.size(); ++index) {
    const bool is_lost = index % 2 == 1;
    reported_count_ += report.run_lengths[index];
    if (sample_size_ == 0 || report.run_lengths[index] == 0) continue;
    if (reported_count_ >= sample_number_ + (is_lost ? sample_size_ : 1)) finish_sample(is_lost);
  }
}

void MessageSizeValidator::finish_sample(bool is_lost) {
  if (is_lost) {
    min_lost_size_ = std::min(min_lost_size_, sample_size_);
    if (lost_sample_count_ < kMaxLostSamples + kMaxProbeDoublings) ++lost_sample_count_;
    next_probe_number_ =
        reported_count_ + (kFirstLongBurstDistance << std::max(lost_sample_count_ - kMaxLostSamples, 0));
  } else if (sample_size_ >= min_lost_size_) {
    min_lost_size_ = UINT8_MAX;
    lost_sample_count_ = 0;
  }
  sample_size_ = 0;
}

}  // namespace rankcast
