#include "face/tcp/probe_connection_policy.hpp"

namespace rankcast {
namespace {

/// The probes take the bandwidth of about 4 slices per second. Slower faces measure their slices instead.
constexpr double kMinProbedRatePps = 100;

/// A connection is replaced after this time without a probe, and closed after it without kMinProbedRatePps.
constexpr Duration kProbeConnectionTimeout = 3s;

/// A router can be too old or too full to accept the connection.
constexpr int kMaxProbeRetryDoublings = 5;

}  // namespace

void ProbeConnectionPolicy::handle_slice(TimePoint now, double rate_pps) {
  if (rate_pps > kMinProbedRatePps) need_end_time_ = now + kProbeConnectionTimeout;
}

void ProbeConnectionPolicy::handle_probe(TimePoint now) {
  retry_time_ = is_connection_needed(now) ? now + kProbeConnectionTimeout : now;
  attempt_count_ = 0;
}

bool ProbeConnectionPolicy::take_open_request(TimePoint now) {
  if (now < retry_time_ || !is_connection_needed(now)) return false;
  retry_time_ = now + apply_doublings(kProbeConnectionTimeout, attempt_count_++, kMaxProbeRetryDoublings);
  return true;
}

}  // namespace rankcast
