// Orders the consoles of a full port by laxity and deadline, and admits the first ones.
#pragma once

#include "ordering/console_table.hpp"

namespace rankcast {

struct AdmissionLimits {
  double capacity = 0;       ///< Of the port, in content bytes per second. Positive.
  double admitted_rate = 0;  ///< For the sum of Console::demand_rate.
};

/// Sets the status of each console that has faces.
void admit_consoles(TimePoint now, const AdmissionLimits& limits, ConsoleTable& table);

}  // namespace rankcast
