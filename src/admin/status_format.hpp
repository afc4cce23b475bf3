// The text form of a daemon's status.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace rankcast {

/// Formats a JSON object without knowledge of its keys: scalars are aligned rows, objects are indented
/// sections, and arrays of objects are tables. The suffixes _bytes and _s of a key select the unit.
std::string format_status(const nlohmann::json& status);

}  // namespace rankcast
