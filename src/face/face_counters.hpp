// The metrics of one FaceTable.
#pragma once

#include <array>

#include "base/metric.hpp"

namespace rankcast {

enum class FaceDropReason : uint8_t {
  kMalformed,
  kInvalidTag,
  kDuplicate,
  kUnknownSession,
  kInvalidCookie,
  kInvalidProof,
  kInvalidIdentity,
  kFaceLimit,
  kCreditExceeded,
  kInterestLimit,
  kProtocolViolation,
  kClientMemoryLimit,
  kUnsupportedVersion,
  kUnsupportedRecord,
  kBacklogLimit,
};

inline constexpr size_t kFaceDropReasonCount = static_cast<size_t>(FaceDropReason::kBacklogLimit) + 1;

struct FaceCounters {
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t client_ip_bytes_sent = 0;
  uint64_t slices_sent = 0;
  uint64_t repair_slices_sent = 0;
  uint64_t slices_lost = 0;
  uint64_t sessions_started = 0;
  uint64_t sessions_reset = 0;
  uint64_t redirects_sent = 0;
  uint64_t ecn_capable_slices_sent = 0;
  uint64_t delivery_limit_activations = 0;
  uint64_t circuit_breaker_trips = 0;
  uint64_t egress_limit_waits = 0;
  std::array<uint64_t, kFaceDropReasonCount> drops{};

  void count_drop(FaceDropReason reason) { ++drops[static_cast<size_t>(reason)]; }
  void collect_metrics(MetricList& metrics) const;
};

}  // namespace rankcast
