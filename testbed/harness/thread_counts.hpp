// The default thread counts of a run. See journal/link-emulator.md.
#pragma once

#include "testbed/scenario/scenario.hpp"

namespace rankcast::testbed {

/// The emulator is not under test, so it may exceed `run.cores`, up to `available_core_count`.
size_t choose_emulator_thread_count(const Scenario& scenario, size_t available_core_count);

/// The routers divide half of `run.cores` in proportion to their clients.
size_t choose_router_thread_count(const Scenario& scenario, const ScenarioHost& router);

}  // namespace rankcast::testbed
