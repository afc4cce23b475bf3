#include "discovery/offer_policy.hpp"

namespace rankcast {
namespace {

/// Reports are repeated after a change of this size, so a smaller difference of two backlog times is noise.
constexpr double kNearMargin = kLoadReportTolerance;

/// Traffic between regions costs more, and must gain more.
constexpr double kRemoteMargin = 2 * kNearMargin;

/// A client verifies a suspected overload, and cannot tell a smaller gain from that of a second flow.
constexpr double kSuspectedMargin = 1 + (2 * kNearMargin);

/// No router knows how many clients have left a region. The probability of their return rises quadratically
/// for this long, so the region is full again before most of them have moved.
constexpr Duration kReturnRampTime = 60s;

double compute_move_probability(const PortLoad& own, const PortLoad& candidate, double margin) {
  const double gain = 1 - ((1 + margin) * to_seconds(candidate.backlog_time) / to_seconds(own.backlog_time));
  // The same bytes add more time to a slower port.
  if (candidate.capacity_bps == 0 || candidate.capacity_bps >= own.capacity_bps) return gain;
  return gain * static_cast<double>(candidate.capacity_bps) / static_cast<double>(own.capacity_bps);
}

double compute_return_probability(TimePoint now, const RouterSample& candidate) {
  if (candidate.load.is_full()) return 0;
  return now >= candidate.full_end_time + kReturnRampTime
             ? 1
             : std::pow(to_seconds(now - candidate.full_end_time) / to_seconds(kReturnRampTime), 2);
}

}  // namespace

std::optional<ReferredRouter> select_offer(TimePoint now, const RouterSample& own, Overload overload,
                                           std::span<const RouterSample> samples, Random& random) {
  if (samples.empty()) return std::nullopt;
  const int near_length = std::max(own.prefix_length, samples.front().prefix_length);
  const auto is_available = [&](const RouterSample& sample) {
    return sample.address != own.address &&
           (sample.prefix_length == near_length || sample.load.accepts_remote_clients);
  };
  for (auto group = samples.begin(); group != samples.end();) {
    const RouterSample& candidate = *group;
    double probability = 0;
    if (candidate.prefix_length > own.prefix_length) {
      probability = compute_return_probability(now, candidate);
    } else if (own.load.is_full()) {
      const double margin = candidate.prefix_length < own.prefix_length ? kRemoteMargin : kNearMargin;
      probability = compute_move_probability(own.load, candidate.load,
                                             overload == Overload::kConfirmed ? margin : kSuspectedMargin);
    }
    if (is_available(candidate) && random.sample_uniform() < probability)
      return ReferredRouter{candidate.address, candidate.prefix_length < near_length};
    for (; group != samples.end() && group->prefix_length == candidate.prefix_length; ++group) {
      // No client goes further while a nearer router has room.
      if (is_available(*group) && !group->load.is_full()) return std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace rankcast
