// CLI11 reads an integer with a leading zero as octal, and an empty text as no value.
#pragma once

#include <CLI/CLI.hpp>

namespace rankcast {

/// Returns the transform that every integer option needs. It accepts only a decimal integer of 64 bits.
CLI::Validator make_decimal_transform();

}  // namespace rankcast
