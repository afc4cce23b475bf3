#include "face/udp/ecn_validator.hpp"

#include <algorithm>
#include <bit>

namespace rankcast {
namespace {

constexpr uint64_t kFirstProbeDistance = 16;

// This many losses without a later arrival can mean that a new route drops ECN-capable packets. A false alarm
// costs only about one round trip without ECN.
constexpr uint64_t kMaxTailLossPackets = 8;

}  // namespace

uint64_t EcnValidator::find_next_probe(uint64_t sequence_number) const {
  return probe_base_number_ +
         std::bit_ceil(std::max(sequence_number, probe_base_number_ + kFirstProbeDistance) -
                       probe_base_number_);
}

EcnCodepoint EcnValidator::get_codepoint(uint64_t sequence_number) const {
  return is_validated_ || find_next_probe(sequence_number) == sequence_number ? EcnCodepoint::kEct0
                                                                              : EcnCodepoint::kNotEct;
}

size_t EcnValidator::get_run_limit(uint64_t sequence_number) const {
  return is_validated_ ? SIZE_MAX : std::max<size_t>(find_next_probe(sequence_number) - sequence_number, 1);
}

void EcnValidator::handle_loss_report(const LossReportFrame& report, uint64_t next_sequence_number) {
  for (size_t index = 0; index < report.run_lengths.size(); ++index) {
    const uint64_t probe_number = find_next_probe(reported_count_);
    reported_count_ += report.run_lengths[index];
    if (index % 2 == 1 || report.run_lengths[index] == 0) continue;
    delivered_end_number_ = reported_count_;
    is_validated_ = is_validated_ || probe_number < reported_count_;
  }
  if (is_validated_ && reported_count_ - delivered_end_number_ >= kMaxTailLossPackets) {
    is_validated_ = false;
    probe_base_number_ = next_sequence_number;
  }
}

}  // namespace rankcast
