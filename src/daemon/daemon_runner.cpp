#include "daemon/daemon_runner.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "admin/admin_server.hpp"
#include "admin/process_metrics.hpp"
#include "admin/status_checks.hpp"
#include "base/version.hpp"
#include "cli/output.hpp"
#include "coding/coding_buffer.hpp"
#include "config/key_files.hpp"
#include "daemon/config_check.hpp"
#include "daemon/ipsec_mb_gmac.hpp"
#include "daemon/log_sink.hpp"
#include "daemon/memory_limits.hpp"
#include "daemon/peer_resolver.hpp"
#include "daemon/worker_group.hpp"
#include "io/posix_file_system.hpp"
#include "io/signal_receiver.hpp"
#include "io/system.hpp"
#include "io/tcp_connections.hpp"
#include "runtime/thread_pool_executor.hpp"

namespace rankcast {
namespace {

/// Gives every executor queue of both roles its own thread. A thread starts only when its queue is used.
constexpr size_t kMaxDiskThreadCount = 64;

class Daemon final : private AdminSource {
 public:
  Daemon(Role role, DaemonConfig config, ListenSockets sockets)
      : role_(role),
        initial_config_(std::move(config)),
        listen_address_(sockets.udp_sockets.front().get_local_address()),
        has_shared_admin_port_(!sockets.tcp_listeners.empty() &&
                               initial_config_.admin_address == listen_address_),
        workers_(std::move(sockets), initial_config_.tls_context) {}

  Daemon(const Daemon&) = delete;
  Daemon& operator=(const Daemon&) = delete;

  /// The faces close first, because the threads of the admin endpoint, the disk and the DNS resolver can
  /// block.
  ~Daemon() override {
    workers_.post_to_all([this](size_t worker_index) { service_->shut_down(worker_index); });
    admin_server_.reset();
    workers_.stop_threads();
    executor_.stop_threads();
  }

  Result<> start_service(const ServiceFactory& create_service) {
    Result<std::unique_ptr<DaemonService>> service = create_service(
        {.config = initial_config_,
         .listen_address = listen_address_,
         .has_shared_admin_port = has_shared_admin_port_,
         .faces = make_face_options(role_, initial_config_.identity),
         .file_system = file_system_,
         .executor = executor_,
         .loop = workers_.get_loop(0),
         .wake_worker = [this](size_t worker_index) { workers_.get_loop(worker_index).wake_node(); }});
    RANKCAST_RETURN_IF_ERROR(service);
    service_ = std::move(*service);
    std::string announcement = "listening on " + listen_address_.to_string();
    if (initial_config_.admin_address) {
      const Result<SocketAddress> admin_address = start_admin_server();
      RANKCAST_RETURN_IF_ERROR(admin_address);
      announcement += "\nadmin on " + admin_address->to_string();
    }
    peer_resolver_.set_peers(initial_config_.peers);
    workers_.start_threads([this](size_t worker_index) -> Node& { return service_->get_node(worker_index); });
    spdlog::info("rankcast {} {} started on {}", get_release_version(), to_string(role_),
                 listen_address_.to_string());
    if (const Result<> result = write_stdout(announcement + "\n"); !result)
      spdlog::warn(result.error().message);
    return {};
  }

  /// Applies all reloadable settings or none.
  void reload_config(const DaemonArguments& arguments) {
    const Result<DaemonConfig> config = load_checked_config(role_, arguments, &initial_config_);
    is_last_reload_successful_ = config.has_value();
    if (!config) {
      spdlog::error("reload failed, keeping the previous configuration: {}", config.error().message);
      return;
    }
    spdlog::set_level(config->log_level);
    workers_.post_to_all(
        [this, identity = config->identity, trust_store = config->trust_store](size_t worker_index) {
          service_->set_identity(worker_index, identity);
          if (worker_index == 0) service_->set_trust_store(trust_store);
        });
    workers_.set_tls_context(config->tls_context);
    peer_resolver_.set_peers(config->peers);
    for (const std::string& key : list_keys_needing_restart(initial_config_, *config)) {
      spdlog::warn("the new value of {} takes effect after a restart", key);
    }
    spdlog::info("reloaded peers and keys");
  }

 private:
  Result<SocketAddress> start_admin_server() {
    auto server = AdminServer::start_server(
        has_shared_admin_port_ ? std::nullopt : initial_config_.admin_address, *this);
    RANKCAST_RETURN_IF_ERROR(server);
    admin_server_ = std::move(*server);
    if (!has_shared_admin_port_) return admin_server_->get_address();
    spdlog::warn(
        "--admin has the address of --listen, so every client that can use TCP can also read the admin "
        "endpoint");
    for (size_t index = 0; index < workers_.get_worker_count(); ++index)
      workers_.get_loop(index).get_tcp_connections().set_plaintext_handler(
          admin_server_->make_connection_handler());
    return listen_address_;
  }

  void post_peers(const std::vector<SocketAddress>& peers, size_t unresolved_count) {
    workers_.get_loop(0).post_task(
        [this, peers, unresolved_count](TimePoint /*now*/) { service_->set_peers(peers, unresolved_count); });
  }

  Result<MetricList> collect_metrics() override {
    MetricList total;
    for (size_t index = 0; index < workers_.get_worker_count(); ++index) {
      Result<MetricList> list =
          workers_.query_worker(index, [this, index] { return collect_worker_metrics(index); });
      RANKCAST_RETURN_IF_ERROR(list);
      std::ranges::move(list->metrics, std::back_inserter(total.metrics));
    }
    total.add_gauge("rankcast_build_info", "The version and role of the daemon.", 1,
                    {{"version", get_release_version()}, {"role", std::string(to_string(role_))}});
    total.add_gauge("rankcast_config_last_reload_successful",
                    "0 if the last SIGHUP found an invalid configuration.",
                    is_last_reload_successful_ ? 1 : 0);
    const auto errors = list_service_errors();
    RANKCAST_RETURN_IF_ERROR(errors);
    total.add_gauge("rankcast_can_serve", "0 while the node has a service error.", errors->empty() ? 1 : 0);
    for (const ServiceError& error : *errors) {
      total.add_gauge("rankcast_service_error", "1 for each reason why the node cannot serve.", 1,
                      {{"reason", error.reason}});
    }
    collect_process_metrics(total);
    return total;
  }

  MetricList collect_worker_metrics(size_t worker_index) {
    MetricList list;
    service_->collect_metrics(worker_index, list);
    if (worker_index == 0) collect_neighbor_metrics(service_->get_status(), list);
    workers_.get_loop(worker_index).collect_metrics(list);
    list.metrics.push_back({.name = "rankcast_worker_cpu_seconds_total",
                            .help = "User and system CPU time of a worker thread.",
                            .value = to_seconds(get_thread_cpu_time()),
                            .labels = {{"worker", std::to_string(worker_index)}}});
    return list;
  }

  Result<nlohmann::json> get_status() override {
    Result<nlohmann::json> status = workers_.query_worker(0, [this] { return service_->get_status(); });
    RANKCAST_RETURN_IF_ERROR(status);
    const auto errors = list_service_errors();
    RANKCAST_RETURN_IF_ERROR(errors);
    nlohmann::json error_rows = nlohmann::json::array();
    for (const ServiceError& error : *errors)
      error_rows.push_back({{"reason", error.reason}, {"message", error.message}});
    status->update({{"role", to_string(role_)},
                    {"can_serve", errors->empty()},
                    {"service_errors", error_rows},
                    {"version", get_release_version()},
                    {"listen", listen_address_.to_string()},
                    {"uptime_s", to_seconds(get_current_time() - start_time_)}});
    return status;
  }

  Result<std::vector<ServiceError>> list_service_errors() {
    return workers_.query_worker(0, [this] { return service_->list_service_errors(); });
  }

  Result<> check_health() override {
    const auto errors = check_liveness().and_then([this] { return list_service_errors(); });
    RANKCAST_RETURN_IF_ERROR(errors);
    if (errors->empty()) return {};
    std::vector<std::string> lines;
    for (const ServiceError& error : *errors) lines.push_back(error.reason + ": " + error.message);
    return make_error(ErrorCode::kUnavailable, "{}", fmt::join(lines, "\n"));
  }

  Result<> check_liveness() override {
    for (size_t index = 0; index < workers_.get_worker_count(); ++index) {
      RANKCAST_RETURN_IF_ERROR(workers_.query_worker(index, [] { return true; }));
    }
    return {};
  }

  const Role role_;
  const DaemonConfig initial_config_;
  const SocketAddress listen_address_;
  const bool has_shared_admin_port_;
  const TimePoint start_time_ = get_current_time();
  std::atomic<bool> is_last_reload_successful_ = true;
  WorkerGroup workers_;
  PosixFileSystem file_system_;
  ThreadPoolExecutor executor_{workers_.get_loop(0), kMaxDiskThreadCount};
  std::unique_ptr<DaemonService> service_;
  std::unique_ptr<AdminServer> admin_server_;
  PeerResolver peer_resolver_{{.local_ip = listen_address_.ip,
                               .handle_addresses = [this](const auto& peers, size_t unresolved_count) {
                                 post_peers(peers, unresolved_count);
                               }}};
};

}  // namespace

Result<> run_daemon(Role role, const DaemonArguments& arguments, const ServiceFactory& create_service) {
  if (arguments.is_check) return check_daemon_config(role, arguments);
  const SignalReceiver signals{SIGTERM, SIGINT, SIGHUP};
  enable_heap_trimming();
  limit_heap_arenas(read_memory_limits());
  const std::jthread prefault_thread(prefault_coding_buffers);
  set_gmac_factory(make_fastest_gmac);
  install_dropping_log_sink();
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$: %v", spdlog::pattern_time_type::utc);
  const Result<DaemonConfig> config = load_daemon_config(role, arguments);
  RANKCAST_RETURN_IF_ERROR(config);
  spdlog::set_level(config->log_level);

  Result<ListenSockets> sockets = open_listen_sockets(role, *config);
  RANKCAST_RETURN_IF_ERROR(sockets);
  if (const auto warning = sockets->udp_sockets.front().check_buffer_size(config->socket.buffer_bytes))
    spdlog::warn(*warning);

  Daemon daemon(role, *config, std::move(*sockets));
  RANKCAST_RETURN_IF_ERROR(daemon.start_service(create_service));
  while (signals.wait_for_signal() == SIGHUP) daemon.reload_config(arguments);
  spdlog::info("shutting down");
  return {};
}

}  // namespace rankcast
