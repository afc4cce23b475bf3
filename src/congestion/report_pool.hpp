// The sender's part in congestion control: it summarizes the reports of its faces.
#pragma once

#include <array>

#include "wire/congestion_report.hpp"

namespace rankcast {

/// Sums over the latest report of each face.
struct ReportSums {
  double face_count = 0;    ///< Past start-up.
  double shared_count = 0;  ///< Past start-up, and on a shared link.
  double agreement = 0;     ///< Of the faces in `shared_count`.
  double queue_delay_s = 0;

  // Each face counts in proportion to its agreement.
  double member_count = 0;
  double goodput_pps = 0;
  double weight = 0;

  double loss_count = 0;
  double loss = 0;
  double squared_loss = 0;

  void add_sums(const ReportSums& sums, double factor);
};

/// A slow face receives too few packets to tell a few percent of congestion loss from its random loss, and no
/// face knows how many others share its bottleneck. The means over all faces give both. One false report
/// creates no summary, and moves the fair rate by about two faces' shares at most.
class ReportPool {
 public:
  /// The entry of one face. The pool outlives it.
  class Reporter {
   public:
    explicit Reporter(ReportPool& pool) : pool_(&pool) {}
    Reporter(const Reporter&) = delete;
    Reporter& operator=(const Reporter&) = delete;
    Reporter(Reporter&&) = delete;
    Reporter& operator=(Reporter&&) = delete;
    ~Reporter();

    /// Replaces the previous report of this face.
    void submit_report(TimePoint now, const CongestionReport& report);
    [[nodiscard]] CongestionSummary get_summary() const { return pool_->compute_summary(); }

   private:
    /// Returns false if the report has expired.
    bool remove_report();

    ReportPool* pool_;
    ReportSums sums_;
    int64_t epoch_ = 0;
  };

 private:
  void advance_time(TimePoint now);
  [[nodiscard]] ReportSums compute_sums() const;
  [[nodiscard]] CongestionSummary compute_summary() const;

  std::array<ReportSums, 2> epoch_sums_;  ///< The index is the age in epochs. Older reports have expired.
  int64_t epoch_ = 0;
  TimePoint update_time_;
  double released_rate_pps_ = 0;  ///< Of closed faces, until the other faces report it as theirs.
};

}  // namespace rankcast
