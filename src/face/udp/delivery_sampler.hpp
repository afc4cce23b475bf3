// Sums the loss reports of one session over periods that are long enough to give a rate and a loss ratio.
#pragma once

#include <optional>
#include <utility>

#include "base/time.hpp"

namespace rankcast {

struct DeliverySample {
  uint64_t delivered_count = 0;
  uint64_t lost_count = 0;
  Duration duration{};

  [[nodiscard]] uint64_t get_packet_count() const { return delivered_count + lost_count; }
  [[nodiscard]] double get_delivery_rate_pps() const {
    return static_cast<double>(delivered_count) / to_seconds(duration);
  }
  [[nodiscard]] double get_loss_ratio() const {
    return static_cast<double>(lost_count) / static_cast<double>(get_packet_count());
  }
};

class DeliverySampler {
 public:
  /// Adds one loss report. Returns the period that it completes, which lasts at least `min_duration`.
  std::optional<DeliverySample> add_report(TimePoint now, const DeliverySample& report,
                                           Duration min_duration) {
    if (!start_time_) start_time_ = now;
    current_ = {current_.delivered_count + report.delivered_count, current_.lost_count + report.lost_count,
                now - *start_time_};
    if (current_.duration < min_duration || current_.get_packet_count() < kMinSamplePackets)
      return std::nullopt;
    start_time_ = now;
    return std::exchange(current_, {});
  }

  /// Returns the packets delivered in the incomplete period.
  [[nodiscard]] uint64_t get_delivered_count() const { return current_.delivered_count; }

 private:
  /// Several times the length of a usual loss burst.
  static constexpr uint64_t kMinSamplePackets = 64;

  DeliverySample current_;
  std::optional<TimePoint> start_time_;
};

}  // namespace rankcast
