#include "discovery/offer_policy.hpp"

namespace rankcast {
namespace {

/// Reports are repeated after a change of this size, so a smaller difference of two backlog times is noise.
constexpr double kNearMargin = kLoadReportTolerance;

/// Traffic between regions costs more, and must gain more.
constexpr double kRemoteMargin = 2 * kNearMargin;

/// A return lowers that traffic, so it may lose a little. It must lose less than the move away has gained.
constexpr double kReturnMargin = -kNearMargin;

/// A client verifies a suspected overload, and cannot tell a smaller gain from that of a second flow.
constexpr double kSuspectedMargin = 1 + (2 * kNearMargin);

/// No router knows how many clients have left a region. The probability of their return rises quadratically
/// for this long, so the region is full again before most of them have moved.
constexpr Duration kReturnRampTime = 60s;

/// A port that is not full may have recovered, so it counts as equal to the own one, unless it was faster.
double estimate_capacity_bps(const PortLoad& own, const PortLoad& load) {
  const bool is_known = load.capacity_bps > 0 && load.is_full();
  return static_cast<double>(is_known ? load.capacity_bps : std::max(load.capacity_bps, own.capacity_bps));
}

double compute_move_probability(const PortLoad& own, const PortLoad& candidate, double margin) {
  double time_s = to_seconds(candidate.backlog_time);
  if (candidate.is_filling && candidate.capacity_bps > 0)
    time_s *= static_cast<double>(candidate.capacity_bps) / estimate_capacity_bps(own, candidate);
  return 1 - ((1 + margin) * time_s / to_seconds(own.backlog_time));
}

/// Without an own rate to compare with, the draw is uniform. The order of `group` is random.
const RouterSample& draw_router(const PortLoad& own, std::span<const RouterSample> group, Random& random) {
  const RouterSample* result = &group.front();
  if (!own.is_full()) return *result;
  double total_bps = 0;
  for (const RouterSample& sample : group) {
    const double capacity_bps = estimate_capacity_bps(own, sample.load);
    total_bps += capacity_bps;
    if (random.sample_uniform() * total_bps < capacity_bps) result = &sample;
  }
  return *result;
}

double compute_return_probability(TimePoint now, const RouterSample& candidate) {
  if (candidate.load.is_full()) return 0;
  return now >= candidate.full_end_time + kReturnRampTime
             ? 1
             : std::pow(to_seconds(now - candidate.full_end_time) / to_seconds(kReturnRampTime), 2);
}

}  // namespace

std::optional<ReferredRouter> select_offer(TimePoint now, const RouterSample& own, Overload overload,
                                           ClientTurn turn, std::span<const RouterSample> samples,
                                           Random& random) {
  if (samples.empty()) return std::nullopt;
  const int near_length = std::max(own.prefix_length, samples.front().prefix_length);
  const auto is_available = [&](const RouterSample& sample) {
    return sample.address != own.address &&
           (sample.prefix_length == near_length || sample.load.accepts_remote_clients);
  };
  while (!samples.empty()) {
    const std::span<const RouterSample> group = samples.first(
        std::ranges::count(samples, samples.front().prefix_length, &RouterSample::prefix_length));
    samples = samples.subspan(group.size());
    const RouterSample& candidate = draw_router(own.load, group, random);
    double probability = 0;
    if (candidate.prefix_length > own.prefix_length) {
      probability = compute_return_probability(now, candidate);
      if (turn == ClientTurn::kWaiting && own.load.is_full())
        probability =
            std::max(probability, compute_move_probability(own.load, candidate.load, kReturnMargin));
    } else if (own.load.is_full()) {
      const double margin = candidate.prefix_length < own.prefix_length ? kRemoteMargin : kNearMargin;
      const bool needs_large_gain = overload != Overload::kConfirmed && candidate.load.is_full();
      probability =
          compute_move_probability(own.load, candidate.load, needs_large_gain ? kSuspectedMargin : margin);
    }
    if (is_available(candidate) && random.sample_uniform() < probability)
      return ReferredRouter{candidate.address, candidate.prefix_length < near_length};
    // No client goes further while a nearer router has room.
    if (std::ranges::any_of(group, [&](const RouterSample& sample) {
          return is_available(sample) && !sample.load.is_full();
        }))
      return std::nullopt;
  }
  return std::nullopt;
}

std::vector<ReferredRouter> select_offers(TimePoint now, const RouterSample& own, Overload overload,
                                          ClientTurn turn, std::vector<RouterSample> samples,
                                          Random& random) {
  const int near_length = samples.empty() ? 0 : std::max(own.prefix_length, samples.front().prefix_length);
  std::vector<ReferredRouter> offers;
  while (std::optional<ReferredRouter> offer = select_offer(now, own, overload, turn, samples, random)) {
    const auto sample = std::ranges::find(samples, offer->address, &RouterSample::address);
    offers.push_back({offer->address, sample->prefix_length < near_length});
    if (offers.size() == kMaxOfferCount || sample->load.backlog_time > 0s || !own.load.is_full()) break;
    samples.erase(sample);
  }
  return offers;
}

}  // namespace rankcast
