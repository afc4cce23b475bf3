// Origins, routers and consoles that only resolve, for the tests of channels and embargoes.
#pragma once

#include <numeric>

#include "client/fetch_node.hpp"
#include "store/store_paths.hpp"
#include "tests/origin/origin_cluster.hpp"

namespace rankcast::testbed {

class ReleaseFixture {
 public:
  explicit ReleaseFixture(size_t origin_count, Duration rtt = 4ms)
      : cluster(origin_count, 1, make_symmetric_link(200, rtt)), all_origins(origin_count) {
    std::iota(all_origins.begin(), all_origins.end(), 0);
  }

  HostId add_router(const OriginIndexes& indexes) {
    const HostId host = cluster.add_host(indexes);
    routers.push_back(cluster.start_router(host, indexes, make_trust_store()));
    return host;
  }

  /// `router_hosts` are the first router of one path, and its alternates.
  FetchNode& start_console(const std::string& name, const std::vector<HostId>& router_hosts,
                           ResolveOptions options = {}) {
    const HostId host = network.add_host();
    PathOptions path;
    for (const HostId router_host : router_hosts)
      path.routers.push_back(
          network.get_uplink_path(network.add_link(host, router_host, make_symmetric_link(50, 20ms))));
    FetchNode& console =
        consoles.emplace_back(FetchOptions{.faces = cluster.make_face_options(Role::kClient),
                                           .name = name,
                                           .trust_store = std::make_shared<TrustStore>(make_trust_store()),
                                           .paths = {path},
                                           .timeout = 10s,
                                           .resolve = std::move(options)},
                              outputs.emplace_back());
    network.start_node(host, console);
    return console;
  }

  Result<Manifest> wait_for_manifest(const FetchNode& console, Duration timeout = 60s) {
    if (!cluster.wait_until([&] { return console.get_result().has_value(); }, timeout))
      return make_error(ErrorCode::kOther, "the console is still waiting");
    EXPECT_EQ(network.get_busy_loop_count(), 0);
    return console.get_result()->map([&] { return *console.get_manifest(); });
  }

  Result<Manifest> resolve_name(const std::string& name, HostId router_host, ResolveOptions options = {}) {
    return wait_for_manifest(start_console(name, {router_host}, std::move(options)));
  }

  /// Starts a command, which runs while the test advances the time.
  NameChangeNode& start_name_change(const NameChangeRequest& request) {
    NameChangeNode& node = commands.emplace_back(NameChangeOptions{
        cluster.make_face_options(Role::kPublisher), cluster.get_endpoints(all_origins), request});
    command_host = cluster.add_host(all_origins);
    network.start_node(command_host, node);
    return node;
  }

  /// Kills a new command when `indexes` have stored its vote, before its commit.
  void kill_after_votes(const NameChangeRequest& request, const OriginIndexes& indexes) {
    start_name_change(request);
    EXPECT_TRUE(cluster.wait_until([&] {
      return std::ranges::all_of(indexes, [&](size_t index) {
        return testing::Value(
            cluster.get_origin(index).disk.list_directory(get_record_directory(kStoreDirectory)).value(),
            testing::Contains(testing::EndsWith(".vote")));
      });
    }));
    network.stop_node(command_host);
  }

  /// Drops the packets between `host` and the given origins.
  void disconnect_host(HostId host, const OriginIndexes& indexes) {
    network.set_packet_filter([this, host, indexes](const SentPacket& packet) {
      return std::ranges::none_of(indexes, [&](size_t index) {
        return std::minmax(packet.source, packet.destination) ==
               std::minmax(host, cluster.get_origin(index).host);
      });
    });
  }

  OriginCluster cluster;
  Network& network = cluster.get_network();
  OriginIndexes all_origins;
  std::vector<std::unique_ptr<Router>> routers;
  std::deque<EmptyOutput> outputs;
  std::deque<FetchNode> consoles;
  std::deque<NameChangeNode> commands;
  HostId command_host{};  ///< Of the last command.
};

}  // namespace rankcast::testbed
