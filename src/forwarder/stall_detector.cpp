#include "forwarder/stall_detector.hpp"

namespace rankcast {
namespace {

/// One generation in two periods is 1 Mbit/s, so the priority does not affect the shares of faster consoles.
constexpr Duration kScanPeriod = 1s;

}  // namespace

std::vector<GenerationKey> StallDetector::find_stalled_misses(TimePoint now) {
  std::vector<GenerationKey> keys;
  if (now < next_scan_time_) return keys;
  next_scan_time_ = now + kScanPeriod;
  const auto previous_counts = std::exchange(period_counts_, {});
  for (const Demand* demand : pit_->list_oldest_demands()) {
    if (!demand->client_address) continue;
    const auto previous = previous_counts.find(demand->id);
    const size_t period_count = previous == previous_counts.end() ? 0 : previous->second + 1;
    period_counts_[demand->id] = period_count;
    // A console that moves requests between its faces would otherwise gain a further priority with each move.
    if (period_count >= pit_->get_face_count(*demand->client_address) &&
        !pit_->has_expedited_demand(demand->id.face))
      keys.push_back(demand->interest.key);
  }
  return keys;
}

}  // namespace rankcast
