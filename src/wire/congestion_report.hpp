// What receivers tell their sender about congestion, and the summary that it returns to all of them.
#pragma once

#include <optional>

#include "wire/drain_schedule.hpp"

namespace rankcast {

enum class LinkUse : uint8_t {
  kUnknown,  ///< The face is in start-up.
  kPrivate,  ///< The face fills its slowest link, or its sender is idle.
  kShared,   ///< Other traffic or a policer limits the face.
};

/// Encoding rounds the values and limits their range.
struct CongestionReport {
  DrainPlan drain_plan;
  std::optional<double> excess_loss;  ///< The loss rate outside drains minus the loss rate inside them.
  LinkUse link_use = LinkUse::kUnknown;
  double agreement = 0;  ///< From 0 to 1: how close the rate, the delay and the loss are to the summary.
  double weight = 1;     ///< The face's claim on a shared link, relative to that of other faces.
  uint32_t goodput_pps = 0;

  bool operator==(const CongestionReport&) const = default;
};

/// The resolution of CongestionSummary::excess_loss.
inline constexpr double kSummaryLossUnit = 1.0 / 512;

/// Describes the faces of one sender that report LinkUse::kShared. With fewer than two, it is the default.
struct CongestionSummary {
  double excess_loss = 0;      ///< A lower confidence bound on their mean.
  uint32_t fair_rate_pps = 0;  ///< Their total goodput, divided among them and the faces in start-up.
  double mean_weight = 1;
  double agreement = 0;        ///< Their mean. It is near 1 if they share one bottleneck.
  double shared_fraction = 0;  ///< Their part of all faces past start-up.
  Duration queue_delay{};      ///< The mean of their DrainPlan::refill.

  bool operator==(const CongestionSummary&) const = default;
};

void write_congestion_report(ByteWriter& writer, const CongestionReport& report);
CongestionReport read_congestion_report(ByteReader& reader);
void write_congestion_summary(ByteWriter& writer, const CongestionSummary& summary);
CongestionSummary read_congestion_summary(ByteReader& reader);

}  // namespace rankcast
