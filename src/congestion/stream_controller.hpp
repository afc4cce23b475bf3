// Congestion control of a face whose kernel has a controller of its own, and delivers in order.
#pragma once

#include <cmath>

#include "congestion/stream_sampler.hpp"
#include "wire/tcp_packet.hpp"

namespace rankcast {

/// The kernel finds the capacity, but fills the queue, and so takes many shares from faces that keep it
/// short. While the path's bottleneck is full, the controller of the UDP faces therefore paces the slices.
/// A plateau without a queue shows spare capacity. The kernel alone then decides, because noisy delays do not
/// slow it.
class StreamController {
 public:
  explicit StreamController(Duration handshake_rtt);

  /// These return true to send feedback immediately. `send_time` is on the sender's clock.
  bool handle_data(TimePoint now, const DataArrival& arrival);
  bool handle_delay_probe(TimePoint now, Duration send_time);

  void handle_pong(TimePoint now, Duration rtt, const TcpPong& pong);
  void set_coupled_rate(double goodput_pps) { controller_->set_coupled_rate(goodput_pps); }
  void set_background(bool is_background);
  void set_delay_source(DelaySource source) { sampler_.set_delay_source(source); }
  SendAllowance update_allowance(TimePoint now);

  /// Without it, the face is not paced and needs no delay probes.
  [[nodiscard]] bool may_share_link() const { return last_pong_.has_shared_faces || is_background_; }

 private:
  bool handle_samples();
  void measure_plateau(const StreamSample& sample);
  void update_mode(bool has_spare_capacity);

  StreamSampler sampler_;
  std::unique_ptr<CongestionController> controller_;
  uint64_t sample_count_ = 0;                ///< That `controller_` has received.
  uint32_t withheld_packet_count_ = 0;       ///< Of the samples that it has not received.
  TimePoint sample_deadline_ = kNoDeadline;  ///< Slices have arrived for too long without a sample.

  std::optional<double> plateau_delay_s_;  ///< The lowest of the current plateau.
  double base_delay_s_ = INFINITY;
  TcpPong last_pong_;
  bool is_background_ = false;
  bool is_paced_ = false;
  int spare_period_count_ = 0;  ///< Consecutive, while paced.
  int unpaced_period_count_ = 0;
  int min_unpaced_periods_ = 0;
};

}  // namespace rankcast
