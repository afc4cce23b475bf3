// The baseline of a router that sends only slices of verified generations. It never forwards a corrupt slice,
// but halves the throughput where an upstream link is a shared bottleneck (journal/answer-policy.md).
#pragma once

#include "wire/protocol.hpp"

namespace rankcast::testbed {

/// For ExperimentHooks::edit_interest.
inline void require_full_rank(Interest& interest) { interest.verified_only = true; }

}  // namespace rankcast::testbed
