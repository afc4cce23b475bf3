#include "consumer/quarantine.hpp"

namespace rankcast {
namespace {

// Each report can change routes, so this limits flapping between two corrupting neighbors.
constexpr Duration kCorruptionReportInterval = 1s;

// A short fault must not idle a fast link for a whole quarantine. It doubles with each report, so a lasting
// fault costs a number of attempts that is logarithmic in its duration.
constexpr Duration kRetryDelay = 2s;

// A hop whose requests wait this long may have no working upstream, so quarantined hops become usable.
constexpr Duration kMaxHealthyWait = 4s;

// A corrupting hop answers at once, so it would take every request from an intact hop that is slow.
// The time doubles with each failed verification of the generation.
constexpr Duration kMinWaitBeforeQuarantinedHop = 1500ms;

}  // namespace

Quarantine::Change Quarantine::record_wrong_slice(TimePoint now, TimePoint mismatch_time, bool is_verified) {
  // The slice is identified only after its generation has been fetched again, which can take seconds.
  if (is_active(now) && mismatch_time < std::min(now, next_report_time_)) return Change::kNone;
  // An honest router can recode a wrong slice that it has had no way to check.
  verified_only_end_time_ = now + kInitialDuration;
  if (!is_verified || now < next_report_time_) return Change::kNone;
  next_report_time_ = now + kCorruptionReportInterval;
  retry_time_ = now + apply_doublings(kRetryDelay, report_count_++, 8);
  if (is_active(now)) return Change::kConfirmed;
  end_time_ = now + apply_doublings(kInitialDuration, start_count_++, 4);
  return Change::kStarted;
}

bool Quarantine::is_healthy(TimePoint now, Duration upstream_wait) const {
  return !is_active(now) && upstream_wait < kMaxHealthyWait;
}

Duration Quarantine::get_min_wait_before_move(TimePoint now, const Quarantine& source,
                                              uint32_t failure_count) const {
  // Of two quarantined neighbors, the one with the older wrong slice may be intact again.
  const bool is_source_preferred =
      !source.is_active(now) || source.verified_only_end_time_ < verified_only_end_time_;
  return is_active(now) && is_source_preferred
             ? apply_doublings(kMinWaitBeforeQuarantinedHop, failure_count, 3)
             : Duration{};
}

}  // namespace rankcast
