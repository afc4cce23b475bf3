// What a receiver tells its sender besides the rate, and the hint that the sender returns.
#pragma once

#include "wire/probe_schedule.hpp"

namespace rankcast {

enum class LinkUse : uint8_t {
  kUnknown,  ///< The face is new.
  kPrivate,  ///< The face fills its slowest link, or has found no limit.
  kShared,   ///< Other traffic or a policer limits the face.
};

/// Faces whose signatures differ by at most 1 in each byte probably have the same bottleneck.
using BottleneckSignature = std::array<uint8_t, 2>;
inline constexpr BottleneckSignature kNoSignature{};

/// Of all faces that loss limits. Loss is too noisy to tell their bottlenecks apart.
inline constexpr BottleneckSignature kLossSignature{255, 0};

/// Encoding rounds the values of the plan and limits their range.
struct CongestionReport {
  ProbePlan probe_plan;
  LinkUse link_use = LinkUse::kUnknown;
  BottleneckSignature signature{};
  uint32_t goodput_pps =
      0;  ///< Includes the receiver's other faces on the same link. 0 before the first Data.

  bool operator==(const CongestionReport&) const = default;
};

void write_congestion_report(ByteWriter& writer, const CongestionReport& report);
CongestionReport read_congestion_report(ByteReader& reader);

/// A rate hint is the mean goodput of similar faces of the sender, in packets per second.
void write_rate_hint(ByteWriter& writer, uint32_t hint_pps);
uint32_t read_rate_hint(ByteReader& reader);

}  // namespace rankcast
