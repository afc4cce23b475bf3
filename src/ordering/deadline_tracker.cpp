#include "ordering/deadline_tracker.hpp"

#include <utility>

namespace rankcast {
namespace {

/// Equal shares differ by less than this factor, except in the first seconds of a face.
constexpr double kShareTolerance = 1.25;

/// A console with more shares than this never waits.
constexpr double kMaxShareRatio = 2;

/// A console that has left stays in the model for its lead. Otherwise each finish would advance all
/// deadlines.
void retain_lead(Console& console) {
  console.fetch.remaining_bytes = std::min(console.fetch.remaining_bytes - console.get_remaining_bytes(),
                                           console.delivered_bytes / console.fetch.weight);
  console.status = {};
  console.is_urgent = false;
}

}  // namespace

void DeadlineTracker::update_deadlines(TimePoint now, double interval_s, double capacity,
                                       ConsoleTable& table) {
  std::vector<Console*> new_consoles;
  for (auto& [fetch_id, console] : table.get_consoles()) {
    const bool has_faces = console.face_count > 0;
    if (std::exchange(console.is_in_model, has_faces) == has_faces) continue;
    if (has_faces) {
      console.fetch.remaining_bytes = console.get_remaining_bytes() + console.fetch.remaining_bytes;
      new_consoles.push_back(&console);
    } else {
      retain_lead(console);
    }
  }
  std::erase_if(table.get_consoles(), [](const auto& entry) {
    return entry.second.face_count == 0 && entry.second.fetch.remaining_bytes <= 0;
  });
  std::vector<VirtualFetch*> fetches;
  fetches.reserve(table.get_undeclared_fetches().size() + table.get_consoles().size());
  for (VirtualFetch& fetch : table.get_undeclared_fetches()) fetches.push_back(&fetch);
  for (auto& [fetch_id, console] : table.get_consoles()) fetches.push_back(&console.fetch);
  EqualShareModel model(std::move(fetches), capacity);
  fair_rate_ = model.compute_fair_rate();
  const double now_s = to_seconds(now.time_since_epoch());
  add_to_model(now_s, new_consoles, table.get_consoles().size());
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
void DeadlineTracker::add_to_model(double now_s, std::span<Console* const> consoles,
                                   size_t total_count) const {
  const auto get_rate = [this](const Console* console) {
    return std::min(fair_rate_, console->fetch.max_rate);
  };
  const auto get_debt_bytes = [&](const Console* console) {
    const double credit_bytes = to_seconds(console->demand.age) * get_rate(console);
    return console->fetch.remaining_bytes -
           std::clamp(static_cast<double>(console->demand.total_bytes) - credit_bytes, 0.0,
                      console->fetch.remaining_bytes);
  };
  // A new model, as after a restart, lacks the finished consoles whose leads have caused the debts. Only the
  // differences between the debts can be repaid.
  double debt_sum_bytes = 0;
  double remainder_sum_bytes = 1;
  for (const Console* console : consoles) {
    debt_sum_bytes += console->fetch.weight * get_debt_bytes(console);
    remainder_sum_bytes += console->fetch.weight * (console->fetch.remaining_bytes - get_debt_bytes(console));
  }
  const double scale = consoles.size() == total_count ? 1 + (debt_sum_bytes / remainder_sum_bytes) : 1;
  for (Console* console : consoles) {
    console->fetch.remaining_bytes = scale * (console->fetch.remaining_bytes - get_debt_bytes(console));
    console->deadline_s = now_s + (console->fetch.remaining_bytes / get_rate(console));
  }
}

void DeadlineTracker::record_equal_rates(TimePoint now, ConsoleTable& table) const {
  for (auto& [fetch_id, console] : table.get_consoles()) {
    const double duration_s = kShareTolerance * console.get_remaining_bytes() / (console.mean_goodput + 1);
    console.max_deadline_s = to_seconds(now.time_since_epoch()) +
                             (console.mean_goodput > kMaxShareRatio * fair_rate_ ? 0 : duration_s);
    console.deadline_s = std::min(console.deadline_s, console.max_deadline_s);
  }
}

void DeadlineTracker::reset_model(ConsoleTable& table) {
  std::erase_if(table.get_consoles(), [](const auto& entry) { return entry.second.face_count == 0; });
  for (auto& [fetch_id, console] : table.get_consoles()) {
    console.is_in_model = false;
    console.fetch.remaining_bytes = 0;
  }
}

}  // namespace rankcast
