// Decides which Data packets of a session are ECN-capable, so that a path that drops such packets still
// works. Until one has arrived, only single probe packets are ECN-capable, at distances that double.
#pragma once

#include "base/address.hpp"
#include "wire/loss_report.hpp"

namespace rankcast {

class EcnValidator {
 public:
  [[nodiscard]] bool is_validated() const { return is_validated_; }
  [[nodiscard]] EcnCodepoint get_codepoint(uint64_t sequence_number) const;

  /// Returns how many packets, from `sequence_number` on, have the same codepoint.
  [[nodiscard]] size_t get_run_limit(uint64_t sequence_number) const;

  /// `next_sequence_number` is that of the first packet that has not been sent.
  void handle_loss_report(const LossReportFrame& report, uint64_t next_sequence_number);

 private:
  [[nodiscard]] uint64_t find_next_probe(uint64_t sequence_number) const;

  uint64_t probe_base_number_ = 0;  // The probes follow it at distances that are powers of two.
  uint64_t reported_count_ = 0;
  uint64_t delivered_end_number_ = 0;  // Follows the last packet that was reported as received.
  bool is_validated_ = false;
};

}  // namespace rankcast
