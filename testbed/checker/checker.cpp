#include "testbed/checker/checker.hpp"

#include "testbed/simulator/simulation.hpp"

namespace rankcast::testbed {
namespace {

RunRecord simulate_loss_scenario(uint64_t seed, PacketLoss loss, SimulationOptions options) {
  options.payload_mode = PayloadMode::kOmitted;
  return simulate_scenario(parse_scenario(generate_loss_scenario(seed, loss)).value(), std::move(options))
      .value();
}

std::map<std::string, uint64_t> count_events(const Observation& observation) {
  std::map<std::string, uint64_t> counts{{"quarantines", observation.quarantines.size()}};
  for (const Fault& fault : observation.scenario.faults)
    ++counts[fmt::format("faults: {}", to_string(fault.action))];
  for (const ClientRecord& client : observation.record.clients)
    ++counts[fmt::format("fetches: {}", to_string(client.outcome))];
  for (const PublishRecord& publish : observation.record.publishes)
    ++counts[fmt::format("publishes: {}", to_string(publish.outcome))];
  return counts;
}

}  // namespace

SimulationOptions make_timing_variant(size_t timing_index) {
  SimulationOptions options;
  options.timer_resolution += 100ns * timing_index;
  return options;
}

SeedResult check_fault_scenario(uint64_t seed, NetworkKind kind, SimulationOptions options) {
  // An origin needs 30 s to replicate 6 MB over a degraded link.
  if (kind == NetworkKind::kDegraded) options.replication_timeout = 60s;
  const Observation observation =
      observe_fault_scenario(parse_scenario(generate_fault_scenario(seed, kind)).value(), std::move(options));
  return {check_fault_run(observation), count_events(observation)};
}

std::vector<Violation> check_loss_scenario(uint64_t seed, const SimulationOptions& options) {
  return check_loss_runs(simulate_loss_scenario(seed, PacketLoss::kNone, options),
                         simulate_loss_scenario(seed, PacketLoss::kUpToTenPercent, options));
}

SeedResult check_seed(uint64_t seed, const SimulationOptions& options) {
  SeedResult result = check_fault_scenario(seed, NetworkKind::kPrivate, options);
  std::ranges::copy(check_loss_scenario(seed, options), std::back_inserter(result.violations));
  return result;
}

}  // namespace rankcast::testbed
