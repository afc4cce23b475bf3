// Decides which other router a router offers to one of its clients. See journal/overflow.md.
#pragma once

#include <span>

#include "discovery/referral_table.hpp"

namespace rankcast {

/// `own` describes the deciding router, and `samples` is a result of ReferralTable::sample_router_groups().
///
/// The candidate is a random router, and is offered with the probability 1 - its backlog time / that of
/// `own`. If all routers do that for all their clients, the expected backlog times become equal in one step,
/// so no router receives a herd.
std::optional<ReferredRouter> select_offer(TimePoint now, const RouterSample& own, Overload overload,
                                           std::span<const RouterSample> samples, Random& random);

}  // namespace rankcast
