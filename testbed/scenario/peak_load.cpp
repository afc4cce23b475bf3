#include "testbed/scenario/peak_load.hpp"

namespace rankcast::testbed {
namespace {

/// The handshake, the name resolution and the ramp-up.
constexpr double kStartupTimeS = 0.25;

}  // namespace

double sum_downlink_rates_bps(const Scenario& scenario, const ScenarioHost& client) {
  double rate_bps = 0;
  for (const size_t link_index : client.link_indices)
    rate_bps += scenario.links[link_index].parameters.downlink.rate_bps;
  return rate_bps;
}

void PeakLoad::add_fetch(const ScenarioHost& client, double load) {
  const double object_bits =
      8 * static_cast<double>(scenario_->objects[client.fetch.object_index].size_bytes);
  const double arrival_s = to_seconds(client.fetch.arrival_time);
  load_changes_[arrival_s] += load;
  load_changes_[arrival_s + kStartupTimeS + (object_bits / sum_downlink_rates_bps(*scenario_, client))] -=
      load;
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
