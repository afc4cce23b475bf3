// Orders the consoles of a full port by progress, laxity and deadline, and admits the first ones.
#pragma once

#include "ordering/console_table.hpp"

namespace rankcast {

struct AdmissionLimits {
  double capacity = 0;       ///< Of the port, in content bytes per second. Positive.
  double admitted_rate = 0;  ///< For the sum of the demands.
  double fair_rate = 0;      ///< The limit of a face that is not served.
};

/// Sets the status of each console that has faces. Returns the rate that the port leaves to each served
/// console whose own demand is higher.
double admit_consoles(TimePoint now, const AdmissionLimits& limits, ConsoleTable& table);

}  // namespace rankcast
