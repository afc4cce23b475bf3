// Checks the product's promises on the random scenarios of one seed.
#pragma once

#include "testbed/checker/checks.hpp"

namespace rankcast::testbed {

struct SeedResult {
  std::vector<Violation> violations;

  /// How often the fault scenario exercised each mechanism, by description.
  std::map<std::string, uint64_t> event_counts;
};

/// Tests plant bugs through the hooks of `options`. Several threads may check seeds at once.
SeedResult check_seed(uint64_t seed, const SimulationOptions& options = {});

}  // namespace rankcast::testbed
