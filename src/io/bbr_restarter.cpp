#include "io/bbr_restarter.hpp"

#include <linux/inet_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <optional>

#include "io/socket_options.hpp"
#include "io/system.hpp"

namespace rankcast {
namespace {

constexpr Duration kBbrSampleInterval = 20ms;

/// The kernel's gains have 8 fractional bits, and only that of the start-up exceeds 2. Before the first ACK,
/// the gain is 0.
constexpr uint32_t kMinStartupGain = 2 << 8;

/// A start-up that reaches the rate of the link more than doubles the round trip, if the queue has room.
constexpr double kMinQueuedRttRatio = 1.4;
constexpr double kMinRetransmittedRatio = 0.02;

/// With fewer segments, one delayed ACK looks like a queue, and a lossy link can look clean.
constexpr uint64_t kSignificantSegmentCount = 1000;

std::optional<BbrSample> read_bbr_sample(int descriptor, uint64_t written_bytes) {
  int unsent_bytes = 0;
  tcp_bbr_info bbr{};
  socklen_t bbr_size = sizeof(bbr);
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  if (::getsockopt(descriptor, IPPROTO_TCP, TCP_CC_INFO, &bbr, &bbr_size) != 0 || bbr_size != sizeof(bbr) ||
      ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_size) != 0 ||
      ::ioctl(descriptor, SIOCOUTQNSD, &unsent_bytes) != 0)
    return std::nullopt;
  return BbrSample{.is_in_startup = bbr.bbr_pacing_gain == 0 || bbr.bbr_pacing_gain > kMinStartupGain,
                   .has_unsent_bytes = unsent_bytes > 0,
                   .smoothed_rtt = std::chrono::microseconds(info.tcpi_rtt),
                   .min_rtt = std::chrono::microseconds(bbr.bbr_min_rtt),
                   .sent_segment_count = written_bytes / std::max(info.tcpi_snd_mss, 1U),
                   .retransmitted_segment_count = info.tcpi_total_retrans};
}

}  // namespace

void BbrRestarter::record_write(int descriptor, size_t size_bytes) {
  if (remaining_restart_count_ == 0) return;
  written_bytes_ += size_bytes;
  const TimePoint now = get_current_time();
  if (now < next_sample_time_) return;
  next_sample_time_ = now + kBbrSampleInterval;
  const std::optional<BbrSample> sample = read_bbr_sample(descriptor, written_bytes_);
  if (!sample) {
    remaining_restart_count_ = 0;
  } else if (add_sample(*sample)) {
    // Selecting the same algorithm again would keep its state. Every process may select Reno.
    set_option(descriptor, IPPROTO_TCP, TCP_CONGESTION, "reno");
    set_option(descriptor, IPPROTO_TCP, TCP_CONGESTION, "bbr");
  }
}

bool BbrRestarter::add_sample(const BbrSample& sample) {
  const bool has_queue = to_seconds(sample.smoothed_rtt) > kMinQueuedRttRatio * to_seconds(sample.min_rtt);
  const bool is_lossy = static_cast<double>(sample.retransmitted_segment_count) >
                        kMinRetransmittedRatio * static_cast<double>(sample.sent_segment_count);
  const bool is_significant = sample.sent_segment_count >= kSignificantSegmentCount;
  if (is_significant && (has_queue || (!is_lossy && !sample.is_in_startup))) remaining_restart_count_ = 0;
  if (remaining_restart_count_ == 0 || sample.is_in_startup || has_queue || !is_lossy ||
      !sample.has_unsent_bytes)
    return false;
  --remaining_restart_count_;
  return true;
}

}  // namespace rankcast
