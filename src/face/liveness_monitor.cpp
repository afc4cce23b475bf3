#include "face/liveness_monitor.hpp"

namespace rankcast {

LivenessMonitor::Action LivenessMonitor::poll(TimePoint now, Duration reply_timeout, Random& random) {
  if (now < get_deadline()) return Action::kNone;
  detect_local_pause(now);
  if (is_silent()) {
    next_probe_time_ = now + sample_outage_probe_interval(random);
    return now >= expiry_time_ ? Action::kExpire : Action::kProbe;
  }
  if (sent_probe_count_ >= policy_.probe_count) {
    expiry_time_ = now + policy_.expiry;
    return Action::kDeclareSilent;
  }
  ++sent_probe_count_;
  const bool awaits_reply = sent_probe_count_ == 1 || sent_probe_count_ == policy_.probe_count;
  next_probe_time_ = now + policy_.probe_interval + (awaits_reply ? reply_timeout : Duration{});
  return Action::kProbe;
}

TimePoint LivenessMonitor::get_deadline() const {
  if (sent_probe_count_ > 0) return next_probe_time_;
  return receive_time_ + (has_open_requests_ ? policy_.active_interval : policy_.idle_interval);
}

Duration sample_outage_probe_interval(Random& random) {
  return 45ms + from_seconds(0.03 * random.sample_uniform());
}

}  // namespace rankcast
