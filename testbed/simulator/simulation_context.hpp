// What the processes of one simulation share. While nodes run, they only read it.
#pragma once

#include "content/manifest.hpp"
#include "testbed/network/network.hpp"
#include "testbed/network/simulated_identity.hpp"
#include "testbed/scenario/scenario.hpp"
#include "testbed/simulator/simulated_links.hpp"
#include "testbed/simulator/simulation_options.hpp"

namespace rankcast::testbed {

inline constexpr std::string_view kSimulatedStoreDirectory = "/store";
inline constexpr std::string_view kSimulatedOutputPath = "/output";

/// Returns whether a fault alters payload bytes, or makes a client resume from its file.
bool needs_payload(const Scenario& scenario);

struct SimulationContext {
  /// Builds the network. `simulated_scenario` must outlive the context.
  SimulationContext(const Scenario& simulated_scenario, SimulationOptions simulation_options);

  [[nodiscard]] double get_time_s(TimePoint time) const { return to_seconds(time - time_zero); }
  [[nodiscard]] double get_time_s() const { return get_time_s(network.get_time()); }

  /// Returns a different value for each `purpose` and each scenario seed.
  [[nodiscard]] Digest derive_seed(std::string_view purpose) const;
  [[nodiscard]] PrivateKey get_signing_key(bool is_trusted) const;

  /// Returns the addresses of the host's upstream neighbors.
  [[nodiscard]] std::vector<SocketAddress> list_peers(size_t host_index) const;

  const Scenario* scenario;
  SimulationOptions options;
  NetworkOptions network_options;
  Network network;
  SimulatedLinks links;
  NetworkKey network_key;
  std::shared_ptr<const TrustStore> client_trust_store;
  TrustStore node_trust_store;
  std::map<size_t, Bytes> packed_trees;  ///< By object, from the setup.
  TimePoint time_zero = kNoDeadline;
};

}  // namespace rankcast::testbed
