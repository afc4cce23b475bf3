#include "testbed/link/link.hpp"

#include <algorithm>

namespace rankcast::testbed {
namespace {

double count_bytes(double rate_bps, Duration duration) {
  return rate_bps * static_cast<double>(duration.count()) * (1e-9 / 8);
}

}  // namespace

LinkModel::LinkModel(DirectionParameters parameters, uint64_t seed)
    : random_(seed), policer_tokens_bytes_(parameters.policer_burst_bytes) {
  set_parameters(std::move(parameters));
}

void LinkModel::set_parameters(DirectionParameters parameters) {
  parameters_ = std::move(parameters);
  set_rate_factor(rate_factor_);
  buffer_bytes_ = static_cast<double>(parameters_.get_buffer_bytes());
  is_in_loss_burst_ = sample_event(parameters_.loss_rate);
}

void LinkModel::set_rate_factor(double rate_factor) {
  rate_factor_ = rate_factor;
  if (rate_factor > 0) nanoseconds_per_byte_ = 8e9 / (parameters_.rate_bps * rate_factor);
}

Transmission LinkModel::transmit_packet(TimePoint now, size_t ip_size_bytes) {
  if (const LinkDrop drop = admit_packet(ip_size_bytes); drop != LinkDrop::kNone) return {.drop = drop};
  if (!take_policer_tokens(now, ip_size_bytes)) return drop_packet(LinkDrop::kPolicer);
  drain_queue(now);
  const auto size_bytes = static_cast<double>(ip_size_bytes);
  if (queue_bytes_ + size_bytes > buffer_bytes_) return drop_packet(LinkDrop::kQueue);

  const Duration queue_delay = compute_service_time(now, queue_bytes_);
  queue_bytes_ += size_bytes;
  Transmission transmission = propagate_packet(now + compute_service_time(now, queue_bytes_));
  if (transmission.drop != LinkDrop::kNone) return transmission;
  if (sample_added_losses()) return drop_packet(LinkDrop::kLoss);
  transmission.queue_delay = queue_delay;
  count_delivery(ip_size_bytes, queue_delay);
  if (transmission.is_duplicated) count_delivery(ip_size_bytes, queue_delay);
  return transmission;
}

LinkDrop LinkModel::admit_packet(size_t ip_size_bytes) {
  ++counters_.packets_sent;
  counters_.bytes_sent += ip_size_bytes;
  if (is_blocked()) return drop_packet(LinkDrop::kBlocked).drop;
  return ip_size_bytes > parameters_.mtu_bytes ? drop_packet(LinkDrop::kMtu).drop : LinkDrop::kNone;
}

bool LinkModel::take_policer_tokens(TimePoint now, size_t ip_size_bytes) {
  if (parameters_.policer_rate_bps == kUnlimitedRate || rate_factor_ == kUnlimitedRate) return true;
  const Duration elapsed_time = std::max(now - policer_update_time_, 0ns);
  policer_update_time_ += elapsed_time;
  policer_tokens_bytes_ =
      std::min(parameters_.policer_burst_bytes,
               policer_tokens_bytes_ + count_bytes(parameters_.policer_rate_bps, elapsed_time));
  if (policer_tokens_bytes_ < static_cast<double>(ip_size_bytes)) return false;
  policer_tokens_bytes_ -= static_cast<double>(ip_size_bytes);
  return true;
}

Transmission LinkModel::propagate_packet(TimePoint departure_time) {
  if (sample_loss()) return drop_packet(LinkDrop::kLoss);
  Transmission transmission{.arrival_time = compute_arrival_time(departure_time)};
  transmission.is_duplicated = sample_event(parameters_.duplicate_rate);
  transmission.is_corrupted = sample_event(parameters_.corruption_rate);
  transmission.is_truncated = sample_event(parameters_.truncation_rate);
  return transmission;
}

bool LinkModel::deliver_packet(size_t ip_size_bytes, Duration queue_delay) {
  if (is_blocked() || sample_added_losses()) {
    drop_packet(is_blocked() ? LinkDrop::kBlocked : LinkDrop::kLoss);
    return false;
  }
  count_delivery(ip_size_bytes, queue_delay);
  return true;
}

void LinkModel::count_delivery(size_t ip_size_bytes, Duration queue_delay) {
  ++counters_.packets_delivered;
  counters_.bytes_delivered += ip_size_bytes;
  queue_delays_.add_sample(queue_delay);
}

size_t LinkModel::damage_datagram(const Transmission& transmission, MutableByteSpan datagram) {
  if (datagram.empty()) return 0;
  if (transmission.is_corrupted) {
    const uint64_t bit_index = random_.sample_below(8 * datagram.size());
    datagram[bit_index / 8] ^= static_cast<uint8_t>(1U << (bit_index % 8));
  }
  return transmission.is_truncated ? random_.sample_below(datagram.size()) : datagram.size();
}

Transmission LinkModel::drop_packet(LinkDrop drop) {
  ++counters_.drops[static_cast<size_t>(drop)];
  return {.drop = drop};
}

void LinkModel::drain_queue(TimePoint now) {
  if (nanoseconds_per_byte_ == 0) queue_bytes_ = 0;
  if (now <= update_time_) return;

  // The limit bounds the loop after a long idle period. No queue depends on earlier rates.
  const Duration end_time = now - time_zero_;
  Duration time = std::max(update_time_, now - 60s) - time_zero_;
  update_time_ = now;
  const MultiplierCycle& cycle = parameters_.rate_cycle;
  const bool is_constant = cycle.multipliers.empty();
  while (time < end_time) {
    const Duration step_end_time = is_constant ? end_time : std::min(end_time, cycle.get_next_change(time));
    const double rate_bps =
        parameters_.rate_bps * rate_factor_ * (is_constant ? 1 : cycle.get_multiplier(time));
    queue_bytes_ += count_bytes(parameters_.cross_traffic_bps - rate_bps, step_end_time - time);
    queue_bytes_ = std::clamp(queue_bytes_, 0.0, buffer_bytes_);
    time = step_end_time;
  }
}

Duration LinkModel::compute_service_time(TimePoint start_time, double size_bytes) const {
  double nominal_time_ns = size_bytes * nanoseconds_per_byte_;
  const MultiplierCycle& cycle = parameters_.rate_cycle;
  if (cycle.multipliers.empty()) return Duration(static_cast<int64_t>(nominal_time_ns));
  const Duration start_offset = start_time - time_zero_;
  for (Duration time = start_offset;; time = cycle.get_next_change(time)) {
    const double multiplier = cycle.get_multiplier(time);
    const double step_ns = multiplier * static_cast<double>((cycle.get_next_change(time) - time).count());
    if (nominal_time_ns < step_ns) {
      return time - start_offset + Duration(static_cast<int64_t>(nominal_time_ns / multiplier));
    }
    nominal_time_ns -= step_ns;
  }
}

TimePoint LinkModel::compute_arrival_time(TimePoint departure_time) {
  using std::chrono::duration_cast;
  Duration delay = parameters_.delay;
  if (!parameters_.delay_cycle.multipliers.empty()) {
    delay =
        duration_cast<Duration>(delay * parameters_.delay_cycle.get_multiplier(departure_time - time_zero_));
  }
  if (parameters_.jitter > Duration::zero()) {
    delay += duration_cast<Duration>(parameters_.jitter * random_.sample_uniform());
  }
  last_arrival_time_ = std::max(last_arrival_time_, departure_time + delay);
  return last_arrival_time_ + (sample_event(parameters_.reorder_rate) ? parameters_.reorder_delay : 0ns);
}

void LinkModel::update_added_losses(double probability, bool is_added) {
  if (is_added) {
    added_losses_.push_back(probability);
  } else if (const auto loss = std::ranges::find(added_losses_, probability); loss != added_losses_.end()) {
    added_losses_.erase(loss);
  }
}

bool LinkModel::sample_added_losses() {
  return std::ranges::any_of(added_losses_, [this](double probability) { return sample_event(probability); });
}

bool LinkModel::sample_loss() {
  const double loss_rate = parameters_.loss_rate;
  if (parameters_.loss_model == LossModel::kBernoulli || loss_rate >= 1) return sample_event(loss_rate);
  const double scaled_sample = random_.sample_uniform() * parameters_.mean_burst_packets;
  is_in_loss_burst_ = is_in_loss_burst_ ? scaled_sample >= 1 : scaled_sample * (1 - loss_rate) < loss_rate;
  return is_in_loss_burst_;
}

}  // namespace rankcast::testbed
