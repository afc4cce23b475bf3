#include "testbed/tcp_model/segment_sender.hpp"

#include <algorithm>

namespace rankcast::testbed {
namespace {

constexpr double kInitialWindowBytes = 15'000;
constexpr double kWindowGain = 2;
constexpr double kStartupGain = 2.89;
constexpr double kMinStartupGrowth = 1.25;
constexpr int kStartupEndRoundCount = 3;
constexpr std::array kGainCycle{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};

/// A late timer does not lower the rate.
constexpr Duration kMaxPacingLag = 5ms;
constexpr Duration kTimeoutMargin = 10ms;
constexpr int kMaxBackoffExponent = 10;

}  // namespace

void SegmentSender::queue_fragment(Segment fragment) {
  fragment.sequence_number = next_sequence_number_++;
  unsent_bytes_ += fragment.get_ip_size();
  unsent_fragments_.push_back(std::move(fragment));
}

void SegmentSender::handle_ack(TimePoint now, const Segment& ack) {
  timeout_count_ = 0;
  highest_acknowledged_number_ = std::max(highest_acknowledged_number_, ack.packet_number);
  auto entry = transmissions_.lower_bound(ack.packet_number - std::min(ack.packet_number, 63U));
  while (entry != transmissions_.end() && entry->first <= ack.packet_number) {
    if (((ack.packet_bitmap >> (ack.packet_number - entry->first)) & 1U) == 0) {
      ++entry;
      continue;
    }
    handle_delivery(now, entry->second);
    entry = transmissions_.erase(entry);
  }
  unacknowledged_fragments_.erase(unacknowledged_fragments_.begin(),
                                  unacknowledged_fragments_.lower_bound(ack.sequence_number));
  lost_sequence_numbers_.erase(lost_sequence_numbers_.begin(),
                               lost_sequence_numbers_.lower_bound(ack.sequence_number));
}

void SegmentSender::handle_delivery(TimePoint now, const Transmission& transmission) {
  unacknowledged_fragments_.erase(transmission.sequence_number);
  in_flight_bytes_ -= transmission.size_bytes;
  delivered_bytes_ += transmission.size_bytes;
  delivery_time_ = now;
  delivered_send_time_ = transmission.send_time;
  latest_rtt_ = std::max<Duration>(now - transmission.send_time, 1us);
  min_rtt_ = std::min(min_rtt_, latest_rtt_);

  if (transmission.delivered_bytes >= round_end_bytes_ && !transmission.is_application_limited) {
    round_end_bytes_ = delivered_bytes_;
    if (constant_round_count_ < kStartupEndRoundCount &&
        get_bytes_per_second() > kMinStartupGrowth * startup_rate_) {
      startup_rate_ = get_bytes_per_second();
      constant_round_count_ = 0;
    } else {
      ++constant_round_count_;
    }
    round_rates_[++round_count_ % round_rates_.size()] = 0;
  }
  const Duration interval = std::max({latest_rtt_, now - transmission.delivery_time,
                                      transmission.send_time - transmission.delivered_send_time});
  double& rate = round_rates_[round_count_ % round_rates_.size()];
  rate = std::max(
      rate, static_cast<double>(delivered_bytes_ - transmission.delivered_bytes) / to_seconds(interval));
}

double SegmentSender::get_bytes_per_second() const {
  const double initial_rate = kInitialWindowBytes / kWindowGain / to_seconds(std::min(min_rtt_, latest_rtt_));
  return std::max(std::ranges::max(round_rates_),
                  constant_round_count_ < kStartupEndRoundCount ? initial_rate : 0);
}

double SegmentSender::get_pacing_gain() const {
  return constant_round_count_ < kStartupEndRoundCount ? kStartupGain
                                                       : kGainCycle[round_count_ % kGainCycle.size()];
}

TimePoint SegmentSender::get_send_time() const {
  const double window_bytes =
      kWindowGain * get_bytes_per_second() * to_seconds(std::min(min_rtt_, latest_rtt_) + kMaxPacingLag);
  const bool is_window_full =
      transmissions_.size() >= 4 && static_cast<double>(in_flight_bytes_) >= window_bytes;
  const bool is_in_handshake = !unacknowledged_fragments_.empty() &&
                               unacknowledged_fragments_.begin()->second.kind == Segment::Kind::kHandshake;
  const bool has_fragment =
      !lost_sequence_numbers_.empty() || (!unsent_fragments_.empty() && !is_in_handshake);
  return has_fragment && !is_window_full ? pacing_time_ : kNoDeadline;
}

TimePoint SegmentSender::get_loss_time() const {
  if (transmissions_.empty()) return kNoDeadline;
  const auto& [packet_number, oldest] = *transmissions_.begin();
  if (packet_number < highest_acknowledged_number_)
    return oldest.send_time + latest_rtt_ + (std::min(min_rtt_, latest_rtt_) / 4);
  return last_send_time_ +
         apply_doublings((2 * latest_rtt_) + kTimeoutMargin, timeout_count_, kMaxBackoffExponent);
}

const Segment* SegmentSender::take_fragment(TimePoint now) {
  while (get_loss_time() <= now) {
    const auto oldest = transmissions_.begin();
    // A probe leaves the original in flight, so that a late acknowledgement still measures the round trip.
    if (oldest->first >= highest_acknowledged_number_ && !unacknowledged_fragments_.empty()) {
      ++timeout_count_;
      return transmit_fragment(now, unacknowledged_fragments_.begin()->second);
    }
    if (unacknowledged_fragments_.contains(oldest->second.sequence_number))
      lost_sequence_numbers_.insert(oldest->second.sequence_number);
    in_flight_bytes_ -= oldest->second.size_bytes;
    transmissions_.erase(oldest);
  }
  if (unsent_fragments_.empty()) application_limit_end_bytes_ = delivered_bytes_ + in_flight_bytes_;
  if (get_send_time() > now) return nullptr;
  if (lost_sequence_numbers_.empty()) return take_unsent_fragment(now);
  const uint32_t sequence_number = lost_sequence_numbers_.extract(lost_sequence_numbers_.begin()).value();
  return transmit_fragment(now, unacknowledged_fragments_.at(sequence_number));
}

const Segment* SegmentSender::take_unsent_fragment(TimePoint now) {
  Segment& fragment = unacknowledged_fragments_[unsent_fragments_.front().sequence_number];
  fragment = std::move(unsent_fragments_.front());
  unsent_fragments_.pop_front();
  unsent_bytes_ -= fragment.get_ip_size();
  return transmit_fragment(now, fragment);
}

const Segment* SegmentSender::transmit_fragment(TimePoint now, Segment& fragment) {
  if (transmissions_.empty()) delivery_time_ = delivered_send_time_ = now;
  fragment.packet_number = next_packet_number_++;
  const size_t size_bytes = fragment.get_ip_size();
  transmissions_[fragment.packet_number] = {
      .sequence_number = fragment.sequence_number,
      .size_bytes = size_bytes,
      .send_time = now,
      .delivered_bytes = delivered_bytes_,
      .delivery_time = delivery_time_,
      .delivered_send_time = delivered_send_time_,
      .is_application_limited = delivered_bytes_ <= application_limit_end_bytes_};
  in_flight_bytes_ += size_bytes;
  last_send_time_ = now;
  if (delivered_bytes_ > 0) {
    pacing_time_ =
        std::max(pacing_time_, now - kMaxPacingLag) +
        from_seconds(static_cast<double>(size_bytes) / (get_pacing_gain() * get_bytes_per_second()));
  }
  return &fragment;
}

}  // namespace rankcast::testbed
