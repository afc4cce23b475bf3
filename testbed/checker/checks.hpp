// One check per property. Each judges what a simulation recorded.
#pragma once

#include "testbed/checker/observation.hpp"

namespace rankcast::testbed {

enum class Property : uint8_t {
  kIntegrity,        ///< P1: no output has a wrong byte.
  kDurability,       ///< P2: published or fetched content has two durable copies, and one origin serves it.
  kFaultTolerance,   ///< P3: an outage shorter than the client's timeout only delays a fetch.
  kLossTolerance,    ///< P4: up to 10% loss at most doubles the time of a fetch.
  kExplicitFailure,  ///< P4: a fetch without a path ends in time as unavailable, without partial output.
  kQuarantine,       ///< Only routers that corrupt slices are quarantined.
  kLiveness,         ///< After the faults, new fetches complete promptly.
  kDrainedTables,    ///< After the last fetch, no node has pending state.
};
inline constexpr size_t kPropertyCount = 8;

std::string_view to_string(Property property);

struct Violation {
  Property property = Property::kIntegrity;
  std::string message;
};

/// `observation` is that of a scenario from generate_fault_scenario().
std::vector<Violation> check_fault_run(const Observation& observation);

/// The records are those of the two variants of generate_loss_scenario().
std::vector<Violation> check_loss_runs(const RunRecord& loss_free_run, const RunRecord& lossy_run);

}  // namespace rankcast::testbed
