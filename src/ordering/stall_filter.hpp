// Hides the stalls of a router's host from its AdmissionController. A stall idles the port at any load, so it
// must neither raise the load nor end an attempt. See journal/host-stalls.md.
#pragma once

#include "ordering/admission_controller.hpp"

namespace rankcast {

class StallFilter {
 public:
  /// Call it whenever a worker reports. A report long after the start of its sample round shows a stall.
  void record_report_time(TimePoint now);

  /// Returns `sample` unless the host has stalled repeatedly. Then the result has the goodput and the loss
  /// rate that the port reaches between the stalls.
  PortSample filter_sample(TimePoint now, PortSample sample);

  /// Returns the real goodput over the filtered one, during the last seconds. It is in (0, 1].
  [[nodiscard]] double get_availability() const { return availability_; }

 private:
  struct Rates {
    double goodput = 0;
    double loss_rate = 0;
  };

  [[nodiscard]] Rates estimate_running_rates() const;

  std::array<Rates, 2 * kSamplesPerPeriod> rates_{};  // The latest is first.
  TimePoint stall_time_ = TimePoint::min();
  TimePoint filter_end_time_ = TimePoint::min();
  TimePoint sample_time_;
  double availability_ = 1;
};

}  // namespace rankcast
