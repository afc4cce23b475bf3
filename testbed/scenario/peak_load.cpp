#include "testbed/scenario/peak_load.hpp"

namespace rankcast::testbed {
namespace {

/// The handshake, the name resolution and the ramp-up.
constexpr double kStartupTimeS = 0.25;

}  // namespace

PeakLoad::PeakLoad(const Scenario& scenario)
    : scenario_(&scenario), client_counts_(scenario.shared_links.size()) {
  for (const ScenarioLink& link : scenario.links) {
    if (link.primary_link_index) continue;
    for (const size_t index : link.list_shared_links()) ++client_counts_[index];
  }
}

double PeakLoad::estimate_rate_bps(const ScenarioLink& link) const {
  double rate_bps = link.parameters.downlink.rate_bps;
  for (const size_t index : link.list_shared_links())
    rate_bps = std::min(rate_bps,
                        scenario_->shared_links[index].parameters.downlink.rate_bps / client_counts_[index]);
  return rate_bps;
}

double PeakLoad::estimate_rate_bps(const ScenarioHost& client) const {
  double rate_bps = 0;
  for (const size_t link_index : client.link_indices)
    rate_bps += estimate_rate_bps(scenario_->links[link_index]);
  return rate_bps;
}

void PeakLoad::add_fetch(const ScenarioHost& client, double load) {
  const double object_bits =
      8 * static_cast<double>(scenario_->objects[client.fetch.object_index].size_bytes);
  const double arrival_s = to_seconds(client.fetch.arrival_time);
  load_changes_[arrival_s] += load;
  load_changes_[arrival_s + kStartupTimeS + (object_bits / estimate_rate_bps(client))] -= load;
}

double PeakLoad::compute_peak() const {
  double load = 0;
  double peak_load = 0;
  for (const auto& [time_s, change] : load_changes_) {
    load += change;
    peak_load = std::max(peak_load, load);
  }
  return peak_load;
}

}  // namespace rankcast::testbed
