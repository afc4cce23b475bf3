#include "discovery/load_meter.hpp"

#include <cmath>

namespace rankcast {
namespace {

// A router is busy from the first utilization until it falls below the second.
constexpr double kBusyUtilization = 0.9;
constexpr double kNormalUtilization = 0.8;

}  // namespace

uint64_t estimate_backlog_seconds(const PortStatus& port) {
  return std::chrono::ceil<std::chrono::seconds>(compute_send_time(port.backlog_bytes, port.rate_bps)) / 1s;
}

void LoadMeter::set_worker_load(size_t worker_index, const WorkerLoad& load) {
  const std::scoped_lock lock(mutex_);
  worker_loads_.at(worker_index) = load;
  double cpu_fraction = 0;
  double egress_bps = 0;
  for (const WorkerLoad& worker_load : worker_loads_) {
    // A client cannot choose its worker.
    cpu_fraction = std::max(cpu_fraction, worker_load.cpu_fraction);
    egress_bps += worker_load.client_egress_bps;
  }
  const double egress_fraction = egress_bps / egress_limit_bps_.value_or(INFINITY);
  is_busy_ = std::max(cpu_fraction, egress_fraction) >= (is_busy_ ? kNormalUtilization : kBusyUtilization);
  utilization_ = {cpu_fraction, egress_bps, egress_fraction, is_busy_};
}

RouterUtilization LoadMeter::get_utilization() const {
  const std::scoped_lock lock(mutex_);
  return utilization_;
}

void LoadMeter::set_remote_load(size_t worker_index, const RemoteLoad& load) {
  const std::scoped_lock lock(mutex_);
  remote_loads_.at(worker_index) = load;
}

RemoteLoad LoadMeter::get_remote_load() const {
  const std::scoped_lock lock(mutex_);
  RemoteLoad total;
  for (const RemoteLoad& load : remote_loads_) {
    total.client_count += load.client_count;
    total.active_count += load.active_count;
    total.egress_bps += load.egress_bps;
  }
  return total;
}

void LoadMeter::update_overload(TimePoint now) {
  const PortStatus port = get_port_status();
  const std::scoped_lock lock(mutex_);
  overload_detector_.add_sample(now, port);
}

void LoadMeter::add_trial() {
  const std::scoped_lock lock(mutex_);
  overload_detector_.add_trial();
}

Overload LoadMeter::get_overload() const {
  const std::scoped_lock lock(mutex_);
  return overload_detector_.get_overload();
}

PortLoad LoadMeter::get_port_load(std::optional<double> overflow_limit_bps) const {
  const PortStatus port = get_port_status();
  const double remote_egress_bps = get_remote_load().egress_bps;
  const std::scoped_lock lock(mutex_);
  PortLoad load = overload_detector_.get_port_load(port);
  load.accepts_remote_clients =
      remote_egress_bps < kNormalUtilization * overflow_limit_bps.value_or(INFINITY);
  return load;
}

RouterLoad LoadMeter::get_load() const {
  if (is_draining_) return RouterLoad::kDraining;
  return is_busy_ ? RouterLoad::kBusy : RouterLoad::kNormal;
}

}  // namespace rankcast
