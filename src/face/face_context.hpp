// What all sessions of one FaceTable share.
#pragma once

#include "base/metric.hpp"
#include "base/random.hpp"
#include "congestion/report_pool.hpp"
#include "face/face_options.hpp"
#include "face/udp/pacer.hpp"
#include "face/udp/probe_limiter.hpp"

namespace rankcast {

enum class FaceDropReason : uint8_t {
  kMalformed,
  kInvalidTag,
  kDuplicate,
  kUnknownSession,
  kInvalidCookie,
  kInvalidProof,
  kFaceLimit,
  kCreditExceeded,
  kInterestLimit,
  kProtocolViolation,
  kClientMemoryLimit,
  kBacklogLimit,
};

inline constexpr size_t kFaceDropReasonCount = static_cast<size_t>(FaceDropReason::kBacklogLimit) + 1;

struct FaceCounters {
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t slices_sent = 0;
  uint64_t repair_slices_sent = 0;
  uint64_t slices_lost = 0;
  uint64_t sessions_started = 0;
  uint64_t sessions_reset = 0;
  uint64_t ecn_capable_slices_sent = 0;
  uint64_t delivery_limit_activations = 0;
  uint64_t circuit_breaker_trips = 0;
  uint64_t egress_limit_waits = 0;
  std::array<uint64_t, kFaceDropReasonCount> drops{};

  void count_drop(FaceDropReason reason) { ++drops[static_cast<size_t>(reason)]; }
  void collect_metrics(MetricList& metrics) const;
};

struct FaceContext {
  explicit FaceContext(FaceTableOptions table_options)
      : options(std::move(table_options)),
        secure_random(options.random_seed),
        random(secure_random.generate_integer()) {}

  template <class Method, class... Arguments>
  void notify_listeners(Method method, const Arguments&... arguments) {
    has_notified_listeners = true;
    for (FaceListener* listener : listeners) (listener->*method)(arguments...);
  }

  /// A face that a client opens during a long fetch replaces a router, as a second session of one face does.
  [[nodiscard]] bool is_reconnection(const FaceInfo& info) const {
    return info.has_had_session() || probe_limiter.has_steady_rate();
  }

  FaceTableOptions options;
  Duration poll_lateness{};  ///< How long after its deadline the current face is polled.
  BurstTiming burst_timing = BurstTiming::kExact;
  SecureRandom secure_random;
  Random random;
  FaceCounters counters;
  ProbeLimiter probe_limiter;  ///< Limits nothing unless the role is kClient.
  ReportPool report_pool;
  std::vector<FaceListener*> listeners;
  InterestHandler* interest_handler = nullptr;
  SliceHandler* slice_handler = nullptr;
  bool has_notified_listeners = false;
  Bytes packet_buffer;  ///< Reused for each Control packet.
};

}  // namespace rankcast
