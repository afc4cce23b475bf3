#include "ordering/service_order.hpp"

#include <utility>

namespace rankcast {
namespace {

/// The time in which an admitted console reaches its rate.
constexpr double kRampSeconds = 0.5;

/// A shorter wait does not repay its messages and its restart.
constexpr double kMinWaitSeconds = 2;

/// Over TCP, a console declares only its recent goodput. It is served for this long, so that this can grow.
constexpr Duration kTcpStartTime = 6s;

// Fractions of the time until the deadline. Without them, errors of the estimates would swap consoles.
constexpr double kUrgencyHysteresis = 0.05;
constexpr double kStartedHorizonFactor = 0.6;

/// The last admitted console gets at least this fraction of its demand, so that its requests do not stall.
constexpr double kMinRateFraction = 0.2;

/// If most paths are idle, the load rises by this fraction of the capacity.
constexpr double kIdlePathLoad = 0.25;

// Trials and checks for at most this fraction of the capacity start at a time. They show their result within
// this duration.
constexpr double kTrialFraction = 0.8;
constexpr Duration kTrialDuration = 1300ms;

/// If a console can receive no more than it has shown, it is late by at most this fraction of its fair time.
constexpr double kMaxLateness = 0.15;

// A check ends when the shown rate lets the console wait for the first fraction of the time until its
// deadline. After kTrialDuration, the second suffices.
constexpr double kCheckedLaxityFraction = 0.5;
constexpr double kMinCheckedLaxityFraction = 0.15;

/// A console that has shown this fraction of its demand has confirmed it.
constexpr double kConfirmedDemandFraction = 0.9;

// A console that only asks for its turn must not be served, so its check follows a wait. That of a new fetch
// starts at once, because its requests would be answered during that wait anyway.
constexpr Duration kCheckDelay = 1s;
constexpr Duration kMaxNewFetchAge = 6s;

/// A console with less than this fraction of the capacity cannot show a bypass in the goodput of the port.
constexpr double kMinBypassFraction = 0.06;

/// In the order of service.
enum class Precedence : uint8_t {
  kUrgent,   ///< It has no laxity, so it is served even above the load.
  kChecked,  ///< It is served ahead of its turn, to show its rate.
  kStarted,  ///< It is served already.
  kTrial,    ///< It is served in addition, because its path may not cross the bottleneck.
  kOrdinary,
};

struct Turn {
  Console* console = nullptr;
  double service_time_s = 0;
  double laxity_s = 0;  ///< How long it can wait and still meet its deadline.
  Precedence precedence = Precedence::kOrdinary;
  double sort_key_s = 0;

  [[nodiscard]] auto get_order() const {
    return std::tuple(console->demand.is_background, precedence, sort_key_s);
  }
};

Precedence select_precedence(const Console& console, bool are_idle_paths_rare) {
  if (console.is_urgent) return Precedence::kUrgent;
  if (console.needs_check) return console.needs_bypass_check ? Precedence::kTrial : Precedence::kChecked;
  if (are_idle_paths_rare && console.demand.is_path_idle) return Precedence::kTrial;
  return console.is_served() ? Precedence::kStarted : Precedence::kOrdinary;
}

bool has_settled(TimePoint now, const Console& console) {
  return console.is_served() && now > console.state_time + kTrialDuration;
}

/// Returns what the console takes of the port if it is served, by its measured rate where that is known.
double estimate_demand_rate(const Console& console) {
  const double limit =
      std::min(console.shown.limit, console.shown.is_maximum ? console.shown.rate : INFINITY);
  return std::min(console.demand_rate, std::max(limit, console.mean_goodput));
}

/// Returns the laxity if the console can receive no more than it has shown, or than its equal share.
double compute_shown_laxity(double horizon_s, double fair_rate, const Console& console) {
  const VirtualFetch& fetch = console.fetch;
  const double equal_rate = std::isfinite(console.shown.limit) ? 0 : fetch.weight * fetch.get_rate(fair_rate);
  return horizon_s -
         (fetch.weight * console.get_remaining_bytes() / std::max({console.shown.rate, equal_rate, 1.0}));
}

void update_check(TimePoint now, double horizon_s, double shown_laxity_s, Console& console) {
  const bool is_unconfirmed = console.shown.rate < kConfirmedDemandFraction * console.demand_rate;
  if (!console.needs_check) {
    const bool may_start = console.status.state == ServiceState::kWaiting
                               ? now > console.state_time + kCheckDelay
                               : !console.is_served() && console.demand.age < kMaxNewFetchAge;
    console.needs_check = may_start && !console.demand.is_background &&
                          (console.needs_bypass_check || (is_unconfirmed && shown_laxity_s < 0));
  } else if (console.is_served()) {
    const double fraction = has_settled(now, console) ? kMinCheckedLaxityFraction : kCheckedLaxityFraction;
    console.needs_check =
        console.needs_bypass_check ||
        (is_unconfirmed && !std::isfinite(console.shown.limit) && shown_laxity_s < fraction * horizon_s);
  }
}

/// `max_port_rate` is what the port can give to one more console.
Turn make_turn(TimePoint now, const AdmissionLimits& limits, double max_port_rate, bool are_idle_paths_rare,
               Console& console) {
  const double service_time_s =
      console.get_remaining_bytes() / std::min(console.fetch.max_rate, max_port_rate / console.fetch.weight);
  const double horizon_s = console.deadline_s - to_seconds(now.time_since_epoch());
  const double shown_laxity_s = compute_shown_laxity(horizon_s, limits.fair_rate, console);
  if ((console.needs_check && has_settled(now, console)) ||
      console.demand_rate < kMinBypassFraction * limits.capacity)
    console.needs_bypass_check = false;
  update_check(now, horizon_s, shown_laxity_s, console);
  const double laxity_s = horizon_s - service_time_s - kRampSeconds;
  const double max_laxity_s = console.is_urgent ? kMinWaitSeconds + (kUrgencyHysteresis * horizon_s) : 0;
  console.is_urgent = laxity_s <= max_laxity_s ||
                      shown_laxity_s <= -kMaxLateness * (to_seconds(console.demand.age) + horizon_s) ||
                      (console.uses_tcp && console.demand.age < kTcpStartTime);
  // The bytes of an unfinished fetch are of no use, so progress moves a console forward at all its routers.
  const double remaining_fraction =
      std::min(1.0, console.get_remaining_bytes() / static_cast<double>(console.demand.total_bytes + 1));
  return {&console, service_time_s, laxity_s, select_precedence(console, are_idle_paths_rare),
          remaining_fraction * horizon_s * (console.is_served() ? kStartedHorizonFactor : 1)};
}

double compute_share(std::vector<VirtualFetch>& fetches, double capacity, double min_share) {
  if (capacity <= min_share) return min_share;
  std::vector<VirtualFetch*> pointers;
  pointers.reserve(fetches.size());
  for (VirtualFetch& fetch : fetches) pointers.push_back(&fetch);
  return std::clamp(EqualShareModel(std::move(pointers), capacity).compute_fair_rate(), min_share, capacity);
}

/// Returns the share of one more console beside those that cannot wait.
double compute_urgent_share(TimePoint now, const AdmissionLimits& limits,
                            std::span<Console* const> consoles) {
  std::vector<VirtualFetch> fetches{{limits.capacity, 1, INFINITY}};
  for (const Console* console : consoles) {
    if ((console->is_urgent || console->needs_check) && has_settled(now, *console))
      fetches.push_back({1 + std::min(console->demand_rate, console->shown.rate), 1, INFINITY});
  }
  return std::min(limits.capacity, compute_share(fetches, limits.capacity, limits.fair_rate));
}

std::vector<Turn> list_turns(TimePoint now, const AdmissionLimits& limits, bool are_idle_paths_rare,
                             std::span<Console* const> consoles) {
  const double urgent_share = compute_urgent_share(now, limits, consoles);
  std::vector<Turn> turns;
  double first_key_s = INFINITY;
  for (Console* console : consoles) {
    const Turn& turn =
        turns.emplace_back(make_turn(now, limits, urgent_share, are_idle_paths_rare, *console));
    if (turn.precedence == Precedence::kOrdinary) first_key_s = std::min(first_key_s, turn.sort_key_s);
  }
  // A much earlier deadline, such as that of a small fetch, preempts a console that has laxity.
  for (Turn& turn : turns) {
    if (turn.precedence == Precedence::kStarted && turn.sort_key_s > first_key_s)
      turn.precedence = Precedence::kOrdinary;
  }
  std::ranges::stable_sort(turns, {}, &Turn::get_order);
  return turns;
}

Duration to_service_duration(double duration_s) {
  return from_seconds(std::min(duration_s, to_seconds(kMaxServiceDuration)));
}

/// Sets the status of the consoles that are not admitted. `served_bytes` is the backlog of the others.
void announce_waits(std::span<const Turn> turns, double served_bytes, double capacity) {
  double waiting_bytes = 0;
  for (const Turn& turn : turns) {
    const double port_bytes = turn.console->fetch.weight * turn.console->get_remaining_bytes();
    // When its turn comes, the served consoles still lack about half of their bytes.
    const double queue_time_s =
        (waiting_bytes + std::min(waiting_bytes, served_bytes / 2) + port_bytes) / capacity;
    const double max_delay_s = turn.console->demand.is_background ? INFINITY : turn.laxity_s;
    const double start_delay_s = std::max(kMinWaitSeconds, std::min(queue_time_s, max_delay_s));
    waiting_bytes += port_bytes;
    turn.console->status = {ServiceState::kWaiting, to_service_duration(start_delay_s),
                            to_service_duration(start_delay_s + turn.service_time_s)};
  }
}

}  // namespace

double admit_consoles(TimePoint now, const AdmissionLimits& limits, ConsoleTable& table) {
  const std::vector<Console*> consoles = table.list_connected_consoles();
  const auto has_idle_path = [](const Console* console) { return console->demand.is_path_idle; };
  const bool are_idle_paths_rare = 2 * std::ranges::count_if(consoles, has_idle_path) <= std::ssize(consoles);
  const std::vector<Turn> turns = list_turns(now, limits, are_idle_paths_rare, consoles);
  double unserved_rate = 0;
  for (const VirtualFetch& fetch : table.get_undeclared_fetches())
    unserved_rate += std::min(fetch.max_rate, limits.fair_rate);
  double free_rate = limits.admitted_rate - unserved_rate;
  double trial_rate = kTrialFraction * limits.capacity;
  // Either the port builds no queue, like a policer, or it has grown. Only more demand shows which.
  if (!are_idle_paths_rare) free_rate += kIdlePathLoad * limits.capacity;
  double served_bytes = 0;
  std::vector<VirtualFetch> served_fetches;
  std::vector<Turn> waiting_turns;
  for (const Turn& turn : turns) {
    Console& console = *turn.console;
    const double demand_rate = estimate_demand_rate(console);
    const bool is_trial = turn.precedence == Precedence::kTrial || turn.precedence == Precedence::kChecked;
    // A console that is about to finish declares no demand, so that its successor starts in time.
    const bool is_additional = (turn.precedence == Precedence::kUrgent && !console.demand.is_background) ||
                               (console.is_served() && (is_trial || demand_rate == 0)) ||
                               (is_trial && trial_rate > 0);
    if (!is_additional && (free_rate <= 0 || turn.precedence == Precedence::kChecked)) {
      if (console.status.state != ServiceState::kWaiting) console.state_time = now;
      waiting_turns.push_back(turn);
      unserved_rate += std::min(console.goodput, limits.fair_rate);  // Its last requests are still answered.
      continue;
    }
    if (is_trial && !has_settled(now, console)) trial_rate -= demand_rate;
    if (!console.is_served()) console.state_time = now;
    console.rate_fraction = is_additional || demand_rate <= free_rate
                                ? 1
                                : std::max(kMinRateFraction, free_rate / console.demand_rate);
    console.status = {ServiceState::kServed, {}, to_service_duration(turn.service_time_s)};
    free_rate -= demand_rate;
    served_bytes += console.fetch.weight * console.get_remaining_bytes();
    served_fetches.push_back(
        {1 + std::min(console.rate_fraction * console.demand_rate, demand_rate), 1, INFINITY});
  }
  announce_waits(waiting_turns, served_bytes, limits.capacity);
  return compute_share(served_fetches, limits.capacity - unserved_rate, limits.fair_rate);
}

}  // namespace rankcast
