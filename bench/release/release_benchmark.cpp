// Simulates consoles that wait for a scheduled release, and reports when each of them gets the key.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "client/fetch_node.hpp"
#include "forwarder/router.hpp"
#include "origin/origin_node.hpp"
#include "origin_client/name_change_node.hpp"
#include "origin_client/publisher_node.hpp"
#include "testbed/disk/simulated_file_system.hpp"
#include "testbed/network/network.hpp"
#include "testbed/network/simulated_identity.hpp"

namespace rankcast::testbed {
namespace {

constexpr const char* kName = "/studio/game/2.0";
constexpr PrivateKey kPrivateKey{{1}};
constexpr size_t kOriginCount = 4;
constexpr size_t kEdgesPerCore = 24;
constexpr Duration kArrivalPeriod = 5s;

struct Arguments {
  size_t console_count = 80'000;
  size_t router_count = 600;
  size_t thread_count = 6;
  uint64_t seed = 1;
  double wait_s = 2;
  bool has_faults = false;
};

class Console final : public Node {
 public:
  explicit Console(const FetchOptions& options) : node_(options, output_) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    node_.handle_datagram(now, path, datagram);
  }

  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    const TimePoint deadline = node_.poll(now, sink);
    if (const auto manifest = node_.get_resolution().manifest; manifest && manifest->get_release_key())
      key_time_ = std::min(key_time_, now);
    return deadline;
  }

  [[nodiscard]] TimePoint get_key_time() const { return key_time_; }

  [[nodiscard]] uint64_t count_payload_bytes() const {
    uint64_t size_bytes = 0;
    for (const PathStatistics& path : node_.get_path_statistics())
      size_bytes += path.bytes_sent + path.bytes_received;
    return size_bytes;
  }

 private:
  EmptyOutput output_;
  FetchNode node_;
  TimePoint key_time_ = kNoDeadline;
};

class ReleaseSimulation {
 public:
  explicit ReleaseSimulation(const Arguments& arguments)
      : arguments_(arguments),
        network_({.seed = arguments.seed,
                  .task_latency = 5ms,
                  .max_window = 5ms,
                  .thread_count = arguments.thread_count}),
        random_(arguments.seed) {
    trust_store_->add_key(derive_public_key(kPrivateKey));
  }

  /// Returns whether every console got the key, and none before the release time.
  bool run_simulation() {
    start_origins();
    start_routers();
    network_.run_for(3s);
    publish_content();
    const TimePoint release_time =
        network_.get_time() + kArrivalPeriod + 5s + from_seconds(arguments_.wait_s);
    NameChangeNode release(
        {make_face_options(Role::kPublisher), endpoints_,
         make_release_request({kName}, release_time.time_since_epoch() / 1us, kPrivateKey)});
    run_command(release);
    start_consoles();
    network_.run_for(release_time - 1s - from_seconds(arguments_.wait_s) - network_.get_time());
    measure_waiting_traffic();
    network_.run_for(900ms);
    if (arguments_.has_faults) inject_faults();
    network_.run_for(15s);
    return report_delays(release_time);
  }

 private:
  struct RouterHost {
    HostId host{};
    std::vector<SocketAddress> peers;
    std::unique_ptr<Router> router;
  };

  FaceTableOptions make_face_options(Role role) {
    return {.role = role,
            .node_id = NodeId{random_()},
            .identity = make_simulated_identity({}, role),
            .random_seed = compute_sha256(as_byte_span(std::to_string(random_())))};
  }

  SocketAddress add_backbone_link(HostId downstream, HostId upstream) {
    network_.add_link(downstream, upstream,
                      make_symmetric_link(10'000, 1ms * (20 + random_.sample_below(80)), 0.01));
    return network_.get_address(upstream);
  }

  /// The clock of origin 0 is an hour ahead.
  void start_origins() {
    for (size_t index = 0; index < kOriginCount; ++index) {
      const HostId host = network_.add_host();
      OriginOptions options{.faces = make_face_options(Role::kOrigin),
                            .trust_store = *trust_store_,
                            .store_directory = "/store",
                            .origin_count = kOriginCount};
      if (index == 0)
        options.get_unix_time = [](TimePoint now) { return (now + 1h).time_since_epoch() / 1us; };
      for (const HostId other : origin_hosts_) options.peers.push_back(add_backbone_link(host, other));
      origins_.push_back(
          OriginNode::open(options, disks_.emplace_back(), network_.get_executor(host)).value());
      network_.start_node(host, *origins_.back());
      origin_hosts_.push_back(host);
      endpoints_.push_back({add_backbone_link(publisher_host_, host)});
    }
  }

  /// Each core router has two origins as its peers, and each edge router two core routers.
  void start_routers() {
    routers_.resize(arguments_.router_count);
    for (size_t index = 0; index < routers_.size(); ++index) {
      RouterHost& router = routers_[index];
      router.host = network_.add_host();
      for (const size_t parent : {index, index + 1}) {
        router.peers.push_back(add_backbone_link(router.host, index < core_count_
                                                                  ? origin_hosts_[parent % kOriginCount]
                                                                  : routers_[parent % core_count_].host));
      }
      start_router(router);
    }
  }

  void start_router(RouterHost& router) {
    router.router = Router::create({.faces = make_face_options(Role::kRouter)}, *trust_store_).value();
    router.router->set_peers(router.peers);
    network_.start_node(router.host, router.router->get_worker(0));
  }

  void run_command(auto& node) {
    network_.start_node(publisher_host_, node);
    network_.run_until([&] { return node.get_result().has_value(); }, 60s);
    network_.stop_node(publisher_host_);
    RANKCAST_ASSERT(node.get_result() && *node.get_result());
  }

  void publish_content() {
    SimulatedFileSystem& disk = disks_.emplace_back();
    RANKCAST_ASSERT(disk.write_file("/source", Bytes(1000)));
    PublisherNode node({.faces = make_face_options(Role::kPublisher),
                        .origins = endpoints_,
                        .source_path = "/source",
                        .name = kName,
                        .private_key = kPrivateKey,
                        .embargo_salt = Digest{}},
                       disk, network_.get_executor(publisher_host_));
    run_command(node);
  }

  /// Each console has two links with 1 to 8% loss, to random edge routers.
  void start_consoles() {
    for (size_t index = 0; index < arguments_.console_count; ++index) {
      if (index % 100 == 0)
        network_.run_for(kArrivalPeriod * 100 / static_cast<int64_t>(arguments_.console_count));
      const HostId host = network_.add_host();
      FetchOptions options{
          .faces = make_face_options(Role::kClient), .name = kName, .trust_store = trust_store_};
      options.resolve.embargo_policy = EmbargoPolicy::kWait;
      for (const uint16_t socket_index : {0, 1}) {
        const HostId router_host =
            routers_[core_count_ + random_.sample_below(routers_.size() - core_count_)].host;
        const LinkParameters link =
            make_symmetric_link(socket_index == 0 ? 100 : 10, socket_index == 0 ? 20ms : 80ms,
                                0.01 + (0.07 * random_.sample_uniform()));
        options.paths.push_back({.routers = {network_.get_uplink_path(
                                     network_.add_link(host, router_host, link, socket_index))}});
      }
      network_.start_node(host, consoles_.emplace_back(options));
    }
  }

  void measure_waiting_traffic() {
    int64_t size_bytes = 0;
    for (const Console& console : consoles_)
      size_bytes -= static_cast<int64_t>(console.count_payload_bytes());
    network_.run_for(from_seconds(arguments_.wait_s));
    for (const Console& console : consoles_)
      size_bytes += static_cast<int64_t>(console.count_payload_bytes());
    fmt::print("waiting: {:.0f} B/s of UDP payload per console\n",
               static_cast<double>(size_bytes) / static_cast<double>(consoles_.size()) / arguments_.wait_s);
  }

  /// Stops origin 1 for good, and every 20th router for 2 s.
  void inject_faults() {
    network_.stop_node(origin_hosts_[1]);
    for (size_t index = 0; index < routers_.size(); index += 20) network_.stop_node(routers_[index].host);
    network_.run_for(2s);
    for (size_t index = 0; index < routers_.size(); index += 20) start_router(routers_[index]);
  }

  [[nodiscard]] bool report_delays(TimePoint release_time) const {
    std::vector<TimePoint> times;
    std::ranges::transform(consoles_, std::back_inserter(times), &Console::get_key_time);
    std::ranges::sort(times);
    const auto get_delay = [&](size_t percent) {
      return to_seconds(times[(times.size() - 1) * percent / 100] - release_time);
    };
    const auto missing_count = std::ranges::count(times, kNoDeadline);
    fmt::print(
        "key after the release time: first {:.2f} s, median {:.2f} s, p99 {:.2f} s, last {:.2f} s; {} of {} "
        "consoles have none\n",
        get_delay(0), get_delay(50), get_delay(99), get_delay(100), missing_count, times.size());
    return missing_count == 0 && times.front() >= release_time;
  }

  Arguments arguments_;
  Network network_;
  Random random_;
  std::shared_ptr<TrustStore> trust_store_ = std::make_shared<TrustStore>();
  size_t core_count_ = std::max<size_t>(2, arguments_.router_count / (kEdgesPerCore + 1));
  HostId publisher_host_ = network_.add_host();
  std::deque<SimulatedFileSystem> disks_;
  std::vector<HostId> origin_hosts_;
  std::vector<OriginEndpoint> endpoints_;
  std::vector<std::unique_ptr<OriginNode>> origins_;
  std::vector<RouterHost> routers_;
  std::deque<Console> consoles_;
};

}  // namespace
}  // namespace rankcast::testbed

int main(int argc, char** argv) {
  rankcast::testbed::Arguments arguments;
  CLI::App app("Simulates the distribution of a release key");
  app.option_defaults()->always_capture_default();
  app.add_option("--consoles", arguments.console_count)->check(CLI::Range(100, 10'000'000));
  app.add_option("--routers", arguments.router_count)->check(CLI::Range(3, 100'000));
  app.add_option("--threads", arguments.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--seed", arguments.seed);
  app.add_option("--wait", arguments.wait_s, "Seconds for which all consoles wait")
      ->check(CLI::PositiveNumber);
  app.add_flag("--faults", arguments.has_faults,
               "Stop an origin and 5% of the routers 0.1 s before the release");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::off);
  return rankcast::testbed::ReleaseSimulation(arguments).run_simulation() ? 0 : 1;
}
