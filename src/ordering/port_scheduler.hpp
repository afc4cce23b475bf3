// Decides which consoles of a router are served and which wait. See docs/ordered-service.md.
#pragma once

#include <mutex>

#include "ordering/deadline_tracker.hpp"
#include "ordering/port_status.hpp"

namespace rankcast {

enum class ServicePolicy : uint8_t {
  kOrdered,

  /// `--service equal`: no console waits. The last consoles then finish a few percent earlier, and behind
  /// full aggregation links up to a tenth. It is off because the mean fetch of a crowd takes 1.4 to 1.6 times
  /// as long. Use it as a baseline, or if only the end of a release matters. See journal/ordered-service.md.
  kEqual,
};

struct FaceGrant {
  ServiceStatus status;
  double rate_limit = INFINITY;  ///< For the goodput, in bytes per second.
};

/// Thread-safe: all workers of a router share one.
class PortScheduler {
 public:
  PortScheduler(ServicePolicy policy, size_t worker_count)
      : policy_(policy), reports_(worker_count), report_rounds_(worker_count) {}

  /// Replaces the reports of a worker, and returns one grant for each. A worker calls it at the start of each
  /// sample round while it has client faces, and once more after the last one.
  std::vector<FaceGrant> exchange_reports(TimePoint now, size_t worker_index,
                                          std::vector<FaceReport> reports);

  [[nodiscard]] PortStatus get_status() const;

 private:
  [[nodiscard]] bool is_update_due(int64_t round) const;
  void update_schedule(TimePoint now);
  void order_consoles(TimePoint now);
  [[nodiscard]] FaceGrant get_grant(const FaceReport& report) const;

  ServicePolicy policy_;
  mutable std::mutex mutex_;
  std::vector<std::vector<FaceReport>> reports_;  // By worker, like `report_rounds_`.
  std::vector<int64_t> report_rounds_;
  ConsoleTable table_;
  AdmissionController admission_;
  DeadlineTracker deadlines_;
  double served_share_ = INFINITY;  // The result of admit_consoles().
  TimePoint update_time_;
  TimePoint model_end_time_ = TimePoint::min();
  PortStatus status_;
};

}  // namespace rankcast
