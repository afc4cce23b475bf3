#include "testbed/simulator/simulation_context.hpp"

namespace rankcast::testbed {
namespace {

/// Coding, hashing and comparing this many bytes takes about 10 s of one core.
constexpr double kMaxPayloadBytes = 4e9;

/// Returns the bytes that clients fetch and that origins store.
double sum_workload_bytes(const Scenario& scenario) {
  double total_bytes = 0;
  for (const ScenarioHost& host : scenario.hosts) {
    if (host.role != HostRole::kClient) continue;
    total_bytes += static_cast<double>(scenario.objects[host.fetch.object_index].size_bytes);
  }
  for (const ContentObject& object : scenario.objects) {
    const size_t copy_count = scenario.contents[object.content_index].origin_host_indices.size();
    total_bytes += static_cast<double>(object.size_bytes * copy_count);
  }
  return total_bytes;
}

bool acts_on_payload(const Scenario& scenario, const Fault& fault) {
  using enum FaultAction;
  const auto has_file_output = [&](size_t index) {
    return scenario.hosts[index].fetch.output == OutputKind::kFile;
  };
  return fault.action == kCorruptPayload || fault.action == kCorruptStorage ||
         ((fault.action == kCrash || fault.action == kPowerLoss) &&
          std::ranges::any_of(fault.host_indices, has_file_output));
}

NetworkOptions choose_network_options(const Scenario& scenario, const SimulationOptions& options) {
  const bool has_payload = sum_workload_bytes(scenario) <= kMaxPayloadBytes || needs_payload(scenario);
  Duration max_window = 20ms;
  for (const Fault& fault : scenario.faults) {
    // The fault must start before any node has run past the acknowledgement.
    if (fault.after_publish_content_index) max_window = 1ns;
  }
  return {.seed = scenario.seed,
          .payload_mode =
              options.payload_mode.value_or(has_payload ? PayloadMode::kIncluded : PayloadMode::kOmitted),
          .task_latency = options.disk_latency,
          .timer_resolution = options.timer_resolution,
          .batches_input = options.batches_input,
          .max_window = max_window,
          .thread_count = options.thread_count};
}

}  // namespace

bool needs_payload(const Scenario& scenario) {
  return std::ranges::any_of(scenario.hosts, &ScenarioHost::disk_cache_bytes) ||
         std::ranges::any_of(scenario.faults,
                             [&](const Fault& fault) { return acts_on_payload(scenario, fault); });
}

SimulationContext::SimulationContext(const Scenario& simulated_scenario, SimulationOptions simulation_options)
    : scenario(&simulated_scenario),
      options(std::move(simulation_options)),
      network_options(choose_network_options(*scenario, options)),
      network(network_options),
      links(*scenario, network),
      network_key{derive_seed("network key")} {
  node_trust_store.add_key(derive_public_key(get_signing_key(true)));
  client_trust_store = std::make_shared<TrustStore>(node_trust_store);
  // Origins and routers carry untrusted content, so that the scenario tests the clients' own check.
  for (const ContentGroup& content : scenario->contents) {
    if (!content.is_trusted && content.timed_publish.value_or(TimedPublish{}).is_success_expected) {
      node_trust_store.add_key(derive_public_key(get_signing_key(false)), content.name_prefix);
    }
  }
}

Digest SimulationContext::derive_seed(std::string_view purpose) const {
  return compute_sha256(as_byte_span(fmt::format("{} {}", scenario->seed, purpose)));
}

PrivateKey SimulationContext::get_signing_key(bool is_trusted) const {
  return {derive_seed(is_trusted ? "trusted key" : "untrusted key")};
}

std::vector<SocketAddress> SimulationContext::list_peers(size_t host_index) const {
  std::vector<SocketAddress> peers;
  for (const size_t link_index : scenario->hosts[host_index].link_indices) {
    if (scenario->links[link_index].downstream_host_index != host_index) break;
    peers.push_back(network.get_uplink_path(to_link_id(link_index)).remote);
  }
  return peers;
}

}  // namespace rankcast::testbed
