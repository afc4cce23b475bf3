// A fluid model of max-min fair sharing of one port. Sizes are content bytes, and rates are bytes per second.
#pragma once

#include <algorithm>
#include <vector>

namespace rankcast {

/// One console's fetch as it would progress under equal sharing.
struct VirtualFetch {
  double max_rate = 0;         ///< Of all links of the console. Positive.
  double weight = 1;           ///< The part of the fetch that crosses this port. Positive.
  double remaining_bytes = 0;  ///< Infinite if the console has declared no size.
  double finish_delay_s = 0;   ///< The result of EqualShareModel::project_finish_delays().
  double share_count = 1;      ///< Equal sharing gives each link a share.

  [[nodiscard]] double get_rate(double fair_rate) const {
    return std::min(share_count * fair_rate, max_rate);
  }
};

class EqualShareModel {
 public:
  /// `fetches` outlive the model. `capacity` is positive.
  EqualShareModel(std::vector<VirtualFetch*> fetches, double capacity);

  /// Returns the rate of the fetches that their own links do not limit, or infinity if there is none.
  [[nodiscard]] double compute_fair_rate() const;

  /// Reduces each remainder by the progress of `duration_s`.
  void advance_time(double duration_s);

  /// Sets `finish_delay_s` of each fetch, on the assumption that no other fetch arrives.
  void project_finish_delays() const;

 private:
  std::vector<VirtualFetch*> fetches_;  // The unfinished ones, by ascending `max_rate` per share.
  double capacity_;
};

}  // namespace rankcast
