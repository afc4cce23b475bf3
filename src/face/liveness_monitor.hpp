// Decides when a session probes its neighbor, when the neighbor is silent, and when the session expires.
#pragma once

#include <algorithm>

#include "base/random.hpp"
#include "base/time.hpp"

namespace rankcast {

struct LivenessPolicy {
  Duration idle_interval;    ///< Time without a packet before the first probe, if no request is open.
  Duration active_interval;  ///< The same while a request is open.
  Duration probe_interval;
  int probe_count;  ///< Unanswered probes before silence. Burst loss drops packets by count, not by time.
  Duration expiry;  ///< Time from silence to the end of the session.
};

inline constexpr LivenessPolicy kPeerLiveness{200ms, 100ms, 8ms, 32, 10s};

/// `idle_timeout` is the router's parameter. A NAT can forget a mapping after 30 s, whatever the router
/// allows.
constexpr LivenessPolicy make_client_liveness(Duration idle_timeout) {
  return {std::min<Duration>(idle_timeout / 5, 15s), 100ms, 15ms, 12, 10s};
}

class LivenessMonitor {
 public:
  enum class Action : uint8_t { kNone, kProbe, kDeclareSilent, kExpire };

  LivenessMonitor(TimePoint now, const LivenessPolicy& policy) : policy_(policy), receive_time_(now) {}

  /// Records an authentic new packet. Returns true if it ends a silence.
  bool handle_packet(TimePoint now) {
    detect_local_pause(now);
    const bool was_silent = is_silent();
    receive_time_ = now;
    sent_probe_count_ = 0;
    expiry_time_ = kNoDeadline;
    return was_silent;
  }

  void set_policy(const LivenessPolicy& policy) { policy_ = policy; }
  void set_has_open_requests(bool has_open_requests) { has_open_requests_ = has_open_requests; }
  Action poll(TimePoint now, Duration reply_timeout, Random& random);

  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_; }
  [[nodiscard]] bool is_silent() const { return expiry_time_ != kNoDeadline; }

  /// Returns when this process last resumed after it had not run for a long time.
  [[nodiscard]] TimePoint get_resume_time() const { return resume_time_; }

 private:
  static constexpr Duration kMaxTimerDelay = 100ms;

  void detect_local_pause(TimePoint now) {
    if (now - receive_time_ > kMaxTimerDelay && now - get_deadline() > kMaxTimerDelay) resume_time_ = now;
  }

  LivenessPolicy policy_;
  TimePoint resume_time_ = TimePoint::min();
  TimePoint receive_time_;
  TimePoint next_probe_time_;
  TimePoint expiry_time_ = kNoDeadline;
  int sent_probe_count_ = 0;
  bool has_open_requests_ = false;
};

/// Returns the time until the next packet to a neighbor that does not respond. About 16 packets per second
/// outlast a loss burst within 1 s of the path's return; the jitter keeps clients out of phase.
Duration sample_outage_probe_interval(Random& random);

}  // namespace rankcast
