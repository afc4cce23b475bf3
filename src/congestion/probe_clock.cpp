#include "congestion/probe_clock.hpp"

#include "wire/probe_schedule.hpp"

namespace rankcast {
namespace {

/// Without it, every node would follow the noise of its neighbors.
constexpr Duration kMinClockStep = 2ms;

/// Along a cycle of links with asymmetric delays, each node can seem behind its predecessor forever. Steps
/// that are shorter than a pause therefore keep this distance.
constexpr Duration kSmallStepInterval = 2 * kProbePeriod;

}  // namespace

ProbeClock::ProbeClock(Duration offset)
    : state_(std::make_shared<SharedState>()), timestamp_offset_(get_probe_offset(offset)) {
  state_->offset = offset;
}

Duration ProbeClock::get_time(TimePoint now) const { return now.time_since_epoch() + state_->offset.load(); }

void ProbeClock::handle_neighbor_time(TimePoint now, Duration neighbor_time, Duration min_rtt) {
  const Duration new_offset = neighbor_time + (min_rtt / 2) - now.time_since_epoch();
  Duration offset = state_->offset;
  const Duration step = new_offset - offset;
  if (step < kMinClockStep || (step < kMaxProbePause && now < state_->next_step_time.load())) return;
  // If another thread wins, the neighbor's next packet repeats the step.
  if (state_->offset.compare_exchange_strong(offset, new_offset))
    state_->next_step_time = now + kSmallStepInterval;
}

Duration ProbeClock::update_timestamp_offset() {
  return timestamp_offset_ += get_probe_offset(state_->offset.load() - timestamp_offset_);
}

}  // namespace rankcast
