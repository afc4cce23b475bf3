// Limits a new flow that may join a full link. Start-up would take many shares there, because the other flows
// yield as soon as the queue grows.
#pragma once

#include "congestion/path_model.hpp"
#include "congestion/path_sampler.hpp"

namespace rankcast {

/// The limit comes from the sender's hint. It ends when the path turns out to be idle, and otherwise at the
/// first baseline, so the other flows of the sender cannot slow an unrelated flow for longer than that.
class JoiningLimit {
 public:
  void add_sample(const PathSample& sample, const PathModel& model);
  void finish_joining() { is_joining_ = false; }

  [[nodiscard]] bool is_joining() const { return is_joining_; }

  /// Is infinite after joining, and without a hint.
  [[nodiscard]] double compute_limit_pps(const PathModel& model) const;

 private:
  bool is_joining_ = true;
  double age_s_ = 0;
  double burst_count_ = 0;
  double min_delay_s_ = INFINITY;
  double max_delay_s_ = -INFINITY;
};

}  // namespace rankcast
