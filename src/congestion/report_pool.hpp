// The sender's part in congestion control: it summarizes the reports of its faces.
#pragma once

#include "wire/congestion_report.hpp"

namespace rankcast {

/// A slow face receives too few packets to tell a few percent of congestion loss from its random loss, and a
/// new face does not know its fair rate. The means over all faces give both. One false report creates no
/// summary, and moves the mean rate by about one face's share at most.
class ReportPool {
 public:
  /// Each face keeps one, so that it counts once per interval.
  struct Reporter {
    bool is_new = true;
    uint32_t face_interval = 0;
    uint32_t loss_interval = 0;
    uint32_t rate_interval = 0;
  };

  void add_report(TimePoint now, Reporter& reporter, const CongestionReport& report);
  [[nodiscard]] const CongestionSummary& get_summary() const { return summary_; }

 private:
  struct Interval {
    double new_face_count = 0;
    double face_count = 0;  ///< Past start-up.
    double loss_count = 0;
    double loss_sum = 0;
    double squared_loss_sum = 0;
    double rate_count = 0;
    double rate_sum_pps = 0;
    double max_rate_pps = 0;

    /// Returns a lower confidence bound on the mean, at least 0.
    [[nodiscard]] double get_excess_loss() const;
    [[nodiscard]] uint32_t get_shared_rate_pps() const;
  };

  void start_interval(TimePoint now);

  Interval interval_;
  uint32_t interval_number_ = 0;
  TimePoint interval_end_time_ = TimePoint::min();
  double previous_rate_count_ = 0;
  TimePoint loss_expiry_time_ = TimePoint::min();
  CongestionSummary summary_;
};

}  // namespace rankcast
