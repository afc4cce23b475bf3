// Decides whether the Data packets of a session use segmentation offload. A defective network card or tunnel
// loses whole segmented messages without an error. After a run of losses, packets therefore leave singly
// until a segmented pair has arrived. The distance between those probes doubles.
#pragma once

#include "wire/loss_report.hpp"

namespace rankcast {

class SegmentationValidator {
 public:
  [[nodiscard]] bool is_validated() const { return is_validated_; }

  /// Returns how many packets, from `sequence_number` on, one call of begin_run() may cover.
  [[nodiscard]] size_t get_run_limit(uint64_t sequence_number) const;

  /// Returns whether the `count` packets from `sequence_number` on may be segments of one message.
  bool begin_run(uint64_t sequence_number, size_t count);

  /// `next_sequence_number` is that of the first packet that has not been sent.
  void handle_loss_report(const LossReportFrame& report, uint64_t next_sequence_number,
                          bool has_long_bursts = false);

 private:
  bool is_validated_ = true;
  bool has_delivered_burst_ = false;
  uint64_t reported_count_ = 0;
  uint64_t consecutive_loss_count_ = 0;
  uint64_t first_single_number_ = 0;
  uint64_t next_probe_number_ = 0;
  uint64_t pending_probe_number_ = UINT64_MAX;  // Of the first packet of the unreported probe.
};

}  // namespace rankcast
