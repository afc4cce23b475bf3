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

/// Consoles with idle paths may share one link, so trials for at most this fraction of the capacity start at
/// a time.
constexpr double kTrialFraction = 0.25;

// A served console that stays far below its share has another limit than the port, whatever it declares.
constexpr Duration kSettlingTime = 2500ms;
constexpr double kMaxShareRatio = 1.5;

// A rate check delivers about 1 s of a fetch early, which shorter fetches do not repay. A console that only
// asks for its turn leaves before the delay.
constexpr double kMinCheckedServiceSeconds = 60;
constexpr Duration kRateCheckDelay = 10s;

/// A stall must not make the announced finish infinite.
constexpr double kMinCheckedRateFraction = 0.01;

/// In the order of service.
enum class Precedence : uint8_t {
  kUrgent,   ///< It has no laxity, so it is served even above the load.
  kStarted,  ///< It is served already.
  kTrial,    ///< It is served in addition, because its path is idle or its rate is being checked.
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

bool is_served(const Console& console) { return console.status.state == ServiceState::kServed; }

Precedence select_precedence(const Console& console, bool are_idle_paths_rare) {
  if (console.is_urgent) return Precedence::kUrgent;
  if ((are_idle_paths_rare && console.demand.is_path_idle) || console.rate_check == RateCheck::kRunning)
    return Precedence::kTrial;
  return is_served(console) ? Precedence::kStarted : Precedence::kOrdinary;
}

Turn make_turn(TimePoint now, double capacity, bool are_idle_paths_rare, Console& console) {
  const double missing_rate = std::max(0.0, console.demand_rate - console.other_limit);
  const double max_rate =
      std::max(console.fetch.max_rate - missing_rate, kMinCheckedRateFraction * console.fetch.max_rate);
  const double service_time_s =
      console.get_remaining_bytes() / std::min(max_rate, capacity / console.fetch.weight);
  if (console.rate_check == RateCheck::kPending && console.status.state == ServiceState::kWaiting &&
      now >= console.state_time + kRateCheckDelay && service_time_s >= kMinCheckedServiceSeconds &&
      !console.demand.is_background)
    console.rate_check = RateCheck::kRunning;
  const double horizon_s = console.deadline_s - to_seconds(now.time_since_epoch());
  const double laxity_s = horizon_s - service_time_s - kRampSeconds;
  const double max_laxity_s = console.is_urgent ? kMinWaitSeconds + (kUrgencyHysteresis * horizon_s) : 0;
  console.is_urgent = laxity_s <= max_laxity_s || (console.uses_tcp && console.demand.age < kTcpStartTime);
  // The bytes of an unfinished fetch are of no use, so progress moves a console forward at all its routers.
  const double remaining_fraction =
      std::min(1.0, console.get_remaining_bytes() / static_cast<double>(console.demand.total_bytes + 1));
  return {&console, service_time_s, laxity_s, select_precedence(console, are_idle_paths_rare),
          remaining_fraction * horizon_s * (is_served(console) ? kStartedHorizonFactor : 1)};
}

std::vector<Turn> list_turns(TimePoint now, double capacity, bool are_idle_paths_rare,
                             std::span<Console* const> consoles) {
  std::vector<Turn> turns;
  double first_key_s = INFINITY;
  for (Console* console : consoles) {
    const Turn& turn = turns.emplace_back(make_turn(now, capacity, are_idle_paths_rare, *console));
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

bool has_settled(TimePoint now, const Console& console) {
  return is_served(console) && now >= console.state_time + kSettlingTime;
}

void check_rate(TimePoint now, double served_share, Console& console) {
  if (!is_served(console) || console.rate_fraction < 1) return;
  const bool has_other_limit =
      kMaxShareRatio * console.mean_goodput < std::min(console.demand_rate, served_share);
  if (has_other_limit && !has_settled(now, console)) return;
  console.rate_check = RateCheck::kDone;
  console.other_limit = has_other_limit ? console.mean_goodput : INFINITY;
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

double compute_share(std::vector<VirtualFetch>& fetches, double capacity, double min_share) {
  if (capacity <= min_share) return min_share;
  std::vector<VirtualFetch*> pointers;
  pointers.reserve(fetches.size());
  for (VirtualFetch& fetch : fetches) pointers.push_back(&fetch);
  return std::clamp(EqualShareModel(std::move(pointers), capacity).compute_fair_rate(), min_share, capacity);
}

}  // namespace

double admit_consoles(TimePoint now, const AdmissionLimits& limits, ConsoleTable& table) {
  const std::vector<Console*> consoles = table.list_connected_consoles();
  const auto has_idle_path = [](const Console* console) { return console->demand.is_path_idle; };
  const bool are_idle_paths_rare = 2 * std::ranges::count_if(consoles, has_idle_path) <= std::ssize(consoles);
  const std::vector<Turn> turns = list_turns(now, limits.capacity, are_idle_paths_rare, consoles);
  double unserved_rate = 0;
  for (const VirtualFetch& fetch : table.get_undeclared_fetches())
    unserved_rate += std::min(fetch.max_rate, limits.fair_rate);
  double free_rate = limits.admitted_rate - unserved_rate;
  double trial_rate = kTrialFraction * limits.capacity;
  // Either the port builds no queue, like a policer, or it has grown. Only more demand shows which.
  if (!are_idle_paths_rare) free_rate += trial_rate;
  double served_bytes = 0;
  std::vector<VirtualFetch> served_fetches;
  std::vector<Turn> waiting_turns;
  for (const Turn& turn : turns) {
    Console& console = *turn.console;
    check_rate(now, limits.served_share, console);
    const double demand_rate = std::min(console.demand_rate, kMaxShareRatio * console.other_limit);
    const bool is_trial = turn.precedence == Precedence::kTrial;
    // A console that is about to finish declares no demand, so that its successor starts in time.
    const bool is_additional = (turn.precedence == Precedence::kUrgent && !console.demand.is_background) ||
                               (is_served(console) && (is_trial || demand_rate == 0)) ||
                               (is_trial && trial_rate > 0);
    if (!is_additional && free_rate <= 0) {
      if (console.status.state != ServiceState::kWaiting) console.state_time = now;
      waiting_turns.push_back(turn);
      unserved_rate += std::min(console.goodput, limits.fair_rate);  // Its last requests are still answered.
      continue;
    }
    if (is_trial && !has_settled(now, console)) trial_rate -= demand_rate;
    if (!is_served(console)) console.state_time = now;
    console.rate_fraction =
        is_additional || demand_rate <= free_rate ? 1 : std::max(kMinRateFraction, free_rate / demand_rate);
    console.status = {ServiceState::kServed, {}, to_service_duration(turn.service_time_s)};
    free_rate -= demand_rate;
    served_bytes += console.fetch.weight * console.get_remaining_bytes();
    served_fetches.push_back({1 + (console.rate_fraction * demand_rate), 1, INFINITY});
  }
  announce_waits(waiting_turns, served_bytes, limits.capacity);
  return compute_share(served_fetches, limits.capacity - unserved_rate, limits.fair_rate);
}

}  // namespace rankcast
