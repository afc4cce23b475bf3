#include "ordering/deadline_tracker.hpp"

#include <utility>

namespace rankcast {
namespace {

/// Equal shares differ by less than this factor, except in the first seconds of a face.
constexpr double kShareTolerance = 1.25;

/// The same in those seconds.
constexpr double kStartShareTolerance = 2;

/// The model's speed corrects a backlog that is down to this fraction of the real one, or up to the inverse.
constexpr double kMinBacklogRatio = 0.8;

/// Equal sharing gives each link a share, or its own rate if that is lower.
double compute_share_count(const Console& console, double fair_rate) {
  const double other_rate = to_byte_rate(console.demand.face_rate_bps) - console.max_face_rate;
  return 1 + std::clamp(other_rate / fair_rate, 0.0, static_cast<double>(console.face_count - 1));
}

/// A console that yields to the others crosses their bottleneck after all, unless its own link has slowed.
void verify_bypass(Console& console) {
  if (!std::isfinite(console.max_deadline_s) || console.shown.unlimited_count < kSamplesPerPeriod ||
      kShareTolerance * console.shown.goodputs.get_mean() >= console.bypass_goodput)
    return;
  console.max_deadline_s = INFINITY;
  console.needs_bypass_check = true;
}

/// A console that has left stays in the model for its lead. Otherwise each finish would advance all
/// deadlines.
void retain_lead(Console& console) {
  console.fetch.remaining_bytes = std::min(console.fetch.remaining_bytes - console.get_remaining_bytes(),
                                           console.delivered_bytes / console.fetch.weight);
  console.status = {};
  console.is_urgent = false;
}

/// What equal sharing would have given a console, beyond what it has received.
double get_debt_bytes(const Console& console) {
  return console.face_count > 0 ? std::max(0.0, console.get_remaining_bytes() - console.fetch.remaining_bytes)
                                : 0;
}

/// Returns the multiple of the capacity at which the model ends when the port does. Otherwise idle time would
/// make all deadlines unattainable. After a restart or the failure of another router, the consoles have debts
/// that no lead at this router offsets, so it first cancels an equal fraction of each debt.
double reconcile_backlogs(ConsoleTable& table) {
  double model_bytes = 1;
  double real_bytes = 1;
  double debt_bytes = 1;
  for (const auto& [fetch_id, console] : table.get_consoles()) {
    model_bytes += console.fetch.weight * console.fetch.remaining_bytes;
    if (console.face_count > 0) real_bytes += console.fetch.weight * console.get_remaining_bytes();
    debt_bytes += console.fetch.weight * get_debt_bytes(console);
  }
  if (const double missing_bytes = (kMinBacklogRatio * real_bytes) - model_bytes; missing_bytes > 0) {
    for (auto& [fetch_id, console] : table.get_consoles())
      console.fetch.remaining_bytes += missing_bytes / debt_bytes * get_debt_bytes(console);
  }
  return std::clamp(model_bytes / real_bytes, kMinBacklogRatio, 1 / kMinBacklogRatio);
}

}  // namespace

void DeadlineTracker::update_deadlines(TimePoint now, double interval_s, double capacity,
                                       ConsoleTable& table) {
  for (auto& [fetch_id, console] : table.get_consoles()) {
    if (console.face_count == 0 && std::exchange(console.is_in_model, false)) retain_lead(console);
  }
  table.remove_disconnected_consoles(
      [](const Console& console) { return console.fetch.remaining_bytes > 0; });
  std::vector<Console*> new_consoles;
  for (auto& [fetch_id, console] : table.get_consoles()) {
    if (console.face_count == 0) continue;
    verify_bypass(console);
    console.fetch.share_count = compute_share_count(console, fair_rate_);
    if (std::exchange(console.is_in_model, true)) continue;
    console.fetch.remaining_bytes += console.get_remaining_bytes();
    new_consoles.push_back(&console);
  }
  std::vector<VirtualFetch*> fetches;
  fetches.reserve(table.get_undeclared_fetches().size() + table.get_consoles().size());
  for (VirtualFetch& fetch : table.get_undeclared_fetches()) fetches.push_back(&fetch);
  for (auto& [fetch_id, console] : table.get_consoles()) fetches.push_back(&console.fetch);
  fair_rate_ = EqualShareModel(fetches, capacity).compute_fair_rate();
  const double now_s = to_seconds(now.time_since_epoch());
  for (Console* console : new_consoles) add_to_model(now_s, *console);
  EqualShareModel model(std::move(fetches), capacity * reconcile_backlogs(table));
  model.advance_time(interval_s);
  if (now < projection_time_ + kProbePeriod) return;
  projection_time_ = now;
  model.project_finish_delays();
  for (auto& [fetch_id, console] : table.get_consoles()) {
    // A smaller declaration can finish a fetch in the model before its deadline.
    console.deadline_s = console.fetch.remaining_bytes > 0
                             ? std::min(console.max_deadline_s, now_s + console.fetch.finish_delay_s)
                             : std::min(console.deadline_s, now_s);
  }
}

// The order follows the start of the fetch, so neither a slow handshake nor a change of router costs a turn.
void DeadlineTracker::add_to_model(double now_s, Console& console) const {
  const double rate = console.fetch.get_rate(fair_rate_);
  const double credit_bytes = to_seconds(console.demand.age) * rate;
  console.fetch.remaining_bytes = std::clamp(static_cast<double>(console.demand.total_bytes) - credit_bytes,
                                             0.0, console.fetch.remaining_bytes);
  console.deadline_s = now_s + (console.fetch.remaining_bytes / rate);
  if (console.equal_goodput)
    limit_deadline(now_s, bypasses_port(console.equal_goodput) ? *console.equal_goodput : 0, console);
}

void DeadlineTracker::limit_deadline(double now_s, double goodput, Console& console) const {
  console.max_deadline_s = INFINITY;
  console.needs_bypass_check = false;
  if (goodput <= kShareTolerance * console.fetch.share_count * equal_share_) return;
  // A console that is below its own rate may only be yielding to consoles that have just arrived.
  const bool fills_link = kShareTolerance * goodput > console.fetch.max_rate;
  console.max_deadline_s =
      now_s + (fills_link ? 0 : kShareTolerance * console.get_remaining_bytes() / goodput);
  console.bypass_goodput = goodput;
  console.deadline_s = std::min(console.deadline_s, console.max_deadline_s);
}

void DeadlineTracker::record_equal_rates(TimePoint now, ConsoleTable& table) {
  equal_share_ = fair_rate_;
  for (auto& [fetch_id, console] : table.get_consoles())
    limit_deadline(to_seconds(now.time_since_epoch()), console.mean_goodput, console);
}

bool DeadlineTracker::bypasses_port(std::optional<double> equal_goodput) const {
  return equal_goodput > kStartShareTolerance * equal_share_;
}

void DeadlineTracker::reset_model(ConsoleTable& table) {
  table.remove_disconnected_consoles([](const Console&) { return false; });
  for (auto& [fetch_id, console] : table.get_consoles()) {
    console.is_in_model = false;
    console.fetch.remaining_bytes = 0;
  }
}

}  // namespace rankcast
