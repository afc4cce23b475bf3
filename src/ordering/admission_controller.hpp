// Learns the capacity of a port, and decides how much demand to admit: the least that keeps the port full.
// Rates are bytes per second.
#pragma once

#include <array>

#include "wire/probe_schedule.hpp"

namespace rankcast {

/// The probes modulate the send rate, so its mean must cover whole probe periods.
inline constexpr size_t kSamplesPerPeriod = 8;
inline constexpr Duration kPortSampleInterval = kProbePeriod / kSamplesPerPeriod;

struct PortSample {
  double send_rate = 0;
  double demand_rate = 0;  ///< What the links of all consoles could take, those of the waiting ones included.
  double backlog_bytes = 0;
};

class AdmissionController {
 public:
  /// Call it once per kPortSampleInterval.
  void add_sample(TimePoint now, const PortSample& sample);

  /// Returns whether the port is the bottleneck, as far as the samples show.
  [[nodiscard]] bool is_port_full() const { return is_ordering_; }
  [[nodiscard]] double get_capacity() const { return capacity_; }

  /// Returns the sum of the link rates to admit. Requires is_port_full().
  [[nodiscard]] double get_admitted_rate() const { return load_ * capacity_; }

 private:
  /// Returns the mean of `count` send rates, without the latest `skipped_count`.
  [[nodiscard]] double get_mean_rate(size_t count, size_t skipped_count = 0) const;
  void update_equal_sharing(TimePoint now, const PortSample& sample);
  void update_ordering(TimePoint now, const PortSample& sample);

  std::array<double, kSamplesPerPeriod> send_rates_{};  // The latest is first.
  double capacity_ = 0;
  double load_ = 0;  // The admitted rate over `capacity_`.
  bool is_ordering_ = false;
  size_t congested_count_ = 0;  // Consecutive samples.
  size_t shortfall_count_ = 0;  // Samples with a high load and a low send rate.
  int failure_count_ = 0;       // Consecutive attempts that have not reached a low load.
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace rankcast
