// The frame with which the UDP transport reports the Data packets that have arrived.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "wire/frame_type.hpp"

namespace rankcast {

/// Reports on the Data packets that follow those of the previous report.
struct LossReportFrame {
  std::vector<uint32_t> run_lengths;  ///< Alternately received and lost packets, starting with received.
  bool operator==(const LossReportFrame&) const = default;

  [[nodiscard]] bool has_loss() const { return run_lengths.size() > 1; }
};

inline constexpr size_t kMaxLossReportRuns = 200;

inline bool is_loss_report(ByteSpan frame) {
  return !frame.empty() && FrameType{frame[0]} == FrameType::kLossReport;
}

Bytes encode_loss_report(const LossReportFrame& report);
std::optional<LossReportFrame> parse_loss_report(ByteSpan frame);

}  // namespace rankcast
