#include "ordering/service_order.hpp"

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

/// A console that sees no queue on its path may use capacity that the served ones cannot, so it is admitted
/// in addition. A policer builds no queue either, so their demand is limited to this fraction of the
/// capacity.
constexpr double kIdlePathFraction = 0.25;

// A served console that stays far below the others has another limit than the port, whatever it declares.
constexpr Duration kSettlingTime = 2500ms;
constexpr double kMaxLevelRatio = 2;

struct Turn {
  Console* console = nullptr;
  double service_time_s = 0;
  double laxity_s = 0;  ///< How long it can wait and still meet its deadline.
  double horizon_s = 0;

  [[nodiscard]] auto get_order() const { return std::pair(!console->is_urgent, horizon_s); }
};

Turn make_turn(double now_s, double capacity, Console& console) {
  const double service_time_s =
      console.get_remaining_bytes() / std::min(console.fetch.max_rate, capacity / console.fetch.weight);
  const double horizon_s = console.deadline_s - now_s;
  const double laxity_s = horizon_s - service_time_s - kRampSeconds;
  console.is_urgent =
      laxity_s <= (console.is_urgent ? kMinWaitSeconds + (kUrgencyHysteresis * horizon_s) : 0);
  const bool is_served = console.status.state == ServiceState::kServed;
  return {&console, service_time_s, laxity_s, horizon_s * (is_served ? kServedHorizonFactor : 1)};
}

/// Returns the mean goodput of the consoles, weighted by goodput. It is near that of the ones that the port
/// limits.
double compute_served_level(std::span<const Turn> turns) {
  double sum = 1;
  double square_sum = 0;
  for (const Turn& turn : turns) {
    sum += turn.console->mean_goodput;
    square_sum += turn.console->mean_goodput * turn.console->mean_goodput;
  }
  return square_sum / sum;
}

double estimate_demand_rate(TimePoint now, const Console& console, double served_level) {
  const double max_rate = kMaxLevelRatio * console.mean_goodput;
  const bool has_other_limit = now >= console.admission_time + kSettlingTime && max_rate < served_level;
  return has_other_limit ? std::min(console.demand_rate, max_rate) : console.demand_rate;
}

Duration to_service_duration(double duration_s) {
  return from_seconds(std::min(duration_s, to_seconds(kMaxServiceDuration)));
}

}  // namespace

void admit_consoles(TimePoint now, const AdmissionLimits& limits, ConsoleTable& table) {
  std::vector<Turn> turns;
  for (auto& [fetch_id, console] : table.get_consoles()) {
    if (console.face_count > 0)
      turns.push_back(make_turn(to_seconds(now.time_since_epoch()), limits.capacity, console));
  }
  std::ranges::stable_sort(turns, {}, &Turn::get_order);
  const double served_level = compute_served_level(turns);
  double free_rate = limits.admitted_rate;
  double idle_path_rate = kIdlePathFraction * limits.capacity;
  double served_bytes = 0;
  double waiting_bytes = 0;
  for (const Turn& turn : turns) {
    Console& console = *turn.console;
    const double port_bytes = console.fetch.weight * console.get_remaining_bytes();
    double& budget = console.demand.is_path_idle && idle_path_rate > 0 ? idle_path_rate : free_rate;
    if (console.is_urgent || budget > 0) {
      if (console.status.state != ServiceState::kServed) console.admission_time = now;
      // Its successor starts while it finishes.
      if (turn.service_time_s > kRampSeconds) budget -= estimate_demand_rate(now, console, served_level);
      served_bytes += port_bytes;
      console.status = {ServiceState::kServed, {}, to_service_duration(turn.service_time_s)};
      continue;
    }
    // When its turn comes, the served consoles still lack about half of their bytes.
    const double queue_time_s =
        (waiting_bytes + std::min(waiting_bytes, served_bytes / 2) + port_bytes) / limits.capacity;
    const double start_delay_s = std::max(kMinWaitSeconds, std::min(queue_time_s, turn.laxity_s));
    waiting_bytes += port_bytes;
    console.status = {ServiceState::kWaiting, to_service_duration(start_delay_s),
                      to_service_duration(start_delay_s + turn.service_time_s)};
  }
}

}  // namespace rankcast
