// Gives each console a deadline: the time at which equal sharing of the port would finish its fetch.
#pragma once

#include "ordering/console_table.hpp"

namespace rankcast {

class DeadlineTracker {
 public:
  /// Advances the model by `interval_s`, at a positive `capacity` in content bytes per second. It removes the
  /// consoles that have no faces, once the model has caught up with them.
  void update_deadlines(TimePoint now, double interval_s, double capacity, ConsoleTable& table);

  /// Call it while nobody waits. A console that then exceeds the fair rate does not cross the bottleneck of
  /// the others, so its deadline must keep that rate.
  void record_equal_rates(TimePoint now, ConsoleTable& table);

  /// Returns whether a face had so many shares, just before record_equal_rates(), that it cannot cross the
  /// bottleneck. It is for the faces that had declared nothing at that time.
  [[nodiscard]] bool bypasses_port(std::optional<double> equal_goodput) const;

  /// Discards the model, and the consoles that have no faces.
  static void reset_model(ConsoleTable& table);

  /// Returns what the model gives a console with a fast link. It is infinite if every link is full.
  [[nodiscard]] double get_fair_rate() const { return fair_rate_; }

 private:
  void add_to_model(double now_s, Console& console) const;

  void limit_deadline(double now_s, double goodput, Console& console) const;

  double fair_rate_ = INFINITY;
  double equal_share_ = INFINITY;  // `fair_rate_` at record_equal_rates().
  TimePoint projection_time_;
};

}  // namespace rankcast
