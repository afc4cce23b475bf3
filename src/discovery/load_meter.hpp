// The load of a whole router, from the samples of its workers. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "discovery/overload_detector.hpp"

namespace rankcast {

struct WorkerLoad {
  double cpu_fraction = 0;
  double client_egress_bps = 0;
};

/// The clients for which other routers have a longer prefix.
struct RemoteLoad {
  size_t client_count = 0;
  size_t active_count = 0;  ///< The clients that receive data.
  double egress_bps = 0;
};

struct RouterUtilization {
  double cpu_fraction = 0;  ///< Of the busiest worker.
  double client_egress_bps = 0;
  double egress_fraction = 0;  ///< Of the egress limit, or 0 without one.
  bool is_busy = false;
};

/// Returns the time in which the router sends its backlog at the present rate, or 0 if it sends nothing.
uint64_t estimate_backlog_seconds(const PortStatus& port);

class LoadMeter {
 public:
  /// Any thread calls `get_port_status`.
  LoadMeter(size_t worker_count, std::optional<double> egress_limit_bps,
            std::function<PortStatus()> get_port_status)
      : egress_limit_bps_(egress_limit_bps),
        get_port_status_(std::move(get_port_status)),
        worker_loads_(worker_count),
        remote_loads_(worker_count) {}

  void set_worker_load(size_t worker_index, const WorkerLoad& load);
  void set_remote_load(size_t worker_index, const RemoteLoad& load);
  void update_overload(TimePoint now);

  /// Counts an offer of another router. Its trial takes rate from an aggregation link as a move does.
  void add_trial();
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  void add_client() { ++client_count_; }
  void remove_client() { --client_count_; }

  [[nodiscard]] RouterLoad get_load() const;
  [[nodiscard]] RouterUtilization get_utilization() const;
  [[nodiscard]] RemoteLoad get_remote_load() const;
  [[nodiscard]] PortStatus get_port_status() const { return get_port_status_(); }
  [[nodiscard]] Overload get_overload() const;
  [[nodiscard]] PortLoad get_port_load(std::optional<double> overflow_limit_bps) const;
  [[nodiscard]] size_t get_client_count() const { return client_count_; }

 private:
  std::optional<double> egress_limit_bps_;
  std::function<PortStatus()> get_port_status_;
  mutable std::mutex mutex_;
  std::vector<WorkerLoad> worker_loads_;
  std::vector<RemoteLoad> remote_loads_;
  RouterUtilization utilization_;
  OverloadDetector overload_detector_;
  std::atomic<bool> is_busy_ = false;
  std::atomic<bool> is_draining_ = false;
  std::atomic<size_t> client_count_ = 0;
};

}  // namespace rankcast
