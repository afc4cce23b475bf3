// The goodputs at one instant if each client takes all that the earlier ones have left.
#pragma once

#include <unordered_map>

#include "testbed/report/flow_network.hpp"
#include "testbed/report/fluid_client.hpp"

namespace rankcast::testbed {

/// By egress or shared link: the part of its capacity that its TCP flows use, from each time on.
using TcpShares = std::map<size_t, std::map<Duration, double>>;

class OrderedRates {
 public:
  OrderedRates(const CapacityModel& capacities, const TcpShares& tcp_shares, Duration time);

  /// Assigns the client's rates. Earlier clients keep theirs, but move to other egress links to make room.
  void serve_client(FluidClient& client);

 private:
  double serve_interface(const InterfaceDemand& demand, double max_rate_bps);
  size_t get_pool_vertex(const EgressSet& egress_set);
  [[nodiscard]] double get_capacity_bps(size_t shared_link_index) const;

  const CapacityModel* capacities_;
  const TcpShares* tcp_shares_;
  Duration time_;
  FlowNetwork network_{1};  ///< From vertex 0, through the egress links, to the sets of them.
  std::unordered_map<size_t, size_t> egress_vertices_;
  std::unordered_map<const EgressSet*, size_t> pool_vertices_;
  std::unordered_map<size_t, double> shared_residuals_bps_;
};

}  // namespace rankcast::testbed
