// Finds the delays of a path from the packets of ordered streams, where a lost segment delays the later ones.
#pragma once

#include <deque>
#include <optional>

#include "congestion/congestion_controller.hpp"

namespace rankcast {

enum class DelaySource : uint8_t {
  kSlices,  ///< Enough of them arrive without a wait for a retransmission only at a low rate.
  kProbes,  ///< The packets of a second connection.
};

struct StreamSample {
  TimePoint arrival_time;
  DataArrival arrival;  ///< Has a `stream_packet_count`, and no sequence number.
};

class StreamSampler {
 public:
  void set_delay_source(DelaySource source);
  void add_slice(TimePoint now, const DataArrival& arrival);

  /// `send_time` is on the clock of the slices, except for a multiple of kProbePeriod.
  void add_probe(TimePoint now, Duration send_time);

  /// Returns the next delay once all slices that were sent before it have arrived.
  std::optional<StreamSample> take_sample();

 private:
  struct Packet {
    Duration send_time{};
    TimePoint arrival_time;
  };

  void add_packet(Packet packet);
  void count_oldest_burst();

  DelaySource source_ = DelaySource::kProbes;
  Packet previous_packet_;
  bool is_previous_packet_spaced_ = false;
  std::deque<Packet> undelayed_packets_;

  std::optional<Duration> min_slice_delay_;
  std::deque<DataArrival> bursts_;  ///< The slices that no sample has counted yet.
  DataArrival counted_slices_;      ///< For the next sample.
};

}  // namespace rankcast
