#include "ordering/port_scheduler.hpp"

#include <climits>
#include <cmath>
#include <utility>

namespace rankcast {
namespace {

/// The time in which an admitted console reaches its rate.
constexpr double kRampSeconds = 0.5;

/// A shorter wait does not repay the ramp after it.
constexpr double kMinWaitSeconds = 2;

// Fractions of the time until the deadline. Without them, errors of the estimates would swap consoles.
constexpr double kUrgencyHysteresis = 0.05;
constexpr double kServedHorizonFactor = 0.8;

double to_byte_rate(uint64_t rate_bps) { return static_cast<double>(rate_bps) / CHAR_BIT; }

Duration to_service_duration(double duration_s) {
  return from_seconds(std::clamp(duration_s, 0.0, to_seconds(kMaxServiceDuration)));
}

}  // namespace

std::vector<FaceGrant> PortScheduler::exchange_reports(TimePoint now, size_t worker_index,
                                                       std::vector<FaceReport> reports) {
  const std::scoped_lock lock(mutex_);
  reports_.at(worker_index) = std::move(reports);
  if (std::ranges::all_of(reports_, &std::vector<FaceReport>::empty)) {
    consoles_.clear();
    admission_ = {};
    status_ = {};
    return {};
  }
  if (now >= next_update_time_) update_schedule(now);
  std::vector<FaceGrant> grants;
  for (const FaceReport& report : reports_[worker_index]) grants.push_back(get_grant(report));
  return grants;
}

PortStatus PortScheduler::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

FaceGrant PortScheduler::get_grant(const FaceReport& report) const {
  if (status_.waiting_count == 0 && !admission_.is_port_full()) return {};
  if (policy_ == ServicePolicy::kEqual) return {};
  const double limit = status_.waiting_count > 0 ? fair_rate_ / delivery_ratio_ : INFINITY;
  const auto entry = report.demand ? consoles_.find(report.demand->fetch_id) : consoles_.end();
  if (entry == consoles_.end()) return {.rate_limit = limit};
  const ServiceStatus& status = entry->second.status;
  return {status, status.state == ServiceState::kServed ? INFINITY : limit};
}

void PortScheduler::update_schedule(TimePoint now) {
  next_update_time_ = std::max(next_update_time_, now - (kPortSampleInterval / 2)) + kPortSampleInterval;
  const double interval_s = to_seconds(now - std::exchange(update_time_, now));
  const PortSample sample = collect_reports();
  admission_.add_sample(now, sample);
  status_ = {.is_full = admission_.is_port_full(),
             .rate_bps = CHAR_BIT * admission_.get_capacity() * delivery_ratio_,
             .backlog_bytes = static_cast<uint64_t>(std::min(sample.backlog_bytes, 1e18))};
  if (status_.is_full) {
    update_model(now, interval_s);
    admit_consoles(now);
    status_.fair_rate_bps = std::min(status_.rate_bps, CHAR_BIT * fair_rate_);
  } else {
    std::erase_if(consoles_, [](const auto& entry) { return entry.second.face_count == 0; });
    for (auto& [fetch_id, console] : consoles_) {
      console.is_in_model = false;
      console.is_urgent = false;
      console.status = {};
    }
  }
}

PortSample PortScheduler::collect_reports() {
  for (auto& [fetch_id, console] : consoles_) {
    console.face_count = 0;
    console.send_rate = console.demand_rate = 0;
  }
  undeclared_fetches_.clear();
  PortSample sample;
  double loss_rate = 0;
  for (const std::vector<FaceReport>& reports : reports_) {
    for (const FaceReport& report : reports) {
      sample.send_rate += report.send_rate;
      loss_rate += report.loss_rate;
      if (!report.demand) {
        if (report.send_rate > 0)
          undeclared_fetches_.push_back({.max_rate = 1.25 * report.send_rate, .remaining_bytes = INFINITY});
        sample.demand_rate += report.send_rate;
        continue;
      }
      Console& console = consoles_[report.demand->fetch_id];
      if (console.face_count++ == 0) {
        console.demand = *report.demand;
      } else {
        console.demand.face_rate_bps += report.demand->face_rate_bps;
        console.demand.remaining_bytes =
            std::min(console.demand.remaining_bytes, report.demand->remaining_bytes);
      }
      console.send_rate += report.send_rate;
      const double free_rate = to_byte_rate(report.demand->free_rate_bps) / delivery_ratio_;
      console.demand_rate += report.is_backlogged ? free_rate : std::min(free_rate, report.send_rate);
    }
  }
  if (sample.send_rate > 0)
    delivery_ratio_ = std::lerp(delivery_ratio_, std::max(0.5, 1 - (loss_rate / sample.send_rate)), 0.1);
  for (auto& [fetch_id, console] : consoles_) {
    if (console.face_count == 0) continue;
    const ServiceDemand& demand = console.demand;
    console.fetch.max_rate = std::max(to_byte_rate(demand.console_rate_bps), 1.0);
    console.fetch.weight = std::clamp(to_byte_rate(demand.face_rate_bps) / console.fetch.max_rate, 0.01, 1.0);
    console.demand_rate = std::min(console.demand_rate, admission_.get_capacity());
    sample.demand_rate += console.demand_rate;
    sample.backlog_bytes += console.fetch.weight * static_cast<double>(demand.remaining_bytes);
  }
  return sample;
}

void PortScheduler::update_model(TimePoint now, double interval_s) {
  std::vector<VirtualFetch*> fetches;
  fetches.reserve(undeclared_fetches_.size() + consoles_.size());
  std::vector<Console*> new_consoles;
  for (VirtualFetch& fetch : undeclared_fetches_) fetches.push_back(&fetch);
  for (auto entry = consoles_.begin(); entry != consoles_.end();) {
    Console& console = entry->second;
    if (console.face_count == 0) {
      // A console that has left stays in the model for its lead.
      console.fetch.remaining_bytes -= static_cast<double>(std::exchange(console.demand.remaining_bytes, 0));
      if (console.fetch.remaining_bytes <= 0) {
        entry = consoles_.erase(entry);
        continue;
      }
    } else if (!std::exchange(console.is_in_model, true)) {
      console.fetch.remaining_bytes = static_cast<double>(console.demand.remaining_bytes);
      new_consoles.push_back(&console);
    }
    fetches.push_back(&console.fetch);
    ++entry;
  }
  const double capacity = admission_.get_capacity() * delivery_ratio_;
  EqualShareModel model(std::move(fetches), capacity);
  fair_rate_ = model.compute_fair_rate();
  for (Console* console : new_consoles) {
    const double credit_bytes =
        to_seconds(console->demand.age) * std::min(fair_rate_, console->fetch.max_rate);
    console->fetch.remaining_bytes = std::clamp(
        static_cast<double>(console->demand.total_bytes) - credit_bytes, 0.0, console->fetch.remaining_bytes);
  }
  model.advance_time(interval_s);
  const double now_s = to_seconds(now.time_since_epoch());
  if (now >= projection_time_ + kProbePeriod) {
    projection_time_ = now;
    model.project_finish_delays();
    for (auto& [fetch_id, console] : consoles_) {
      if (console.fetch.remaining_bytes > 0) console.deadline_s = now_s + console.fetch.finish_delay_s;
    }
  } else {
    for (Console* console : new_consoles)
      console->deadline_s =
          now_s + (console->fetch.remaining_bytes / std::min(fair_rate_, console->fetch.max_rate));
  }
}

void PortScheduler::admit_consoles(TimePoint now) {
  const double now_s = to_seconds(now.time_since_epoch());
  const double capacity = admission_.get_capacity() * delivery_ratio_;
  const auto get_service_time_s = [&](const Console& console) {
    return static_cast<double>(console.demand.remaining_bytes) /
           std::min(console.fetch.max_rate, capacity / console.fetch.weight);
  };
  std::vector<Console*> order;
  for (auto& [fetch_id, console] : consoles_) {
    if (console.face_count == 0) continue;
    const double horizon_s = console.deadline_s - now_s;
    const double laxity_s = horizon_s - get_service_time_s(console);
    console.is_urgent =
        laxity_s <=
        kRampSeconds + (console.is_urgent ? kMinWaitSeconds + (kUrgencyHysteresis * horizon_s) : 0);
    console.priority =
        console.is_urgent
            ? -INFINITY
            : horizon_s * (console.status.state == ServiceState::kServed ? kServedHorizonFactor : 1);
    order.push_back(&console);
  }
  std::ranges::stable_sort(order, {}, &Console::priority);
  double budget = admission_.get_admitted_rate();
  for (const VirtualFetch& fetch : undeclared_fetches_) budget -= std::min(fetch.max_rate, fair_rate_);
  double preceding_bytes = 0;
  for (Console* console : order) {
    const double service_time_s = get_service_time_s(*console);
    const bool is_served = console->is_urgent || budget > 0 || policy_ == ServicePolicy::kEqual;
    if (service_time_s > kRampSeconds || !is_served) budget -= console->demand_rate;
    const double start_delay_s =
        is_served ? 0
                  : std::max(kMinWaitSeconds, std::min(preceding_bytes / capacity,
                                                       console->deadline_s - now_s - service_time_s));
    console->status = {is_served ? ServiceState::kServed : ServiceState::kWaiting,
                       to_service_duration(start_delay_s),
                       to_service_duration(start_delay_s + service_time_s)};
    preceding_bytes += console->fetch.weight * static_cast<double>(console->demand.remaining_bytes);
    ++(is_served ? status_.served_count : status_.waiting_count);
  }
}

}  // namespace rankcast
