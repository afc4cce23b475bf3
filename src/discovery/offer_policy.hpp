// Decides which other router a router offers to one of its clients. See journal/overflow.md.
#pragma once

#include <span>

#include "discovery/referral_table.hpp"

namespace rankcast {

enum class ClientTurn : uint8_t {
  kServed,
  kWaiting,  ///< Ordered service limits the client, so a move interrupts nothing.
};

/// `own` describes the deciding router, and `samples` is a result of ReferralTable::sample_router_groups().
///
/// The candidate is drawn in proportion to the rates of the ports, and is offered with the probability 1 -
/// its backlog time / that of `own`. If all routers do that for all their clients, the expected backlog times
/// become equal in one step, so no router receives a herd.
std::optional<ReferredRouter> select_offer(TimePoint now, const RouterSample& own, Overload overload,
                                           ClientTurn turn, std::span<const RouterSample> samples,
                                           Random& random);

/// A router that consoles cannot use has room for ever. So each offered router with room is followed by the
/// offer that select_offer() makes without it.
std::vector<ReferredRouter> select_offers(TimePoint now, const RouterSample& own, Overload overload,
                                          ClientTurn turn, std::vector<RouterSample> samples, Random& random);

}  // namespace rankcast
