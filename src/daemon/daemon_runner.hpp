// What the router and origin daemons share: sockets, worker threads, signals, reload and the admin endpoint.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/metric.hpp"
#include "base/node.hpp"
#include "control_plane/service_error.hpp"
#include "daemon/daemon_config.hpp"
#include "io/event_loop.hpp"

namespace rankcast {

/// A router or an origin, as the runner sees it. A method runs on the thread of the worker `worker_index`, or
/// of worker 0 if it has no such parameter.
class DaemonService {
 public:
  virtual ~DaemonService() = default;

  virtual Node& get_node(size_t worker_index) = 0;
  virtual void collect_metrics(size_t worker_index, MetricList& metrics) = 0;
  virtual void set_identity(size_t worker_index, const IdentityPointer& identity) = 0;
  virtual void shut_down(size_t worker_index) = 0;

  virtual void set_peers(const std::vector<SocketAddress>& peers, size_t unresolved_count) = 0;
  virtual void set_trust_store(const TrustStore& trust_store) = 0;
  virtual nlohmann::json get_status() = 0;
  virtual std::vector<ServiceError> list_service_errors() = 0;
};

/// The resources of a service. The references are valid for its lifetime.
struct DaemonContext {
  const DaemonConfig& config;
  SocketAddress listen_address;        ///< With the port that the kernel has assigned.
  bool has_shared_admin_port = false;  ///< Clients can read the admin endpoint.
  FaceTableOptions faces;
  FileSystem& file_system;
  Executor& executor;  ///< Runs its completions on worker 0.
  EventLoop& loop;     ///< That of worker 0.
  std::function<void(size_t worker_index)> wake_worker;
};

using ServiceFactory = std::function<Result<std::unique_ptr<DaemonService>>(const DaemonContext&)>;

/// Prints "listening on ADDRESS" once it is ready, and returns after SIGTERM or SIGINT. It takes over the
/// process's signals and log format, so call it before any other thread starts. With --check, it only checks
/// the configuration.
Result<> run_daemon(Role role, const DaemonArguments& arguments, const ServiceFactory& create_service);

}  // namespace rankcast
