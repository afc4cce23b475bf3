// The first byte of each record of the frame stream.
#pragma once

#include <cstddef>
#include <cstdint>

namespace rankcast {

/// kLossReport belongs to the UDP transport, and the others to the transfer layer.
enum class FrameType : uint8_t { kContent, kInterest, kCancel, kLossReport, kWaiting, kReady, kNack };

inline constexpr size_t kMaxFrameBytes = 1024;

}  // namespace rankcast
