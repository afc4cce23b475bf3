#include "testbed/harness/node_command.hpp"

#include <algorithm>

#include "testbed/emulator/router_gateway.hpp"
#include "testbed/harness/thread_counts.hpp"
#include "testbed/workload/client_paths.hpp"

namespace rankcast::testbed {
namespace {

/// The routers' share of the scenario's `memory_gib`. Clients and the emulator use the rest.
constexpr double kRouterMemoryShare = 0.8;

/// The cache is in memory, unless its contents would exceed the router's share of the scenario's memory.
void add_cache_options(Command& command, const RunContext& context, size_t host_index) {
  const Scenario& scenario = context.get_scenario();
  uint64_t content_bytes = 0;
  for (const ContentObject& object : scenario.objects) content_bytes += object.size_bytes;
  double total_cached_bytes = 0;
  for (const HostGroup& group : scenario.groups) {
    if (group.role != HostRole::kRouter) continue;
    total_cached_bytes += static_cast<double>(
        group.count * std::min(content_bytes, scenario.hosts[group.first_host_index].cache_bytes));
  }
  const uint64_t cache_bytes = scenario.hosts[host_index].cache_bytes;
  const double total_memory_bytes = kRouterMemoryShare * scenario.run.memory_gib * (1U << 30U);
  uint64_t memory_bytes = cache_bytes;
  if (total_cached_bytes > total_memory_bytes) {
    memory_bytes = static_cast<uint64_t>(static_cast<double>(std::min(content_bytes, cache_bytes)) *
                                         total_memory_bytes / total_cached_bytes);
  }
  if (const uint64_t disk_bytes = scenario.hosts[host_index].disk_cache_bytes + cache_bytes - memory_bytes;
      disk_bytes > 0) {
    command.add_option("--disk-cache", context.get_host_directory(host_index));
    command.add_option("--disk-cache-size", std::to_string(disk_bytes));
  }
  command.add_option("--cache-size", std::to_string(memory_bytes));
  if (context.get_options().reserves_caches)
    command.first_start_arguments = {"--reserve-cache",
                                     std::to_string(std::min(content_bytes, memory_bytes))};
}

void add_router_options(Command& command, const RunContext& context, size_t host_index) {
  const Scenario& scenario = context.get_scenario();
  const size_t thread_count = context.get_options().router_thread_count;
  command.add_option(
      "--threads",
      std::to_string(thread_count > 0 ? thread_count
                                      : choose_router_thread_count(scenario, scenario.hosts[host_index])));
  if (scenario.run.service != RouterService::kDefault)
    command.add_option("--service", scenario.run.service == RouterService::kOrdered ? "ordered" : "equal");
  if (scenario.run.baseline == Baseline::kFullRankOnly) {
    select_modified_router(command, context);
    command.arguments.emplace_back("--full-rank-only");
  }
  if (const std::optional<size_t> area_index = scenario.hosts[host_index].service_area_index) {
    command.add_option("--public-address",
                       get_gateway_address(context.get_node_address(host_index)).to_string());
    for (const IpPrefix& prefix :
         list_client_prefixes(scenario.hosts[host_index], get_service_area_prefix(*area_index)))
      command.add_option("--client-prefix", prefix.to_string());
  }
  if (const std::optional<double> limit_bps = scenario.hosts[host_index].egress_limit_bps)
    command.add_option("--egress-limit", fmt::format("{:.0f}bit/s", *limit_bps));
  add_cache_options(command, context, host_index);
}

void add_origin_options(Command& command, const RunContext& context, size_t host_index) {
  const Scenario& scenario = context.get_scenario();
  command.add_option("--store", context.get_host_directory(host_index));
  command.add_option("--origin-count", std::to_string(scenario.count_hosts(HostRole::kOrigin)));
  if (const uint64_t cache_bytes = scenario.hosts[host_index].cache_bytes; cache_bytes > 0)
    command.add_option("--cache-size", std::to_string(cache_bytes));
  // No object has three name components. Without any --prefix, the origin would replicate every content.
  command.add_option("--prefix", "/no/such/content");
  for (const ContentGroup& content : scenario.contents) {
    if (std::ranges::count(content.origin_host_indices, host_index) > 0)
      command.add_option("--prefix", content.name_prefix);
  }
}

/// Nodes accept the untrusted key where the scenario expects its publish to succeed, so that the clients are
/// tested.
void add_trust_options(Command& command, const RunContext& context) {
  command.add_option("--trust", context.get_path("trusted.pub"));
  for (const ContentGroup& content : context.get_scenario().contents) {
    if (content.is_trusted || (content.timed_publish && !content.timed_publish->is_success_expected))
      continue;
    command.add_option("--trust",
                       fmt::format("{}={}", context.get_path("untrusted.pub").string(), content.name_prefix));
  }
}

}  // namespace

Command make_node_command(const RunContext& context, size_t host_index,
                          const std::vector<SocketAddress>& peers) {
  const bool is_router = context.get_scenario().hosts[host_index].role == HostRole::kRouter;
  Command command =
      context.make_command(is_router ? "router" : "origin", context.get_scenario().get_host_name(host_index));
  command.add_option("--listen", context.get_node_address(host_index).to_string());
  command.add_option("--admin", context.get_admin_address(host_index).to_string());
  command.add_option("--network-key", context.get_path("network.key"));
  for (const SocketAddress& peer : peers) command.add_option("--peer", peer.to_string());
  add_trust_options(command, context);
  (is_router ? add_router_options : add_origin_options)(command, context, host_index);
  return command;
}

void select_modified_router(Command& command, const RunContext& context) {
  command.arguments[0] = context.get_options().testbed_path;
  command.arguments[1] = "modified-router";
}

}  // namespace rankcast::testbed
