// The links of a scenario in the Network of its simulation. An implicit link is created for its first packet.
#pragma once

#include "testbed/faults/active_link_faults.hpp"
#include "testbed/network/network.hpp"

namespace rankcast::testbed {

/// The network numbers the scenario's hosts, and the links that are not implicit, as the scenario does.
constexpr HostId to_host_id(size_t host_index) { return HostId{static_cast<uint32_t>(host_index)}; }
constexpr LinkId to_link_id(size_t link_index) { return LinkId{static_cast<uint32_t>(link_index)}; }

class SimulatedLinks {
 public:
  struct Link {
    size_t link_index = 0;
    LinkId id{};
  };

  /// Adds the hosts, links and hops to the empty `network`.
  SimulatedLinks(const Scenario& scenario, Network& network);
  SimulatedLinks(const SimulatedLinks&) = delete;
  SimulatedLinks& operator=(const SimulatedLinks&) = delete;

  /// Returns the existing links on which the host is downstream.
  [[nodiscard]] std::vector<Link> list_upstream_links(size_t host_index) const;
  void apply_fault(const Fault& fault, bool is_active);

 private:
  void add_implicit_link(HostId source, uint16_t socket_index, HostId destination);
  void apply_implicit_link_fault(const Fault& fault, const Link& link, bool is_active);
  void apply_link_fault(const Fault& fault, const Link& link, Direction direction, bool is_active);

  const Scenario* scenario_;
  Network* network_;
  std::multimap<size_t, Link> implicit_links_;  ///< By client.
  ActiveLinkFaults active_faults_;
};

}  // namespace rankcast::testbed
