// Decides which bursts of a session are too long for segmentation offload. A defective network card can lose
// only the messages above some size, and the short ones between them hide that from SegmentationValidator.
// One burst at a time is a sample. After a series of samples that were lost whole, the bursts of at least
// their size leave as single packets, except for probes at doubling distances.
#pragma once

#include "wire/loss_report.hpp"

namespace rankcast {

class MessageSizeValidator {
 public:
  /// Returns whether the `count` packets from `sequence_number` on may be segments of one message.
  bool begin_burst(uint64_t sequence_number, size_t count);

  void handle_loss_report(const LossReportFrame& report);

 private:
  void finish_sample(bool is_lost);

  uint64_t reported_count_ = 0;
  uint64_t sample_number_ = 0;  // Of its first packet.
  uint64_t next_probe_number_ = 0;
  uint8_t sample_size_ = 0;  // Is 0 unless a sample is unreported.

  // Of the samples that were lost since one of at least `min_lost_size_` packets has arrived.
  uint8_t min_lost_size_ = UINT8_MAX;
  uint8_t lost_sample_count_ = 0;
};

}  // namespace rankcast
