#include "congestion/path_sampler.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "congestion/path_model.hpp"

namespace rankcast {
namespace {

constexpr double kMinSamplePackets = 5;

/// Limits the effect of a short outage on the loss counts.
constexpr uint64_t kMaxGapPackets = 64;

/// A sender that takes more than this multiple of the paced time for a burst was idle or late.
constexpr double kMaxSendSpacingRatio = 1.7;

/// A step of the delay that exceeds the usual ones by this much is a stall or a route change.
constexpr double kMinStallSeconds = 0.001;

constexpr double kJitterHistoryBursts = 64;

}  // namespace

void PacketCounts::add_counts(const PacketCounts& counts, double weight) {
  sent += weight * counts.sent;
  received += weight * counts.received;
  gaps += weight * counts.gaps;
  marked += weight * counts.marked;
}

double PathSample::get_sustained_rate_pps() const {
  return std::min(counts.sent, counts.received / (1 - kMaxRandomLoss)) /
         std::max({duration_s, send_duration_s, to_seconds(kTimestampUnit)});
}

std::optional<PathSample> PathSampler::add_arrival(TimePoint now, const DataArrival& arrival,
                                                   const SendAllowance& allowance, double min_interval_s) {
  if (newest_arrival_ && arrival.sequence_number <= newest_arrival_->sequence_number) {
    // A run of late packets has been counted as one gap.
    const bool continues_run =
        arrival.sequence_number == std::exchange(late_run_end_, arrival.sequence_number + 1);
    sample_.counts.add_counts({.received = 1, .gaps = continues_run ? 0.0 : -1.0});
    return std::nullopt;
  }
  Duration send_spacing{};
  if (newest_arrival_) {
    send_spacing = arrival.send_time - newest_arrival_->send_time;
    add_packet(now, arrival, allowance);
  }
  newest_arrival_time_ = now;
  if (std::exchange(newest_arrival_, arrival) && send_spacing == 0ns) return std::nullopt;

  const ProbePhase phase = get_probe_phase(arrival.send_time);
  std::optional<PathSample> sample;
  if (phase != sample_.phase && sample_.burst_count > 0) {
    sample_.includes_pause = (phase < sample_.phase || sample_.phase == ProbePhase::kPlateau) &&
                             send_spacing < kMaxFeedbackInterval;
    sample = finish_interval();
  }
  sample_.phase = phase;
  add_burst(to_seconds(now.time_since_epoch() - arrival.send_time), to_seconds(send_spacing));
  if (!sample && is_interval_complete(min_interval_s)) sample = finish_interval();
  return sample;
}

void PathSampler::add_packet(TimePoint now, const DataArrival& arrival, const SendAllowance& allowance) {
  const DataArrival previous = newest_arrival_.value_or(arrival);
  const double arrival_spacing_s = to_seconds(now - newest_arrival_time_);
  const double send_spacing_s = to_seconds(arrival.send_time - previous.send_time);
  sample_.duration_s += arrival_spacing_s;
  sample_.max_arrival_spacing_s = std::max(sample_.max_arrival_spacing_s, arrival_spacing_s);
  sample_.send_duration_s += send_spacing_s;
  if (const double count = arrival.stream_packet_count; count > 0) {
    link_rate_.add_pair(0);  // A stream hides the dispersion.
    sample_.counts.add_counts({.sent = count, .received = count});
    sample_.active_duration_s += std::min(
        arrival_spacing_s, arrival.is_application_limited ? count / allowance.pacing_rate_pps : INFINITY);
    return;
  }
  uint64_t gap = arrival.sequence_number - previous.sequence_number - 1;
  if (gap == 0 && send_spacing_s == 0) link_rate_.add_pair(arrival_spacing_s);
  gap = std::exchange(is_next_gap_ignored_, false) ? 0 : std::min(gap, kMaxGapPackets);
  sample_.counts.add_counts({.sent = static_cast<double>(gap + 1),
                             .received = 1,
                             .gaps = gap > 0 ? 1.0 : 0.0,
                             .marked = arrival.is_congestion_marked ? 1.0 : 0.0});

  // Pacing waits for what was sent, which need not be the requested burst: the last burst before an empty
  // queue can be a single repair, and a sender that is short of CPU time sends longer ones.
  burst_packet_count_ += gap + 1;
  const uint64_t burst_packets =
      std::max(burst_packet_count_, arrival.is_application_limited ? 0 : gap + allowance.burst_packets);
  if (send_spacing_s != 0) burst_packet_count_ = 0;
  const double paced_spacing_s = static_cast<double>(burst_packets) / allowance.pacing_rate_pps;
  const bool was_sender_idle =
      arrival.is_application_limited || send_spacing_s > kMaxSendSpacingRatio * paced_spacing_s;
  if (was_sender_idle && !arrival.is_application_limited)
    sample_.sender_stall_s = std::max(sample_.sender_stall_s, send_spacing_s - paced_spacing_s);
  sample_.active_duration_s +=
      was_sender_idle ? std::min(arrival_spacing_s, paced_spacing_s) : arrival_spacing_s;
}

void PathSampler::add_burst(double delay_s, double send_spacing_s) {
  link_rate_.start_burst();
  const double step_s = total_burst_count_ == 0 ? 0 : delay_s - burst_delay_s_;
  burst_delay_s_ = delay_s;

  // A queue changes in one direction for many bursts. Jitter reverses its steps, or, if it preserves the
  // order, holds many bursts and then delivers them together.
  const double previous_step_s = std::exchange(burst_delay_step_s_, step_s);
  const double reversal_s =
      step_s * previous_step_s < 0 ? std::min(std::abs(step_s), std::abs(previous_step_s)) : 0;
  const bool is_batched = send_spacing_s > 0 && -step_s > 0.9 * send_spacing_s;
  batch_duration_s_ = is_batched ? batch_duration_s_ + send_spacing_s : 0;
  const bool is_outlier = step_s > (4 * std::max(jitter_s_, previous_step_s)) + kMinStallSeconds;
  is_stalled_ = is_outlier || (is_stalled_ && is_batched);
  jitter_s_ = std::lerp(jitter_s_, (2 * reversal_s) + (batch_duration_s_ / 2),
                        1 / std::min(++total_burst_count_, kJitterHistoryBursts));

  sample_.max_delay_step_s = std::max(sample_.max_delay_step_s, step_s);
  if (is_stalled_) return;
  if (sample_.burst_count == 0) sample_.min_delay_s = sample_.first_delay_s = delay_s;
  sample_.min_delay_s = std::min(sample_.min_delay_s, delay_s);
  sample_.last_delay_s = delay_s;
  sample_.mean_delay_s += (delay_s - sample_.mean_delay_s) / ++sample_.burst_count;
}

bool PathSampler::is_interval_complete(double min_interval_s) const {
  return !is_stalled_ &&
         sample_.duration_s >=
             (sample_.counts.received < kMinSamplePackets ? kMaxSampleSeconds : min_interval_s);
}

PathSample PathSampler::finish_interval() {
  link_rate_.advance_time(sample_.duration_s);
  return std::exchange(sample_, {.phase = sample_.phase});
}

}  // namespace rankcast
