#include "discovery/load_meter.hpp"

#include <cmath>

namespace rankcast {
namespace {

// A router is busy from the first utilization until it falls below the second.
constexpr double kBusyUtilization = 0.9;
constexpr double kNormalUtilization = 0.8;

}  // namespace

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

RouterLoad LoadMeter::get_load() const {
  if (is_draining_) return RouterLoad::kDraining;
  return is_busy_ ? RouterLoad::kBusy : RouterLoad::kNormal;
}

}  // namespace rankcast
