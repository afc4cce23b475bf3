#include "testbed/link/pie_queue.hpp"

#include <algorithm>

namespace rankcast::testbed {
namespace {

constexpr Duration kPieTarget = 15ms;
constexpr Duration kPieUpdateInterval = 15ms;
constexpr Duration kPieMaxBurst = 150ms;
constexpr double kPieAlphaHz = 0.125;
constexpr double kPieBetaHz = 1.25;

/// Returns the factor of alpha and beta, which is small at a small `drop_probability`.
double get_gain_factor(double drop_probability) {
  constexpr std::array<std::pair<double, double>, 6> kLimitsAndDivisors{
      {{1e-6, 2048}, {1e-5, 512}, {1e-4, 128}, {1e-3, 32}, {0.01, 8}, {0.1, 2}}};
  for (const auto& [limit, divisor] : kLimitsAndDivisors) {
    if (drop_probability < limit) return 1 / divisor;
  }
  return 1;
}

}  // namespace

void PieQueue::enqueue_packet(LinkPacket&& packet) {
  run_due_updates(packet.time);
  if (drop_probability_ == 0 && std::max(delay_, previous_delay_) < kPieTarget / 2)
    burst_allowance_ = kPieMaxBurst;
  if (sample_early_drop() && !options_.mark_or_drop(packet)) return;
  packets_.push_or_drop(std::move(packet), options_);
}

std::optional<LinkPacket> PieQueue::dequeue_packet(TimePoint now) {
  run_due_updates(now);
  std::optional<LinkPacket> packet = packets_.pop_packet();
  delay_ = packet && packets_.get_packet_count() > 0 ? now - packet->time : 0ns;
  return packet;
}

void PieQueue::run_due_updates(TimePoint now) {
  while (next_update_time_ <= now) {
    update_drop_probability();
    const bool is_idle = drop_probability_ == 0 && delay_ == 0ns;
    next_update_time_ = (is_idle ? now : next_update_time_) + kPieUpdateInterval;
  }
}

void PieQueue::update_drop_probability() {
  drop_probability_ +=
      get_gain_factor(drop_probability_) *
      ((kPieAlphaHz * to_seconds(delay_ - kPieTarget)) + (kPieBetaHz * to_seconds(delay_ - previous_delay_)));
  if (delay_ == 0ns && previous_delay_ == 0ns) drop_probability_ *= 0.98;
  drop_probability_ = std::clamp(drop_probability_, 0.0, 1.0);
  previous_delay_ = delay_;
  burst_allowance_ = std::max(burst_allowance_ - kPieUpdateInterval, 0ns);
}

bool PieQueue::sample_early_drop() {
  const bool is_uncongested = previous_delay_ < kPieTarget / 2 && drop_probability_ < 0.2;
  return burst_allowance_ == 0ns && !is_uncongested && packets_.get_packet_count() > 2 &&
         random_.sample_uniform() < drop_probability_;
}

}  // namespace rankcast::testbed
