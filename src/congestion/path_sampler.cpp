#include "congestion/path_sampler.hpp"

#include <algorithm>
#include <utility>

namespace rankcast {
namespace {

constexpr uint32_t kMinIntervalPackets = 8;
constexpr uint32_t kMinIntervalBursts = 2;

/// On a slow link, an interval of this length is complete without kMinIntervalPackets.
constexpr Duration kSlowLinkInterval = 60ms;

/// A longer run of missing packets is an outage, which says nothing about congestion or random loss.
constexpr uint64_t kMaxGapPackets = 64;

constexpr double kMinDispersionPairs = 1;
constexpr double kDispersionHistorySeconds = 0.1;

double compute_rate(uint64_t packet_count, Duration duration) {
  return static_cast<double>(packet_count) / to_seconds(std::max<Duration>(duration, 1us));
}

}  // namespace

std::optional<PathSample> PathSampler::add_arrival(TimePoint now, const DataArrival& arrival,
                                                   const SendAllowance& allowance, Duration min_interval) {
  if (!highest_sequence_number_) {
    highest_sequence_number_ = arrival.sequence_number;
    position_ = {.arrival_time = now, .send_time = arrival.send_time};
    anchors_.fill(position_);
    burst_delay_ = position_.get_delay();
    start_interval();
    return std::nullopt;
  }
  ++interval_.received_count;
  if (arrival.sequence_number <= *highest_sequence_number_) {
    return std::nullopt;
  }
  const bool is_burst_start = arrival.send_time != position_.send_time;
  advance_position(now, arrival, allowance);
  interval_.max_delay = std::max(interval_.max_delay, position_.get_delay());
  if (!is_burst_start) {
    return std::nullopt;
  }
  record_burst_start();
  return is_interval_complete(min_interval) ? std::optional(finish_interval()) : std::nullopt;
}

double PathSampler::get_dispersion_rate_pps() const {
  const bool is_known = dispersion_pair_count_ >= kMinDispersionPairs && dispersion_time_s_ > 0;
  return is_known ? dispersion_pair_count_ / dispersion_time_s_ : 0;
}

void PathSampler::advance_position(TimePoint now, const DataArrival& arrival,
                                   const SendAllowance& allowance) {
  uint64_t gap =
      arrival.sequence_number - *std::exchange(highest_sequence_number_, arrival.sequence_number) - 1;
  const Duration send_spacing = arrival.send_time - position_.send_time;
  const Duration arrival_spacing = now - position_.arrival_time;
  if (gap == 0 && send_spacing == 0ns) {
    ++dispersion_pair_count_;
    batched_pair_count_ += arrival_spacing == 0ns ? 1 : 0;
    dispersion_time_s_ += to_seconds(arrival_spacing);
  }
  if (std::exchange(is_next_gap_ignored_, false) || gap > kMaxGapPackets) {
    gap = 0;
  }
  interval_.squared_gap_sum += gap * gap;

  const Duration paced_spacing =
      from_seconds(static_cast<double>(gap + allowance.burst_packets) / allowance.pacing_rate_pps);
  const bool was_sender_idle = arrival.is_application_limited || send_spacing > 3 * paced_spacing;
  position_.active_time += was_sender_idle ? std::min(arrival_spacing, paced_spacing) : arrival_spacing;
  position_.arrival_time = now;
  position_.send_time = arrival.send_time;
  position_.sent_count += gap + 1;
}

void PathSampler::record_burst_start() {
  const Duration delay = position_.get_delay();
  if (delay <= interval_.min_delay_position.get_delay()) {
    interval_.min_delay_position = position_;
  }
  const Duration change = delay - std::exchange(burst_delay_, delay);
  const Duration previous_change = std::exchange(burst_delay_change_, change);
  if ((change < 0ns) != (previous_change < 0ns)) {
    interval_.reversal_sum += std::min(std::chrono::abs(change), std::chrono::abs(previous_change));
  }
  ++interval_.burst_count;
}

void PathSampler::start_interval() {
  interval_ = {.start = position_, .min_delay_position = position_, .max_delay = position_.get_delay()};
}

bool PathSampler::is_interval_complete(Duration min_interval) const {
  const Duration duration = position_.arrival_time - interval_.start.arrival_time;
  return duration >= min_interval &&
         ((interval_.burst_count >= kMinIntervalBursts && interval_.received_count >= kMinIntervalPackets) ||
          duration >= kSlowLinkInterval);
}

PathSample PathSampler::finish_interval() {
  const Position& start = interval_.start;
  const Duration duration = position_.arrival_time - start.arrival_time;
  const uint64_t sent_count = position_.sent_count - start.sent_count;
  const double min_delay_s = to_seconds(interval_.min_delay_position.get_delay());

  const Position& first = anchors_.front();
  const bool are_anchors_distant = interval_.min_delay_position.sent_count - first.sent_count >= sent_count;
  const Position& last = are_anchors_distant ? interval_.min_delay_position : position_;
  const uint64_t anchored_count = last.sent_count - first.sent_count;

  const PathSample sample{
      .duration_s = to_seconds(duration),
      .active_duration_s = to_seconds(position_.active_time - start.active_time),
      .sent_count = static_cast<double>(sent_count),
      .received_count = static_cast<double>(interval_.received_count),
      .squared_gap_sum = static_cast<double>(interval_.squared_gap_sum),
      .min_delay_s = min_delay_s,
      .last_delay_s = to_seconds(position_.get_delay()),
      .max_delay_s = to_seconds(interval_.max_delay),
      .jitter_s = 2 * to_seconds(interval_.reversal_sum) / interval_.burst_count,
      .batched_fraction = batched_pair_count_ / std::max(dispersion_pair_count_, 1.0),
      .sustained_rate_pps =
          compute_rate(sent_count, std::max(duration, position_.send_time - start.send_time)),
      .arrival_rate_pps = compute_rate(anchored_count, last.arrival_time - first.arrival_time),
      .active_arrival_rate_pps = compute_rate(anchored_count, last.active_time - first.active_time)};

  std::shift_left(anchors_.begin(), anchors_.end(), 1);
  anchors_.back() = interval_.min_delay_position;
  if (dispersion_pair_count_ > 2 * kMinDispersionPairs) {
    const double weight = std::max(0.5, 1 - (sample.duration_s / kDispersionHistorySeconds));
    dispersion_pair_count_ *= weight;
    dispersion_time_s_ *= weight;
    batched_pair_count_ *= weight;
  }
  start_interval();
  return sample;
}

}  // namespace rankcast
