// Decides which consoles of a router are served and which wait. See docs/ordered-service.md.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <shared_mutex>

#include "ordering/deadline_tracker.hpp"
#include "ordering/port_status.hpp"
#include "ordering/stall_filter.hpp"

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
  bool is_ordered = false;       ///< Otherwise the port is shared equally.
};

/// Runs a task soon on a thread that is no worker, unless the router ends first. Any worker calls it.
using BackgroundRunner = std::function<void(std::function<void()>)>;

/// Thread-safe: all workers of a router share one.
class PortScheduler {
 public:
  /// With `run_in_background`, the update for thousands of faces pauses no worker.
  PortScheduler(ServicePolicy policy, size_t worker_count, BackgroundRunner run_in_background = {})
      : policy_(policy),
        run_in_background_(std::move(run_in_background)),
        reports_(worker_count),
        report_rounds_(worker_count) {}

  /// Replaces the reports of a worker, and returns one grant for each. A worker calls it at the start of each
  /// sample round while it has client faces, and once more after the last one.
  std::vector<FaceGrant> exchange_reports(TimePoint now, size_t worker_index,
                                          std::vector<FaceReport> reports);

  /// Returns whether exchange_reports() would wait for an update in the background.
  [[nodiscard]] bool is_updating() const { return is_updating_; }
  [[nodiscard]] PortStatus get_status() const;

 private:
  [[nodiscard]] bool is_update_due(int64_t round) const;
  [[nodiscard]] bool needs_background_update() const;
  void start_background_update(TimePoint now);
  void publish_status();
  void update_schedule(TimePoint now);
  void measure_consoles();
  void order_consoles(TimePoint now);
  [[nodiscard]] std::vector<FaceGrant> get_grants(std::span<const FaceReport> reports) const;
  [[nodiscard]] FaceGrant get_grant(const FaceReport& report) const;

  ServicePolicy policy_;
  BackgroundRunner run_in_background_;
  std::atomic<bool> is_updating_ = false;
  mutable std::mutex status_mutex_;
  PortStatus published_status_;
  std::shared_mutex mutex_;                       // For all members below.
  std::vector<std::vector<FaceReport>> reports_;  // By worker, like `report_rounds_`.
  std::vector<int64_t> report_rounds_;
  ConsoleTable table_;
  StallFilter stall_filter_;
  AdmissionController admission_;
  DeadlineTracker deadlines_;
  double served_share_ = INFINITY;  // The result of admit_consoles().
  TimePoint update_time_;
  TimePoint model_end_time_ = TimePoint::min();
  PortStatus status_;
};

}  // namespace rankcast
