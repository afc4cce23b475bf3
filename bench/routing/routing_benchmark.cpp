// Simulates routing alone on a three-tier network, and prints the convergence time and the traffic after each
// kind of event, and the memory per node.
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <set>

#include "testbed/routing_network/routing_network.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kOriginCount = 4;
constexpr Duration kSamplingInterval = 10ms;
constexpr Duration kConvergenceTimeout = 1800s;

struct BenchmarkOptions {
  size_t router_count = 600;
  size_t name_count = 10;
  size_t ring_size = 0;
  double loss_rate = 0.01;
  uint64_t seed = 1;
};

class RoutingBenchmark {
 public:
  /// 1% of the routers (at least 2) link to every origin, 10% to two of those, and the others to two of the
  /// 10%. All links have a round-trip time of 20 ms.
  explicit RoutingBenchmark(const BenchmarkOptions& options)
      : link_(make_symmetric_link(1000, 20ms, options.loss_rate)),
        network_({.seed = options.seed, .max_window = kSamplingInterval}) {
    for (size_t index = 0; index < kOriginCount; ++index)
      origins_.push_back(network_.add_origin(kOriginCount));
    const std::vector<HostId> core =
        add_tier(std::max<size_t>(2, options.router_count / 100), origins_, kOriginCount);
    const std::vector<HostId> regional = add_tier(std::max<size_t>(2, options.router_count / 10), core, 2);
    const std::vector<HostId> edges = add_tier(options.router_count - parents_.size(), regional, 2);
    if (options.ring_size > 0) connect_rings(edges, options.ring_size);
    for (size_t index = 0; index < options.name_count; ++index) publish_name();
    network_.set_packet_filter([this](const SentPacket& packet) {
      sent_bytes_[packet.source] += packet.datagram.size() + kIpOverheadBytes;
      return true;
    });
  }

  void run_events() {
    fmt::print("{:<26}{:>10}{:>11}{:>10}{:>13}{:>13}\n", "event", "routes_s", "catalog_s", "window_s",
               "mean_sent_kB", "max_sent_kB");
    measure_event("start all nodes");
    measure_event("idle");
    publish_name();
    measure_event("publish one name");
    Random random(1);
    std::vector<std::pair<HostId, std::vector<HostId>>> sample;
    std::ranges::sample(parents_, std::back_inserter(sample),
                        static_cast<ptrdiff_t>((parents_.size() + 9) / 10), random);
    for (const auto& [router, parents] : sample) network_.restart_node(router);
    measure_event("restart 10% of routers");
    const HostId origin = origins_.back();
    network_.stop_node(origin);
    stopped_host_ = origin;
    measure_event("stop one origin");
    network_.restart_node(origin);
    stopped_host_.reset();
    for (const RecordPointer& publication : publications_) network_.announce_record(origin, publication);
    measure_event("start that origin");
    fmt::print("heap per node, its faces and simulated links included: {} kB\n",
               mallinfo2().uordblks / (parents_.size() + kOriginCount) / 1000);
  }

 private:
  std::vector<HostId> add_tier(size_t router_count, const std::vector<HostId>& upstream_tier, size_t degree) {
    std::vector<HostId> tier;
    for (size_t index = 0; index < router_count; ++index) {
      const HostId router = tier.emplace_back(network_.add_router());
      for (size_t offset = 0; offset < degree; ++offset) {
        network_.connect_nodes(
            router, parents_[router].emplace_back(upstream_tier[(index + offset) % upstream_tier.size()]),
            link_);
      }
    }
    return tier;
  }

  void connect_rings(const std::vector<HostId>& routers, size_t ring_size) {
    for (size_t first = 0; first + ring_size <= routers.size(); first += ring_size) {
      for (size_t offset = 0; offset < ring_size; ++offset)
        network_.connect_nodes(routers[first + offset], routers[first + ((offset + 1) % ring_size)], link_);
    }
  }

  void publish_name() {
    const std::string name = fmt::format("/cilverne/starfall/patch-{}", publications_.size());
    publications_.push_back(RoutingNetwork::make_publication(name, name));
    for (const HostId origin : origins_) network_.announce_record(origin, publications_.back());
  }

  /// Returns whether the next hops for the newest name are the current runs of all running parents.
  bool has_converged(HostId router) {
    std::multiset<NodeId> expected;
    for (const HostId parent : parents_.at(router)) {
      if (parent != stopped_host_) expected.insert(network_.get_node(parent).faces.get_options().node_id);
    }
    RoutingNode& node = network_.get_node(router);
    std::multiset<NodeId> actual;
    for (const FaceId face_id :
         node.agent.get_route(publications_.back()->get_manifest()->content_id).next_hops) {
      actual.insert(node.faces.find_face(face_id)->remote_node_id);
    }
    return actual == expected;
  }

  /// The traffic window ends at the first whole second at which all routers have converged.
  void measure_event(std::string_view event) {
    sent_bytes_.clear();
    Duration routes_time{};
    Duration catalog_time{};
    Duration elapsed{};
    do {
      RANKCAST_ASSERT(elapsed < kConvergenceTimeout);
      elapsed += kSamplingInterval;
      for (const auto& [router, parents] : parents_) {
        if (!has_converged(router)) routes_time = elapsed;
        if (!network_.get_agent(router).is_catalog_synchronized()) catalog_time = elapsed;
      }
      network_.run_for(kSamplingInterval);
    } while (std::max(routes_time, catalog_time) == elapsed || elapsed % 1s != 0s);

    double total_kb = 0;
    double max_kb = 0;
    for (const auto& [host, size_bytes] : sent_bytes_) {
      total_kb += static_cast<double>(size_bytes) / 1000;
      max_kb = std::max(max_kb, static_cast<double>(size_bytes) / 1000);
    }
    fmt::print("{:<26}{:>10.2f}{:>11.2f}{:>10.0f}{:>13.1f}{:>13.1f}\n", event, to_seconds(routes_time),
               to_seconds(catalog_time), to_seconds(elapsed),
               total_kb / static_cast<double>(parents_.size() + kOriginCount), max_kb);
  }

  LinkParameters link_;
  RoutingNetwork network_;
  std::vector<HostId> origins_;
  std::map<HostId, std::vector<HostId>> parents_;  ///< One entry per router.
  std::optional<HostId> stopped_host_;
  std::vector<RecordPointer> publications_;
  std::map<HostId, uint64_t>
      sent_bytes_;  ///< IP bytes, with handshakes, acknowledgements and liveness probes.
};

}  // namespace
}  // namespace rankcast::testbed

int main(int argc, char** argv) {
  rankcast::testbed::BenchmarkOptions options;
  CLI::App app("Simulates routing and reports convergence time, traffic and memory.");
  app.option_defaults()->always_capture_default();
  app.add_option("--routers", options.router_count, "Number of routers")->check(CLI::Range(6, 60'000));
  app.add_option("--names", options.name_count, "Names that each of the 4 origins holds")
      ->check(CLI::PositiveNumber);
  app.add_option("--ring-size", options.ring_size, "Link the edge routers in rings of this many peers")
      ->check(CLI::Range(3, 60'000));
  app.add_option("--loss-rate", options.loss_rate, "Packet loss on every link")->check(CLI::Range(0.0, 0.2));
  app.add_option("--seed", options.seed, "Seed of the simulation");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  rankcast::testbed::RoutingBenchmark(options).run_events();
  return 0;
}
