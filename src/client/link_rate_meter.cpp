#include "client/link_rate_meter.hpp"

#include <cmath>
#include <utility>

namespace rankcast {
namespace {

// Jitter makes single estimates of the dispersion up to 100 times too high, so the meter takes a median.
constexpr size_t kMinLinkSampleCount = 16;
constexpr size_t kMaxLinkSampleCount = 64;

}  // namespace

void LinkRateMeter::add_sample(const EndpointTable& table) {
  if (std::exchange(progress_time_, table.get_progress_time()) == table.get_progress_time()) return;
  const Endpoint* endpoint = table.find_main_endpoint();
  if (endpoint == nullptr) return;
  const LinkEstimate& link = endpoint->face.link;
  samples_.push_back({std::isfinite(link.link_rate_pps) ? link.link_rate_pps * (1 - link.loss_rate) : 0,
                      table.get_goodput_pps()});
  if (samples_.size() > kMaxLinkSampleCount) samples_.pop_front();
  // A slow port, or fair queueing at one, spreads the bursts of all its faces, and hides their links.
  rate_pps_ =
      std::max(compute_rate_pps(), endpoint->face.is_in_group || endpoint->is_overloaded() ? rate_pps_ : 0);
  max_rate_pps_ = std::max(link.private_share_pps * (1 - link.loss_rate), table.get_goodput_pps());
}

double LinkRateMeter::compute_rate_pps() const {
  if (samples_.size() < kMinLinkSampleCount) return 0;
  std::vector<double> dispersions_pps;
  dispersions_pps.reserve(samples_.size());
  double goodput_sum_pps = 0;
  for (const Sample& sample : samples_) {
    dispersions_pps.push_back(sample.dispersion_pps);
    goodput_sum_pps += sample.goodput_pps;
  }
  const auto median = dispersions_pps.begin() + (std::ssize(dispersions_pps) / 2);
  std::ranges::nth_element(dispersions_pps, median);
  return std::max(*median, goodput_sum_pps / static_cast<double>(samples_.size()));
}

}  // namespace rankcast
