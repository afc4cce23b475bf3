// Decides which consoles of a router are served and which wait. See docs/ordered-service.md.
#pragma once

#include <cmath>
#include <map>
#include <mutex>
#include <span>

#include "base/address.hpp"
#include "ordering/admission_controller.hpp"
#include "ordering/equal_share_model.hpp"
#include "ordering/port_status.hpp"
#include "wire/service_messages.hpp"

namespace rankcast {

enum class ServicePolicy : uint8_t { kOrdered, kEqual };

/// The state of one client face. Rates are bytes of slices per second, since the previous report.
struct FaceReport {
  std::optional<ServiceDemand> demand;  ///< Its age and remainder are current.
  IpAddress address;
  double send_rate = 0;
  double loss_rate = 0;
  bool is_backlogged =
      false;  ///< It usually has queued slices, so neither the upstream nor the console limits it.
};

struct FaceGrant {
  ServiceStatus status;
  double rate_limit = INFINITY;  ///< In the unit of FaceReport::send_rate.
};

/// Thread-safe: all workers of a router share one.
class PortScheduler {
 public:
  PortScheduler(ServicePolicy policy, size_t worker_count) : policy_(policy), reports_(worker_count) {}

  /// Replaces the reports of a worker, and returns one grant for each. A worker calls it once per
  /// kPortSampleInterval while it has client faces, and once more after the last one.
  std::vector<FaceGrant> exchange_reports(TimePoint now, size_t worker_index,
                                          std::vector<FaceReport> reports);

  [[nodiscard]] PortStatus get_status() const;

 private:
  struct Console {
    ServiceDemand demand;  ///< The rates of its faces are added up.
    double send_rate = 0;
    double demand_rate = 0;
    size_t face_count = 0;
    VirtualFetch fetch;
    bool is_in_model = false;
    double deadline_s = 0;
    bool is_urgent = false;
    double priority = 0;
    ServiceStatus status;
  };

  void update_schedule(TimePoint now);
  PortSample collect_reports();
  void update_model(TimePoint now, double interval_s);
  void admit_consoles(TimePoint now);
  [[nodiscard]] FaceGrant get_grant(const FaceReport& report) const;

  ServicePolicy policy_;
  mutable std::mutex mutex_;
  std::vector<std::vector<FaceReport>> reports_;  // By worker.
  std::map<uint64_t, Console> consoles_;          // By ServiceDemand::fetch_id.
  std::vector<VirtualFetch> undeclared_fetches_;
  AdmissionController admission_;
  double delivery_ratio_ = 1;
  double fair_rate_ = INFINITY;
  TimePoint update_time_;
  TimePoint next_update_time_;
  TimePoint projection_time_;
  TimePoint start_time_;
  PortStatus status_;
};

}  // namespace rankcast
