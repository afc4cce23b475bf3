// The expansion of coefficient seeds, which is part of the wire format.
#pragma once

#include "base/geometry.hpp"

namespace rankcast {

/// A seed below kGenerationSize gives the unit vector of that segment. Any other seed gives the first four
/// outputs of SplitMix64 with initial state `seed`, each as 8 little-endian bytes, with every 0 byte replaced
/// by 1. Without zero factors, any such slice repairs a stripe that lacks one segment.
Coefficients expand_seed(CoefficientSeed seed);

}  // namespace rankcast
