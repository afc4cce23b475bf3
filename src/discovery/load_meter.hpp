// The load of a whole router, from the samples of its workers. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "discovery/referral.hpp"

namespace rankcast {

struct WorkerLoad {
  double cpu_fraction = 0;
  double client_egress_bps = 0;
};

struct RouterUtilization {
  double cpu_fraction = 0;  ///< Of the busiest worker.
  double client_egress_bps = 0;
  double egress_fraction = 0;  ///< Of the egress limit, or 0 without one.
  bool is_busy = false;
};

class LoadMeter {
 public:
  LoadMeter(size_t worker_count, std::optional<double> egress_limit_bps)
      : egress_limit_bps_(egress_limit_bps), worker_loads_(worker_count) {}

  void set_worker_load(size_t worker_index, const WorkerLoad& load);
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  void add_client() { ++client_count_; }
  void remove_client() { --client_count_; }

  [[nodiscard]] RouterLoad get_load() const;
  [[nodiscard]] RouterUtilization get_utilization() const;
  [[nodiscard]] size_t get_client_count() const { return client_count_; }

 private:
  std::optional<double> egress_limit_bps_;
  mutable std::mutex mutex_;
  std::vector<WorkerLoad> worker_loads_;
  RouterUtilization utilization_;
  std::atomic<bool> is_busy_ = false;
  std::atomic<bool> is_draining_ = false;
  std::atomic<size_t> client_count_ = 0;
};

}  // namespace rankcast
