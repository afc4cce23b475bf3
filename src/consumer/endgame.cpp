#include "consumer/endgame.hpp"

#include <ranges>

namespace rankcast {
namespace {

// The budget of a content's ranges, which keeps the rank waste of all but the smallest fetches under 0.5%.
constexpr double kWasteFraction = 0.002;
constexpr double kMinWasteSlices = 1;
constexpr double kMaxWasteSlices = 100;

/// The original request can be this much faster than its estimate, which wastes more of the duplicate.
constexpr double kEstimateErrorFactor = 2;

/// A request that is this much slower than its duplicate is duplicated whatever the budget is.
constexpr int kStragglerRatio = 3;
constexpr Duration kStragglerDelay = 150ms;

bool is_in_endgame(const GenerationFetch& fetch) {
  const bool serves_range =
      fetch.is_in_range || std::ranges::any_of(fetch.dependents, &GenerationFetch::is_in_range);
  return serves_range && !fetch.content->has_ranges() && fetch.failure_count == 0;
}

double get_remaining_budget(const ContentFetch& content) {
  const double slice_count = static_cast<double>(content.range_bytes) / kSliceBytes;
  return std::clamp(kWasteFraction * slice_count, kMinWasteSlices, kMaxWasteSlices) -
         content.expected_waste_slices;
}

/// Returns whether the neighbor has sent everything by the time that a new Interest reaches it.
bool is_becoming_idle(const NextHop& hop) {
  return hop.get_transfer_time(hop.outstanding_slices) <= hop.smoothed_rtt;
}

Duration estimate_finish_time(TimePoint now, const OutstandingRequest& request) {
  const NextHop& hop = *request.hop;
  // A hop that has delivered nothing for some time is expected to stay silent as long again.
  const Duration silence = now - std::max(hop.last_slice_time, request.send_time + hop.smoothed_rtt);
  return std::chrono::abs(silence) + hop.get_transfer_time(hop.outstanding_slices) +
         (hop.is_lossy() ? hop.smoothed_rtt : Duration{});
}

/// Returns the slices that only `request` would deliver. They are none while it has a duplicate.
StripeCounts get_exclusive_counts(const OutstandingRequest& request) {
  const GenerationFetch& fetch = *request.fetch;
  StripeCounts counts = fetch.get_ranks();
  for (size_t stripe = 0; stripe < kStripeCount; ++stripe) {
    const int surplus =
        std::max(0, counts[stripe] + fetch.outstanding_counts[stripe] - fetch.full_ranks[stripe]);
    counts[stripe] = static_cast<uint8_t>(std::max(0, request.remaining_counts[stripe] - surplus));
  }
  return counts;
}

std::optional<Duplicate> plan_duplicate(TimePoint now, const RequestTable::Requests& requests, uint64_t tag,
                                        const HopLister& list_hops) {
  const OutstandingRequest& request = requests.at(tag);
  const StripeCounts counts = get_exclusive_counts(request);
  const size_t slice_count = sum_counts(counts);
  if (slice_count == 0) return std::nullopt;
  HopList hops = list_hops(*request.fetch);
  const bool has_closer_hop = std::ranges::any_of(
      hops, [&](const NextHop* hop) { return 2 * hop->get_latency() < request.hop->get_latency(); });
  std::erase_if(hops, [&](const NextHop* hop) {
    // The same hop helps only by doubling a round of repairs, and a request has only one duplicate.
    const bool is_repairing = hop->is_lossy() && request.state == OutstandingRequest::State::kAnswered;
    return !is_becoming_idle(*hop) || has_waiting_request(requests, *request.fetch, hop) ||
           (hop == request.hop && (has_closer_hop || !is_repairing));
  });
  if (hops.empty()) return std::nullopt;
  const auto get_finish_time = [&](const NextHop* hop) {
    return hop->estimate_start_time() + hop->get_transfer_time(slice_count);
  };
  NextHop* hop = std::ranges::min(hops, {}, get_finish_time);
  const Duration finish_time = hop == request.hop ? get_finish_time(hop) : estimate_finish_time(now, request);
  const double speedup = to_seconds(finish_time) / to_seconds(get_finish_time(hop));
  if (speedup < 1) return std::nullopt;
  const double waste_slices =
      static_cast<double>(slice_count) * std::min(1.0, kEstimateErrorFactor / speedup);
  const bool is_straggler = finish_time > (kStragglerRatio * get_finish_time(hop)) + kStragglerDelay;
  if (!is_straggler && waste_slices > get_remaining_budget(*request.fetch->content)) return std::nullopt;
  return Duplicate{request.fetch, hop, counts, waste_slices};
}

}  // namespace

std::optional<Duplicate> select_duplicate(TimePoint now, const RequestTable::Requests& requests,
                                          const HopLister& list_hops) {
  for (const auto& [tag, request] : std::views::reverse(requests)) {
    if (request.kind == RequestKind::kReservation || !is_in_endgame(*request.fetch)) continue;
    if (const auto duplicate = plan_duplicate(now, requests, tag, list_hops)) return duplicate;
  }
  return std::nullopt;
}

}  // namespace rankcast
