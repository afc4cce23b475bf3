#include "congestion/stream_sampler.hpp"

#include <utility>

namespace rankcast {
namespace {

/// Packets whose spacing has shrunk by this factor were released together by a retransmission.
constexpr int kMaxCompression = 10;

/// Bounds the memory if one of the two connections stalls.
constexpr size_t kMaxQueueLength = 4096;

}  // namespace

void StreamSampler::set_delay_source(DelaySource source) {
  if (std::exchange(source_, source) != source) is_previous_packet_spaced_ = false;
}

void StreamSampler::add_slice(TimePoint now, const DataArrival& arrival) {
  const Duration delay = now.time_since_epoch() - arrival.send_time;
  min_slice_delay_ = std::min(min_slice_delay_.value_or(delay), delay);
  if (bursts_.empty() || bursts_.back().send_time != arrival.send_time) {
    if (bursts_.size() == kMaxQueueLength) count_oldest_burst();
    bursts_.push_back({.send_time = arrival.send_time});
    if (source_ == DelaySource::kSlices) add_packet({arrival.send_time, now});
  }
  ++bursts_.back().stream_packet_count;
  bursts_.back().is_application_limited |= arrival.is_application_limited;
}

void StreamSampler::add_probe(TimePoint now, Duration send_time) {
  if (source_ != DelaySource::kProbes || !min_slice_delay_) return;
  // A probe is at most slightly faster than the fastest slice.
  const Duration latest_send_time = now.time_since_epoch() - *min_slice_delay_ + (kProbePeriod / 4);
  add_packet({latest_send_time - get_probe_offset(latest_send_time - send_time), now});
}

void StreamSampler::add_packet(Packet packet) {
  const Packet previous = std::exchange(previous_packet_, packet);
  const Duration send_spacing = get_probe_offset(packet.send_time - previous.send_time);
  const bool is_spaced = kMaxCompression * (packet.arrival_time - previous.arrival_time) > send_spacing;
  if (std::exchange(is_previous_packet_spaced_, is_spaced) && is_spaced &&
      undelayed_packets_.size() < kMaxQueueLength)
    undelayed_packets_.push_back(previous);
}

void StreamSampler::count_oldest_burst() {
  counted_slices_.stream_packet_count += bursts_.front().stream_packet_count;
  counted_slices_.is_application_limited |= bursts_.front().is_application_limited;
  bursts_.pop_front();
}

std::optional<StreamSample> StreamSampler::take_sample() {
  while (!undelayed_packets_.empty() && undelayed_packets_.front().send_time <= bursts_.back().send_time) {
    const Packet packet = undelayed_packets_.front();
    undelayed_packets_.pop_front();
    while (bursts_.front().send_time < packet.send_time) count_oldest_burst();
    if (counted_slices_.stream_packet_count == 0) continue;
    counted_slices_.send_time = packet.send_time;
    return StreamSample{packet.arrival_time, std::exchange(counted_slices_, {})};
  }
  return std::nullopt;
}

}  // namespace rankcast
