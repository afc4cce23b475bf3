#include "bench/router/load_report.hpp"

#include <nlohmann/json.hpp>
#include <numeric>

#include "bench/router/content_reader.hpp"

namespace rankcast {
namespace {

double get_quantile(std::vector<double> values, double quantile) {
  std::ranges::sort(values);
  return values[static_cast<size_t>(quantile * static_cast<double>(values.size() - 1))];
}

/// Returns the limit at which the sum of min(capacity, limit) is `total_bps`: the max-min fair rate.
double compute_fair_rate(std::vector<double> capacities_bps, double total_bps) {
  std::ranges::sort(capacities_bps);
  for (size_t index = 0; index < capacities_bps.size(); ++index) {
    const double share_bps = total_bps / static_cast<double>(capacities_bps.size() - index);
    if (share_bps <= capacities_bps[index]) return share_bps;
    total_bps -= capacities_bps[index];
  }
  return INFINITY;
}

void add_console_figures(nlohmann::json& report, std::span<const ContentReader* const> readers,
                         const LoadOptions& options, double elapsed_s) {
  const double group_share_bps =
      options.shared_rate_mbps > 0 ? options.shared_rate_mbps * 1e6 / static_cast<double>(options.group_size)
                                   : INFINITY;
  std::vector<double> rates_bps;
  std::vector<double> capacities_bps;
  std::vector<double> connect_delays_s;
  std::vector<double> resolve_delays_s;
  double offered_bps = 0;
  for (const ContentReader* reader : readers) {
    connect_delays_s.push_back(reader->get_connect_delay() ? to_seconds(*reader->get_connect_delay())
                                                           : INFINITY);
    resolve_delays_s.push_back(reader->get_resolve_delay() ? to_seconds(*reader->get_resolve_delay())
                                                           : INFINITY);
    offered_bps += std::min(reader->get_capacity_bps(), group_share_bps);
    if (reader->has_waited()) continue;
    rates_bps.push_back(8 * static_cast<double>(reader->get_measured_bytes()) / elapsed_s);
    capacities_bps.push_back(std::min(reader->get_capacity_bps(), group_share_bps));
  }
  report["offered_gbps"] = offered_bps / 1e9;
  report["waiting_clients"] = readers.size() - rates_bps.size();
  report["unserved_clients"] = std::ranges::count(rates_bps, 0.0);
  report["p99_connect_s"] = get_quantile(connect_delays_s, 0.99);
  if (options.resolves_names) {
    report["p50_resolve_s"] = get_quantile(resolve_delays_s, 0.5);
    report["p99_resolve_s"] = get_quantile(resolve_delays_s, 0.99);
    report["unresolved_clients"] = std::ranges::count(resolve_delays_s, INFINITY);
  }
  const double fair_bps = compute_fair_rate(capacities_bps, std::reduce(rates_bps.begin(), rates_bps.end()));
  if (fair_bps == 0 || rates_bps.empty()) return;
  std::vector<double> shares;
  shares.reserve(rates_bps.size());
  for (size_t index = 0; index < rates_bps.size(); ++index)
    shares.push_back(rates_bps[index] / std::min(capacities_bps[index], fair_bps));
  report["p1_fair_share"] = get_quantile(shares, 0.01);
  report["p50_fair_share"] = get_quantile(shares, 0.5);
}

}  // namespace

nlohmann::json make_load_report(std::span<const std::unique_ptr<LoadThread>> threads,
                                const MeasuredTimes& times) {
  using enum LoadCounter;
  const LoadOptions& options = *threads.front()->options;
  std::vector<LoadCounters> timeline;
  std::vector<const ContentReader*> readers;
  testbed::DelayHistogram queue_delays;
  for (const auto& thread : threads) {
    timeline.resize(std::max(timeline.size(), thread->timeline.size()));
    for (size_t index = 0; index < thread->timeline.size(); ++index)
      timeline[index].add_counters(thread->timeline[index]);
    std::ranges::copy(thread->readers, std::back_inserter(readers));
    queue_delays.add_histogram(thread->queue_delays);
  }
  LoadCounters all;
  LoadCounters measured;
  std::vector<double> timeline_gbps;
  double worst_second_gbps = INFINITY;
  for (const LoadCounters& counters : timeline) {
    all.add_counters(counters);
    const Duration offset = options.start_time + (timeline_gbps.size() * 1s) - options.measurement_time;
    timeline_gbps.push_back(std::round(8e-7 * counters.get_value(kContentBytes)) / 100);
    if (offset < 0s) continue;
    measured.add_counters(counters);
    if (to_seconds(offset + 1s) <= times.elapsed_s)
      worst_second_gbps = std::min(worst_second_gbps, timeline_gbps.back());
  }
  const double gigabits = 8e-9 * measured.get_value(kContentBytes);
  const double udp_bytes = measured.get_value(kUdpContentBytes);
  nlohmann::json report{
      {"gbps", gigabits / times.elapsed_s},
      {"worst_second_gbps", worst_second_gbps},
      {"gbps_per_core", gigabits / times.router_cpu_s},
      {"router_cores", times.router_cpu_s / times.elapsed_s},
      {"generator_cores", times.generator_cpu_s / times.elapsed_s},
      {"units_per_cpu_s", measured.get_value(kUnits) / times.router_cpu_s},
      {"wire_bytes_per_byte", measured.get_value(kDownlinkIpBytes) / udp_bytes},
      {"slices_per_message", udp_bytes / kSliceBytes / measured.get_value(kDownlinkMessages)},
      {"slices_per_uplink_packet", udp_bytes / kSliceBytes / measured.get_value(kUplinkPackets)},
      {"late_uplink_fraction", measured.get_value(kLateUplinkPackets) / measured.get_value(kUplinkPackets)},
      {"p95_queue_ms", 1000 * to_seconds(queue_delays.get_quantile(0.95))},
      {"nacks", measured.get_value(kNacks)},
      {"silent_faces", measured.get_value(kSilences)},
      {"failed_resolutions", all.get_value(kFailedResolutions)},
      {"wrong_slices", all.get_value(kWrongSlices)},
      {"timeline_gbps", timeline_gbps}};
  add_console_figures(report, readers, options, times.elapsed_s);
  return report;
}

}  // namespace rankcast
