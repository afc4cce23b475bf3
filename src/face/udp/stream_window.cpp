#include "face/udp/stream_window.hpp"

#include <algorithm>

namespace rankcast {
namespace {

constexpr size_t kInitialStreamWindowBytes = size_t{16} << 10;
constexpr double kStreamWindowGain = 1.5;

}  // namespace

StreamWindow::StreamWindow(size_t min_bytes, size_t max_bytes)
    : min_bytes_(min_bytes),
      max_bytes_(max_bytes),
      size_bytes_(std::clamp(kInitialStreamWindowBytes, min_bytes, max_bytes)) {}

void StreamWindow::record_send(TimePoint now, size_t outstanding_bytes) {
  if (round_.start_time == kNoDeadline) round_ = {.start_time = now};
  round_.peak_bytes = std::max(round_.peak_bytes, outstanding_bytes);
}

void StreamWindow::record_ack(TimePoint now, TimePoint send_time, size_t delivered_bytes, size_t lost_bytes) {
  round_.delivered_bytes += delivered_bytes;
  round_.lost_bytes += lost_bytes;
  if (delivered_bytes == 0) return;
  const Duration rtt = std::max<Duration>(now - send_time, 1us);
  min_rtt_ = std::min(min_rtt_, rtt);
  if (send_time < round_.start_time) return;
  // So few bytes cause no queue, so a longer round trip is that of a new route.
  if (round_.peak_bytes <= 2 * min_bytes_) min_rtt_ = rtt;

  double target_bytes = kStreamWindowGain * static_cast<double>(round_.peak_bytes);
  if (round_.lost_bytes == 0) {
    target_bytes = std::max(target_bytes, static_cast<double>(size_bytes_));
  } else {
    target_bytes *= static_cast<double>(round_.delivered_bytes) /
                    static_cast<double>(round_.delivered_bytes + round_.lost_bytes) * to_seconds(min_rtt_) /
                    to_seconds(rtt);
  }
  size_bytes_ = std::clamp(static_cast<size_t>(target_bytes), min_bytes_, max_bytes_);
  round_ = {};
}

}  // namespace rankcast
