// Runs a scenario, or one shard of it, on real processes.
#pragma once

#include "testbed/harness/run_options.hpp"
#include "testbed/record/run_record.hpp"
#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// Returns the number of cores that this process may use.
size_t count_available_cores();

/// Fails with ErrorCode::kInvalidArgument if the scenario cannot run with `options`.
Result<> check_run_options(const Scenario& scenario, const RunOptions& options);

/// Call it from the main thread, before any other thread starts. Throws InterruptedError after a signal, and
/// std::exception if the setup or the harness fails.
RunRecord run_scenario(const Scenario& scenario, const RunOptions& options);

}  // namespace rankcast::testbed
