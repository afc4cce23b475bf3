// Measures what each console can receive. A declared rate is only an upper bound: a policer, other traffic or
// a shared link can hold a console far below it. See journal/shown-rates.md.
#pragma once

#include "ordering/console_table.hpp"

namespace rankcast {

/// What the router knows of its port while it orders the consoles.
struct OrderedPort {
  double served_share = 0;  ///< The result of admit_consoles().
  bool has_room = false;    ///< See AdmissionController::has_room().
};

/// Updates Console::shown of each console from its latest goodput, and replaces its declared rate in the
/// model by a measured limit. `port` is unset under equal sharing.
void update_shown_rates(std::span<Console* const> consoles, const std::optional<OrderedPort>& port);

/// Each console on a shared line declares and shows the whole line, so this divides its rate in the model.
void divide_shared_lines(std::vector<Console*> consoles, double capacity);

}  // namespace rankcast
