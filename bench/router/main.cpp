// Loads a running router on loopback with many consoles, and prints one JSON object of results.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "bench/router/load_thread.hpp"
#include "config/key_files.hpp"
#include "io/event_loop.hpp"
#include "io/system.hpp"
#include "names/resolver.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

struct ResolverNode final : Node {
  explicit ResolverNode(const TrustStore& trust_store) : resolver(faces, trust_store) {}

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    const TimePoint deadline = resolver.poll(now);
    return std::min(deadline, faces.poll(now, sink));
  }

  FaceTable faces{make_face_options(Role::kClient)};
  Resolver resolver;
};

std::shared_ptr<const Manifest> resolve_manifest(const SocketAddress& router_address, const std::string& name,
                                                 const std::string& key_path) {
  ResolverNode node(load_trust_store({key_path}).value());
  node.faces.open_face({router_address});
  std::shared_ptr<const Manifest> manifest;
  node.resolver.resolve_name({name}, [&](TimePoint, const auto& result) { manifest = result.value(); });
  EventLoop loop;
  loop.add_socket(UdpSocket::open({.local_address = {IpAddress::from_ipv4(0)}}).value());
  loop.run_node(node, [&] { return manifest != nullptr; });
  return manifest;
}

double read_cpu_seconds(pid_t process_id) {
  clockid_t clock_id{};
  timespec time{};
  if (clock_getcpuclockid(process_id, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0) {
    throw std::runtime_error(fmt::format("process {} has exited", process_id));
  }
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

using ClientList = std::vector<const LinkedClient*>;

struct Sample {
  Sample(pid_t router_process_id, const ClientList& clients, const std::deque<LoadThread>& threads)
      : router_cpu_s(read_cpu_seconds(router_process_id)) {
    for (const LinkedClient* client : clients)
      received_bytes.push_back(client->get_client().get_received_bytes());
    for (const LoadThread& thread : threads) {
      downlink_ip_bytes += thread.get_counters().downlink_ip_bytes;
      downlink_message_count += thread.get_counters().downlink_message_count;
      uplink_packet_count += thread.get_counters().uplink_packet_count;
    }
  }

  TimePoint time = get_current_time();
  double router_cpu_s;
  double client_cpu_s = read_cpu_seconds(0);
  std::vector<uint64_t> received_bytes;
  uint64_t downlink_ip_bytes = 0;
  uint64_t downlink_message_count = 0;
  uint64_t uplink_packet_count = 0;
};

nlohmann::json summarize_interval(const ClientList& clients, const Sample& first, const Sample& last,
                                  double shared_capacity_bps) {
  const double elapsed_s = to_seconds(last.time - first.time);
  double total_bps = 0;
  double squared_bps = 0;
  double capacity_bps = 0;
  size_t silence_count = 0;
  ConsumerCounters totals;
  for (size_t index = 0; index < clients.size(); ++index) {
    const double rate_bps =
        8 * static_cast<double>(last.received_bytes[index] - first.received_bytes[index]) / elapsed_s;
    total_bps += rate_bps;
    squared_bps += rate_bps * rate_bps;
    capacity_bps += clients[index]->get_capacity_bps();
    silence_count += clients[index]->get_client().get_silence_count();
    const ConsumerCounters& counters = clients[index]->get_client().get_counters();
    totals.slices_received += counters.slices_received;
    totals.slices_non_innovative += counters.slices_non_innovative;
    totals.verification_failures += counters.verification_failures;
  }
  const double total_gbit = total_bps * elapsed_s / 1e9;
  const double total_bytes = total_bps * elapsed_s / 8;
  if (shared_capacity_bps > 0) capacity_bps = std::min(capacity_bps, shared_capacity_bps);
  return {
      {"elapsed_s", elapsed_s},
      {"gbps", total_bps / 1e9},
      {"gbps_per_core", total_gbit / (last.router_cpu_s - first.router_cpu_s)},
      {"gbps_per_client_core", total_gbit / (last.client_cpu_s - first.client_cpu_s)},
      {"link_utilization", total_bps / capacity_bps},
      {"wire_bytes_per_byte",
       static_cast<double>(last.downlink_ip_bytes - first.downlink_ip_bytes) / total_bytes},
      {"slices_per_message",
       total_bytes / kSliceBytes /
           static_cast<double>(last.downlink_message_count - first.downlink_message_count)},
      {"slices_per_uplink_packet",
       total_bytes / kSliceBytes / static_cast<double>(last.uplink_packet_count - first.uplink_packet_count)},
      {"jain_fairness", total_bps * total_bps / squared_bps / static_cast<double>(clients.size())},
      {"unserved_clients", std::ranges::count(last.received_bytes, 0)},
      {"silent_faces", silence_count},
      {"rank_waste", static_cast<double>(totals.slices_non_innovative) /
                         std::max(1.0, static_cast<double>(totals.slices_received))},
      {"verification_failures", totals.verification_failures}};
}

nlohmann::json run_load(LoadOptions options, pid_t router_process_id, Duration warmup, Duration duration) {
  options.connect_time = get_current_time() + 100ms;
  options.request_time = options.connect_time + 100ms + (options.client_count * 300us);
  options.measurement_time = options.request_time + warmup;
  std::deque<LoadThread> threads;
  ClientList clients;
  for (size_t index = 0; index < options.thread_count; ++index) {
    for (const LinkedClient& client : threads.emplace_back(options, index).get_clients())
      clients.push_back(&client);
  }
  std::this_thread::sleep_until(options.measurement_time);
  const Sample first(router_process_id, clients, threads);
  const auto is_finished = [](const LinkedClient* client) { return client->get_client().is_finished(); };
  while (get_current_time() < first.time + duration && !std::ranges::all_of(clients, is_finished)) {
    std::this_thread::sleep_for(10ms);
  }
  const Sample last(router_process_id, clients, threads);
  testbed::DelayHistogram queue_delays;
  for (LoadThread& thread : threads) {
    thread.stop_thread();
    queue_delays.add_histogram(thread.get_queue_delays());
  }
  nlohmann::json summary = summarize_interval(
      clients, first, last, options.shared_rate_mbps * 1e6 * static_cast<double>(options.thread_count));
  summary["p50_queue_ms"] = 1000 * to_seconds(queue_delays.get_quantile(0.5));
  summary["p95_queue_ms"] = 1000 * to_seconds(queue_delays.get_quantile(0.95));
  return summary;
}

}  // namespace
}  // namespace rankcast

int main(int argument_count, char** arguments) {
  using rankcast::RequestPattern;
  const std::map<std::string, RequestPattern> patterns{{"scattered", RequestPattern::kScattered},
                                                       {"partitioned", RequestPattern::kPartitioned},
                                                       {"same", RequestPattern::kSameGeneration},
                                                       {"single", RequestPattern::kSingleRequest}};
  rankcast::LoadOptions options;
  std::string name;
  std::string router_address;
  std::string key_path;
  std::string pattern = "scattered";
  pid_t router_process_id = 0;
  double warmup_s = 2;
  double duration_s = 5;
  CLI::App app("Loads a router on loopback with consoles that decode and verify");
  app.add_option("name", name, "A content of at least one generation per client")->required();
  app.add_option("--via", router_address)->required();
  app.add_option("--trust", key_path)->required();
  app.add_option("--router-pid", router_process_id, "The process whose CPU time is measured")->required();
  app.add_option("--pattern", pattern)->check(CLI::IsMember(patterns));
  app.add_option("--clients", options.client_count)->check(CLI::Range(1, 65'536));
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 254));
  app.add_option("--min-mbps", options.access_links.min_rate_mbps);
  app.add_option("--max-mbps", options.access_links.max_rate_mbps, "Emulates lossy links")
      ->needs("--min-mbps");
  app.add_option("--buffer-ms", options.access_links.buffer_ms, "The default is one round trip");
  app.add_option("--shared-mbps", options.shared_rate_mbps, "Adds one shared link per thread")
      ->needs("--max-mbps");
  app.add_flag("--external-links", options.has_external_links, "Runs behind access_links_benchmark");
  app.add_flag("!--dense", options.requests_source_segments, "Requests only random combinations");
  app.add_flag("!--no-verify", options.verifies_generations, "Counts slices without decoding them");
  app.add_option("--warmup", warmup_s);
  app.add_option("--duration", duration_s);
  CLI11_PARSE(app, argument_count, arguments);
  options.pattern = patterns.at(pattern);
  options.router_address = rankcast::resolve_address(router_address).value();
  options.manifest = rankcast::resolve_manifest(options.router_address, name, key_path);
  fmt::print("{}\n", rankcast::run_load(options, router_process_id, rankcast::from_seconds(warmup_s),
                                        rankcast::from_seconds(duration_s))
                         .dump());
}
