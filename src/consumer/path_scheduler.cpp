#include "consumer/path_scheduler.hpp"

#include <ranges>
#include <utility>

namespace rankcast {
namespace {

// Interests travel with the feedback for about 24 slices, and a loss burst drops many such packets in a row.
constexpr size_t kLossMarginSlices = 250;
constexpr Duration kMaxLossMargin = 1s;

// A longer wait means that the neighbor's upstream is the bottleneck, which a larger window does not relieve.
constexpr Duration kMaxCoveredWait = 1500ms;
constexpr size_t kMinWindowSlices = 2 * kStripeCount;
constexpr double kSpareUtilization = 0.75;
constexpr Duration kMinMoveGain = 15ms;

// A window holds less, so a longer queue for a link means that its rate has collapsed.
constexpr Duration kMaxLinkQueueTime = 4s;

// A longer wait means that the neighbor's upstream has no spare capacity, however idle the link to it is.
constexpr Duration kMaxWaitForFilling = 300ms;

// In start-up the rate is only a lower bound, and grows towards the link rate up to 6 times per round trip.
Duration estimate_queue_time(const NextHop& hop, size_t slice_count) {
  const double max_gain = hop.link.is_in_startup ? 6 : 1;
  return from_seconds(to_seconds(hop.get_transfer_time(slice_count)) /
                      std::clamp(hop.link.link_rate_pps / hop.get_rate_pps(), 1.0, max_gain));
}

// Gives each piece, one slice of every stripe that still needs one, to the assignment that `select` returns.
template <class Select>
std::vector<Assignment> assign_pieces(HopSpan hops, const StripeCounts& counts, Select select) {
  std::vector<Assignment> assignments;
  for (NextHop* hop : hops) assignments.push_back({hop, {}});
  for (uint8_t piece = 0; piece < std::ranges::max(counts); ++piece) {
    Assignment& assignment = select(assignments);
    for (size_t stripe = 0; stripe < kStripeCount; ++stripe)
      assignment.counts[stripe] += counts[stripe] > piece ? 1 : 0;
  }
  std::erase_if(assignments, [](const Assignment& assignment) { return sum_counts(assignment.counts) == 0; });
  return assignments;
}

bool is_request_stuck(TimePoint now, const OutstandingRequest& request, Duration finish_time) {
  const NextHop& source = *request.hop;
  // An estimate that follows a collapse of the rate explains any time, so no request becomes overdue.
  const bool has_rate_collapsed = kMaxRateEstimateError * source.get_rate_pps() < request.initial_rate_pps;
  const Duration max_finish_time =
      has_rate_collapsed ? std::min(source.get_reply_timeout(), kMaxLinkQueueTime) : kMaxLinkQueueTime;
  return request.get_overdue_time(now) > Duration{} ||
         (request.state == OutstandingRequest::State::kAnswered && finish_time > max_finish_time);
}

// Returns when `target` would send the first slice of `request`, or nullopt if it cannot take the request.
std::optional<Duration> estimate_start_after_move(TimePoint now, const OutstandingRequest& request,
                                                  const NextHop& target, size_t moving_slices,
                                                  bool is_stuck) {
  const NextHop& source = *request.hop;
  // A scarce target would spend its upstream on a second copy, for a generation that nothing waits for yet.
  const ContentFetch& content = *request.fetch->content;
  const GenerationSet* available = content.find_available_set(target.face_id);
  if (available != nullptr && !(is_stuck && available->contains(request.fetch->key.index)) &&
      !content.unordered_generations.is_empty() &&
      request.get_wait(now) < kMaxLinkQueueTime + target.get_latency())
    return std::nullopt;
  if (request.state == OutstandingRequest::State::kWaiting) {
    // The target has answered a reservation. The requests that fill its window may all be waiting.
    if (request.fetch->move_count > 0 && request.fetch->is_ready_at(target))
      return source.smoothed_rtt + target.estimate_start_time(RequestPriority::kUrgent, target.smoothed_rtt);
    if (target.node_id == source.node_id) return std::nullopt;
  }
  // New generations refill a busy window at once, so a stuck request would never find it open.
  if (!is_stuck && target.outstanding_slices + moving_slices >= target.window_slices) return std::nullopt;
  // The wait counts twice, because upstream repairs alone can double it, and a move between equally slow
  // hops starts it again.
  const bool is_cached =
      available != nullptr && content.sources.at(target.face_id).cached.contains(request.fetch->key.index);
  const Duration latency = is_cached || request.fetch->is_ready_at(target)
                               ? target.smoothed_rtt
                               : target.get_latency() + target.mean_wait;
  return target.estimate_start_time(RequestPriority::kNormal, source.smoothed_rtt + latency);
}

}  // namespace

bool has_waiting_request(const RequestTable::Requests& requests, const GenerationFetch& fetch,
                         const NextHop* hop) {
  return std::ranges::any_of(fetch.request_tags, [&](uint64_t tag) {
    const OutstandingRequest& request = requests.at(tag);
    return request.hop == hop && request.kind == RequestKind::kDemand &&
           (request.state == OutstandingRequest::State::kWaiting || request.is_cancelled);
  });
}

size_t compute_request_window(const NextHop& hop) {
  if (hop.is_impaired) return kMinWindowSlices;
  const Duration loss_margin =
      hop.is_lossy() ? std::min(hop.get_transfer_time(kLossMarginSlices), kMaxLossMargin) : Duration{};
  const Duration covered_time =
      (hop.smoothed_rtt * (hop.link.is_in_startup ? 8 : 3) / 2) + kWindowMargin + loss_margin +
      hop.link.delivery_pause +
      std::min(std::max(hop.mean_wait, hop.upstream_delay) * 3 / 2, kMaxCoveredWait);
  return std::max(kMinWindowSlices, static_cast<size_t>(hop.get_rate_pps() * to_seconds(covered_time)));
}

Duration estimate_delivery_time(HopSpan hops, size_t generation_count) {
  Duration start_time = Duration::max();
  double total_rate_pps = 0;
  for (const NextHop* hop : hops) {
    // In start-up the estimated rate is only a lower bound.
    if (hop->link.is_in_startup) return hop->get_latency();
    start_time = std::min(start_time, hop->estimate_start_time());
    total_rate_pps += hop->get_rate_pps();
  }
  return start_time + from_seconds(static_cast<double>(generation_count * kGenerationSize * kStripeCount) /
                                   total_rate_pps);
}

void remove_late_hops(HopList& hops, size_t unstarted_slices) {
  const auto get_start_time_s = [](const NextHop* hop) { return to_seconds(hop->estimate_start_time()); };
  while (hops.size() > 1) {
    const auto latest = std::ranges::max_element(hops, {}, get_start_time_s);
    const double first_piece_time_s =
        get_start_time_s(*latest) + to_seconds((*latest)->get_transfer_time(kStripeCount));
    double earlier_slices = 0;
    for (const NextHop* hop : hops) {
      if (hop != *latest)
        earlier_slices += hop->get_rate_pps() * (first_piece_time_s - get_start_time_s(hop));
    }
    if (earlier_slices < static_cast<double>(unstarted_slices)) return;
    hops.erase(latest);
  }
}

HopList select_hops_for_new_generation(HopList hops, size_t max_active_generations) {
  if (std::ranges::none_of(hops, &NextHop::has_open_window)) return {};
  double total_rate = 0;
  for (const NextHop* hop : hops) total_rate += hop->get_rate_pps();
  const auto buffer_slices = static_cast<double>(max_active_generations * kGenerationSize * kStripeCount);
  const auto get_throughput_alone = [&](const NextHop* hop) {
    return std::min(hop->get_rate_pps(), buffer_slices / (4 * to_seconds(hop->get_latency() + 1us)));
  };
  // The round trip of the main hop is no lag, even beside a slow hop that is much closer.
  const Duration best_latency = std::max(std::ranges::max(hops, {}, get_throughput_alone)->smoothed_rtt,
                                         std::ranges::min(hops, {}, &NextHop::get_latency)->get_latency());
  // A share of every generation on a hop with a long latency would occupy all decoders. Such a hop gets a few
  // whole generations instead.
  const Duration buffer_time = from_seconds(buffer_slices / total_rate);
  const Duration max_latency = std::max(buffer_time / 4, (2 * best_latency) + kWindowMargin);
  const auto is_lagging = [max_latency](const NextHop* hop) { return hop->get_latency() > max_latency; };
  for (NextHop* hop : hops) {
    if (is_lagging(hop) && hop->has_open_window() && 4 * hop->request_count < max_active_generations)
      return {hop};
  }
  std::erase_if(hops, is_lagging);
  if (std::ranges::none_of(hops, &NextHop::has_open_window)) return {};
  return hops;
}

// Rejected demand occupies no window. Each retry during an outage would otherwise start another generation,
// and all of them would be requested at once when the route returns.
bool can_take_generation(const ContentFetch& content, HopSpan hops) {
  return !hops.empty() &&
         (content.active_count == 0 || !std::ranges::all_of(hops, &NextHop::is_rejecting_content));
}

bool has_spare_capacity(HopSpan hops) {
  double spare_slices = 0;
  for (const NextHop* hop : hops) {
    if (hop->link.is_in_startup) return true;
    // By Little's law, a saturated hop has at least rate x latency slices outstanding.
    spare_slices +=
        (kSpareUtilization * hop->get_rate_pps() * to_seconds(hop->min_rtt + hop->mean_wait + 10ms)) -
        static_cast<double>(hop->outstanding_slices);
  }
  return spare_slices > 0;
}

bool can_fill_generations(HopSpan hops) {
  return has_spare_capacity(hops) && std::ranges::all_of(hops, [](const NextHop* hop) {
           return hop->get_upstream_wait() < kMaxWaitForFilling;
         });
}

NextHop* select_least_loaded_hop(HopSpan hops) {
  constexpr size_t kTypicalSlices = kGenerationSize * kStripeCount / 2;
  return std::ranges::min(hops, {}, [](const NextHop* hop) {
    return static_cast<double>(hop->outstanding_slices + kTypicalSlices) /
           static_cast<double>(hop->window_slices);
  });
}

std::vector<Assignment> split_by_rate(HopSpan hops, const StripeCounts& counts) {
  const auto get_weight = [](const NextHop* hop) {
    return hop->get_rate_pps() * std::max(1e-6, 2 - (static_cast<double>(hop->outstanding_slices) /
                                                     static_cast<double>(hop->window_slices)));
  };
  double total_weight = 0;
  for (const NextHop* hop : hops) total_weight += get_weight(hop);
  for (NextHop* hop : hops) hop->split_credit += std::ranges::max(counts) * get_weight(hop) / total_weight;
  return assign_pieces(hops, counts, [](std::vector<Assignment>& assignments) -> Assignment& {
    Assignment& selected = *std::ranges::max_element(
        assignments, {}, [](const Assignment& assignment) { return assignment.hop->split_credit; });
    selected.hop->split_credit -= 1;
    return selected;
  });
}

std::vector<Assignment> split_by_finish_time(const GenerationFetch& fetch, HopSpan hops,
                                             const StripeCounts& counts) {
  return assign_pieces(hops, counts, [&](std::vector<Assignment>& assignments) -> Assignment& {
    return *std::ranges::min_element(assignments, {}, [&](const Assignment& assignment) {
      const NextHop& hop = *assignment.hop;
      return hop.estimate_start_time(RequestPriority::kUrgent, fetch.estimate_latency(hop)) +
             hop.get_transfer_time(sum_counts(assignment.counts) + kStripeCount);
    });
  });
}

std::vector<Move> select_requests_to_move(TimePoint now, const RequestTable::Requests& requests,
                                          const HopLister& list_hops) {
  std::vector<Move> moves;
  // By hop and urgency, the slices of the requests after the current one.
  std::map<std::pair<FaceId, bool>, size_t> later_slices;
  size_t moving_slices = 0;
  for (const auto& [tag, request] : requests)
    moving_slices += request.is_cancelled ? request.remaining_total : 0;

  const GenerationFetch* listed_fetch = nullptr;  // The requests of a generation are mostly adjacent.
  HopList targets;

  // The newest requests move first, because the neighbor is about to serve the oldest.
  for (const auto& [tag, request] : std::views::reverse(requests)) {
    const NextHop& source = *request.hop;
    size_t& later_count = later_slices[{source.face_id, request.is_urgent}];
    const size_t queued_slices =
        (request.is_urgent ? source.urgent_slices : source.outstanding_slices) - later_count;
    later_count += request.remaining_total;
    if (request.is_cancelled || request.kind == RequestKind::kReservation) continue;
    // A request that has waited for some time is expected to wait as long again.
    const Duration finish_time = estimate_queue_time(source, queued_slices) + request.get_delay(now);
    const Duration min_gain = apply_doublings(kMinMoveGain, request.fetch->move_count, 6);
    if (finish_time < source.smoothed_rtt + min_gain) continue;
    const bool is_stuck = is_request_stuck(now, request, finish_time);
    if (std::exchange(listed_fetch, request.fetch) != request.fetch) targets = list_hops(*request.fetch);
    for (NextHop* target : targets) {
      if (target == &source) continue;
      const std::optional<Duration> start_time =
          estimate_start_after_move(now, request, *target, moving_slices, is_stuck);
      if (!start_time ||
          *start_time + target->get_transfer_time(moving_slices + request.remaining_total) + min_gain >
              finish_time ||
          has_waiting_request(requests, *request.fetch, target))
        continue;
      moving_slices += request.remaining_total;
      moves.push_back({tag, target});
      break;
    }
  }
  return moves;
}

}  // namespace rankcast
