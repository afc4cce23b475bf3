// The tables that show where the time of a run went. docs/testbed-reports.md describes them.
#pragma once

#include "testbed/report/tables.hpp"

namespace rankcast::testbed {

struct TimeTables {
  Table limits;     ///< The run beside its limits.
  Table phases;     ///< When 50%, 90% and all had finished each phase.
  Table time_uses;  ///< What the fetches waited for.
  Table summary;    ///< The machines' time, and why the last fetches were last.
};

/// The tables are empty if the run has no fetch.
TimeTables make_time_tables(const Scenario& scenario, const RunRecord& record, const Evaluation& evaluation);

}  // namespace rankcast::testbed
