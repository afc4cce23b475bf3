// Loads a running router on loopback with many consoles, and prints one JSON object of results.
#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "bench/router/load_report.hpp"
#include "bench/router/tcp_load_thread.hpp"
#include "bench/router/udp_load_thread.hpp"
#include "config/key_files.hpp"
#include "daemon/ipsec_mb_gmac.hpp"
#include "io/event_loop.hpp"
#include "io/system.hpp"
#include "names/resolver.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

/// Leaves the time to construct the consoles.
constexpr Duration kStartDelay = 100ms;
constexpr Duration kStartDelayPerClient = 30us;

struct ResolverNode final : Node {
  explicit ResolverNode(const TrustStore& trust_store) : resolver(faces, trust_store) {
    resolver.set_token_presenter(presenter);
  }

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override {
    faces.handle_datagram(now, path, datagram);
  }
  TimePoint poll(TimePoint now, DatagramSink& sink) override {
    const TimePoint deadline = std::min({presenter.poll(now), resolver.poll(now)});
    return std::min(deadline, faces.poll(now, sink));
  }

  FaceTable faces{make_face_options(Role::kClient)};
  TokenPresenter presenter{faces};
  Resolver resolver;
};

std::shared_ptr<const Manifest> resolve_manifest(const LoadOptions& options, const std::string& name,
                                                 const std::string& key_path) {
  ResolverNode node(load_trust_store({key_path}).value());
  if (!options.credentials.empty()) node.presenter.set_credentials(options.credentials.front());
  node.faces.open_face({options.router_address});
  std::shared_ptr<const Manifest> manifest;
  node.resolver.resolve_name({name}, [&](TimePoint, const auto& result) { manifest = result.value(); });
  EventLoop loop;
  loop.add_socket(UdpSocket::open({.local_address = {IpAddress::from_ipv4(0)}}).value());
  loop.run_node(node, [&] { return manifest != nullptr; });
  return manifest;
}

pid_t read_process_id(const std::string& path) {
  pid_t process_id = 0;
  if (!(std::ifstream(path) >> process_id))
    throw std::runtime_error(fmt::format("{} has no process ID", path));
  return process_id;
}

/// Each console has its own key and token, so the router can reuse no verification.
std::vector<std::shared_ptr<Credentials>> issue_credentials(const std::string& issuer_key_path, size_t count,
                                                            size_t thread_count) {
  const IssuerKey issuer_key(load_private_key(issuer_key_path).value(), TokenSigning::kDelegated);
  std::vector<std::shared_ptr<Credentials>> credentials(count);
  const auto issue_token = [&](std::shared_ptr<Credentials>& item) {
    item = std::make_shared<Credentials>(ConsoleKey{generate_random_seed()});
    item->finish_renewal(
        issuer_key.issue_token("/", item->get_public_key(), get_unix_timestamp() + (1h / 1us)));
  };
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t first_index = 0; first_index < thread_count; ++first_index) {
    threads.emplace_back([&, first_index] {
      for (size_t index = first_index; index < count; index += thread_count) issue_token(credentials[index]);
    });
  }
  threads.clear();
  return credentials;
}

double read_cpu_seconds(pid_t process_id) {
  clockid_t clock_id{};
  timespec time{};
  if (clock_getcpuclockid(process_id, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0) {
    throw std::runtime_error(fmt::format("process {} has exited", process_id));
  }
  return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

PatternCatalog load_catalog(const LoadOptions& options, const std::vector<std::string>& names,
                            const std::string& key_path, const std::string& pattern_path) {
  std::vector<std::shared_ptr<const Manifest>> manifests;
  manifests.reserve(names.size());
  for (const std::string& name : names) manifests.push_back(resolve_manifest(options, name, key_path));
  std::ifstream pattern_file(pattern_path, std::ios::binary);
  return {manifests, names, Bytes(std::istreambuf_iterator<char>(pattern_file), {})};
}

nlohmann::json run_load(LoadOptions options, const PatternCatalog& catalog,
                        const std::string& process_id_path, std::chrono::seconds warmup, Duration duration) {
  options.start_time = get_current_time() + kStartDelay + (options.client_count * kStartDelayPerClient);
  options.measurement_time = options.start_time + warmup;
  if (options.port_rate_mbps > 0) options.port = std::make_shared<SharedPort>(options.port_rate_mbps * 1e6);
  std::vector<std::unique_ptr<LoadThread>> threads;
  for (size_t index = 0; index < std::min(options.thread_count, options.get_udp_client_count()); ++index)
    threads.push_back(std::make_unique<UdpLoadThread>(options, catalog, index));
  if (options.get_udp_client_count() < options.client_count)
    threads.push_back(std::make_unique<TcpLoadThread>(options, catalog));
  std::vector<std::jthread> running_threads;
  running_threads.reserve(threads.size());
  for (const auto& thread : threads)
    running_threads.emplace_back(std::bind_front(&LoadThread::run_loop, thread.get()));

  std::this_thread::sleep_until(options.measurement_time);
  const pid_t router_process_id = read_process_id(process_id_path);
  const double router_cpu_s = read_cpu_seconds(router_process_id);
  const double generator_cpu_s = read_cpu_seconds(0);
  const auto is_finished = [](const auto& thread) {
    return thread->finished_count == thread->readers.size();
  };
  while (get_current_time() < options.measurement_time + duration &&
         !std::ranges::all_of(threads, is_finished))
    std::this_thread::sleep_for(5ms);
  for (std::jthread& thread : running_threads) thread.request_stop();
  const MeasuredTimes times{to_seconds(get_current_time() - options.measurement_time),
                            read_cpu_seconds(router_process_id) - router_cpu_s,
                            read_cpu_seconds(0) - generator_cpu_s};
  running_threads.clear();
  return make_load_report(threads, times);
}

void add_load_options(CLI::App& app, LoadOptions& options) {
  const std::map<std::string, RequestPattern> patterns{{"scattered", RequestPattern::kScattered},
                                                       {"partitioned", RequestPattern::kPartitioned},
                                                       {"same", RequestPattern::kSameGeneration},
                                                       {"single", RequestPattern::kSingleRequest},
                                                       {"idle", RequestPattern::kIdle}};
  app.add_option("--pattern", options.pattern)->transform(CLI::CheckedTransformer(patterns));
  app.add_option("--clients", options.client_count)->check(CLI::Range(1, 65'535));
  app.add_option("--tcp-fraction", options.tcp_fraction)->check(CLI::Range(0.0, 1.0));
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 127));
  app.add_option("--first-subnet", options.first_subnet, "Separates concurrent loads")
      ->check(CLI::Range(1, 128));
  app.add_option("--min-mbps", options.access_links.min_rate_mbps);
  app.add_option("--max-mbps", options.access_links.max_rate_mbps, "Emulates lossy links")
      ->needs("--min-mbps");
  app.add_option("--buffer-ms", options.access_links.buffer_ms, "The default is one round trip");
  app.add_option("--shared-mbps", options.shared_rate_mbps, "Adds one shared link per group")
      ->needs("--max-mbps");
  app.add_option("--group-size", options.group_size)->check(CLI::PositiveNumber);
  app.add_option("--port-mbps", options.port_rate_mbps, "Limits the router's port")->needs("--max-mbps");
  app.add_option("--fetch-bytes", options.fetch_bytes, "Declares demand for ordered service")
      ->needs("--max-mbps");
  app.add_flag("--external-links", options.has_external_links, "Runs behind access_links_benchmark");
  app.add_flag("!--dense", options.requests_source_segments, "Requests only random combinations");
  app.add_flag("--resolve", options.resolves_names, "Resolves each name before its first Interest");
  app.add_option("--max-requests", options.max_request_count, "Limits the open Interests of a console");
}

}  // namespace
}  // namespace rankcast

int main(int argument_count, char** arguments) {
  rankcast::LoadOptions options;
  std::vector<std::string> names;
  std::string router_address;
  std::string key_path;
  std::string pattern_path;
  std::string network_key_path;
  std::string process_id_path;
  std::string issuer_key_path;
  double connect_s = 0;
  uint32_t warmup_s = 2;
  double duration_s = 5;
  CLI::App app("Loads a router on loopback with consoles that compare every slice with the published bytes");
  app.option_defaults()->take_last();
  app.add_option("names", names, "Contents of one size, made from the pattern")->required()->take_all();
  app.add_option("--via", router_address)->required();
  app.add_option("--trust", key_path)->required();
  app.add_option("--pattern-file", pattern_path)->required()->check(CLI::ExistingFile);
  app.add_option("--router-pid-file", process_id_path,
                 "Names, after the warm-up, the process whose CPU time is measured")
      ->required();
  app.add_option("--as-routers", network_key_path,
                 "A network key, with which the consoles enroll as routers");
  app.add_option("--issuer-key", issuer_key_path, "Gives each UDP console a token");
  app.add_option("--connect", connect_s, "Seconds over which the consoles start");
  app.add_option("--warmup", warmup_s, "Whole seconds from the first start to the measurement");
  app.add_option("--duration", duration_s);
  rankcast::add_load_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);
  options.connect_duration = rankcast::from_seconds(connect_s);
  options.router_address = rankcast::resolve_address(router_address).value();
  rankcast::set_gmac_factory(rankcast::make_fastest_gmac);
  if (!network_key_path.empty())
    options.router_identity =
        rankcast::load_self_enrolled_identity(network_key_path, rankcast::Role::kRouter).value();
  if (!issuer_key_path.empty())
    options.credentials =
        rankcast::issue_credentials(issuer_key_path, options.client_count, options.thread_count);
  rankcast::reserve_descriptors(options.client_count * 2);
  const auto catalog = rankcast::load_catalog(options, names, key_path, pattern_path);
  const nlohmann::json report = rankcast::run_load(
      options, catalog, process_id_path, std::chrono::seconds(warmup_s), rankcast::from_seconds(duration_s));
  fmt::print("{}\n", report.dump());
  return report["wrong_slices"] == 0 ? 0 : 1;
}
