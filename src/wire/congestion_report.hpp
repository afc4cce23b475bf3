// What receivers tell their sender about congestion, and the summary that it returns to all of them.
#pragma once

#include <optional>

#include "wire/drain_schedule.hpp"

namespace rankcast {

/// Encoding rounds the values and limits their range.
struct CongestionReport {
  DrainPlan drain_plan;
  std::optional<double> excess_loss;  ///< The loss rate outside drains minus the loss rate inside them.

  /// The rate at which packets arrive, if other traffic or a policer limits it. Otherwise 0.
  uint32_t shared_rate_pps = 0;

  bool operator==(const CongestionReport&) const = default;
};

/// The resolution of CongestionSummary::excess_loss.
inline constexpr double kSummaryLossUnit = 1.0 / 512;

/// The means of the recent reports to one sender. A value of 0 means that there is no evidence.
struct CongestionSummary {
  double excess_loss = 0;
  uint32_t shared_rate_pps = 0;

  bool operator==(const CongestionSummary&) const = default;
};

void write_congestion_report(ByteWriter& writer, const CongestionReport& report);
CongestionReport read_congestion_report(ByteReader& reader);
void write_congestion_summary(ByteWriter& writer, const CongestionSummary& summary);
CongestionSummary read_congestion_summary(ByteReader& reader);

}  // namespace rankcast
