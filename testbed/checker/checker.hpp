// Checks the product's promises on the random scenarios of one seed.
#pragma once

#include "testbed/checker/checks.hpp"
#include "testbed/checker/random_scenarios.hpp"

namespace rankcast::testbed {

struct SeedResult {
  std::vector<Violation> violations;

  /// How often the fault scenario exercised each mechanism, by description.
  std::map<std::string, uint64_t> event_counts;
};

/// Tests plant bugs through the hooks of `options`. Several threads may check seeds at once.
SeedResult check_seed(uint64_t seed, const SimulationOptions& options = {});

/// Checks only the seed's fault scenario. check_seed() includes that with private links.
SeedResult check_fault_scenario(uint64_t seed, NetworkKind kind, SimulationOptions options = {});

/// Checks only the seed's pair of runs with and without loss, which check_seed() includes.
std::vector<Violation> check_loss_scenario(uint64_t seed, const SimulationOptions& options = {});

/// Returns options with which a scenario keeps its links and faults, but has another trace. Index 0 is the
/// default.
SimulationOptions make_timing_variant(size_t timing_index);

}  // namespace rankcast::testbed
